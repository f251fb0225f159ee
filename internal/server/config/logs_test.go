package config

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func planWithAnIsolatedService(t *testing.T) *Plan {
	t.Helper()
	machines := []Machine{{Host: "127.0.0.1"}}
	plan, err := Generate(Description{DataDir: "data", Machines: machines, Services: []ServiceDescription{
		{Name: "mail", External: true},
		{Name: "vault", External: true, Isolated: true, Partitions: 3},
		{Name: "pay", Handler: "payments"},
	}})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func indexed(t *testing.T, p *apiv1.ClusterMap) *topology.Map {
	t.Helper()
	m, err := topology.New(p)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestSharedServicesAreTenantsOfLogsWithDifferentLeaders(t *testing.T) {
	m := indexed(t, planWithAnIsolatedService(t).Map)
	leaders := map[topology.NodeID]bool{}
	for i, g := range m.Partitions("mail") {
		if !slices.Equal(g.Tenants(), []*topology.Group{g, m.Partitions("pay")[i]}) {
			t.Errorf("the log of %s has %d tenants", g.Name, len(g.Tenants()))
		}
		leaders[g.Members[0]] = true
	}
	if len(leaders) != Replicas {
		t.Errorf("%d nodes lead the logs", len(leaders))
	}
	if slices.ContainsFunc(m.Partitions("vault"), (*topology.Group).SharesLog) {
		t.Error("an isolated service shares a log")
	}
}

func TestTheTenantsOfALogMoveTogether(t *testing.T) {
	plan := planWithAnIsolatedService(t)
	move := &apiv1.MoveReplicaRequest{Group: "pay.1", From: "sink-0", To: "vault-0"}
	state, _, err := control.Decide(control.InitialState(plan.Map, "key"), &pb.ChangeControl{
		Secret: "key", Change: &pb.ChangeControl_MoveReplica{MoveReplica: move},
	}, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	for _, g := range indexed(t, state.Map).Groups {
		if moved := g.Former != nil; moved != (g.Name == "pay.1" || g.Name == "mail.1") {
			t.Errorf("%s has moved: %t", g.Name, moved)
		}
	}
}

func TestAMapMustNotSplitALog(t *testing.T) {
	for name, spoil := range map[string]func(last *apiv1.Group){
		"another preferred leader": func(last *apiv1.Group) { slices.Reverse(last.Members) },
		"a shard's log":            func(last *apiv1.Group) { last.Log = 2 },
		"a log that is missing":    func(last *apiv1.Group) { last.Log = 999 },
	} {
		m := planWithAnIsolatedService(t).Map
		spoil(m.Groups[len(m.Groups)-1])
		if _, err := topology.New(m); err == nil {
			t.Errorf("a tenant with %s was accepted", name)
		}
	}
}
