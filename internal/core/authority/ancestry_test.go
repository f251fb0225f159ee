package authority

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func stopRequest(root ident.Root, carrier ident.Carrier) *pb.StopCarrier {
	return &pb.StopCarrier{Root: []byte(root), Carrier: carrier.Key(), Order: &pb.StopOrder{Actor: "operator"}}
}

// stop returns the id of the cut that the root answers with.
func (g *rig) stop(root ident.Root, carrier ident.Carrier) ident.Root {
	g.t.Helper()
	reply, err := g.ask(root, stopRequest(root, carrier))
	g.want(err, "")
	state := reply.(*pb.StopState).Revocation
	return ident.NewRoot(state.Root, state.Epoch)
}

func (g *rig) hasStopped(root ident.Root, carrier ident.Carrier) bool {
	return g.shardOf(root).machine.peek(root).Stopped.Has(carrier)
}

func TestAStopTakesAMovedFamilyOrSaysThatItMayHaveSparedSome(t *testing.T) {
	const six, seven = topology.SixthVersion, topology.SeventhVersion
	for name, c := range map[string]struct {
		rebound, stopped  topology.Version
		child, grandchild bool
	}{
		"all is new":             {seven, seven, true, true},
		"the rebinds are older":  {six, seven, true, true},
		"the stop is older, too": {six, six, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			g.version = c.rebound
			first, second := g.root(issuer, "first", 0), g.root(issuer, "second", 1)
			top := g.child(itself(first), "top")
			named, sibling := g.child(top, "named"), g.child(top, "sibling")
			child, grandchild := g.child(named, "child"), g.child(g.child(named, "stays"), "grandchild")
			for _, carrier := range []ident.Carrier{grandchild, child, named, sibling} {
				g.want(g.rebind(issuer, carrier, second), "")
			}
			g.version = c.stopped
			g.restart()
			g.stop(first, named)
			stop := g.stop(second, named)
			got := []bool{
				g.hasStopped(second, child), g.hasStopped(second, grandchild), g.hasStopped(second, sibling),
				g.shardOf(stop).machine.sharedOf(stop, 10).MayHaveSpared,
			}
			if want := []bool{c.child, c.grandchild, false, !c.grandchild}; !slices.Equal(got, want) {
				t.Errorf("child, grandchild, sibling and warning are %v, want %v", got, want)
			}
		})
	}
}

// deafToInspect is a leader whose reads of other roots fail.
type deafToInspect struct{ *shard }

func (d deafToInspect) Call(to topology.GroupID, request proto.Message, o replica.CallOptions, done replica.Reply) {
	if _, reads := request.(*pb.Inspect); reads {
		d.Read(func() { done(nil, reason.Unavailable.Errorf("it is down")) })
	} else {
		d.shard.Call(to, request, o, done)
	}
}

func TestAStopThatCannotTraceALineIsPartialUntilALaterLeaderCan(t *testing.T) {
	g := newRig(t)
	g.version = topology.SixthVersion
	first, aside, next := g.root(issuer, "first", 0), g.root(issuer, "aside", 0), g.root(issuer, "next", 1)
	named := g.child(itself(first), "named")
	stranger := g.child(g.child(itself(first), "other"), "stranger")
	agent := g.child(named, "agent")
	g.want(g.rebind(issuer, agent, aside), "")
	helper := g.child(agent, "helper")
	payer := g.child(helper, "payer")
	late := g.child(g.child(agent, "second helper"), "late")
	for _, carrier := range []ident.Carrier{named, payer, stranger} {
		g.want(g.rebind(issuer, carrier, next), "")
	}
	g.want(g.rebind(issuer, late, g.root(issuer, "far", 0)), "")
	g.version = topology.SeventhVersion
	g.restart()
	leader := g.shardOf(next)
	leader.role.(*role).genealogist.loop = &loop{leader: deafToInspect{leader}}
	isPartial := func() bool {
		reply, err := g.ask(next, stopRequest(next, named))
		g.want(err, "")
		return reply.(*pb.StopState).Partial
	}
	for range 2 {
		if !isPartial() || !g.hasStopped(next, named) || len(leader.machine.peek(next).Stops) != 1 {
			t.Fatal("want one partial stop that cuts the named carrier")
		}
	}
	newcomer := g.child(late, "newcomer")
	g.want(g.rebind(issuer, newcomer, next), reason.Unavailable)

	g.restart()
	g.now += 2 * retracePause
	g.root(issuer, "any", 1)
	if !g.hasStopped(next, payer) || g.hasStopped(next, stranger) || isPartial() {
		t.Error("the next leader should have stopped the descendant, and no stranger, without being asked")
	}
	g.want(g.rebind(issuer, newcomer, next), reason.Revoked)
}

