package admin_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// copyDirectory returns a copy of the operator's directory, and the flag that points a command at it.
func (r *rig) copyDirectory() (dir, flag string) {
	dir = r.t.TempDir()
	plan := must.Get(config.ReadPlan(r.dir))
	r.must(plan.Write(dir))
	r.must(config.WriteClusterFile(dir, plan.ClusterFile(dir)))
	return dir, " --cluster " + config.ClusterFilePath(dir)
}

// swapKeys gives a node its keys.json from another directory, and returns what puts its own back.
func (r *rig) swapKeys(node, from string) (back func()) {
	path := func(dir string) string { return filepath.Join(dir, "nodes", node, "keys.json") }
	own := must.Get(os.ReadFile(path(r.dir)))
	r.must(os.WriteFile(path(r.dir), must.Get(os.ReadFile(path(from))), 0o600))
	return func() { r.must(os.WriteFile(path(r.dir), own, 0o600)) }
}

func (r *rig) refusesKeys(node, from, why string) {
	r.t.Helper()
	defer r.swapKeys(node, from)()
	serve := exec.CommandContext(r.ctx(), localtest.Binary(r.t), "serve", "--config", config.SettingsPath(r.dir, node))
	if said, _ := serve.CombinedOutput(); serve.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), why) {
		r.t.Fatalf("%s ended as %v, and should have refused its keys with %q:\n%s", node, serve.ProcessState, why, said)
	}
}

func (r *rig) portFlag() string {
	ports, claim, err := local.ClaimPorts(6)
	r.must(err)
	r.t.Cleanup(func() { claim.Close() })
	return fmt.Sprint(" --port ", ports.First)
}

func TestNodesRefuseKeysThatAnOldCopyWroteWhileTheyWereDown(t *testing.T) {
	r := newRig(t, colocated(tickets))
	old, inOld := r.copyDirectory()
	for _, step := range []string{"add", "use"} {
		r.run("rotate token " + step)
		r.rollingRestart()
	}
	token, nodes := r.carrier("run", "tickets"), r.File.Processes()
	for _, n := range nodes {
		r.must(r.Terminate(n.Name))
	}
	r.run("node set-address " + nodes[0].Name + " --offline" + r.portFlag() + inOld)
	r.refusesKeys(nodes[0].Name, old, "has run with revision 3")
	r.run("archive set " + t.TempDir() + " --dir " + old)
	for _, n := range nodes {
		r.refusesKeys(n.Name, old, "has run with revision 3")
	}
	for _, n := range nodes {
		r.must(r.Restart(n.Name))
	}
	r.awaitHealthy()
	r.must(r.commitThrough(nodes[0].Name, token))
}

func TestOfTwoCopiesThatBeginARotationTheSecondIsRefused(t *testing.T) {
	r := newRig(t, colocated(tickets))
	second, inSecond := r.copyDirectory()
	r.run("rotate token add")
	r.refused("rotate token add"+inSecond, "the cluster has revision 2")

	// A program that registers nothing takes the same step there.
	plan := must.Get(config.ReadPlan(second))
	must.Get(plan.RotateTokens(config.StepAdd))
	plan.Secrets.Revision++
	r.must(plan.SaveKeys(second))
	r.rollingRestart()
	r.refused("rotate token use"+inSecond, "other keys for the tokens of")
	node := r.File.Processes()[0].Name
	r.must(r.Terminate(node))
	r.refusesKeys(node, second, "other keys for the tokens of")

	// An empty disk knows nothing until the node has started.
	r.must(os.RemoveAll(filepath.Join(r.dir, "data", node)))
	back := r.swapKeys(node, second)
	r.must(r.Restart(node))
	r.await("status", node+" runs with other keys for the tokens of")
	r.await("node safe-to-restart "+node, "It is safe")
	r.run("rotate token add") // The right directory is not refused for it.
	r.must(r.Terminate(node))
	back()
	r.must(r.Restart(node))
	r.awaitHealthy()
}

