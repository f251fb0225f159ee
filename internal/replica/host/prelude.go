package host

import "github.com/rootfence/rootfence/internal/replica"

// Prelude makes calls that have waited outside the groups, where many could be made into one. It must not block.
// It returns how many calls that has spared, since the pace of the rounds goes by the number of callers.
type Prelude = func() (spared int)

// BeforeRound runs the prelude once, just before the node's next round. Its calls to leaders on this node are in time
// for that round. A node that has stopped runs it at once.
func (h *Host) BeforeRound(prelude Prelude) { h.shell.runners.beforeRound(prelude) }

func (r *runners) beforeRound(prelude Prelude) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.preludes = append(r.preludes, prelude); r.life.Err() != nil {
		go r.runPreludes()
	} else {
		r.askForRound()
	}
}

func (r *runners) runPreludes() (spared int) {
	r.mu.Lock()
	preludes := r.preludes
	r.preludes = nil
	r.mu.Unlock()
	for _, prelude := range preludes {
		spared += prelude()
	}
	return spared
}

func (r *runners) beginRoundAfterPreludes(due replica.Instant) {
	spared := r.runPreludes()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls, r.inPrelude = r.calls+spared, false
	r.beginRound(due)
	r.findEarliest()
	r.summon(r.now())
}
