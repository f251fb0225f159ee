package authority

import (
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestTheRebindsOfOneRootsCarriersAreBounded(t *testing.T) {
	const each = 50
	g := newRig(t)
	root, holder := g.root(issuer, "birth", 0), g.nameIn("holder", 1)
	g.child(ident.Carrier{Birth: root}, "first", "second")
	m := g.shardOf(root).machine
	birth := m.root(root)
	for i := range uint32(limits.RebindsPerRoot / each) {
		birth.Holdings = append(birth.Holdings, &pb.Holding{Ordinal: 3 + i, Grants: each})
	}
	birth.Holdings[0].Grants--
	hold := func(ordinal uint32) error {
		carrier := ident.Carrier{Birth: root, Ordinal: ordinal}
		return m.hold(&pb.Hold{Root: []byte(holder), Carriers: [][]byte{carrier.Key()}}, 0)[0]
	}
	g.want(hold(1), "")
	g.want(hold(2), reason.TooLarge)
	g.want(hold(1), "")
	m.version = topology.FourthVersion
	g.want(hold(2), "")
}

func TestARebindToTheBirthRootBringsNewChildrenBackForGood(t *testing.T) {
	g := newRig(t)
	home, away := g.root(issuer, "home", 0), g.root(issuer, "away", 1)
	agent := g.child(itself(home), "agent")
	for _, to := range []ident.Root{away, home, away} { // The last is a late retry of the first.
		g.want(g.rebind(issuer, agent, to), "")
	}
	first := g.child(agent, "first")
	g.want(g.cut(home), "")
	if second := g.child(agent, "second"); first.Birth != home || second.Birth != away {
		t.Errorf("the children are %s and, after the revoke of %s, %s", first, home, second)
	}
}
