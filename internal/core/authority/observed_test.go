package authority

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestALateOrRepeatedMarkChangesNoRoot(t *testing.T) {
	g := newRig(t)
	mark := func(period uint64, ended bool) {
		g.tell(&pb.MarkObserved{Service: "mail", Period: period, Ended: ended})
		g.restart()
	}
	want := func(root ident.Root, observed bool) {
		t.Helper()
		epoch := &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()}
		state := g.tell(&pb.Await{Roots: []*apiv1.RootEpoch{epoch}}).(*pb.Revocations).Revocations[0]
		if slices.Equal(state.Observed, mail) != observed {
			t.Errorf("the state of %s is %v", root, state)
		}
	}
	across := g.root(issuer, "across", 0)
	mark(1, false)
	mark(1, true)
	after := g.root(issuer, "after", 0)
	mark(1, false)
	mark(1, true)
	want(across, true)
	want(after, false)
	g.want(g.cut(across), "")
	g.want(g.authorize(issuer, nextEpoch(across)), "")
	want(nextEpoch(across), false)

	mark(2, false)
	mark(1, true)
	want(g.root(issuer, "within", 0), true)
}

func TestAnAdoptedCarriersServicesCountToo(t *testing.T) {
	marks := observedMarks{ObservedMarks: &pb.ObservedMarks{Services: map[string]*pb.ObservedMark{
		"crm": {Period: 1}, "mail": {Period: 1},
	}}}
	adopter := &pb.RootRecord{
		Services: []string{"tickets"}, Adopted: []*pb.Adoption{{Spec: &apiv1.CarrierSpec{Services: mail}}},
	}
	if got := marks.during(adopter); !slices.Equal(got, mail) {
		t.Errorf("got %v", got)
	}
}
