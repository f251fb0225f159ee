package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const massRoots, rootsPerCut = 1536, 64

// cutAll asks for the cuts at once, as the callers of a mass revoke do.
func cutAll(w *coretest.World, roots []ident.Root) (calls []*coretest.Pending) {
	for some := range slices.Chunk(roots, rootsPerCut) {
		request := &pb.Cut{Actor: "operator", WaitMs: 5000}
		for _, root := range some {
			request.Roots = append(request.Roots, []byte(root))
		}
		calls = append(calls, w.Send(w.Shard(some[0]), request))
	}
	return calls
}

func acknowledgedIn(calls []*coretest.Pending) (count int) {
	for _, call := range calls {
		reply, _ := call.Reply.(*pb.Revocations)
		for _, state := range reply.GetRevocations() {
			if state.Acknowledged {
				count++
			}
		}
	}
	return count
}

func holdDeliveries(w *coretest.World, held func(to *topology.Group, d *pb.Deliver) bool) {
	w.Hold = func(_, to *topology.Group, request proto.Message) bool {
		d, delivers := request.(*pb.Deliver)
		return delivers && held(to, d)
	}
}

func fetchesMany(d *pb.Deliver) bool { return len(d.Items) == 0 && len(d.Wanted) > 1 }

func payOnly(w *coretest.World, count int) (roots []ident.Root) {
	for i := range count {
		roots = append(roots, w.Root(fmt.Sprint("pay", i, "-"), 0, "pay"))
		w.Carrier(roots[i], "c", "pay")
	}
	return roots
}

func TestALoneFenceFollowsOnlyAFewOfAMassRevokes(t *testing.T) {
	w := coretest.NewWorld(t)
	roots, ahead := runs(w, massRoots+1), -1
	holdDeliveries(w, func(_ *topology.Group, d *pb.Deliver) bool {
		for i, item := range d.Items {
			if ident.Root(item.Fence.GetRoot()) == roots[0] {
				ahead = int(d.Offset) + i
			}
		}
		return false
	})
	calls := cutAll(w, roots[1:])
	w.Acknowledge(roots[0])
	w.Check(ahead >= 0 && ahead <= massRoots/2, "%d fences came before it", ahead)
	w.Run(coretest.Tick)
	w.Check(acknowledgedIn(calls) == massRoots && pendingRevokes(w) == 0, "the mass revoke has waited")
}

func TestEveryCutIsMadeWithinASecondWhileNoFenceIsApplied(t *testing.T) {
	w := coretest.NewWorld(t)
	roots := runs(w, 2*massRoots)
	holdDeliveries(w, func(*topology.Group, *pb.Deliver) bool { return true })
	cutAll(w, roots)
	w.Run(800 * time.Millisecond)
	w.Check(pendingRevokes(w) == 2*massRoots, "only %d are cut", pendingRevokes(w))
}

func TestASilentPartitionHoldsUpNoMassRevokeOfOtherServices(t *testing.T) {
	w := coretest.NewWorld(t)
	both, others := runs(w, massRoots), payOnly(w, 200)
	holdDeliveries(w, func(to *topology.Group, _ *pb.Deliver) bool { return to.Service == "mail" })
	cutAll(w, both)
	calls := cutAll(w, others)
	w.Run(100 * time.Millisecond)
	w.Check(acknowledgedIn(calls) == len(others), "%d are acknowledged", acknowledgedIn(calls))
	w.Check(pendingRevokes(w) == massRoots, "%d are pending", pendingRevokes(w))
}

// One partition confirms the fences, and then falls silent.
func TestLeavesAreNotHoardedWhileAPartitionIsSilent(t *testing.T) {
	w := coretest.NewWorld(t)
	both, others, asked := runs(w, massRoots), payOnly(w, 200), map[ident.Root]bool{}
	holdDeliveries(w, func(to *topology.Group, d *pb.Deliver) bool {
		for _, root := range d.Wanted {
			asked[ident.Root(root)] = true
		}
		return to.Service == "mail" && len(d.Items) == 0
	})
	calls := cutAll(w, slices.Concat(both, others))
	w.Run(10 * time.Second)
	w.Check(acknowledgedIn(calls) == massRoots+len(others), "%d are acknowledged", acknowledgedIn(calls))
	w.Check(pendingRevokes(w) == massRoots, "%d are pending", pendingRevokes(w))
	w.Check(len(asked) <= len(others)+massRoots/3, "the leaves of %d roots were asked for", len(asked))
	w.Hold = nil
	w.Run(2 * time.Second)
	w.Check(pendingRevokes(w) == 0, "%d never become final", pendingRevokes(w))
}

