package guard

import (
	"context"
	"runtime"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
)

// CallbackSink is a Sink whose calls need no goroutine each, such as a client's, which gathers them itself.
type CallbackSink interface {
	Sink
	// Start makes one attempt at an admission, a check or a settlement. It never blocks, and does not keep the call.
	// It calls done once, which must not block. A receipt may lack what a BatchSink's may.
	Start(ctx context.Context, call *apiv1.SinkCall, done func(*apiv1.SinkAnswer, error))
	// Service returns the name of the sink's service.
	Service() string
}

var requests = sync.Pool{New: func() any { return new(request) }}

func (l *lane) start(calls []call) {
	r := requests.Get().(*request)
	defer requests.Put(r)
	for _, c := range calls {
		done := func(answer *apiv1.SinkAnswer, err error) { l.answers.post(answered{c, answer, err}) }
		if ctx := c.write(r); ctx.Err() != nil {
			done(nil, errNotSent(ctx.Err()))
		} else {
			l.callbacks.Start(ctx, &r.SinkCall, done)
		}
		*r = request{}
	}
}

type answered struct {
	call   call
	answer *apiv1.SinkAnswer
	err    error
}

// inbox gives the answers that arrive together to one goroutine. The sink's own will not do: an upstream's Start could
// hold up its connection, and a call that fails at once is answered under its sender's locks.
type inbox struct {
	mu             sync.Mutex
	waiting, spare []answered
}

func (i *inbox) post(a answered) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.waiting = append(i.waiting, a); len(i.waiting) == 1 {
		go i.take()
	}
}

func (i *inbox) take() {
	// The sink's goroutine often has more answers.
	runtime.Gosched()
	i.mu.Lock()
	answers := i.waiting
	i.waiting, i.spare = i.spare, nil
	i.mu.Unlock()
	var b burst
	for _, a := range answers {
		a.call.take(a.answer, a.err, &b)
	}
	b.flush()
	clear(answers)
	i.mu.Lock()
	i.spare = answers[:0]
	i.mu.Unlock()
}
