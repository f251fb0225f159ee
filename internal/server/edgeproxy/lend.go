package edgeproxy

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/httphead"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
)

// A connection whose last request was proxied is lent to a loop while net/http waits for the next. The loop serves
// each usual request. At any other the loan ends, and net/http reads that request as if nothing had happened.
//
// A loan may also end with a call under way: the call must block, its agent has hung up, or the edge is stopping.
// net/http is then given the request's bytes again, and its handler goes on with that call in place of beginning one.
// If net/http closes the connection first, the call is finished with nobody to answer, since its permit needs an end.

const (
	// webBuffer is the size of net/http's buffer. A read of that size shows that it holds no byte.
	webBuffer = 4 << 10
	// maxBody is the largest body of a usual request.
	maxBody = 8 << 10
	// After a loan that served nothing, a connection makes twice as many requests without one, up to maxRest.
	maxRest       = 64
	sweepInterval = 5 * time.Second
	sendTimeout   = 30 * time.Second
)

// lending has the connections that are lent, or have a call that has left its loop and that nobody has gone on with.
type lending struct {
	// mayLend reports whether a connection may begin calls on a loop. It is set before the port serves.
	mayLend func(*connlimit.Conn) bool
	mu      sync.Mutex
	conns   map[*keptConn]bool
	// orphans counts the calls that are being finished with nobody to answer.
	orphans atomic.Int64
}

// keptConn is a connection of the edge's port, as net/http sees it.
type keptConn struct {
	net.Conn
	proxies *Proxies
	limited *connlimit.Conn
	// deadlines counts those for reads that net/http has set since the connection became idle, from 1.
	deadlines atomic.Int32

	// These belong to whoever reads, and to the handler between two reads.
	// model has what requests take from their connection. It is nil unless the last one was proxied.
	model *http.Request
	// unread is what a loop has read, and not served.
	unread []byte
	// isReplaying says that the next request is that of the call which has left, and so must never begin anew.
	isReplaying bool
	// skips counts down the requests until the next loan, from rest.
	skips, rest int

	mu     sync.Mutex
	isLent bool
	// open is the call on a loop, and left one that has left its loop.
	open, left *loopCall
	// served counts the calls that have ended in this loan, and quiet the sweeps since the last.
	served, quiet int
	// isPartial says that a part of a request has arrived.
	isPartial bool
}

type keptKey struct{}

// Lend has the port's connections lent to their loops. mayLend must not block, and must be false before Recall.
func (p *Proxies) Lend(to *port.Port, mayLend func(*connlimit.Conn) bool) {
	p.lending.mayLend, p.lending.conns = mayLend, map[*keptConn]bool{}
	to.Wrap = func(conn net.Conn) net.Conn {
		return &keptConn{Conn: conn, proxies: p, limited: connlimit.Of(conn), skips: 1}
	}
	to.Adapt = func(web *http.Server) {
		contextOf, noteState := web.ConnContext, web.ConnState
		web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(contextOf(ctx, conn), keptKey{}, keptUnder(conn))
		}
		web.ConnState = func(conn net.Conn, state http.ConnState) {
			if c := keptUnder(conn); c != nil && state == http.StateIdle {
				c.deadlines.Store(1)
			} else if c != nil {
				c.deadlines.Store(0)
			}
			noteState(conn, state)
		}
	}
	p.running.Go(func() { pause.Every(p.life, sweepInterval, func() { p.lending.each((*keptConn).sweep) }) })
}

func keptUnder(conn net.Conn) *keptConn {
	switch c := conn.(type) {
	case *keptConn:
		return c
	case interface{ NetConn() net.Conn }:
		return keptUnder(c.NetConn())
	}
	return nil
}

// each returns how many there are.
func (l *lending) each(do func(*keptConn)) int {
	l.mu.Lock()
	conns := slices.Collect(maps.Keys(l.conns))
	l.mu.Unlock()
	for _, c := range conns {
		do(c)
	}
	return len(conns)
}

func (l *lending) add(c *keptConn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.mayLend(c.limited) {
		return false
	}
	l.conns[c] = true
	return true
}

func (l *lending) remove(c *keptConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.conns, c)
}

// Recall gives net/http every call that is on a loop. It comes before anything that closes idle connections, since
// net/http takes a lent one for idle.
func (p *Proxies) Recall() {
	pollUntil(port.DrainTimeout, func() bool { return p.lending.each((*keptConn).recall) == 0 })
}

// Drain waits for the calls that the port does not know of.
func (p *Proxies) Drain(timeout time.Duration) {
	pollUntil(timeout, func() bool { return p.lending.each((*keptConn).recall) == 0 && p.lending.orphans.Load() == 0 })
}

func pollUntil(timeout time.Duration, isMet func() bool) {
	for began := time.Now(); !isMet() && time.Since(began) < timeout; {
		time.Sleep(time.Millisecond + time.Since(began)/8)
	}
}

func (c *keptConn) NetConn() net.Conn { return c.Conn }

func (c *keptConn) SetReadDeadline(t time.Time) error {
	if c.deadlines.Load() > 0 {
		c.deadlines.Add(1)
	}
	return c.Conn.SetReadDeadline(t)
}

