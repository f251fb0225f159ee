package peer_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestFramesArriveWholeAndInOrderOnEachLane(t *testing.T) {
	c := newCluster(t)
	receiver, sender := c.start(2), c.start(1)
	sender.reach(receiver, "hello")
	sizes := []int{2, 3, 16<<10 - 4, 16 << 10, 64<<10 + 1, 5, 3 << 20, 100}
	var sending sync.WaitGroup
	for lane := range replica.Lane(replica.Lanes) {
		sending.Go(func() {
			for _, size := range sizes {
				sender.Send(2, lane, append(bytes.Repeat([]byte{byte(size)}, size-1), byte(lane)))
			}
		})
	}
	sending.Wait()
	var got [replica.Lanes]int
	for left := replica.Lanes * len(sizes); left > 0; {
		d := receiver.next()
		if string(d.frame) == "hello" {
			continue
		}
		lane := d.frame[len(d.frame)-1]
		size := sizes[got[lane]]
		if d.from != 1 || !bytes.Equal(d.frame[:len(d.frame)-1], bytes.Repeat([]byte{byte(size)}, size-1)) {
			t.Fatalf("frame %d of lane %d has %d bytes from node %d, want %d from node 1",
				got[lane], lane, len(d.frame), d.from, size)
		}
		got[lane]++
		left--
	}
}

func TestANodeIsReachedAgainAfterARestart(t *testing.T) {
	c := newCluster(t)
	// The port stays the test's own throughout, as each run serves a copy of the socket.
	socket := must.Get(listen(t).(*net.TCPListener).File())
	defer socket.Close()
	first := must.Get(net.FileListener(socket))
	c.entry(2).PeerAddress = first.Addr().String()
	receiver, sender := serve(t, c.config(2), first), c.start(1)
	sender.reach(receiver, "before")
	receiver.Close()
	sender.failToReach(2, receiver)
	sender.reach(serve(t, c.config(2), must.Get(net.FileListener(socket))), "after")
}

func TestAddressesFollowTheMap(t *testing.T) {
	c := newCluster(t)
	sender := c.start(1)
	old := c.start(2)
	sender.failToReach(2, old)
	sender.SetMap(c.currentMap())
	sender.reach(old, "at the old address")
	moved := c.start(2)
	sender.SetMap(c.currentMap())
	sender.reach(moved, "at the new address")
}

func TestAMoveDoesNotHideANodeThatHasMovedBack(t *testing.T) {
	c := newCluster(t)
	back, stranger := c.start(2), c.start(3)
	config := c.config(1)
	config.Moved = []peer.Move{{Node: c.entry(2).Name, From: c.entry(2).PeerAddress, To: c.entry(3).PeerAddress}}
	sender := serve(t, config, listen(t))
	sender.reach(stranger, "at its own address")
	sender.reach(back, "at its first address")
}

func TestOnlyNodesOfOneOfflineMoveArePeers(t *testing.T) {
	c := newCluster(t)
	original, config := c.start(2), c.config(1)
	config.MoveID = "0123456789abcdef"
	serve(t, config, listen(t)).failToReach(2, original)
}

func TestClientsGetAMovesURLUntilTheNodeIsFoundBack(t *testing.T) {
	c := newCluster(t)
	back := c.start(2)
	c.start(3)
	config, entry := c.config(1), c.entry(2)
	move := peer.Move{Node: entry.Name, From: entry.PeerAddress, To: c.entry(3).PeerAddress, URL: "http://127.0.0.1:1"}
	config.Moved = []peer.Move{move}
	unconnected := peer.New(config)
	defer unconnected.Close()
	if url := unconnected.URLOf(entry); url != move.URL {
		t.Errorf("a node that has moved is at %s", url)
	}
	sender := serve(t, config, listen(t))
	sender.reach(back, "at its first address")
	if url := sender.URLOf(entry); url != entry.Url {
		t.Errorf("a node that has moved back is at %s", url)
	}
}

func TestANodeThatIsNewerThanTheMapIsHeard(t *testing.T) {
	c := newCluster(t)
	receiver := c.start(1)
	sender := c.start(spare)
	c.plan.Map.Nodes = c.plan.Map.Nodes[:spare-1]
	receiver.SetMap(c.currentMap())
	sender.reach(receiver, "from the future")
}

func TestARemovedNodeIsCutOffBothWays(t *testing.T) {
	c := newCluster(t)
	member, removed := c.start(1), c.start(spare)
	member.SetMap(c.currentMap())
	member.reach(removed, "still a member")
	removed.reach(member, "still a member")
	c.entry(spare).Removed = true
	member.SetMap(c.currentMap())
	member.failToReach(spare, removed)
	removed.failToReach(1, member)
}

func TestOnlyTheNamedNodeOfThisClusterIsTrusted(t *testing.T) {
	c, other := newCluster(t), newCluster(t)
	member := c.start(1)

	t.Run("a dialler from another CA", func(t *testing.T) {
		forged := c.config(2)
		forged.Certificate = other.config(2).Certificate
		serve(t, forged, listen(t)).failToReach(1, member)
	})
	t.Run("a listener from another CA", func(t *testing.T) {
		forged, listener := c.config(2), listen(t)
		forged.Certificate = other.config(2).Certificate
		c.entry(2).PeerAddress = listener.Addr().String()
		member.SetMap(c.currentMap())
		member.failToReach(2, serve(t, forged, listener))
	})
	t.Run("another node at the address", func(t *testing.T) {
		listener := listen(t)
		c.entry(3).PeerAddress = listener.Addr().String()
		third := serve(t, c.config(3), listener)
		c.entry(2).PeerAddress = c.entry(3).PeerAddress
		member.SetMap(c.currentMap())
		member.failToReach(2, third)
	})
	t.Run("the certificate names the sender", func(t *testing.T) {
		mistaken := c.config(3)
		mistaken.Self = 2
		sender := serve(t, mistaken, listen(t))
		sender.id = 3
		sender.reach(member, "who am I")
	})
}

