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
	// Unpack appends the answers. It does not run on a group's goroutine.
	Unpack func(answers []Answer) []Answer
}

// Outbox takes the answers to some calls off the groups' goroutines.
type Outbox[Answer any] struct {
	// Sent, if set, hears that the answers so far have been passed on, so that their memory is free.
	Sent func()
	// wake has somebody call drain.
	wake func()

	mu    sync.Mutex
	ready []Part[Answer]
	// owed counts the calls that no part has ended yet.
	owed int
	// asleep is set from when drain returns until wake is called.
	asleep bool
}

// Gather lets start begin some calls, and then passes their answers to take as they come, until all are answered.
func Gather[Answer any](start func(*Outbox[Answer]), take func([]Answer)) {
	woken := make(chan struct{}, 1)
	out := &Outbox[Answer]{wake: func() { woken <- struct{}{} }}
	unpack := func(parts []Part[Answer]) {
		var answers []Answer
		for _, p := range parts {
			answers = p.Unpack(answers)
		}
		if len(answers) > 0 {
			take(answers)
		}
	}
	for start(out); out.drain(unpack) > 0; {
		<-woken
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
	asleep := o.asleep
	o.ready, o.owed, o.asleep = append(o.ready, p), o.owed-p.Calls, false
	o.mu.Unlock()
	if asleep {
		o.wake()
	}
}

// Give posts answers that needed no group.
func (o *Outbox[Answer]) Give(answers []Answer) {
	if len(answers) > 0 {
		o.Post(Part[Answer]{Unpack: func(all []Answer) []Answer { return append(all, answers...) }})
	}
}

// await has the first parts passed on, whether or not they have come yet.
func (o *Outbox[Answer]) await() {
	o.mu.Lock()
	none := len(o.ready) == 0
	o.asleep = none
	o.mu.Unlock()
	if !none {
		o.wake()
	}
}

// drain passes on parts until none is ready, and returns how many calls are still owed.
func (o *Outbox[Answer]) drain(take func([]Part[Answer])) int {
	var parts []Part[Answer]
	for {
		clear(parts)
		o.mu.Lock()
		owed := o.owed
		parts, o.ready, o.asleep = o.ready, parts[:0], len(o.ready) == 0
		o.mu.Unlock()
		if len(parts) == 0 {
			return owed
		}
		if take(parts); o.Sent != nil {
			o.Sent()
		}
	}
}
