package sink

import (
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
)

// aliveFor is how long a holder counts as alive after its last check. A guard checks
// three times a second, and gives a check that a failed leader has swallowed 5 s.
const aliveFor = 6 * time.Second

// check tells a holder whether to act, and notes that it is alive.
func (r *role) check(open *permit, attempt uint64, at conditions) Status {
	if open == nil || open.closed || open.attempt != attempt || open.stop != nil {
		return Stop
	}
	open.checkedMs, open.heardAt = at.wallMs, at.now
	if open.isFenced() || open.suspended || !at.view.contain(open.root.Slot()) {
		return Stop
	}
	r.result.Row.Attempt, r.result.Proceed = open.attempt, true
	return Permitted
}

// checkAdmitted adds a check to the encoded result of an operation that has given its holder a permit.
// The answer is about to leave, so the check is as fresh on arrival as one that the holder asked for.
func (r *role) checkAdmitted(open *permit, result []byte, at conditions) []byte {
	if Status(result[0]) != Permitted {
		return result
	}
	r.result.Status, r.result.Row.Attempt, r.result.Proceed = Permitted, open.attempt, false
	r.check(open, open.attempt, at)
	return r.result.append(result[:0])
}

// holderState counts every holder as alive while the leader is new, since checks are not replicated.
func (r *role) holderState(p *permit) string {
	switch {
	case p.stop != nil:
		return ident.HolderStopped
	case r.leader.Now()-max(p.heardAt, r.since) < aliveFor,
		p.heardAt == 0 && r.silence(p, r.moment()) < aliveFor:
		return ident.HolderAlive
	}
	return ident.HolderSilent
}

// checkFreesKey refuses a person's settlement that frees a key, if the key could then act twice. Otherwise it is 0.
func (r *role) checkFreesKey(op *Op) Status {
	if op.Kind != Settle || !op.Outcome.FreesKey() || len(op.SettledBy) == 0 {
		return 0
	}
	open := r.permits.find(op.Carrier, op.Key)
	switch {
	case open == nil || open.attempt != op.Attempt:
	case r.holderState(open) == ident.HolderAlive:
		return holderAlive
	case open.stop != nil && string(open.stop.ExternalRef) == externalref.WorkerFailed:
		return jobMovedOn
	}
	return 0
}
