package httpguard

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/internal/base/connlimit"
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
	// withheld is closed when the agent can have no more of the answer.
	withheld chan struct{}
	// progressed has a value when sent may have grown.
	progressed chan struct{}
	sent       atomic.Int64
	// begun is the goroutine's until it has stopped.
	begun bool
}

func (a *answer) isEventStream() bool {
	return strings.HasPrefix(a.header.Get("Content-Type"), "text/event-stream")
}

// start relays the answer if it is a stream of events, or else once it proves slow. Its head must not change any more.
func (y *relay) start(a *answer, attempt string) {
	// A client of HTTP/1.0 could not tell an answer that breaks off from a whole one.
	if !y.r.ProtoAtLeast(1, 1) {
		return
	}
	delay := relayAfter
	if a.isEventStream() {
		delay = 0
	}
	y.grown, y.stopping, y.stopped = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	y.progressed, y.withheld = make(chan struct{}, 1), make(chan struct{})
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
			y.hangUp()
			return
		}
		select {
		case <-y.grown:
		case <-y.withheld:
			y.hangUp()
			return
		case <-y.stopping:
			return
		}
	}
}

// breakOff has the relay hang up, now or when it would begin, and reports false if the answer is not relayed.
// The rest of the answer may never end, and an agent must not take its stream for a quiet one meanwhile.
func (y *relay) breakOff() bool {
	if y.timer != nil {
		close(y.withheld)
	}
	return y.timer != nil
}

// hangUp breaks the agent's connection, or its stream of HTTP/2, while the handler reads on for the permit.
// If that fails, the handler breaks it when it returns.
func (y *relay) hangUp() {
	controller, pooled := http.NewResponseController(y.w), connlimit.FromContext(y.r.Context())
	if y.r.ProtoMajor > 1 {
		_ = controller.SetWriteDeadline(time.Now())
	} else if pooled != nil {
		// A server that shuts down still waits for this handler, as it would not after a Hijack.
		_ = pooled.Close()
	} else if conn, _, err := controller.Hijack(); err == nil {
		_ = conn.Close()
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
