package edgeproxy

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// An edge that begins more calls than it can finish keeps all their permits open for longer, and revokes wait for
// those. So only so many calls may be asking for a permit, and the others wait without one. Calls that wait for
// an upstream do not count, since they cost nothing. See journal/cheap-proxied-calls.md.

const (
	placesPerProcessor, maxPlaces = 64, 512
	// A place is taken back after one or two periods, so that a partition with no leader holds up no other.
	period = 20 * time.Millisecond
	// maxWait is how long a call waits for a place. Waiting costs nothing, while refusals displace work.
	maxWait = time.Second
)

var errBusy = reason.Overloaded.Errorf("this edge has more proxied calls than it can serve; " +
	"slow down and try again, or add an edge")

// window has the places of one edge's admissions. Roots take turns at them.
type window struct {
	places int

	mu sync.Mutex
	// recent and earlier count the places that were taken in the period that began at since, and in the one before.
	recent, earlier *int
	since           time.Time
	// lines has the calls that wait, and turns the roots that have a line.
	lines     map[ident.Root][]waiter
	turns     []ident.Root
	isTicking bool
}

// waiter's begin gets the function that gives its place back, or nil if it has waited too long.
type waiter struct {
	since time.Time
	begin func(leave func())
}

func newWindow(places int) *window {
	return &window{places: places, recent: new(0), earlier: new(0), lines: map[ident.Root][]waiter{}}
}

// enter returns nil if the call has to wait.
func (w *window) enter() (leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.turns) > 0 || !w.hasPlace(time.Now()) {
		return nil
	}
	return w.take()
}

// wait never blocks, and neither may begin.
func (w *window) wait(root ident.Root, begin func(leave func())) {
	w.mu.Lock()
	defer w.serveAndUnlock()
	if w.lines[root] = append(w.lines[root], waiter{time.Now(), begin}); len(w.lines[root]) == 1 {
		w.turns = append(w.turns, root)
	}
	if !w.isTicking {
		w.isTicking = true
		time.AfterFunc(period, w.tick)
	}
}

// hasPlace and take need the lock.
func (w *window) hasPlace(now time.Time) bool {
	if now.Sub(w.since) >= period {
		w.recent, w.earlier, w.since = new(0), w.recent, now
	}
	return *w.recent+*w.earlier < w.places
}

func (w *window) take() (leave func()) {
	count := w.recent
	*count++
	return func() {
		w.mu.Lock()
		*count--
		w.serveAndUnlock()
	}
}

func (w *window) serveAndUnlock() {
	for len(w.turns) > 0 && w.hasPlace(time.Now()) {
		root, leave := w.turns[0], w.take()
		line := w.lines[root]
		if w.turns = w.turns[1:]; len(line) > 1 {
			w.lines[root], w.turns = line[1:], append(w.turns, root)
		} else {
			delete(w.lines, root)
		}
		w.mu.Unlock()
		line[0].begin(leave)
		w.mu.Lock()
	}
	w.mu.Unlock()
}

// tick refuses the calls that have waited too long, and gives out the places that were taken back.
func (w *window) tick() {
	var late []waiter
	w.mu.Lock()
	w.turns = slices.DeleteFunc(w.turns, func(root ident.Root) bool {
		line := w.lines[root]
		for ; len(line) > 0 && time.Since(line[0].since) >= maxWait; line = line[1:] {
			late = append(late, line[0])
		}
		if w.lines[root] = line; len(line) == 0 {
			delete(w.lines, root)
		}
		return len(line) == 0
	})
	if w.isTicking = len(w.turns) > 0; w.isTicking {
		time.AfterFunc(period, w.tick)
	}
	w.serveAndUnlock()
	for _, each := range late {
		each.begin(nil)
	}
}

// pacedSink is a service's sink whose admissions go through the window. No other call ever waits.
type pacedSink struct {
	*client.Sink
	window *window
}

// Start implements guard.CallbackSink.
func (s pacedSink) Start(ctx context.Context, call *apiv1.SinkCall, done func(*apiv1.SinkAnswer, error)) {
	if call.Admit == nil || call.Admit.GiveUp {
		s.Sink.Start(ctx, call, done)
		return
	}
	if leave := s.window.enter(); leave != nil {
		s.admit(ctx, call, leave, done)
		return
	}
	// Anyone can make up roots, so all callers whose token no node has accepted yet share one turn.
	var root ident.Root
	if t, err := token.Parse(call.Admit.Token); err == nil && !connlimit.FromContext(ctx).Anonymous() {
		root = t.Carrier.Birth
	}
	call = proto.CloneOf(call)
	s.window.wait(root, func(leave func()) {
		if leave == nil {
			done(nil, errBusy)
			return
		}
		s.admit(ctx, call, leave, done)
	})
}

func (s pacedSink) admit(ctx context.Context, call *apiv1.SinkCall, leave func(), done func(*apiv1.SinkAnswer, error)) {
	s.Sink.Start(ctx, call, func(answer *apiv1.SinkAnswer, err error) {
		done(answer, err)
		leave()
	})
}
