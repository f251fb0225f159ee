package sink

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// A node's API keeps settlements until the next round, unless a revoke or a suspension waits for an open permit.
// The leader tells it when that begins and ends. That decides no answer.

func (r *role) suspends() bool { return len(r.stepWaiters)+len(r.service.waiters) > 0 }

func (r *role) awaitsPermits() bool {
	return r.permits.fencedBytes > 0 || r.feedsMeetingPermits > 0 || r.suspends()
}

// meetPermits takes the roots that an entry which is being proposed will stop. If one may have an open permit, the
// settlements that wait for the round go now, and so share that entry's sync. Call the result once it is applied.
func (r *role) meetPermits(roots []ident.Root) (applied func()) {
	if r.permits.count() == 0 || !slices.ContainsFunc(roots, r.mayHavePermits) {
		return func() {}
	}
	r.feedsMeetingPermits++
	r.scheduler.Hurry()
	return func() { r.feedsMeetingPermits-- }
}

func (r *role) mayHavePermits(root ident.Root) bool { return r.permits.mostOf(root) > 0 }

func (r *role) showAwaited() {
	if awaits := r.awaitsPermits(); awaits != r.awaited && r.noteAwaited != nil {
		r.awaited = awaits
		r.noteAwaited(r.names.Group.ID, awaits)
	}
}
