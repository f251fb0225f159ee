package webhooks

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	maxWindow = 64
	// queueing is how much longer than a lone request one may take before it counts as having waited at the receiver.
	queueing = time.Second
	// A node sends a receiver nothing for this long after a 429, or after a status that says that it is overloaded.
	limitedPause, overloadedPause = time.Second, 100 * time.Millisecond
	maxRetryAfter                 = 5 * time.Minute
)

// pace keeps a node from sending one receiver more than it can take. All of the node's shards share it.
type pace struct {
	mu sync.Mutex
	// Nothing is sent before resume, and no window grows soon after it.
	resume time.Time
	// Retries have a window of their own, so that an event on which the receiver hangs delays no new one.
	fresh, retries window
}

// window bounds the open requests. It starts at one, and grows while the receiver answers them as fast as a lone one.
type window struct {
	open, extra int
	// peak is how many were open when the last one began. A window that is half empty does not grow.
	peak int
	lone time.Duration
	// waiting has the turns of those who found it full, oldest first.
	waiting []chan struct{}
}

func (p *pace) window(retries bool) *window {
	if retries {
		return &p.retries
	}
	return &p.fresh
}

// admit starts the turns for which there is room.
func (w *window) admit() {
	for ; len(w.waiting) > 0 && w.open <= w.extra; w.open++ {
		close(w.waiting[0])
		w.waiting, w.peak = w.waiting[1:], w.open+1
	}
}

// enter waits for a turn, which leave must end, also if ctx has ended.
func (p *pace) enter(ctx context.Context, retries bool) {
	w, turn := p.window(retries), make(chan struct{})
	p.mu.Lock()
	w.waiting = append(w.waiting, turn)
	w.admit()
	p.mu.Unlock()
	<-turn
	for p.pause() > 0 && ctx.Err() == nil {
		pause.For(ctx, p.pause())
	}
}

func (p *pace) pause() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Until(p.resume)
}

// leave takes how long the request took, and its error.
func (p *pace) leave(retries bool, took time.Duration, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.window(retries)
	defer w.admit()
	w.open--
	refusal, _ := errors.AsType[deliveryError](err)
	if resume := time.Now().Add(refusal.pause); refusal.pause > 0 && resume.After(p.resume) {
		p.resume = resume
	}
	switch {
	case err != nil:
	case w.lone == 0 || took < w.lone:
		w.lone = took
	case w.extra == 0: // It rises slowly, since even a lone request may have waited behind other nodes'.
		w.lone = min(took, w.lone+queueing/4)
	}
	switch {
	case refusal.pause > 0 || refusal.stops:
		w.extra /= 2
	case took > min(w.lone+queueing, postTimeout/2):
		w.extra = max(w.extra-1, 0)
	case err == nil && 2*w.peak > w.extra && time.Since(p.resume) > limitedPause:
		w.extra = min(w.extra+1, maxWindow-1)
	}
}

// pauseAfter returns how long a receiver wants no request, and whether it has said so itself.
func pauseAfter(answer *http.Response) (_ time.Duration, asked bool) {
	header := answer.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil && seconds > 0 {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter), true
	}
	if at, err := http.ParseTime(header); err == nil {
		return min(max(time.Until(at), limitedPause), maxRetryAfter), true
	}
	switch answer.StatusCode {
	case http.StatusTooManyRequests:
		return limitedPause, true
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return overloadedPause, false
	}
	return 0, false
}
