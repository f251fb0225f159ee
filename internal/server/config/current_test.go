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

func TestAKeyThatIsDistrustedBeforeItsRotationStaysOut(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	path, trust := filepath.Join(dir, "trust.json"), plan.Trust()
	leaked := trust.Keys[len(trust.Keys)-1]
	trust.Keys = trust.Keys[:len(trust.Keys)-1]
	must.Do(t, config.WriteJSON(path, trust))
	for _, step := range []config.Step{config.StepAdd, config.StepUse, config.StepRetire} {
		must.Get(plan.RotateSigning(step))
		must.Do(t, plan.Save(dir))
		keys := must.Get(certificate.ReadTrust(path)).Keys
		isLeaked := func(k certificate.TrustedKey) bool { return k.ID == leaked.ID }
		if slices.ContainsFunc(keys, isLeaked) || len(keys) != len(plan.Trust().Keys)-1 {
			t.Errorf("after %s, the trust file has %d of %d keys", step, len(keys), len(plan.Trust().Keys))
		}
	}
}

func TestAPlanThatLacksAServiceOfItsOwnNodeIsRefused(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	node := plan.Map.Nodes[len(plan.Map.Nodes)-1]
	loaded := &apiv1.NodeHealth{Node: node, Status: &apiv1.NodeStatus{Services: []string{"added"}}}
	wantError(t, plan.CheckReclaim(dir, &apiv1.Health{Nodes: []*apiv1.NodeHealth{loaded}}), "added", "lacks")
	group := &apiv1.GroupHealth{Kind: topology.KindSink, Service: "added", Members: []string{node.Name}}
	wantError(t, plan.CheckRevision(dir, &apiv1.Health{Groups: []*apiv1.GroupHealth{group}}), "added", "lacks")
}

func TestKeysFollowOnlyThoseThatTheyHaveOrReplace(t *testing.T) {
	keys := func(revision uint64, seed string, owners ...string) *config.Keys {
		k := &config.Keys{Revision: revision, Signing: map[string]config.SecretList{}}
		for _, owner := range owners {
			k.Signing[owner] = config.SecretList{Active: 1, Keys: map[uint16][]byte{1: []byte(seed)}}
		}
		return k
	}
	held := keys(2, "ours", "a", "b")
	for name, c := range map[string]struct {
		offered *config.Keys
		follows bool
	}{
		"the same":           {held, true},
		"one more service":   {keys(2, "ours", "a", "b", "c"), true},
		"reclaimed":          {keys(3, "other", "a"), true},
		"an older revision":  {keys(1, "ours", "a", "b"), false},
		"one service less":   {keys(2, "ours", "a"), false},
		"another copy's own": {keys(2, "other", "a", "b"), false},
	} {
		if got := c.offered.Follows(held); got != c.follows {
			t.Errorf("%s: Follows is %t", name, got)
		}
	}
}

func TestAPlanFromBeforeTheArchiveMovedIsRefused(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	node := &apiv1.NodeHealth{Node: plan.Map.Nodes[0], Status: &apiv1.NodeStatus{Archive: "/second"}}
	health := &apiv1.Health{Nodes: []*apiv1.NodeHealth{node}}
	wantError(t, plan.CheckArchive(dir, health), "/second")
	plan.Description.Archive = &config.Archive{Location: "/first"}
	wantError(t, plan.CheckArchive(dir, health), "/second")
	must.Do(t, plan.CheckArchive(dir, health, "/second/"))
	plan.Description.Archive = &config.Archive{Location: "/third", MovedFrom: "/second"}
	must.Do(t, plan.CheckArchive(dir, health))
}
