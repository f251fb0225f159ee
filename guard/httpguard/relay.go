package httpguard

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// relayAfter is how long an answer may take to end before the agent starts to get it. One that ends
// sooner is sent after its permit is settled, with its receipt in a header.
const relayAfter = time.Second

// relay sends an answer to the agent while it still arrives. It reads the answer's spool in a goroutine
// of its own, so the upstream is read at full speed however slowly the agent reads.
type relay struct {
	w http.ResponseWriter
	r *http.Request

	timer *time.Timer
	// grown has a value when the spool may have more. stopping and stopped end the goroutine.
	grown             chan struct{}
	stopping, stopped chan struct{}
	// progressed has a value when sent may have grown.
	progressed chan struct{}
	sent       atomic.Int64
	// begun is the goroutine's until it has stopped.
	begun bool
}

// start relays the answer if it is a stream of events, or else once it proves slow. Its head must not change any more.
func (y *relay) start(a *answer, attempt string) {
	// A client of HTTP/1.0 could not tell an answer that breaks off from a whole one.
	if !y.r.ProtoAtLeast(1, 1) {
		return
	}
	delay := relayAfter
	if strings.HasPrefix(a.header.Get("Content-Type"), "text/event-stream") {
		delay = 0
	}
	y.grown, y.stopping, y.stopped = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	y.progressed = make(chan struct{}, 1)
	y.timer = time.AfterFunc(delay, func() {
		defer close(y.stopped)
		y.run(a, attempt)
	})
}

func (y *relay) notify() { signal(y.grown) }

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

func (y *relay) run(a *answer, attempt string) {
	y.begun = true
	y.w.Header().Set(attemptHeader, attempt)
	if httpguts.HeaderValuesContainsToken(y.r.Header["Te"], "trailers") && y.r.Method != http.MethodHead {
		// The receipt is a trailer, which only a chunked body can have. Other clients need the length more.
		y.w.Header().Set("Transfer-Encoding", "chunked")
		head := answer{status: a.status, header: a.header.Clone()}
		head.header.Del("Content-Length")
		head.writeHead(y.w, y.r)
	} else {
		a.writeHead(y.w, y.r)
	}
	// The last byte of a known length waits for the settlement, as the end of a chunked body does.
	last := int64(MaxBody)
	if length := a.header.Get("Content-Length"); length != "" {
		last = number(length) - 1
	}
	for {
		rest, _ := a.body.From(y.sent.Load())
		n, err := io.Copy(y.w, io.LimitReader(rest, last-y.sent.Load()))
		y.sent.Add(n)
		signal(y.progressed)
		if err != nil || http.NewResponseController(y.w).Flush() != nil {
			return
		}
		select {
		case <-y.grown:
		case <-y.stopping:
			return
		}
	}
}

// catchUp reports whether the agent has been sent so many bytes before ctx ends.
func (y *relay) catchUp(ctx context.Context, size int64) bool {
	if y.timer == nil {
		return false
	}
	if y.timer.Stop() {
		y.timer.Reset(0)
	}
	for y.sent.Load() < size && ctx.Err() == nil {
		select {
		case <-y.progressed:
		case <-y.stopped:
			return false
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// cancelUnlessBegun is for an answer that has ended. It does not wait.
func (y *relay) cancelUnlessBegun() {
	if y.timer != nil && y.timer.Stop() {
		y.timer = nil
	}
}

// stop reports whether the agent has been sent the answer's head. It may wait for the agent, so no permit may.
func (y *relay) stop() bool {
	y.cancelUnlessBegun()
	if y.timer != nil {
		close(y.stopping)
		<-y.stopped
	}
	y.timer = nil
	return y.begun
}
