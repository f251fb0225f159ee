package httpguard

import (
	"sync/atomic"

	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/ident"
)

// jobEnds lets one poll end all the permits that waited at its URL when it began. An agent that polls a job leaves
// many there. A later permit needs a later poll, since its request may have started the next job at the same URL.
// Whatever is forgotten costs only another poll.
type jobEnds struct {
	// turn puts the permits' arrivals and the polls' beginnings in one order.
	turn         atomic.Uint64
	waitingSince recent.Map[uint64]
	last         recent.Map[jobEnd]
}

// jobEnd is the final outcome that a poll found, and the turn at which that poll began.
type jobEnd struct {
	outcome ident.Outcome
	began   uint64
}

// await returns the outcome of the named job for one attempt, and calls poll unless that outcome is known.
func (e *jobEnds) await(name, attempt string, poll func() (ident.Outcome, error)) (ident.Outcome, error) {
	now, waiter := e.turn.Add(1), attempt+" "+name
	if since, waits := e.waitingSince.Get(waiter); !waits {
		e.waitingSince.Put(waiter, now)
	} else if end, ended := e.last.Get(name); ended && end.began >= since {
		return end.outcome, nil
	}
	outcome, err := poll()
	if err == nil && outcome != ident.Open {
		e.last.Put(name, jobEnd{outcome, now})
	}
	return outcome, err
}
