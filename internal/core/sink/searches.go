package sink

import (
	"slices"

	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
)

// Reading a stored row takes as long as deciding a hundred new effects. So an operation whose key may be in
// the store steps aside: it waits in a second queue, where roots take turns too, and other goroutines search.

const (
	// searchCost is what a search counts for in that queue.
	searchCost = 4 << 10
	// opsPerSearchJob spreads one turn's searches over several cores.
	opsPerSearchJob = 8
)

// queueSearch takes an operation for which screen has returned unsearched.
func (r *role) queueSearch(op *Op, w *waitingOp) {
	if !r.searcher.Add(op.Carrier.Birth, searchCost+len(w.encoded), w.request.arrived, *w) {
		r.answerNow(w, overloaded)
	}
}

// startSearches plans the searches only now, since a plan is good only for a job that is offloaded at once.
func (r *role) startSearches(work []waitingOp, done func()) {
	jobs := (len(work) + opsPerSearchJob - 1) / opsPerSearchJob
	for chunk := range slices.Chunk(work, opsPerSearchJob) {
		var searches []*ledger.Search
		r.each(chunk, r.ledger.WarmRoots, func(op *Op, w *waitingOp) {
			_, needed := r.recall(op, w, r.rootsOf(op.Carrier))
			w.searches, searches = append(w.searches, needed...), append(searches, needed...)
		})
		r.leader.Offload(replica.Normal, func() {
			for _, s := range searches {
				s.Run()
			}
		}, func() {
			if jobs--; jobs == 0 {
				done()
			}
			for _, s := range searches {
				r.ledger.Learn(s)
			}
			r.resume(chunk)
		})
	}
}

// resume screens operations again, now that their searches have been made.
func (r *role) resume(work []waitingOp) {
	at := r.conditions()
	at.itsTurn = true
	r.each(work, r.ledger.WarmRoots, func(op *Op, w *waitingOp) {
		if r.divert(op, w, r.screen(op, w, at)) {
			r.requeue(*w)
		}
	})
	for i := range work {
		work[i].request.flushUnlessLogged()
	}
}
