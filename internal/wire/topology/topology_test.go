package topology_test

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func threeShards() *apiv1.ClusterMap {
	p := &apiv1.ClusterMap{Nodes: []*apiv1.Node{{Id: 1}}}
	for i := range 3 {
		first, last := topology.Range(i, 3)
		p.Groups = append(
			p.Groups,
			&apiv1.Group{
				Id:        uint32(9 - i),
				Kind:      topology.KindAuthority,
				FirstSlot: uint32(first),
				LastSlot:  uint32(last),
				Members:   []uint64{1},
			},
		)
	}
	return p
}

func TestEverySlotHasItsOwner(t *testing.T) {
	m, err := topology.New(threeShards())
	if err != nil {
		t.Fatal(err)
	}
	for slot := range int(ident.LastSlot) + 1 {
		if !m.Shard(ident.Slot(slot)).Owns(ident.Slot(slot)) {
			t.Fatalf("slot %d went to the wrong shard", slot)
		}
	}
	if got := m.Partition("unknown", 0); got != nil {
		t.Fatalf("an unknown service has the partition %v", got)
	}
}

func TestABrokenMapIsRefused(t *testing.T) {
	for name, damage := range map[string]func(*apiv1.ClusterMap){
		"a gap":                       func(p *apiv1.ClusterMap) { p.Groups[1].FirstSlot++ },
		"an overlap":                  func(p *apiv1.ClusterMap) { p.Groups[1].LastSlot++ },
		"no owner for the last slot":  func(p *apiv1.ClusterMap) { p.Groups = p.Groups[:2] },
		"a repeated group id":         func(p *apiv1.ClusterMap) { p.Groups[1].Id = 9 },
		"a removed member":            func(p *apiv1.ClusterMap) { p.Nodes[0].Removed = true },
		"a service with no partition": func(p *apiv1.ClusterMap) { p.Services = []*apiv1.Service{{Name: "pay"}} },
	} {
		p := threeShards()
		damage(p)
		if _, err := topology.New(p); err == nil {
			t.Errorf("a map with %s was accepted", name)
		}
	}
}