func TestALoneCertificateWaitsForNoLeafOfAMassRevoke(t *testing.T) {
	w := coretest.NewWorld(t)
	roots := runs(w, massRoots+1)
	holdDeliveries(w, func(_ *topology.Group, d *pb.Deliver) bool { return fetchesMany(d) })
	cutAll(w, roots[1:])
	w.Run(coretest.Tick)
	began := w.Now
	w.Acknowledge(roots[0])
	// The second is one of the mass revoke's, which somebody asks for by itself.
	for _, root := range []ident.Root{roots[0], roots[massRoots]} {
		w.Certified(root, ident.Carrier{Birth: root, Ordinal: 1}, certificate.Rejected, 0)
	}
	w.Check(w.Now-began <= 3*coretest.Tick, "they took %v", w.Now-began)
}

func TestAProvisionalCertificateOfAMassRevokeHasTheLeavesThatAreToBeHad(t *testing.T) {
	w := coretest.NewWorld(t)
	roots := runs(w, rootsPerCut)
	holdDeliveries(w, func(to *topology.Group, _ *pb.Deliver) bool { return to.Service == "mail" })
	cutAll(w, roots)
	w.Run(coretest.Tick)
	leaves := w.RootDetail(roots[0]).Evidence.GetLeaves()
	w.Check(len(leaves) == 1, "it has %d leaves", len(leaves))
}

func TestAMassRevokeEndsAlthoughItsConfirmationsAreLost(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		w := coretest.NewWorld(t)
		roots := runs(w, massRoots)
		settle := w.Permit(ident.Carrier{Birth: roots[700], Ordinal: 1}, "key", ident.Committed)
		w.Intercept = func(request proto.Message, _ func()) bool {
			d, _ := request.(*pb.Deliver)
			return len(d.GetItems()) > 0
		}
		cutAll(w, roots)
		w.Run(800 * time.Millisecond)
		if w.Intercept = nil; newLeader {
			w.Restart()
		}
		w.Run(2 * time.Second)
		w.Check(pendingRevokes(w) == 1, "%d are pending, for one permit", pendingRevokes(w))
		w.Do(settle)
		w.Run(time.Second)
		w.Check(pendingRevokes(w) == 0, "the last is not final")
	}
}

func TestARebindDoesNotPassACutThatWaitsForItsTurn(t *testing.T) {
	w := coretest.NewWorld(t)
	roots, other := runs(w, massRoots), w.Root("other", 0, coretest.Both...)
	holdDeliveries(w, func(*topology.Group, *pb.Deliver) bool { return true })
	cutAll(w, roots)
	rebind := w.StartRebind(ident.Carrier{Birth: roots[massRoots-1], Ordinal: 1}, other)
	w.Run(200 * time.Millisecond)
	w.Hold = nil
	w.Want(rebind.Rebound(), reason.Revoked)
}

func TestTheEvidenceOfAMassRevokeWaitsForASlowStore(t *testing.T) {
	w := coretest.NewWorld(t)
	roots := runs(w, massRoots)
	w.StoreIsBehind = true
	calls := cutAll(w, roots)
	w.Run(3 * time.Second)
	pending := pendingRevokes(w)
	w.Check(acknowledgedIn(calls) == massRoots, "%d are acknowledged", acknowledgedIn(calls))
	w.Check(pending > massRoots/2 && pending < massRoots, "%d are pending", pending)
	w.StoreIsBehind = false
	w.Run(100 * time.Millisecond)
	w.Check(pendingRevokes(w) == 0, "%d are still pending", pendingRevokes(w))
}

// The slow store lets one lot a second begin, so the leaves of the acknowledged revokes take many seconds.
func TestALeafThatAnAcknowledgementNeedsComesFirst(t *testing.T) {
	w := coretest.NewWorld(t)
	roots := runs(w, massRoots+rootsPerCut)
	w.StoreIsBehind = true
	cutAll(w, roots[:massRoots])
	w.Run(100 * time.Millisecond)
	w.Intercept = func(request proto.Message, _ func()) bool { // The last fences' confirmations are lost.
		d, _ := request.(*pb.Deliver)
		return len(d.GetItems()) > 0
	}
	calls := cutAll(w, roots[massRoots:])
	w.Run(100 * time.Millisecond)
	w.Intercept = nil
	w.Check(acknowledgedIn(calls) == 0, "no confirmation was lost")
	w.Run(4 * time.Second)
	w.Check(acknowledgedIn(calls) == rootsPerCut, "%d are acknowledged", acknowledgedIn(calls))
	w.Check(pendingRevokes(w) > massRoots/4, "only %d others still wait for their leaves", pendingRevokes(w))
}