func TestAConnectionThatBreaksTheProtocolIsClosed(t *testing.T) {
	c := newCluster(t)
	member, identity := c.start(1), c.config(2)
	frame := append(binary.BigEndian.AppendUint32(nil, 1), 'x')
	for name, test := range map[string]struct {
		protocols []string
		send      []byte
	}{
		"no version":        {nil, frame},
		"an oversize frame": {[]string{"rootfence-peer/2"}, binary.BigEndian.AppendUint32(nil, replica.MaxFrame+1)},
	} {
		conn := must.Get(tls.Dial("tcp", c.entry(1).PeerAddress, &tls.Config{
			Certificates: []tls.Certificate{identity.Certificate}, RootCAs: identity.Authorities,
			ServerName: peer.ServerName, NextProtos: test.protocols,
		}))
		_ = conn.SetDeadline(time.Now().Add(timeout))
		_, _ = conn.Write(test.send)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) || len(member.inbox) > 0 {
			t.Errorf("%s: the connection ended with %v, after %d frames", name, err, len(member.inbox))
		}
		conn.Close()
	}
}

func TestASilentConnectionIsReplaced(t *testing.T) {
	c := newCluster(t)
	p := c.startProxy()
	receiver, sender := c.start(2), c.start(1)
	sender.reach(receiver, "before")
	if _, ok := p.routes.Load("authority-0 to authority-1"); !ok {
		t.Error("the proxy was not told who dials whom")
	}
	p.era.Add(1)
	// More than the sockets hold, so that the writer is stuck when the silence is noticed.
	sender.Send(2, replica.LaneRaft, make([]byte, 32<<20))
	sender.reach(receiver, "after")
}

func TestAStuckLaneDropsFramesAndHoldsUpNoOther(t *testing.T) {
	c := newCluster(t)
	listener := listen(t)
	c.entry(2).PeerAddress = listener.Addr().String()
	receiver := &endpoint{Transport: peer.New(c.config(2)), t: t, id: 2, inbox: make(chan delivery, 1<<16)}
	stuck, bulk := make(chan struct{}), make([]byte, 1<<20)
	defer receiver.Close()
	defer close(stuck)
	receiver.Serve(listener, func(from topology.NodeID, frame []byte) {
		if len(frame) == len(bulk) {
			<-stuck
			return
		}
		receiver.inbox <- delivery{from, frame}
	})
	sender := c.start(1)
	const frames = 300
	for range frames {
		sender.Send(2, replica.LaneSnapshots, bulk)
	}
	// One queue is being written, one waits, and the sockets hold a little.
	if kept := frames - sender.Stats().DroppedFrames; kept > 2*replica.MaxFrame>>20+32 {
		t.Errorf("%d MiB were kept for a node that takes nothing", kept)
	}
	sender.reach(receiver, "on another lane")
}

// Small frames are written by the sender itself, until the sockets fill up in the middle of one.
func TestSmallFramesToAStuckNodeBlockNobodyAndKeepTheirOrder(t *testing.T) {
	c := newCluster(t)
	listener := listen(t)
	c.entry(2).PeerAddress = listener.Addr().String()
	receiver := &endpoint{Transport: peer.New(c.config(2)), t: t, id: 2, inbox: make(chan delivery, 1<<16)}
	const frames, size = 3000, 7001
	stuck := make(chan struct{})
	release := sync.OnceFunc(func() { close(stuck) })
	defer receiver.Close()
	defer release()
	receiver.Serve(listener, func(from topology.NodeID, frame []byte) {
		if len(frame) == size {
			<-stuck
		}
		receiver.inbox <- delivery{from, frame}
	})
	sender := c.start(1)
	sender.reach(receiver, "hello")
	numbered := func(n int) []byte {
		return binary.BigEndian.AppendUint32(bytes.Repeat([]byte{byte(n)}, size-4), uint32(n))
	}
	for n := range frames {
		sender.Send(2, replica.LaneRaft, numbered(n))
	}
	release()
	for n := 0; n < frames; {
		if got := receiver.next().frame; bytes.Equal(got, numbered(n)) {
			n++
		} else if string(got) != "hello" {
			t.Fatalf("in place of frame %d came %d bytes that end in %x", n, len(got), got[len(got)-4:])
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	c := newCluster(b)
	one, two := c.start(1), c.start(2)
	one.SetMap(c.currentMap())
	frame := make([]byte, 4<<10)
	for b.Loop() {
		one.Send(2, replica.LaneRaft, frame)
		two.Send(1, replica.LaneRaft, (<-two.inbox).frame[:32])
		<-one.inbox
	}
}

func BenchmarkStream(b *testing.B) {
	c := newCluster(b)
	receiver, sender := c.start(2), c.start(1)
	const window = 64
	frame := make([]byte, 4<<10)
	b.SetBytes(window * int64(len(frame)))
	for b.Loop() {
		for range window {
			sender.Send(2, replica.LaneRaft, frame)
		}
		for range window {
			<-receiver.inbox
		}
	}
}
