package protocol

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// formerLeader returns a deposed leader of the root's shard, which learns nothing of what happens from now on.
func (w *world) formerLeader(root ident.Root) *group {
	w.restart()
	former := *w.groups[w.shard(root).ID]
	former.machine = authority.Open(authority.Config{SigningKeyID: "authority"})(former.spec, former.db)
	former.role = former.machine.Lead(deposed{&former})
	return &former
}

func TestADeposedLeaderDoesNotDenyItsSuccessorsCarrier(t *testing.T) {
	w, r, q, known := rebindWorld(t)
	former := w.formerLeader(r)
	sibling, stranger := w.carrier(r, "sibling", both...), w.carrier(w.root("new", 0, both...), "c", both...)
	for _, carriers := range [][][]byte{{sibling.Key()}, {stranger.Key()}, {known.Key(), sibling.Key()}} {
		rebind := w.sendTo(former, &pb.Rebind{Carriers: carriers, To: []byte(q), Actor: "issuer"})
		for end := w.now + lease; w.now < end; w.run(tick) {
			former.role.Step()
		}
		w.check(!rebind.done, "the deposed leader answered %v, %v", rebind.reply, rebind.err)
		w.check(len(w.dossier(q).Adopted) == 0, "the deposed leader acted on its own list of carriers")
	}
	w.must(w.rebind(sibling, q))
	w.must(w.rebind(stranger, q))
	w.want(w.rebind(ident.Carrier{Birth: r, Ordinal: sibling.Ordinal + 1}, q), reason.NotFound)
}

func TestAGrantThatWaitsForAFenceLeavesWithoutOne(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	other := w.root("other", 0, both...)
	w.carrier(other, "c", both...)
	w.acknowledge(other)

	began, rebind := w.now, w.startRebind(c, q)
	w.run(2 * tick)
	w.check(!rebind.done, "the grant did not wait, just after a revoke")
	// An idle shard takes its next step only when it has asked for one.
	for !rebind.done {
		w.now = max(w.now, w.groups[w.shard(r).ID].role.Step())
		w.run(tick)
	}
	w.must(rebind.rebound())
	w.check(w.now-began < 100*time.Millisecond, "the grant waited %v of simulated time", w.now-began)
	w.check(w.expect(commit(c, "k"), sink.Recorded).Root == q, "not accepted under the new root")
	w.check(w.expect(w.permit(c, "k", ident.Committed), sink.Recorded).Root == q, "not admitted under the new root")
}