// Read lends only in net/http's wait for a request, which follows its first deadline. It sets others before it reads
// the rest of a head that came with the last request.
func (c *keptConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 && len(p) == webBuffer && c.deadlines.CompareAndSwap(2, 0) && c.model != nil {
		if c.skips--; c.skips < 0 && c.limited.Proven() {
			c.lend()
		}
	}
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *keptConn) lend() {
	lending := &c.proxies.lending
	if c.limited.SetReadDeadline(time.Time{}) != nil {
		return
	}
	c.mu.Lock()
	c.isLent, c.isPartial, c.served, c.quiet = true, false, 0, 0
	c.mu.Unlock()
	c.limited.HandOver()
	if c.limited.QueueWrites(sendTimeout); lending.add(c) {
		c.limited.Lend(readloop.OneAtATime, c.takeArrived)
	}
	c.mu.Lock()
	c.isLent = false
	open := c.open
	c.mu.Unlock()
	if open != nil && open.worker.loop.Post(open.Evict) {
		<-open.offLoop
	}
	c.limited.BlockWrites()
	c.limited.TakeBack()

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left != nil {
		c.unread, c.isReplaying = slices.Concat(c.left.text, c.unread), true
	} else {
		lending.remove(c)
	}
	if c.rest = min(2*c.rest+1, maxRest); c.served > 0 {
		c.rest = 0
	}
	c.skips = c.rest
	// It fails only on a closed socket, as the next read does.
	_ = c.limited.SetReadDeadline(time.Now().Add(rpcserver.IdleTimeout - time.Duration(c.quiet)*sweepInterval))
}

// recall ends the loan, or keeps it from beginning.
func (c *keptConn) recall() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isLent {
		_ = c.limited.SetReadDeadline(time.Now().Add(rpcserver.IdleTimeout)) // A closed socket has no loan.
	}
}

// sweep leaves an idle connection, and a request that is slow to arrive, to net/http's timeouts.
func (c *keptConn) sweep() {
	c.mu.Lock()
	if c.quiet++; c.open != nil {
		c.quiet = 0
	}
	isDue := c.isPartial && c.quiet > 1 || time.Duration(c.quiet)*sweepInterval >= rpcserver.IdleTimeout
	c.mu.Unlock()
	if isDue {
		c.recall()
	}
}

// takeArrived is a readloop.Reader.
func (c *keptConn) takeArrived(worker readloop.Worker) bool {
	var text []byte
	var w *Worker
	if at, onLoop := worker.(interface{ Proxying() *Worker }); onLoop {
		w = at.Proxying()
		text = w.arrived[:0]
	}
	var err error
	for text = append(text, c.unread...); err == nil && len(text) <= httphead.MaxSize+maxBody; {
		text = slices.Grow(text, 512)
		var n int
		n, err = c.Conn.Read(text[len(text):cap(text)])
		text = text[:len(text)+n]
	}
	isDrained := errors.Is(err, readloop.ErrDrained)
	if c.unread = bytes.Clone(text); !isDrained || len(text) == 0 || w == nil {
		return isDrained && len(text) == 0
	}
	h := &w.head
	state := h.ParseRequest(c.unread)
	isPartial := state == httphead.Partial || state == httphead.Whole && len(text) < h.Size+h.Length
	c.mu.Lock()
	isFree := c.open == nil && c.left == nil
	if !c.isPartial {
		c.quiet = 0
	}
	c.isPartial = isPartial
	c.mu.Unlock()
	switch {
	case !isFree || state == httphead.Unusual || state == httphead.Whole && h.Length > maxBody:
		return false
	case isPartial:
		return true
	}
	return len(text) == h.Size+h.Length && c.limited.Proven() && !c.limited.MustWait() &&
		c.proxies.lending.mayLend(c.limited) && c.begin(w, h)
}

// claim returns the call that has left its loop, to the first who asks.
func (c *keptConn) claim() *loopCall {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.left
	c.left = nil
	return call
}

// Close finds a call that has left, since net/http closes a connection once more after its last read.
func (c *keptConn) Close() error {
	lending := &c.proxies.lending
	if call := c.claim(); call != nil {
		lending.orphans.Add(1)
		lending.remove(c)
		go func() {
			defer lending.orphans.Add(-1)
			call.finishForNobody()
		}()
	}
	return c.Conn.Close()
}

// goOn finishes the call whose request net/http has been given again, and reports false for any other request.
func (c *keptConn) goOn(w http.ResponseWriter, r *http.Request) bool {
	if !c.isReplaying {
		return false
	}
	c.isReplaying = false
	call := c.claim()
	if call == nil {
		panic(http.ErrAbortHandler) // The connection has been closed, and the call is being finished.
	}
	c.proxies.lending.remove(c)
	call.finishFor(w, r)
	return true
}

// noteRequest takes each request that net/http begins.
func (c *keptConn) noteRequest(r *http.Request, isProxied bool) {
	if !isProxied {
		c.model = nil
	} else if c.model == nil {
		model := &http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, RemoteAddr: r.RemoteAddr, TLS: r.TLS}
		c.model = model.WithContext(connlimit.NewContext(context.Background(), c.limited))
	}
}
