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
