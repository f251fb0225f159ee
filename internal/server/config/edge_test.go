package config_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestEachMachineGetsAnEdgeThatCannotPassForANode(t *testing.T) {
	description := config.Description{
		DataDir: "data", EdgeURL: "https://fence.example",
		Machines: []config.Machine{{Host: "a.test"}, {Host: "b.test"}, {Host: "10.0.0.3"}},
		Services: []config.ServiceDescription{
			{Name: "mail", External: true}, {Name: "bank", External: true, Isolated: true},
		},
	}
	plan, err := config.Generate(description)
	dir := t.TempDir()
	if err != nil || plan.Write(dir) != nil {
		t.Fatal("the cluster was not laid out: ", err)
	}
	var got []string
	for _, e := range plan.Edges {
		got = append(got, e.Name+" "+e.Host)
	}
	if want := []string{
		"edge-0 a.test", "edge-1 b.test", "edge-2 10.0.0.3",
		"bank-edge-0 a.test", "bank-edge-1 b.test", "bank-edge-2 10.0.0.3",
	}; !slices.Equal(got, want) {
		t.Errorf("the edges are %q", got)
	}
	shared, err := config.LoadEdge(config.EdgePath(dir, "edge-0"))
	if err != nil || shared.Serves("bank") || !shared.Serves("mail") {
		t.Fatalf("the shared edge is %+v (%v)", shared, err)
	}
	identity, _, err := shared.Keys.ForTLS().TLS()
	if err != nil {
		t.Fatal(err)
	}
	for host, want := range map[string]bool{
		"a.test": true, "fence.example": true, "mail.fence.example": true, "b.test": false, peer.ServerName: false,
	} {
		if err := identity.Leaf.VerifyHostname(host); (err == nil) != want {
			t.Errorf("for %s its certificate gives %v", host, err)
		}
	}
	if id, err := peer.Identify(identity.Leaf, plan.Map.ClusterId); err == nil {
		t.Errorf("its certificate is that of node %d", id)
	}

	description.Edges = new(0)
	if plan, err := config.Generate(description); err != nil || len(plan.Edges) > 0 {
		t.Errorf("a description with no edges gives some, or %v", err)
	}
}

func TestAnInterruptedRemovalOfAnEdgeCanBeRepeated(t *testing.T) {
	dir, services := t.TempDir(), []config.ServiceDescription{{Name: "mail", External: true}}
	machines := []config.Machine{{Host: "a.test"}, {Host: "b.test"}, {Host: "c.test"}}
	plan := must.Get(config.Generate(config.Description{DataDir: "data", Machines: machines, Services: services}))
	must.Do(t, plan.Write(dir))
	must.Do(t, config.WriteClusterFile(dir, plan.ClusterFile(dir)))
	path := config.ClusterFilePath(dir)
	whole := must.Get(os.ReadFile(path))
	must.Do(t, os.WriteFile(path, []byte("{"), 0o600))
	if plan.RemoveEdge(dir, "edge-1") == nil {
		t.Fatal("the removal did not stop at cluster.json")
	}
	must.Do(t, os.WriteFile(path, whole, 0o600))
	must.Do(t, must.Get(config.ReadPlan(dir)).RemoveEdge(dir, "edge-1"))
	listed := bytes.Contains(must.Get(os.ReadFile(path)), []byte("edge-1"))
	if listed || must.Get(config.ReadPlan(dir)).Edge("edge-1") != nil {
		t.Error("the edge is still listed")
	}
}
