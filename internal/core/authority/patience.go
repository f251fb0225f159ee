package authority

import (
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// The revoke of a run that has finished by itself is patient, since nobody waits for the run to stop. Its fence
// shares a delivery, as a grant does. Its leaves and its evidence have queues of their own, so no other revoke waits
// behind them. Patience changes only when each step is taken, and lives in the leader's memory alone.

// patientFetchEvery spaces the fetches of patient revokes' leaves, so that they share a signature and an entry.
// It is well within the patience of the state announced, after which a revoke costs a further entry.
const patientFetchEvery = 250 * time.Millisecond

// mayBePatient leaves out a root that shares a carrier, since another root's revoke may wait for its release.
func mayBePatient(v *revoke, record *pb.RootRecord) bool {
	return record.Unattended && record.Cut.Actor == revocation.ByItself && len(v.shared) == 0
}

// beginPatiently is wantLeaves for a patient revoke.
func (r *revoker) beginPatiently(v *revoke) {
	r.patient[v.root] = true
	for _, partition := range v.partitions {
		l := r.links.to(partition)
		l.patient = append(l.patient, wantedLeaf{revoke: v, fenced: l.feed.length()})
	}
}

// hurry ends the patience of the roots' revokes, because somebody has begun to wait for them.
func (r *revoker) hurry(roots ...ident.Root) {
	for _, root := range roots {
		if r.patient[root] {
			delete(r.patient, root)
			r.wantLeaves(r.revokes[root])
		}
	}
}

// pressing counts the revokes that are under way and not patient.
func (r *revoker) pressing() int { return len(r.revokes) - len(r.patient) }

func (l *link) patientFetchDue() replica.Instant {
	if len(l.patient) == 0 || l.patient[0].fenced > l.applied {
		return replica.Never
	}
	return l.patientFetchAt
}

// fetchPatiently has one call under way at a time. All links fetch at the same moments, so that the leaves of a
// root arrive together.
func (r *links) fetchPatiently(l *link, now replica.Instant) {
	stillWanted := func(v *revoke) bool { return r.revoker.patient[v.root] && v.lacksLeaf(l.partition) }
	wanted := takeLeaves(&l.patient, l.applied, stillWanted)
	if len(wanted) == 0 {
		return
	}
	l.patientFetchAt = replica.Never
	request := &pb.Deliver{Shard: uint32(r.group.ID), Offset: l.applied}
	options := replica.CallOptions{Background: true, Timeout: timeoutFor(len(wanted))}
	r.call(l, request, wanted, options, func(delivered *pb.Delivered) {
		l.patientFetchAt = (now/patientFetchEvery + 1) * patientFetchEvery
		if len(wanted) == leavesPerFetch && len(delivered.GetLeaves()) > 0 {
			l.patientFetchAt = now // The spacing must not bound the rate.
		}
		for _, w := range wanted {
			switch {
			case !stillWanted(w.revoke):
			case w.revoke.leaf(l.partition) == nil:
				l.patient = append(l.patient, w)
			default:
				r.recheckLater(l, w)
			}
		}
	})
}
