package edgeproxy

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/forwarder"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/httphead"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/onloop"
)

const (
	// callCost is about the memory of a call on a loop, besides its request.
	callCost       = 24 << 10
	maxIdleHeaders = 2048
	// maxGathered bounds the calls that have been read and not begun, so that their cost counts as their line's.
	maxGathered = 16
)

// Counts has what became of the proxied calls that began on a loop.
type Counts struct{ Ended, Left atomic.Uint64 }

// Worker is the proxies' part of one loop. Its links carry only the edge's own key, and no caller's call.
type Worker struct {
	*forwarder.Forwarder
	loop    readloop.Loop
	runners onloop.Runners

	// This memory is used again for each call.
	arrived [httphead.MaxSize + maxBody + 1<<10]byte
	head    httphead.Head
	batch   intake.Batch
	encoded []byte
	reply   reply
	headers []http.Header
}

// NewWorker returns the worker for a loop, whose own Worker must give it out with a method Proxying.
func (p *Proxies) NewWorker(loop readloop.Loop) *Worker {
	return &Worker{
		Forwarder: forwarder.New(loop, p.client, p.door, new(forwarder.Counts)),
		loop:      loop, runners: onloop.Runners{Loop: loop},
	}
}

// Flush implements readloop.Worker.
func (w *Worker) Flush() time.Time {
	w.runners.Flush()
	return w.Forwarder.Flush()
}

// Stop implements readloop.Worker.
func (w *Worker) Stop() {
	w.Forwarder.Stop()
	w.runners.Stop()
}

// toWorker is the intake.Backend behind the proxies' door.
type toWorker struct{}

func (toWorker) Take(batch *intake.Batch) {
	for i := range batch.Calls {
		batch.Worker.(*Worker).Forward(batch.Service, batch.Key, &batch.Calls[i])
	}
}

// loopCall is a proxied request that began on a loop. It is an onloop.Handler, and its proxy's http.ResponseWriter.
type loopCall struct {
	onloop.Call
	conn   *keptConn
	worker *Worker
	proxy  *proxy
	// text is the request as it came, which request points into.
	text    []byte
	request *http.Request
	body    memoryBody
	hangUp  context.CancelFunc
	// offLoop is closed when the call has ended or left.
	offLoop chan struct{}
	// isAborted says that the handler has panicked, so the connection must break.
	isAborted bool

	// The response gathers here, unless net/http's writer is set.
	header  http.Header
	status  int
	written []byte
	web     http.ResponseWriter
}

type memoryBody struct{ bytes.Reader }

// Read gives the end together with the last bytes, as net/http does.
func (b *memoryBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if b.Len() == 0 {
		err = io.EOF
	}
	return n, err
}

func (*memoryBody) Close() error { return nil }

// begin starts the request in unread, whose head has been parsed. It reports false, having done nothing, unless that
// is for a proxy.
func (c *keptConn) begin(w *Worker, h *httphead.Head) bool {
	target, err := url.ParseRequestURI(codec.View(h.Target))
	if err != nil || string(h.Method) == http.MethodHead || string(h.Method) == http.MethodConnect {
		return false
	}
	call := &loopCall{conn: c, worker: w, text: c.unread, offLoop: make(chan struct{})}
	ctx, hangUp := context.WithCancel(c.model.Context())
	r := c.model.WithContext(onloop.NewContext(ctx, &call.Call))
	r.Method, r.RequestURI, r.Host, r.URL = codec.View(h.Method), codec.View(h.Target), codec.View(h.Host), target
	r.Header, r.ContentLength, r.Body = w.takeHeader(), int64(h.Length), http.NoBody
	h.AddTo(r.Header)
	if call.body.Reset(call.text[h.Size:]); h.Length > 0 {
		r.Body = &call.body
	}
	call.request, call.hangUp, call.proxy = r, hangUp, c.proxies.find(c.proxies.labelOf(r))
	if call.proxy.handler == nil {
		hangUp()
		w.keepHeader(r.Header)
		return false
	}
	call.header = w.takeHeader()
	c.limited.AddWork(callCost + len(call.text))
	c.mu.Lock()
	c.open, c.unread = call, nil
	c.mu.Unlock()
	if call.StartAtFlush(&w.runners, call); w.runners.Gathered() >= maxGathered {
		w.runners.Flush()
	}
	return true
}

