package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// formerLeader returns a deposed leader of the root's shard, which learns nothing of what happens from now on.
func formerLeader(w *coretest.World, root ident.Root) *coretest.Group {
	w.Restart()
	former := *w.Groups[w.Shard(root).ID]
	former.Machine = authority.Open(authority.Config{SigningKeyID: "authority"})(former.Spec, former.DB)
	former.Role = former.Machine.Lead(coretest.Deposed{Group: &former})
	return &former
}

func TestADeposedLeaderDoesNotDenyItsSuccessorsCarrier(t *testing.T) {
	w, r, q, known := rebindWorld(t)
	former := formerLeader(w, r)
	sibling := w.Carrier(r, "sibling", coretest.Both...)
	stranger := w.Carrier(w.Root("new", 0, coretest.Both...), "c", coretest.Both...)
	for _, carriers := range [][][]byte{{sibling.Key()}, {stranger.Key()}, {known.Key(), sibling.Key()}} {
		request := &pb.Rebind{Carriers: carriers, To: []byte(q), Actor: "issuer"}
		rebind := w.SendTo(former, &pb.Rebinds{Rebinds: []*pb.Rebind{request}})
		for end := w.Now + coretest.Lease; w.Now < end; w.Run(coretest.Tick) {
			former.Role.Step()
		}
		w.Check(!rebind.Done, "the deposed leader answered %v, %v", rebind.Reply, rebind.Err)
		w.Check(len(w.RootDetail(q).Adopted) == 0, "the deposed leader acted on its own list of carriers")
	}
	w.Must(w.Rebind(sibling, q))
	w.Must(w.Rebind(stranger, q))
	w.Want(w.Rebind(ident.Carrier{Birth: r, Ordinal: sibling.Ordinal + 1}, q), reason.NotFound)
}

func TestAGrantThatWaitsForAFenceLeavesWithoutOne(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	other := w.Root("other", 0, coretest.Both...)
	w.Carrier(other, "c", coretest.Both...)
	w.Acknowledge(other)

	began, rebind := w.Now, w.StartRebind(c, q)
	w.Run(2 * coretest.Tick)
	w.Check(!rebind.Done, "the grant did not wait, just after a revoke")
	// An idle shard takes its next step only when it has asked for one.
	for !rebind.Done {
		w.Now = max(w.Now, w.Groups[w.Shard(r).ID].Role.Step())
		w.Run(coretest.Tick)
	}
	w.Must(rebind.Rebound())
	w.Check(w.Now-began < 100*time.Millisecond, "the grant waited %v of simulated time", w.Now-began)
	w.Check(w.Expect(coretest.Commit(c, "k"), sink.Recorded).Root == q, "not accepted under the new root")
	w.Check(w.Expect(w.Permit(c, "k", ident.Committed), sink.Recorded).Root == q, "not admitted under the new root")
}

func TestRebindsGiveWayToManyCutsAndStillEnd(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	cut := &pb.Cut{Actor: "operator"}
	for i := range 500 {
		cut.Roots = append(cut.Roots, []byte(w.Root(fmt.Sprint("r", i, "-"), 0, "pay")))
	}
	request := &pb.Rebind{Carriers: [][]byte{c.Key()}, To: []byte(q), Actor: "issuer"}
	calls := 0
	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		if _, adopts := request.(*pb.Adopts); adopts {
			calls++
		}
		return false
	}
	w.Ask(w.Layout.Shards[0], cut)
	rebinds := w.Send(w.Layout.Shards[0], &pb.Rebinds{Rebinds: slices.Repeat([]*pb.Rebind{request}, 2000)})
	w.Run(100 * time.Millisecond)
	w.Check(calls > 0 && calls <= 3, "%d calls to adopt, just after 500 cuts", calls)
	reply, err := rebinds.Wait()
	w.Must(err)
	for _, results := range reply.(*pb.CarrierResultsList).Results {
		w.Must(reason.FromProto(results.Errors[0]))
	}
}

func TestRebindsThatAMassRevokeOvertookAreRefusedSoon(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	cut := &pb.Cut{Actor: "operator", Roots: [][]byte{[]byte(r)}}
	for i := range 500 {
		cut.Roots = append(cut.Roots, []byte(w.Root(fmt.Sprint("r", i, "-"), 0, "pay")))
	}
	w.Ask(w.Shard(r), cut)
	request := &pb.Rebind{Carriers: [][]byte{c.Key()}, To: []byte(q), Actor: "issuer"}
	rebinds := w.Send(w.Shard(r), &pb.Rebinds{Rebinds: slices.Repeat([]*pb.Rebind{request}, 3000)})
	w.Run(200 * time.Millisecond)
	w.Check(rebinds.Done, "they still wait")
	for _, results := range rebinds.Reply.(*pb.CarrierResultsList).Results {
		w.Want(reason.FromProto(results.Errors[0]), reason.Revoked)
	}
}
