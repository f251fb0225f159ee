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
// address. It connects on first use. It is also a guard.BatchUpstream, a guard.Resolver and an io.Closer.
func Upstream(address string) guard.Upstream {
	c := &caller{address: address, now: time.Now}
	c.open, c.hangUp = context.WithCancel(context.Background())
	return c
}

// UnresolvedUpstream is Upstream without guard.Resolver.
func UnresolvedUpstream(address string) guard.Upstream {
	type unresolved interface {
		guard.Upstream
		guard.BatchUpstream
		guard.Keyless
		guard.Forgetful
		io.Closer
	}
	return struct{ unresolved }{Upstream(address).(unresolved)}
}

type caller struct {
	address string
	now     func() time.Time
	open    context.Context
	hangUp  context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// current takes the new calls.
	current  *connection
	nextID   uint64
	dialErr  error
	dialedAt time.Time
}

// connection leads to the upstream. Once replaced it stays open for the calls that it has,
// since its upstream may only be slow or paused. No call is ever sent on a second one.
type connection struct {
	conn     net.Conn
	requests *outbox[request]
	waiting  map[uint64]waiter
	heardAt  time.Time
}

type answer struct {
	real bool
	err  error
}

// sending is requests that were sent together.
type sending struct {
	// answered runs under the caller's lock.
	answered   func(index int, a answer)
	unanswered int
	// stopWatching releases their context.
	stopWatching func() bool
}

type waiter struct {
	*sending
	index int
}

// answer ends a request, unless it has ended already.
func (l *connection) answer(id uint64, a answer) {
	w, waits := l.waiting[id]
	if !waits {
		return
	}
	delete(l.waiting, id)
	w.answered(w.index, a)
	w.unanswered--
	if w.unanswered == 0 {
		w.stopWatching()
	}
}

// actError returns the error of an act that got this answer.
func (a answer) actError() error {
	if a.err == nil && !a.real {
		return guard.NotDone(errVoid)
	}
	return a.err
}

// actRequest has the attempt's identity. The upstream has no use for the payload.
func actRequest(attempt *guard.Attempt) request {
	return request{Attempt: attempt.ID, Carrier: attempt.Carrier.String(), Key: attempt.Key}
}

func (c *caller) Act(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
	return guard.Result{}, c.ask(ctx, actRequest(&attempt)).actError()
}

func (c *caller) Start(ctx context.Context, acts []*guard.Act) {
	requests := make([]request, len(acts))
	for i, act := range acts {
		requests[i] = actRequest(&act.Attempt)
	}
	c.send(ctx, requests, func(i int, a answer) {
		acts[i].End(guard.Result{}, a.actError())
		acts[i] = nil // A slow act must not keep the others in memory.
	})
}

// VoidScope is what a holder outside the nodes gives to say that it acts at the stand-in's upstream, or nowhere.
const VoidScope = "stand-in"

// Resolves leaves other outside attempts alone, since a program may guard another upstream under the service's name.
func (*caller) Resolves(voidScope string) bool { return voidScope == VoidScope }

func (c *caller) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	switch a := c.ask(ctx, request{Attempt: attempt.ID}); {
	case a.err != nil:
		return guard.Resolution{}, a.err
	case a.real:
		return guard.Resolution{Outcome: ident.Committed}, nil
	}
	return guard.Resolution{Outcome: ident.Failed}, nil
}

func (c *caller) ask(ctx context.Context, r request) answer {
	answers := make(chan answer, 1)
	c.send(ctx, []request{r}, func(_ int, a answer) { answers <- a })
	return <-answers
}

// send calls answered once for each request, at the latest when ctx ends.
func (c *caller) send(ctx context.Context, requests []request, answered func(index int, a answer)) {
	if corked := c.enter(ctx, requests, answered); corked != nil {
		corked.uncork()
	}
}

// enter is the part of send that needs the lock. It returns the outbox that has the requests, or nil.
func (c *caller) enter(ctx context.Context, requests []request, answered func(int, answer)) *outbox[request] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.connect(); err != nil {
		for i := range requests {
			answered(i, answer{err: guard.NotDone(err)})
		}
		return nil
	}
	l, s := c.current, &sending{answered: answered, unanswered: len(requests)}
	first, end := c.nextID, c.nextID+uint64(len(requests))
	c.nextID = end
	for i := range requests {
		requests[i].ID = first + uint64(i)
		l.waiting[requests[i].ID] = waiter{s, i}
	}
	l.requests.cork()
	l.requests.put(requests...)
	s.stopWatching = context.AfterFunc(ctx, func() {
		// Nothing may be sent once Act has returned.
		l.requests.withdraw(func(queued request) bool { return first <= queued.ID && queued.ID < end })
		c.mu.Lock()
		defer c.mu.Unlock()
		for id := first; id < end; id++ {
			l.answer(id, answer{err: fmt.Errorf("waiting for the upstream: %w", ctx.Err())})
		}
		c.closeIfSpent(l)
	})
	return l.requests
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
	c.dialErr, c.dialedAt = err, c.now()
	if err != nil {
		return err
	}
	l := &connection{conn: conn, requests: newOutbox[request](conn), waiting: map[uint64]waiter{}, heardAt: c.dialedAt}
	stop := make(chan struct{})
	c.current = l
	c.running.Go(func() { l.requests.run(stop) })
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
		for id := range l.waiting {
			l.answer(id, answer{err: fmt.Errorf("the connection to the upstream broke: %w", err)})
		}
	})
	return nil
}

func (c *caller) deliver(l *connection, replies []reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.heardAt = c.now()
	for _, r := range replies {
		if r.TimedOut {
			l.answer(r.ID, answer{err: errNoReply})
		} else {
			l.answer(r.ID, answer{real: r.Real})
		}
	}
	c.closeIfSpent(l)
}

func (c *caller) closeIfSpent(l *connection) {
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
	return nil, fmt.Errorf("the upstream cannot be reached (%w); check that rootfence upstream listens on %s",
		err, address)
}

// SendsNoKey implements guard.Keyless.
func (*caller) SendsNoKey() {}

// KeepsNoAttempt implements guard.Forgetful.
func (*caller) KeepsNoAttempt() {}
