package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// letGo is a world in which the stop of a parent under root a has let its child go to root b.
type letGo struct {
	*coretest.World
	a, b, c, parentsStop ident.Root
	grandparent, child   ident.Carrier
}

// afterAStop runs the story with b and c in a's shard and in another, and with and without new leaders.
func afterAStop(t *testing.T, story func(w letGo)) {
	for n := range 8 {
		shardOfB, shardOfC, restart := n&1, n>>1&1, n>>2 == 1
		t.Run(fmt.Sprintf("b in %d, c in %d, restart %t", shardOfB, shardOfC, restart), func(t *testing.T) {
			w := letGo{World: coretest.NewWorld(t)}
			w.a = w.Root("a", 0, coretest.Both...)
			w.b, w.c = w.Root("b", shardOfB, coretest.Both...), w.Root("c", shardOfC, coretest.Both...)
			w.grandparent = w.Carrier(w.a, "grandparent", coretest.Both...)
			parent := w.Child(w.grandparent, "parent", coretest.Both...)
			w.child = w.Child(parent, "child", coretest.Both...)
			w.Must(w.Rebind(w.child, w.b))
			w.parentsStop = w.stop(w.a, parent)
			w.wantRebound(w.parentsStop, w.b)
			envelope := w.Envelope(w.parentsStop)
			if restart {
				w.Restart()
			}
			story(w)
			w.Check(w.Envelope(w.parentsStop) == envelope, "the certificate of the first stop has changed")
		})
	}
}

func (w letGo) askToStop(root ident.Root, carrier ident.Carrier) *apiv1.Revocation {
	request := &pb.StopCarrier{Root: []byte(root), Carrier: carrier.Key(), Order: &pb.StopOrder{}, WaitMs: 2000}
	return w.Ask(w.Shard(root), request).(*pb.StopState).Revocation
}

func (w letGo) stop(root ident.Root, carrier ident.Carrier) ident.Root {
	w.T.Helper()
	status := w.askToStop(root, carrier)
	isPart := status.Stop.GetPart()
	w.Check(status.Drained == isPart && status.Acknowledged != isPart, "the stop of %s is %v", carrier, status)
	return ident.NewRoot(status.Root, status.Epoch)
}

func (w letGo) wantRebound(cut, to ident.Root) {
	w.T.Helper()
	all := w.Certified(cut, w.child, certificate.Rebound, 0).Carriers
	got := all[slices.IndexFunc(all, func(c certificate.Carrier) bool { return c.ID == w.child.String() })]
	w.Check(got.ReboundTo == to.Name(), "%s calls the child rebound to %s, want %s", cut, got.ReboundTo, to)
}

func TestARevokeAfterAStopSettlesACarrierWhoseHolderHasEnded(t *testing.T) {
	afterAStop(t, func(w letGo) {
		w.Acknowledge(w.b)
		status := w.Revoke(w.a)
		w.Check(status.Acknowledged && status.Rebound == 0, "got %v", status)
		w.Certified(w.a, w.child, certificate.Rejected, 0)
	})
}

func TestARevokeAfterAStopSettlesACarrierThatItsHolderHasStopped(t *testing.T) {
	afterAStop(t, func(w letGo) {
		w.stop(w.b, w.child)
		w.Acknowledge(w.a)
		w.Certified(w.a, w.child, certificate.Rejected, 0)
	})
}

// The child's own stop finds that of its parent under a, and its caller dies before it has asked b.
func TestARevokeAfterAStopPassesOnALaterStopOrder(t *testing.T) {
	afterAStop(t, func(w letGo) {
		w.stop(w.a, w.child)
		w.Acknowledge(w.a)
		w.Certified(w.a, w.child, certificate.Rejected, 0)
	})
}

func TestARevokeAfterAStopNamesAHolderThatIsStillLive(t *testing.T) {
	afterAStop(t, func(w letGo) {
		w.Acknowledge(w.a)
		w.wantRebound(w.a, w.b)
		w.Expect(coretest.Commit(w.child, "later"), sink.Recorded)
	})
}

func TestEachCutAfterAStopFollowsTheCarriersRebinds(t *testing.T) {
	afterAStop(t, func(w letGo) {
		w.Must(w.Rebind(w.child, w.c))
		w.Acknowledge(w.b)
		w.wantRebound(w.stop(w.a, w.grandparent), w.c)
		w.Check(w.Rebind(w.child, w.a) != nil, "the child went back to the root that had stopped it")
		w.Acknowledge(w.c)
		w.Acknowledge(w.a)
		w.Certified(w.a, w.child, certificate.Rejected, 0)
	})
}

func TestCutsAfterAStopWaitForAHolderThatIsCutAndHasNotDrained(t *testing.T) {
	for outcome, want := range map[ident.Outcome]certificate.Bucket{
		ident.Committed: certificate.Rejected, ident.Abandoned: certificate.Indeterminate,
	} {
		afterAStop(t, func(w letGo) {
			settle := w.Permit(w.child, "k", outcome)
			w.Revoke(w.b)
			wider := w.askToStop(w.a, w.grandparent)
			for _, status := range []*apiv1.Revocation{wider, w.Revoke(w.a)} {
				w.Check(len(status.WaitingOn) == 1 && status.WaitingOn[0].Step == "release", "got %v", status)
			}
			w.Certified(w.a, w.child, certificate.Indeterminate, 0)
			w.Restart()
			w.Run(2 * time.Second)
			before := w.Entries
			w.Run(2 * time.Second)
			w.Check(w.Entries == before, "waiting wrote %d entries", w.Entries-before)

			w.Expect(settle, sink.Recorded)
			w.Acknowledge(w.a)
			w.Certified(w.a, w.child, want, 0)
			w.Certified(w.stop(w.a, w.grandparent), w.child, want, 0)
		})
	}
}

func TestAChildThatMovedWithItsParentIsSettledByTheStopUnderEachRoot(t *testing.T) {
	for shard := range 2 {
		w := letGo{World: coretest.NewWorld(t)}
		w.a, w.b = w.Root("a", 0, coretest.Both...), w.Root("b", shard, coretest.Both...)
		parent := w.Carrier(w.a, "parent", coretest.Both...)
		w.child = w.Child(parent, "child", coretest.Both...)
		w.Must(w.Rebind(parent, w.b))
		w.Must(w.Rebind(w.child, w.b))
		w.askToStop(w.a, parent)
		w.Run(2 * time.Second)
		for _, root := range []ident.Root{w.a, w.b} {
			w.Certified(w.stop(root, parent), w.child, certificate.Rejected, 0)
		}
	}
}
