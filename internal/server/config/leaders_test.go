package config

import "testing"

func TestEveryGroupPrefersTheFirstLeaderZone(t *testing.T) {
	d := Description{
		DataDir: "/data", Services: []ServiceDescription{{Name: "pay", Handler: "payments"}},
		Machines:    []Machine{{Host: "one", Zone: "a"}, {Host: "two", Zone: "b"}, {Host: "three", Zone: "c"}},
		LeaderZones: []string{"c", "a"},
	}
	plan, err := Generate(d)
	if err != nil {
		t.Fatal(err)
	}
	m := indexed(t, plan.Map)
	for _, g := range m.Groups {
		zones := ""
		for _, id := range m.Succession(g) {
			zones += m.Node(id).Zone
		}
		if zones != "cab" {
			t.Errorf("%s prefers the zones %s", g.Name, zones)
		}
	}
	d.LeaderZones = []string{"d"}
	if _, err := Generate(d); err == nil {
		t.Error("a zone with no machine was accepted")
	}
}
