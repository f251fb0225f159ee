package peer_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/test/must"
)

// patientListener counts its open connections. They ignore deadlines, so that only eviction can end a stalled one.
type patientListener struct {
	net.Listener
	accepted, open atomic.Int64
}

type patientConn struct {
	net.Conn
	listener *patientListener
	closed   atomic.Bool
}

func (l *patientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	l.accepted.Add(1)
	return &patientConn{Conn: conn, listener: l}, nil
}

func (*patientConn) SetDeadline(time.Time) error { return nil }

func (c *patientConn) Close() error {
	if !c.closed.Swap(true) {
		c.listener.open.Add(-1)
	}
	return c.Conn.Close()
}

func TestStalledHandshakesKeepNoNodeOut(t *testing.T) {
	const places, flood = 8, 100
	for name, sent := range map[string][]byte{
		"silent":                  nil,
		"a part of a TLS message": {22, 3, 1, 0x10, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, listener := newCluster(t), &patientListener{Listener: listen(t)}
			c.entry(1).PeerAddress = listener.Addr().String()
			config := c.config(1)
			config.MaxHandshakes = places
			member := serve(t, config, listener)
			established := c.start(2)
			established.reach(member, "before")

			for range flood {
				conn := must.Get(net.Dial("tcp", listener.Addr().String()))
				defer conn.Close()
				_, _ = conn.Write(sent) // the node may have closed it already
			}
			eventually(t, "all but the newest are closed", func() bool {
				return listener.accepted.Load() > flood && listener.open.Load() <= places+replica.Lanes
			})
			established.reach(member, "during")
			c.start(3).reach(member, "a newcomer")
		})
	}
}
