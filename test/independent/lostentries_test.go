package main

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
)

func TestTheOperatorEmptiesADiskOnlyForEntriesThatNoneHas(t *testing.T) {
	type sample struct {
		*apiv1.Health
		a, b, c *apiv1.ReplicaStatus
	}
	for name, test := range map[string]struct {
		empties bool
		change  func(sample)
	}{
		"both peers wait":                 {true, func(sample) {}},
		"one peer has stayed up":          {true, func(s sample) { s.c.Role, s.c.WaitingFor = "candidate", nil }},
		"a longer log of an earlier term": {true, func(s sample) { s.c.Last.Term, s.c.Last.Index = 2, 99 }},
		"a loss of unknown length":        {true, func(s sample) { s.a.LostUnknown, s.c.Last.Index = true, 10 }},

		"a peer has the entry":     {false, func(s sample) { s.c.Last.Index = 10 }},
		"a peer has a later term":  {false, func(s sample) { s.c.Last.Term = 4 }},
		"a peer is still opening":  {false, func(s sample) { s.c.Role, s.c.Last = "opening", nil }},
		"a peer does not answer":   {false, func(s sample) { s.Groups[0].Replicas = s.Groups[0].Replicas[:2] }},
		"no peer has restarted":    {false, func(s sample) { s.b.Role, s.c.Role = "candidate", "follower" }},
		"its loss is covered":      {false, func(s sample) { s.a.Lost = nil }},
		"advice for another group": {false, func(s sample) { s.Groups[0].Name = "shard-1" }},
		"peers wait for each other": {false, func(s sample) {
			s.b.WaitingFor, s.c.WaitingFor = []string{"a", "c"}, []string{"a", "b"}
		}},
	} {
		waiting := func(node string, awaited ...string) *apiv1.ReplicaStatus {
			last := &apiv1.LogPosition{Term: 3, Index: 9}
			return &apiv1.ReplicaStatus{Node: node, Role: "waiting", WaitingFor: awaited, Last: last}
		}
		s := sample{a: waiting("a"), b: waiting("b", "a"), c: waiting("c", "a")}
		s.a.Lost = &apiv1.LogPosition{Term: 3, Index: 10}
		s.Health = &apiv1.Health{
			Problems: []string{"shard-0 on a has lost entries or cannot read them"},
			Groups: []*apiv1.GroupHealth{
				{Name: "shard-0", Members: []string{"a", "b", "c"}, Replicas: []*apiv1.ReplicaStatus{s.a, s.b, s.c}},
			},
		}
		test.change(s)
		if got := waitsForEntriesThatNoneHas(s.Health, "a"); got != test.empties {
			t.Errorf("%s: emptying the disk is %v", name, got)
		}
	}
}