func TestARootRefusesAncestorsThatItCannotKeep(t *testing.T) {
	g := newRig(t)
	birth, root := g.nameIn("birth", 0), g.root(issuer, "new", 1)
	adopt := func(depth uint32) error {
		key := func(ordinal uint32) []byte { return ident.Carrier{Birth: birth, Ordinal: ordinal}.Key() }
		a := &pb.Adopt{Root: []byte(root), Actor: issuer.name, Carriers: []*pb.Adoption{{
			Carrier: key(depth + 1), Parent: key(depth), Spec: &apiv1.CarrierSpec{Name: "last", Kind: "task"},
		}}}
		for ordinal := range depth {
			a.Ancestors = append(a.Ancestors, &pb.Descent{Carrier: key(ordinal + 1), Parent: key(ordinal)})
		}
		reply, err := g.ask(root, &pb.Adopts{Adopts: []*pb.Adopt{a}})
		g.want(err, "")
		return reason.FromProto(reply.(*pb.CarrierResultsList).Results[0].Errors[0])
	}
	g.want(adopt(limits.AncestorsPerRoot+1), reason.TooLarge)
	g.want(adopt(limits.AncestorsPerRoot), "")
}

func TestANewLeaderPassesOnAStopOrder(t *testing.T) {
	g := newArchivingRig(t)
	first, second := g.root(issuer, "first", 0), g.root(issuer, "second", 1)
	carrier := g.child(itself(first), "agent")
	g.want(g.rebind(issuer, carrier, second), "")
	home := g.shardOf(first)
	home.role.Request(stopRequest(first, carrier), func(proto.Message, error) {})
	for !g.hasStopped(first, carrier) {
		home.role.Step()
		work := g.work
		g.work, g.now = nil, g.now+time.Millisecond
		for _, do := range work {
			do()
		}
	}
	g.work = nil
	g.restart()
	if g.hasStopped(second, carrier) {
		t.Fatal("the first leader has passed the order on")
	}
	if g.pass(time.Second); !g.hasStopped(second, carrier) {
		t.Error("the carrier goes on under its other root")
	}
}

func TestARestoredRootAnswersWithAStopOnlyForACarrierWithNoForgottenRoots(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	root := g.root(issuer, "run", 0)
	alone, named := g.child(itself(root), "alone"), g.child(itself(root), "named")
	child, other := g.child(named, "child"), g.root(issuer, "other", 1)
	g.want(g.rebind(issuer, child, other), "")
	g.want(g.rebind(issuer, named, other), "")
	want := []ident.Root{g.stop(root, alone), g.stop(root, named), root}
	g.pass(5 * time.Second)
	g.replace(root)
	if got := []ident.Root{g.stop(root, alone), g.stop(root, named), g.stop(root, child)}; !slices.Equal(got, want) {
		t.Errorf("the answers are %v, want %v", got, want)
	}
	if got := g.shardOf(root).machine.otherRoots(root, named); len(got) != 1 || ident.Root(got[0]) != other {
		t.Errorf("the named carrier's other roots are %q", got)
	}
}
