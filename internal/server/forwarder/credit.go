package forwarder

import (
	"time"

	"github.com/rootfence/rootfence/internal/base/credit"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
)

// leastCredit is what a loop may have under way at a leader, however late that is.
const leastCredit = 32

var errLate = reason.Overloaded.Errorf(
	"the leader answers this edge's calls too late, and this one was not sent; slow down and try again")

// admits reports whether more weight may go to the route's leader. The call's root has own under way at the whole edge.
func (r *route) admits(more, own int, now time.Time) bool {
	if !r.limit.Admits(own, r.weight, now) {
		return false
	}
	r.limit.Note(r.weight + more)
	return true
}

// noteWait takes how long new work waited at its leader. An election and a quick refusal say nothing of the load there.
func (f *Forwarder) noteWait(s *slot, why reason.Reason, waited time.Duration) {
	if why != "" && (why != reason.Overloaded || waited <= credit.LateAfter) {
		return
	}
	r, now := s.route, f.loop.Now()
	if verdict, hasEnded := r.tally.End(now); hasEnded {
		r.limit.Judge(verdict == credit.Late, leastCredit, r.weight, now)
		f.door.NoteVerdict(verdict, now)
	}
	r.tally.Add(credit.Of(waited, why == "" && s.Op == framing.Commit && r.IsExternal()))
}
