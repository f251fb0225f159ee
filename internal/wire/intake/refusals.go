package intake

import "time"

// gatherFor is the longest that a loop keeps a refusal back.
const gatherFor = 100 * time.Millisecond

// Refusals sends a loop's refusals of pipelined calls with their caller's next answer, or a little later. A write costs
// several times as much as the rest of a refusal, and an overloaded edge refuses most calls.
// The zero value is ready. It belongs to one goroutine.
type Refusals struct {
	answers Answers
	isOwed  map[Caller]bool
	// owed has each of those callers once, the oldest first.
	owed []debt
}

type debt struct {
	caller Caller
	due    time.Time
}

// Refuser is the readloop.Worker of an edge.
type Refuser interface {
	Refusals() *Refusals
	// Waited is that of its loop.
	Waited() time.Duration
}

func (d *Door) refuseAsBusy(b *Batch, t *Ticket) {
	d.Refused.Add(1)
	if loop, ok := b.Worker.(Refuser); ok && b.Manner == Pipelined {
		loop.Refusals().add(t, ErrBusy)
	} else {
		b.refusals.Refuse(t, ErrBusy)
	}
}

func (r *Refusals) add(t *Ticket, err error) {
	t.Caller.Answer(t.Op, t.ID, r.answers.encode(t.Op, err))
	if !r.isOwed[t.Caller] {
		if r.isOwed == nil {
			r.isOwed = map[Caller]bool{}
		}
		r.isOwed[t.Caller], r.owed = true, append(r.owed, debt{t.Caller, time.Now().Add(gatherFor)})
	}
}

// Flush sends those that are due, and returns when the next is, or the zero time.
func (r *Refusals) Flush(now time.Time) time.Time {
	for ; len(r.owed) > 0; r.owed[0], r.owed = (debt{}), r.owed[1:] {
		if next := r.owed[0]; next.due.After(now) {
			return next.due
		}
		r.owed[0].caller.Flush()
		delete(r.isOwed, r.owed[0].caller)
	}
	return time.Time{}
}

// Stop sends all.
func (r *Refusals) Stop() { r.Flush(time.Now().Add(gatherFor)) }
