package standin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

const (
	dialTimeout = 2 * time.Second
	// redialAfter keeps a queue of callers from dialing a dead upstream one after another.
	redialAfter = 50 * time.Millisecond
	// maxSilence is how long a connection may say nothing and still get new calls, as in the
	// proxy. After a cut, TCP can back off for as long again, and would hold them all that time.
	maxSilence = time.Second
)

var (
	errVoid    = errors.New("the upstream refused the attempt, because a resolver has voided it")
	errNoReply = errors.New("the upstream did not answer within its longest time")
)

// Upstream returns the side of mail and jobs that calls the upstream process at
// address. It connects on first use. It is also a guard.Resolver and an io.Closer.
func Upstream(address string) guard.Upstream {
	c := &caller{address: address, now: time.Now}
	c.open, c.hangUp = context.WithCancel(context.Background())
	return c
}

type caller struct {
	address string
	now     func() time.Time
	open    context.Context
	hangUp  context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// current takes the new calls.
	current  *line
	lastID   uint64
	dialErr  error
	dialedAt time.Time
}

// line is one connection. Once replaced it stays open for the calls that it has,
// since its upstream may only be slow or paused. No call is ever sent on a second one.
type line struct {
	conn     net.Conn
	requests *outbox[request]
	waiting  map[uint64]chan answer
	heardAt  time.Time
}

type answer struct {
	real bool
	err  error
}

var waiters = sync.Pool{New: func() any { return make(chan answer, 1) }}

// Act sends the attempt's identity. The upstream has no use for the payload.
func (c *caller) Act(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
	happened, err := c.ask(ctx, request{Attempt: attempt.ID, Carrier: attempt.Carrier.String(), Key: attempt.Key})
	if err == nil && !happened {
		err = guard.NotDone(errVoid)
	}
	return guard.Result{}, err
}

func (c *caller) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	happened, err := c.ask(ctx, request{Attempt: attempt.ID})
	switch {
	case err != nil:
		return guard.Resolution{}, err
	case happened:
		return guard.Resolution{Outcome: ident.Committed}, nil
	}
	return guard.Resolution{Outcome: ident.Failed}, nil
}

func (c *caller) ask(ctx context.Context, r request) (bool, error) {
	c.mu.Lock()
	if err := c.connect(); err != nil {
		c.mu.Unlock()
		return false, guard.NotDone(err)
	}
	l, w := c.current, waiters.Get().(chan answer)
	c.lastID++
	r.ID = c.lastID
	l.waiting[r.ID] = w
	l.requests.put(r)
	c.mu.Unlock()
	select {
	case a := <-w:
		waiters.Put(w)
		return a.real, a.err
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(l.waiting, r.ID)
		c.closeIfSpent(l)
		return false, fmt.Errorf("waiting for the upstream: %w", ctx.Err())
	}
}

func (c *caller) connect() error {
	if l := c.current; l != nil {
		if c.now().Sub(l.heardAt) < maxSilence {
			return nil
		}
		c.current = nil
		c.closeIfSpent(l)
	}
	if c.dialErr != nil && c.now().Sub(c.dialedAt) < redialAfter {
		return c.dialErr
	}
	conn, err := dial(c.open, c.address, helloCalls)
	if c.dialErr, c.dialedAt = err, c.now(); err != nil {
		return err
	}
	l, stop := &line{conn: conn, requests: newOutbox[request](), waiting: map[uint64]chan answer{}, heardAt: c.dialedAt}, make(chan struct{})
	c.current = l
	c.running.Go(func() { l.requests.run(conn, stop) })
	c.running.Go(func() {
		defer context.AfterFunc(c.open, func() { conn.Close() })()
		err := receive(conn, func(replies []reply) { c.deliver(l, replies) })
		close(stop)
		conn.Close()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.current == l {
			c.current = nil
		}
		for _, w := range l.waiting {
			w <- answer{err: fmt.Errorf("the connection to the upstream broke: %w", err)}
		}
	})
	return nil
}

func (c *caller) deliver(l *line, replies []reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.heardAt = c.now()
	for _, r := range replies {
		w := l.waiting[r.ID]
		delete(l.waiting, r.ID)
		switch {
		case w == nil:
		case r.TimedOut:
			w <- answer{err: errNoReply}
		default:
			w <- answer{real: r.Real}
		}
	}
	c.closeIfSpent(l)
}

func (c *caller) closeIfSpent(l *line) {
	if l != c.current && len(l.waiting) == 0 {
		l.conn.Close()
	}
}

// Close drops the connections. Call it after the last call has begun.
func (c *caller) Close() error {
	c.mu.Lock()
	c.hangUp()
	c.mu.Unlock()
	c.running.Wait()
	return nil
}

func dial(ctx context.Context, address, hello string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err == nil {
		if _, err = io.WriteString(conn, hello); err == nil {
			return conn, nil
		}
		conn.Close()
	}
	return nil, fmt.Errorf("the upstream cannot be reached (%w); check that rootfence upstream listens on %s", err, address)
}