// takeHeader returns an empty header.
func (w *Worker) takeHeader() (header http.Header) {
	if last := len(w.headers) - 1; last >= 0 {
		header, w.headers = w.headers[last], w.headers[:last]
		return header
	}
	return http.Header{}
}

// keepHeader takes one that nothing else refers to any more.
func (w *Worker) keepHeader(header http.Header) {
	if len(header) <= httphead.UsualLines && len(w.headers) < maxIdleHeaders {
		clear(header)
		w.headers = append(w.headers, header)
	}
}

func (c *loopCall) Serve() {
	defer func() {
		if failure := recover(); failure != nil {
			if c.isAborted = true; failure != http.ErrAbortHandler { //nolint:errorlint // It is never wrapped.
				c.conn.proxies.log.Error("a proxied call panicked", "panic", failure, "stack", string(debug.Stack()))
			}
		}
	}()
	c.conn.proxies.servePaced(c.proxy.handler, c, c.request)
	c.WriteHeader(http.StatusOK)
}

func (c *loopCall) HasSettings() bool {
	l := c.conn.proxies.lease.Load()
	return l.covers[c.proxy.offer.Service] && control.LeaseHolds(l.asked, time.Now())
}

func (c *loopCall) Ended() { c.worker.runners.Gather(c.respond) }

func (c *loopCall) respond() {
	conn := c.conn
	response, isWhole := c.worker.reply.spell(c.status, c.header, c.written)
	conn.mu.Lock()
	if isWhole && !c.isAborted {
		_, _ = conn.Write(response) // The reader notices a broken connection.
	} else {
		conn.limited.Close()
	}
	conn.open, conn.served, conn.quiet = nil, conn.served+1, 0
	conn.mu.Unlock()
	c.hangUp()
	c.worker.keepHeader(c.request.Header)
	c.worker.keepHeader(c.header)
	conn.proxies.OnLoops.Ended.Add(1)
	c.release()
}

func (c *loopCall) Left() {
	c.conn.mu.Lock()
	c.conn.open, c.conn.left = nil, c
	c.conn.mu.Unlock()
	c.conn.proxies.OnLoops.Left.Add(1)
	c.conn.recall()
	c.release()
}

func (c *loopCall) release() {
	c.conn.limited.AddWork(-callCost - len(c.text))
	close(c.offLoop)
}

// finishFor goes on with the call in net/http's handler.
func (c *loopCall) finishFor(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body) // It is in memory. Only after it does net/http watch for a hang-up.
	defer c.hangUp()
	defer context.AfterFunc(r.Context(), c.hangUp)()
	c.web = w
	if c.Finish(); c.isAborted {
		panic(http.ErrAbortHandler)
	}
	// The handler may have kept the map, and has put the trailers there.
	maps.Copy(w.Header(), c.header)
}

func (c *loopCall) finishForNobody() {
	c.hangUp()
	c.web = nobody{}
	c.Finish()
}

// question is an admission or a settlement of a call on a loop. It is an intake.Caller.
type question struct {
	call     *loopCall
	sink     *client.Sink
	answered chan struct{}
	answer   apiv1.SinkAnswer
	err      error
}

func (c *loopCall) Ask(request *apiv1.SinkCall) (*apiv1.SinkAnswer, error) {
	p, q := c.conn.proxies, &question{call: c, sink: c.proxy.sink, answered: make(chan struct{})}
	op, encoded, err := q.sink.Encode(c.worker.encoded[:0], request)
	if c.worker.encoded = encoded; err != nil {
		return nil, err
	}
	b := &c.worker.batch
	b.Worker, b.Service, b.Key = c.worker, q.sink.Service(), p.config.Keys.APIKey
	b.Manner = intake.Begun
	b.Calls = append(b.Calls[:0], intake.Call{Ticket: intake.Ticket{Caller: q, Op: op}, Request: encoded})
	p.door.Take(b)
	if c.Await(q.answered); q.err != nil {
		return nil, q.err
	}
	return &q.answer, nil
}

func (q *question) Answer(_ framing.Op, _ uint64, answer []byte) {
	q.err = q.sink.Decode(answer, &q.answer)
	close(q.answered)
	q.call.Wake()
}

func (*question) Leader(framing.Op, uint32, uint64) {}
func (*question) Flush()                            {}
func (*question) Gone() bool                        { return false }
