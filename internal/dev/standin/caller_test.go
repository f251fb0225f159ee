package standin

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

// stalling is a listener whose first connection delivers nothing until resume is closed, as in TCP's back-off.
type stalling struct {
	net.Listener
	accepted                atomic.Int32
	stalled, resume, hungUp chan struct{}
}

func (s *stalling) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err != nil || s.accepted.Add(1) > 1 {
		return conn, err
	}
	close(s.stalled)
	return &stalledConn{conn, s.resume, sync.OnceFunc(func() { close(s.hungUp) })}, nil
}

type stalledConn struct {
	net.Conn
	resume chan struct{}
	ended  func()
}

func (c *stalledConn) Read(p []byte) (int, error) {
	<-c.resume
	n, err := c.Conn.Read(p)
	if err != nil {
		c.ended()
	}
	return n, err
}

func TestNewCallsLeaveASilentConnectionAndItsOwnStillEnd(t *testing.T) {
	listener, err := ListenUpstream("127.0.0.1:0", false)
	if err != nil {
		t.Fatal(err)
	}
	port := &stalling{
		Listener: listener, stalled: make(chan struct{}), resume: make(chan struct{}), hungUp: make(chan struct{}),
	}
	// The deadline only turns a hang into a failure.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	dir, served := t.TempDir(), make(chan error)
	go func() { served <- ServeUpstream(t.Context(), port, dir) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	resume := sync.OnceFunc(func() { close(port.resume) })
	c := Upstream(listener.Addr().String()).(*caller)
	defer c.Close()
	defer resume()
	defer cancel()

	var clock time.Time
	c.now = func() time.Time { return clock }
	pass := func(d time.Duration) {
		c.mu.Lock()
		defer c.mu.Unlock()
		clock = clock.Add(d)
	}
	act := func(id string) error {
		_, err := c.Act(ctx, guard.Attempt{ID: id, Carrier: ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}},
			nil)
		return err
	}

	first := make(chan error, 1)
	go func() { first <- act("first") }()
	<-port.stalled
	pass(maxSilence)
	for _, id := range []string{"a", "b", "c"} {
		if err := act(id); err != nil {
			t.Fatalf("a new call waited behind the silent connection: %v", err)
		}
		pass(maxSilence - 1)
	}
	if n := port.accepted.Load(); n != 2 {
		t.Errorf("%d connections were made, though the second kept answering", n)
	}

	resume()
	if err := <-first; err != nil {
		t.Errorf("the call on the slow connection got %v", err)
	}
	select {
	case <-port.hungUp:
	case <-ctx.Done():
		t.Error("the replaced connection stayed open after its last call")
	}
}
