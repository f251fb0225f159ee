package config_test

import (
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnOldCopyOfThePlanIsRefused(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	status := &apiv1.NodeStatus{SecretsRevision: plan.Secrets.Revision}
	group := &apiv1.GroupHealth{Kind: topology.KindSink, Service: "elsewhere"}
	health := &apiv1.Health{
		Nodes:  []*apiv1.NodeHealth{{Node: &apiv1.Node{Name: "a"}, Status: status}},
		Groups: []*apiv1.GroupHealth{group},
	}
	if err := plan.CheckCurrent(dir, health); err != nil {
		t.Fatalf("an interrupted service add cannot be repeated: %v", err)
	}
	group.Leader = "elsewhere-0"
	wantError(t, plan.CheckCurrent(dir, health), "elsewhere", "lacks")
	status.SecretsRevision++
	wantError(t, plan.CheckCurrent(dir, health), "newer secrets")
}

func TestANodeThatWasRemovedElsewhereIsForgotten(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	m := proto.CloneOf(plan.Map)
	m.Version, m.Nodes[0].Removed = m.Version+1, true
	if err := config.WriteClusterFile(dir, plan.ClusterFile(dir)); err != nil {
		t.Fatal(err)
	}
	if err := plan.ForgetRemoved(dir, m); err != nil {
		t.Fatal(err)
	}
	if must.Get(config.ReadPlan(dir)).Node(m.Nodes[0].Name) != nil {
		t.Error("the plan still has the node")
	}
}

func TestADistrustedKeyStaysOutOfTheTrustFile(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	path := filepath.Join(dir, "trust.json")
	save := func() *certificate.Trust {
		if err := plan.Save(dir); err != nil {
			t.Fatal(err)
		}
		return must.Get(certificate.ReadTrust(path))
	}
	leaked := save().Keys[0]
	isLeaked := func(k certificate.TrustedKey) bool { return k.PublicKey.Equal(leaked.PublicKey) }
	for _, step := range []config.Step{config.StepAdd, config.StepUse, config.StepRetire} {
		must.Get(plan.RotateSigning(step))
		if !slices.ContainsFunc(save().Keys, isLeaked) {
			t.Fatalf("%s dropped an old key", step)
		}
	}
	trust := save()
	trust.Keys = slices.DeleteFunc(trust.Keys, isLeaked)
	if err := config.WriteJSON(path, trust); err != nil {
		t.Fatal(err)
	}
	if keys := save().Keys; slices.ContainsFunc(keys, isLeaked) || len(keys) != len(trust.Keys) {
		t.Errorf("the trust file has %d keys, and had %d", len(keys), len(trust.Keys))
	}
}

func TestAPlanThatLacksAServiceHasTheKeysOfItsOwnNodes(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	leaderless := &apiv1.GroupHealth{
		Kind: topology.KindSink, Service: "elsewhere", Replicas: []*apiv1.ReplicaStatus{{Node: "elsewhere-0"}},
	}
	health := &apiv1.Health{Groups: []*apiv1.GroupHealth{leaderless}}
	wantError(t, plan.CheckCurrent(dir, health), "elsewhere", "lacks")
	if err := plan.CheckRevision(dir, health); err != nil {
		t.Error(err)
	}
}

func TestADistrustedKeyThatIsNotRetiredStaysOutOfTheTrustFile(t *testing.T) {
	for name, keysOf := range map[string]func(*certificate.Trust) *[]certificate.TrustedKey{
		"replaced":          func(trust *certificate.Trust) *[]certificate.TrustedKey { return &trust.Keys },
		"of a lost cluster": func(trust *certificate.Trust) *[]certificate.TrustedKey { return &trust.Earlier.Keys },
	} {
		dir, plan := t.TempDir(), must.Get(config.Generate(sharing(3, 0)))
		plan.Secrets.Earlier = must.Get(config.Generate(sharing(3, 0))).Trust()
		must.Do(t, plan.Write(dir))
		path := filepath.Join(dir, "trust.json")
		save := func() *certificate.Trust {
			if err := plan.Save(dir); err != nil {
				t.Fatal(err)
			}
			return must.Get(certificate.ReadTrust(path))
		}
		must.Get(plan.RotateSigning(config.StepAdd))
		must.Get(plan.RotateSigning(config.StepUse))
		trust := save()
		keys := keysOf(trust)
		*keys = slices.DeleteFunc(*keys, func(k certificate.TrustedKey) bool { return k.ID == "authority-1" })
		if err := config.WriteJSON(path, trust); err != nil {
			t.Fatal(err)
		}
		if got := *keysOf(save()); len(got) != len(*keys) {
			t.Errorf("%s: the trust file has %d keys, and had %d", name, len(got), len(*keys))
		}
	}
}