func TestKeysAreRegisteredOnlyOverThoseThatTheCallerSaw(t *testing.T) {
	r := newRig(t, colocated(tickets))
	base := must.Get(config.ReadPlan(r.dir)).Secrets.Fingerprints()
	next := func() *apiv1.KeyFingerprints {
		plan := must.Get(config.ReadPlan(r.dir))
		must.Get(plan.RotateSigning(config.StepAdd))
		plan.Secrets.Revision++
		return plan.Secrets.Fingerprints()
	}
	first, second := next(), next()
	for i, step := range []struct {
		before, after *apiv1.KeyFingerprints
		want          error
	}{
		{nil, nil, reason.Invalid}, {nil, base, nil}, {base, first, nil}, {base, first, nil},
		{base, second, reason.Invalid}, {nil, second, reason.Invalid},
	} {
		request := &apiv1.RegisterKeysRequest{Before: step.before, After: step.after}
		if _, err := r.client.Cluster(client.Options{}).RegisterKeys(r.ctx(), request); !errors.Is(err, step.want) {
			t.Errorf("step %d got %v, want %v", i, err, step.want)
		}
	}
}

func TestAServiceThatDoesNotRunGetsNoSecondKey(t *testing.T) {
	r := newRig(t, colocated(tickets))
	_, inOld := r.copyDirectory()
	add := "service add crm --external" + r.portFlag()
	r.run(add)
	r.refused(add+inOld, "a key for the signatures of crm")
	r.run(add)
}

func TestARegisteredKeyOutlivesAnInterruptedCommand(t *testing.T) {
	r := newRig(t, colocated(tickets))
	plan := must.Get(config.ReadPlan(r.dir))
	must.Get(plan.RotateTokens(config.StepAdd))
	plan.Secrets.Revision++
	r.must(plan.Stage(r.dir))
	request := &apiv1.RegisterKeysRequest{After: plan.Secrets.Fingerprints()}
	must.Get(r.client.Cluster(client.Options{}).RegisterKeys(r.ctx(), request))

	r.run("rotate token add")
	r.rollingRestart()
	r.run("rotate token use")
	if left := must.Get(filepath.Glob(r.dir + "/secrets/staged-*")); len(left) > 0 {
		t.Errorf("keys that a retire would not destroy are left in %v", left)
	}
}

func TestKeysOfALostCopyAreGivenUpOnlyIfNoNodeRunsWithThem(t *testing.T) {
	r := newRig(t, colocated(tickets))
	_, inLost := r.copyDirectory()
	r.run("rotate token add" + inLost)
	r.refused("rotate token add", "rotate reclaim")
	r.run("rotate reclaim")
	r.refused("rotate token use"+inLost, "the cluster has revision 3")
	r.run("rotate token add")
	r.rollingRestart()
	r.refused("rotate reclaim"+inLost, "runs with newer secrets")
	silent := r.File.Processes()[2].Name
	r.must(r.Terminate(silent))
	r.refused("rotate reclaim", silent+" does not answer")
}

func TestAnUnusableTrustFileStopsEveryChange(t *testing.T) {
	r := newRig(t, colocated(tickets))
	path, archive := filepath.Join(r.dir, "trust.json"), t.TempDir()
	whole, add := must.Get(os.ReadFile(path)), "service add crm --external"+r.portFlag()
	another := must.Get(config.Generate(must.Get(config.ReadPlan(r.dir)).Description))
	r.refused("rotate rewrite-trust", "stays as it is")
	first := r.File.Processes()[0].Name
	r.run("node add idle --like " + first + r.portFlag())
	version := func() uint64 {
		return must.Get(r.client.Cluster(client.Options{}).GetHealth(r.ctx(), &apiv1.GetHealthRequest{})).MapVersion
	}
	before := version()
	for _, harm := range []func() error{
		func() error { return os.WriteFile(path, append(whole, ','), 0o600) },
		func() error { return config.WriteJSON(path, another.Trust()) },
		func() error { return os.Remove(path) },
	} {
		r.must(harm())
		for _, command := range []string{
			add, "rotate signing add", "node add spare --like " + first, "archive set " + archive + " --dir " + r.dir,
			"node remove idle", "node replace " + first + " idle",
		} {
			r.refused(command, "trust.json is unusable")
		}
	}
	if after := version(); after != before {
		t.Fatalf("the map has gone from version %d to %d", before, after)
	}
	r.run("rotate rewrite-trust")
	r.run("node remove idle")
	if status := r.awaitHealthy(); strings.Contains(status, "crm") || len(must.Get(os.ReadDir(archive))) > 0 {
		t.Fatalf("something was changed:\n%s", status)
	}
	if got := must.Get(os.ReadFile(path)); string(got) != string(whole) {
		t.Errorf("the trust file was\n%s\nand is\n%s", whole, got)
	}
	r.run(add)
}
