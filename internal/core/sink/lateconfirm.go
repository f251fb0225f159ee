package sink

import (
	"time"

	"github.com/rootfence/rootfence/ident"
)

// A fence that meets an open permit is not confirmed. Most permits close within milliseconds, so the leader that
// applied the fence may confirm it then, and spare the shard a commit. A shard's new leader takes an open leaf for
// proof that no confirmation will ever be given, unless the leaf says otherwise. So the partition gives up for good
// before it makes such a leaf. A later leader of the partition never confirms: it has no memory of the fence.

// confirmLateFor is how long after a fence its leaves say that it may still be confirmed.
const confirmLateFor = 200 * time.Millisecond

func (r *role) expectLateConfirmations(unconfirmed [][]byte) {
	for _, key := range unconfirmed {
		if len(r.permits.within(r.scopeOf(viewRoot(key)))) > 0 {
			r.unconfirmed[ident.Root(key)] = r.leader.Now() + confirmLateFor
		}
	}
}

// mayConfirm is what a leaf that is made now says.
func (r *role) mayConfirm(root ident.Root) bool {
	until, may := r.unconfirmed[root]
	if may && r.leader.Now() >= until {
		delete(r.unconfirmed, root)
		return false
	}
	return may
}

// confirmLate reports, once, that the fence of a root whose last permit has closed is confirmed.
func (r *role) confirmLate(root ident.Root) bool {
	_, may := r.unconfirmed[root]
	delete(r.unconfirmed, root)
	root, _ = r.scopeOf(root)
	return may && !r.roots.Get(string(root)).Indeterminate
}
