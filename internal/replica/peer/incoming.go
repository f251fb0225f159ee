package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	defaultHandshakes = 512
	// handshakeBytes is the memory for all handshakes together.
	handshakeBytes = 64 << 20
)

// buffered is a socket that reads ahead, since crypto/tls asks for one record at a time.
type buffered struct {
	net.Conn
	reader *bufio.Reader
}

func (b *buffered) Read(p []byte) (int, error) { return b.reader.Read(p) }

func (t *Transport) accept(listener net.Listener, receive func(topology.NodeID, []byte)) {
	// Callers that never finish a handshake make way for newer ones, and so cannot keep a node out.
	handshakes := connlimit.New(connlimit.Limits{
		Connections: t.maxHandshakes, AnonymousBytes: handshakeBytes, StartsPerSecond: connlimit.StartsForProcessors(),
	})
	complaints := rate.Sometimes{Interval: time.Second}
	for t.ctx.Err() == nil {
		accepted, err := listener.Accept()
		if err != nil {
			// Out of file descriptors, or closing.
			pause(t.ctx, lastRetry, nil)
			continue
		}
		socket := handshakes.Add(accepted)
		t.workers.Go(func() {
			defer socket.Close()
			defer context.AfterFunc(t.ctx, func() { socket.Close() })()
			conn := tls.Server(&buffered{socket, bufio.NewReaderSize(socket, socketBuffer)}, t.tls)
			defer t.forget(conn)
			from, err := t.acceptPeer(conn)
			socket.Exempt()
			if err == nil {
				err = t.read(conn, from, receive)
			}
			if err != nil && t.ctx.Err() == nil {
				complaints.Do(func() {
					t.log.Warn(
						"refused a connection to the peer port", "from", socket.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}

// acceptPeer finds out which node has dialled, and tells it with a first heartbeat that it is accepted.
func (t *Transport) acceptPeer(conn *tls.Conn) (topology.NodeID, error) {
	if err := conn.SetDeadline(time.Now().Add(2 * silence)); err != nil {
		return 0, err
	}
	if err := conn.Handshake(); err != nil {
		return 0, explainHandshake(err)
	}
	from, err := t.admit(conn)
	if err != nil {
		return 0, err
	}
	return from, errors.Join(conn.SetDeadline(time.Time{}), heartbeat(conn))
}

// admit holds the lock from the check to the entry, so that SetMap cannot miss a node that it removes.
func (t *Transport) admit(conn *tls.Conn) (topology.NodeID, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from, err := t.identify(conn)
	if err != nil {
		return 0, err
	}
	t.incoming[conn] = from
	for lane := range replica.Lane(replica.Lanes) {
		if l := t.links[route{from.node, lane}]; l != nil {
			signal(l.heard)
		}
	}
	return from.node, nil
}

func (t *Transport) forget(conn *tls.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.incoming, conn)
}

// read delivers frames until the connection ends, which is no error, or breaks the protocol.
func (t *Transport) read(conn *tls.Conn, from topology.NodeID, receive func(topology.NodeID, []byte)) error {
	var length [lengthSize]byte
	for fill(conn, length[:]) {
		size := binary.BigEndian.Uint32(length[:])
		if size > replica.MaxFrame {
			return fmt.Errorf("node %d sent a frame of %d bytes, and the limit is %d", from, size, replica.MaxFrame)
		}
		frame := make([]byte, size)
		if !fill(conn, frame) {
			break
		}
		t.received.Add(uint64(size))
		receive(from, frame)
	}
	return nil
}

func fill(conn *tls.Conn, p []byte) bool {
	_, err := io.ReadFull(conn, p)
	return err == nil
}

// sendHeartbeats serves every connection from one timer, to wake the process once.
func (t *Transport) sendHeartbeats() {
	for ; t.ctx.Err() == nil; pause(t.ctx, heartbeatEvery, nil) {
		t.mu.RLock()
		conns := slices.Collect(maps.Keys(t.incoming))
		t.mu.RUnlock()
		for _, conn := range conns {
			if heartbeat(conn) != nil {
				conn.NetConn().Close()
			}
		}
	}
}

// heartbeat can block only when the dialler has left a whole socket buffer of them unread.
func heartbeat(conn *tls.Conn) error {
	if err := conn.SetWriteDeadline(time.Now().Add(silence)); err != nil {
		return err
	}
	_, err := conn.Write([]byte{0})
	return err
}
