package config_test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestANewNodeHasTheEditedSettingsOfItsModel(t *testing.T) {
	dir, plan := written(t, described(3))
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(config.WriteClusterFile(dir, plan.ClusterFile(dir)))
	like := plan.Nodes[len(plan.Nodes)-1]
	var edited, got config.Settings
	path := config.SettingsPath(dir, like.Name)
	must(config.ReadJSON(path, &edited))
	edited.ClientMemoryMiB, edited.LedgerMemoryMiB = 256, 77
	edited.Services[0].CredentialFile = "credential"
	edited.Services[0].Proxy = &config.Proxy{AllowHeaders: []string{"X-Tenant"}, PublicURL: "https://crm.example"}
	must(config.WriteJSON(path, &edited))
	must(os.WriteFile(filepath.Join(filepath.Dir(path), "credential"), []byte("secret"), 0o600))

	node, err := plan.AddLike(dir, "newcomer", like.Name, config.Site{})
	must(err)
	grown := proto.CloneOf(plan.Map)
	node.Entry.Id = uint64(len(grown.Nodes) + 1)
	grown.Nodes = append(grown.Nodes, node.Entry)
	must(plan.Follow(dir, grown, node))

	path = config.SettingsPath(dir, "newcomer")
	must(config.ReadJSON(path, &got))
	if got.Listen == edited.Listen || got.PeerListen == edited.PeerListen || got.DataDir == edited.DataDir {
		t.Errorf("it shares an address or a directory with its model: %+v", got)
	}
	got.ID, got.Name, got.DataDir = edited.ID, edited.Name, edited.DataDir
	got.Listen, got.PeerListen = edited.Listen, edited.PeerListen
	if !reflect.DeepEqual(got, edited) {
		t.Errorf("it has %+v, want %+v", got, edited)
	}
	if secret, err := os.ReadFile(filepath.Join(filepath.Dir(path), "credential")); string(secret) != "secret" {
		t.Errorf("its credential is %q (%v)", secret, err)
	}
}

func TestARotationLeavesNoKeysOfAForgottenNode(t *testing.T) {
	dir, plan := written(t, described(3))
	keysOf := func(node string) error {
		_, err := os.Stat(filepath.Join(filepath.Dir(config.SettingsPath(dir, node)), "keys.json"))
		return err
	}
	removed, kept := plan.Nodes[0].Name, plan.Nodes[1].Name
	m := proto.CloneOf(plan.Map)
	m.Nodes[0].Removed = true
	written := config.WriteClusterFile(dir, plan.ClusterFile(dir))
	err := errors.Join(written, keysOf(removed), plan.Follow(dir, m), plan.SaveKeys(dir), keysOf(kept))
	if err != nil {
		t.Fatal(err)
	}
	if keysOf(removed) == nil {
		t.Errorf("%s still has its keys", removed)
	}
}

func TestAKeyIsNotRetiredBeforeItsSuccessorIsUsed(t *testing.T) {
	_, plan := written(t, described(3))
	for i, step := range []config.Step{config.StepAdd, config.StepRetire, config.StepUse, config.StepRetire} {
		if changed, err := plan.RotateTokens(step); changed == (i == 1) || (err != nil) != (i == 1) {
			t.Errorf("step %d, %s, gave %t and %v", i+1, step, changed, err)
		}
	}
}

func TestANewAuthorityNodeHasTheSecretsOfItsModel(t *testing.T) {
	dir, plan := written(t, described(3))
	must.Do(t, config.WriteClusterFile(dir, plan.ClusterFile(dir)))
	in := func(node, file string) string {
		return filepath.Join(filepath.Dir(config.SettingsPath(dir, node)), file)
	}
	files := []string{"webhooks/pager.secret", "providers/okta.token"}
	for _, file := range files {
		must.Do(t, os.Mkdir(filepath.Dir(in("authority-0", file)), 0o700))
		must.Do(t, os.WriteFile(in("authority-0", file), []byte(file), 0o600))
	}
	node := must.Get(plan.AddLike(dir, "newcomer", "authority-0", config.Site{}))
	grown := proto.CloneOf(plan.Map)
	node.Entry.Id = uint64(len(grown.Nodes) + 1)
	grown.Nodes = append(grown.Nodes, node.Entry)
	must.Do(t, plan.Follow(dir, grown, node))
	for _, file := range files {
		if secret, err := os.ReadFile(in("newcomer", file)); string(secret) != file {
			t.Errorf("its %s is %q (%v)", file, secret, err)
		}
	}
}

func TestANodeIsAddedAgainOnlyAtItsOwnSite(t *testing.T) {
	dir, plan := written(t, described(3))
	const host = "192.0.2.99"
	node := must.Get(plan.AddLike(dir, "newcomer", "authority-0", config.Site{Host: host, Zone: "esat", Port: 9000}))
	plan.Map.Nodes = append(plan.Map.Nodes, node.Entry)
	for site, same := range map[config.Site]bool{
		{Host: host}: true, {Host: host, Zone: "esat", Port: 9000}: true,
		{Host: host, Zone: "east"}: false, {Host: host, Port: 9001}: false,
	} {
		if _, err := plan.AddLike(dir, "newcomer", "authority-0", site); (err == nil) != same {
			t.Errorf("%+v gave %v", site, err)
		}
	}
}

func TestANodeThatMovesToAnotherMachineIsInItsZone(t *testing.T) {
	dir, plan := written(t, described(3))
	to := plan.Description.Machines[1]
	moved := must.Get(plan.Relocate(dir, "authority-0", config.Site{Host: to.Host, Port: 9000}))
	if moved.Entry.Zone != to.Zone {
		t.Errorf("it is in the zone %q, want %q", moved.Entry.Zone, to.Zone)
	}
}

func TestColocatingPutsNoServiceOnAMachineThatDoesNotRunIt(t *testing.T) {
	d := described(3)
	d.Colocate, d.Services = true, d.Services[:1]
	d.Machines[2].Runs = []string{"authority"}
	_, err := config.Generate(d)
	wantError(t, err, "colocate", "payments", d.Machines[2].Host)
	d.Machines[2].Runs = []string{"authority", "payments"}
	must.Get(config.Generate(d))
}
