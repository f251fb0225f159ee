package relay

import (
	"sync"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Part is some calls, with all that is needed to answer them.
type Part[Answer any] struct {
	// Calls is how many of the owed calls it ends.
	Calls int
	// Via is the group that was asked, or 0.
	Via topology.GroupID
	// Unpack appends the answers. It runs on the outbox's goroutine, and not on a group's.
	Unpack func(answers []Answer) []Answer
}

// Outbox joins the groups that answer some calls with the one goroutine that waits for those.
type Outbox[Answer any] struct {
	// Sent, if set, hears that the answers so far have been passed on, so that their memory is free.
	Sent func()

	mu     sync.Mutex
	posted sync.Cond
	ready  []Part[Answer]
	// owed counts the calls that no part has ended yet.
	owed int
}

// Gather lets start begin some calls, and then passes their answers to take as they come, until all are answered.
func Gather[Answer any](start func(*Outbox[Answer]), take func([]Answer)) {
	gatherParts(start, func(parts []Part[Answer]) {
		var answers []Answer
		for _, p := range parts {
			answers = p.Unpack(answers)
		}
		if len(answers) > 0 {
			take(answers)
		}
	})
}

func gatherParts[Answer any](start func(*Outbox[Answer]), take func([]Part[Answer])) {
	out := &Outbox[Answer]{}
	out.posted.L = &out.mu
	start(out)
	for parts := out.collect(nil); len(parts) > 0; parts = out.collect(parts) {
		if take(parts); out.Sent != nil {
			out.Sent()
		}
	}
}

// Owe counts calls as under way. It must come before the Post that ends them.
func (o *Outbox[Answer]) Owe(calls int) {
	o.mu.Lock()
	o.owed += calls
	o.mu.Unlock()
}

// Post queues answers. It never blocks.
func (o *Outbox[Answer]) Post(p Part[Answer]) {
	o.mu.Lock()
	o.ready, o.owed = append(o.ready, p), o.owed-p.Calls
	o.mu.Unlock()
	o.posted.Signal()
}

// Give posts answers that needed no group.
func (o *Outbox[Answer]) Give(answers []Answer) {
	if len(answers) > 0 {
		o.Post(Part[Answer]{Unpack: func(all []Answer) []Answer { return append(all, answers...) }})
	}
}

// collect takes back the last parts, and waits for more. It returns none once every call is answered.
func (o *Outbox[Answer]) collect(last []Part[Answer]) []Part[Answer] {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(last)
	for len(o.ready) == 0 && o.owed > 0 {
		o.posted.Wait()
	}
	ready := o.ready
	o.ready = last[:0]
	return ready
}
