package admin_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func colocated(services ...local.Service) local.Spec {
	return local.Spec{Services: services, Colocate: true}
}

func TestEveryNodeIsReplacedUnderTraffic(t *testing.T) {
	r := newRig(t, colocated(tickets))
	finish := r.traffic("tickets")
	r.refused("node remove authority-0", "still holds")

	r.run("node add new-0 --like authority-0")
	r.run("node add new-0 --like authority-0")
	r.refused("node move tickets.0 --from authority-0 --to new-0", "node new-0 does not answer")
	r.serve("new-0")
	r.awaitHealthy()
	r.run("node move tickets.0 --from authority-0 --to new-0")
	r.run("node move tickets.0 --from authority-0 --to new-0")
	r.refused("node replace authority-0 new-0 --dead", "is not dead")
	r.run("node replace authority-0 new-0")
	r.must(r.Kill("authority-0"))

	r.run("node add new-1 --like new-0")
	r.serve("new-1")
	r.awaitHealthy()
	r.must(r.Kill("authority-1"))
	r.run("node replace authority-1 new-1 --dead")

	r.run("node add new-2 --like new-0")
	r.serve("new-2")
	r.awaitHealthy()
	r.run("node replace authority-2 new-2")
	r.must(r.Kill("authority-2"))
	r.awaitHealthy()
	finish()

	want := []string{
		"operator replace-node authority-0",
		"operator replace-node authority-1",
		"operator replace-node authority-2",
	}
	if got := r.actions("--action replace-node"); !slices.Equal(got, want) {
		t.Errorf("the audit log has %q", got)
	}
}

func TestAWipedNodeRepairsItselfAndRevivesNoKey(t *testing.T) {
	r := newRig(t, colocated(tickets))
	first := r.File.OperatorKey
	second := strings.TrimSpace(r.run("key create second --role operator"))
	r.client = r.connect(second)
	finish := r.traffic("tickets")
	r.run("key revoke operator")
	r.refused("key revoke second --key "+second, "last operator key")

	// Its configuration knows only the first key, and nobody can tell it better.
	r.wipe("authority-0")
	r.must(errors.Join(r.Pause("authority-1"), r.Pause("authority-2"), r.Restart("authority-0")))
	r.await("status --key "+first, "authority-0 has not heard from the control group")
	stale := r.connect(first).Cluster(client.Options{Node: "authority-0", Once: true})
	if _, err := stale.ListKeys(r.ctx(), &apiv1.ListKeysRequest{}); !errors.Is(err, reason.StaleView) {
		t.Errorf("the wiped node answered a revoked key with %v", err)
	}
	if _, err := stale.Vouch(r.ctx(), &apiv1.VouchRequest{Node: "authority-0", Note: "trust me"}); err == nil ||
		!strings.Contains(err.Error(), "reaches no other") {
		t.Errorf("the wiped node answered a revoked key's vouching with %v", err)
	}

	r.must(errors.Join(r.Resume("authority-1"), r.Resume("authority-2")))
	r.await("status --key "+second, "is healthy")
	if _, err := stale.ListKeys(r.ctx(), &apiv1.ListKeysRequest{}); !errors.Is(err, reason.Unauthenticated) {
		t.Errorf("the repaired node answered a revoked key with %v", err)
	}
	r.must(r.Kill("authority-1"))
	finish()
}

func TestACleanRebootNeedsNoPersonWhileANodeIsDown(t *testing.T) {
	r := newRig(t, colocated(tickets))
	finish := r.traffic("tickets")
	r.await("node safe-to-restart authority-1", "It is safe")
	r.must(r.Kill("authority-2"))
	for _, node := range []string{"authority-1", "authority-0", "authority-1"} {
		r.must(r.Terminate(node))
		r.must(r.Restart(node))
		r.must(r.WaitReady(r.ctx()))
	}
	finish()
}

func TestVouchingEndsTheWaitForADeadMember(t *testing.T) {
	r := newRig(t, colocated(tickets))
	finish := r.traffic("tickets")
	r.await("node safe-to-restart authority-1", "It is safe")
	r.must(r.Kill("authority-2"))
	r.refused("node safe-to-restart authority-1", "tickets.0 on authority-2 does not answer")

	r.must(r.Reboot("authority-1"))
	r.await("status", "control on authority-1 waits to hear from authority-2")
	stranger := r.connect("rfk_unknown").Cluster(client.Options{Node: "authority-1"})
	if _, err := stranger.Vouch(
		r.ctx(),
		&apiv1.VouchRequest{Node: "authority-1", Note: "n"},
	); !errors.Is(
		err,
		reason.Unauthenticated,
	) {
		t.Errorf("vouching with an unknown key gave %v", err)
	}
	r.refused("node vouch authority-1 --note clean-reboot", "vouch with --stopped authority-2")
	said := r.run("node vouch authority-1 --note clean-reboot --stopped authority-2")
	if !strings.Contains(said, "control") ||
		!strings.Contains(said, "tickets.0") {
		t.Errorf("vouching said %q", said)
	}
	finish()
	r.await("audit --action vouch", "clean-reboot")
	if got := r.actions("--action vouch"); !slices.Equal(got, []string{"operator vouch authority-1"}) {
		t.Errorf("the audit log has %q", got)
	}
}

func TestAVouchPassesTheWitnessOfACleanStopOnlyIfThatHasStopped(t *testing.T) {
	r := newRig(t, colocated(tickets))
	r.await("node safe-to-restart authority-1", "It is safe")
	r.must(r.Kill("authority-2"))
	r.must(r.Terminate("authority-1"))
	r.must(r.Kill("authority-0"))
	r.must(r.Restart("authority-1"))
	r.must(r.Restart("authority-2"))
	r.await("status", "control on authority-1 waits to hear from authority-0")
	r.refused("node vouch authority-1 --note lost", "vouch with --stopped authority-0")
	r.await("node vouch authority-1 --note lost --stopped authority-0", "no longer waits in control")
	r.await("node vouch authority-2 --note lost --stopped authority-0", "no longer waits in control")
	r.await("audit --action vouch", "lost (stopped: authority-0)")
}

func TestARollingRestartFailsNoEffect(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{tickets, mail}})
	finish := r.traffic("tickets", "mail")
	r.rollingRestart()
	finish()
}

func TestRotatingTokenKeys(t *testing.T) {
	r := newRig(t, colocated(tickets))
	finish, old := r.traffic("tickets"), r.carrier("old", "tickets")
	r.run("rotate token add")
	r.refused("rotate token use", "restart them first: authority-0, authority-1, authority-2")
	r.rollingRestart()
	r.run("rotate token use")
	r.refused("rotate token retire", "restart them first")
	r.rollingRestart()
	finish()

	fresh := r.carrier("fresh", "tickets")
	r.run("rotate token retire")
	r.rollingRestart()
	for token, want := range map[string]error{old: reason.Unauthenticated, fresh: nil} {
		if _, err := r.client.Commit(
			r.ctx(),
			"tickets",
			&apiv1.CommitRequest{Token: token, Key: "k"},
		); !errors.Is(
			err,
			want,
		) {
			t.Errorf("after the old key was retired an effect gave %v, want %v", err, want)
		}
	}
}

func TestRotatingSigningKeys(t *testing.T) {
	r := newRig(t, colocated(tickets))
	finish := r.traffic("tickets")
	r.carrier("before", "tickets")
	before := r.certify("before")
	r.carrier("unasked", "tickets")
	_, err := r.client.RevokeAndWait(
		r.ctx(),
		&apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "unasked", Epoch: 1}}},
	)
	r.must(err)
	oldKeys := must.Get(config.ReadPlan(r.dir)).Secrets.Signing
	for _, step := range []string{"add", "use", "retire"} {
		r.await("rotate signing "+step, "The secrets are")
		r.rollingRestart()
	}
	finish()

	for owner, keys := range must.Get(config.ReadPlan(r.dir)).Secrets.Signing {
		if len(oldKeys[owner].Keys) != 1 || len(keys.Keys) != 1 || keys.Keys[1] != nil {
			t.Errorf("the first private key of %s is not destroyed", owner)
		}
	}
	if unasked := r.certify("unasked"); !strings.Contains(unasked, `"authority-1"`) {
		t.Errorf("a certificate that was final under the old key is not signed with it:\n%s", unasked)
	}

	r.await("certificate before --revision 0", "quiescent (final)")
	r.refused("certificate before --revision 1", "has no revision 1")
	if again := r.certify("before"); again != before {
		t.Errorf("the old certificate changed from\n%s\nto\n%s", before, again)
	}
	r.carrier("after", "tickets")
	if after := r.certify(
		"after",
	); !strings.Contains(before, `"authority-1"`) ||
		!strings.Contains(after, `"authority-2"`) {
		t.Errorf("the new certificate is not signed with the new key:\n%s", after)
	}
}

func TestRotatingTheCA(t *testing.T) {
	spec := colocated(tickets)
	spec.TLS = true
	r := newRig(t, spec)
	keys := filepath.Join(filepath.Dir(config.SettingsPath(r.dir, "authority-0")), "keys.json")
	r.run("rotate tls add")
	// These have a certificate of the old CA, and trust both.
	oldKeys, err := os.ReadFile(keys)
	r.must(err)
	r.client = r.connect(r.File.OperatorKey)
	finish := r.traffic("tickets")
	r.rollingRestart()
	for _, step := range []string{"use", "retire"} {
		r.run("rotate tls " + step)
		r.rollingRestart()
	}
	finish()

	// The node itself would refuse its old keys. Its peers must do so too.
	noted, err := filepath.Glob(filepath.Join(r.dir, "data", "authority-0", "keys-*"))
	r.must(errors.Join(err, os.Remove(noted[0]), os.WriteFile(keys, oldKeys, 0o600), r.Restart("authority-0")))
	trustsBoth := r.client.Cluster(client.Options{Node: "authority-0"})
	health, err := trustsBoth.GetHealth(r.ctx(), &apiv1.GetHealthRequest{})
	r.must(err)
	if !slices.Contains(health.Problems, "node authority-1 does not answer") {
		t.Errorf("a certificate of the retired CA still reaches other nodes: %v", health)
	}
}

func TestAddingAService(t *testing.T) {
	r := newRig(t, colocated(tickets))
	finish := r.traffic("tickets")
	r.refused("service add tickets --handler tickets", "exists")
	r.refused("service add notes", "--external")
	r.refused("service add notes --external --handler generic", "--external")
	r.refused("service add notes --handler generic --host 127.0.0.1", "3 zones")
	onOldNodes := &apiv1.AddServiceRequest{
		Service: &apiv1.Service{Name: "notes"},
		Nodes:   []string{"authority-0", "authority-1", "authority-2"},
	}
	if _, err := r.client.Cluster(client.Options{}).AddService(r.ctx(), onOldNodes); !errors.Is(err, reason.Invalid) ||
		!strings.Contains(err.Error(), "lacks the configuration") {
		t.Fatalf("adding a service on nodes that cannot run it: %v", err)
	}
	r.run("service add notes --handler generic --partitions 2")
	r.run("service add notes --handler generic --partitions 2")
	for _, node := range []string{"notes-0", "notes-1", "notes-2"} {
		if output, err := r.program("bootstrap", node).CombinedOutput(); err != nil {
			t.Fatalf("bootstrapping %s: %v: %s", node, err, output)
		}
		r.serve(node)
	}
	r.awaitHealthy()
	r.refused("node move tickets.0 --from authority-0 --to notes-0", "lacks the configuration and keys")
	r.traffic("notes")()
	finish()
}

// A node that came back to a partition without the service's handler would stop, with all its other groups.
func TestAServiceIsNotAddedOnANodeThatCannotBeChecked(t *testing.T) {
	r := newRig(t, colocated(tickets))
	for _, spare := range []string{"spare-0", "spare-1", "spare-2"} {
		r.run("node add " + spare + " --like authority-0")
	}
	r.must(r.Kill("authority-2"))
	for silent, request := range map[string]*apiv1.AddServiceRequest{
		"spare-0":     {Nodes: []string{"spare-0", "spare-1", "spare-2"}},
		"authority-2": {Nodes: []string{"spare-0", "spare-1", "authority-2"}, NewNodes: true},
	} {
		request.Service = &apiv1.Service{Name: "notes"}
		_, err := r.client.Cluster(client.Options{Node: "authority-0"}).AddService(r.ctx(), request)
		if !errors.Is(err, reason.Invalid) || !strings.Contains(err.Error(), "node "+silent+" does not answer") {
			t.Errorf("adding a service on %v: %v", request.Nodes, err)
		}
	}
	r.run("service add notes --handler generic")
}

func TestKeysActOnEveryNodeAndTheAuditLogSurvivesACrash(t *testing.T) {
	r := newRig(t, local.Spec{Isolate: true, Services: []local.Service{tickets}})
	secret := strings.TrimSpace(r.run("key create audit --role auditor"))
	auditor := r.connect(secret)
	onEveryNode := func(want error) {
		t.Helper()
		for _, n := range r.File.Nodes {
			_, err := auditor.Cluster(
				client.Options{Node: n.Name, Once: true},
			).ListKeys(
				r.ctx(),
				&apiv1.ListKeysRequest{},
			)
			if !errors.Is(err, want) {
				t.Errorf("%s answered %v, want %v", n.Name, err, want)
			}
		}
	}
	onEveryNode(nil)
	r.refused("key create more --role operator --key "+secret, "FORBIDDEN")
	if _, err := auditor.CreateRoot(
		r.ctx(),
		&apiv1.CreateRootRequest{Root: "r", Services: []string{"tickets"}},
	); !errors.Is(
		err,
		reason.Forbidden,
	) {
		t.Errorf("an auditor's CreateRoot gave %v", err)
	}
	r.carrier("r", "tickets")
	r.certify("r")
	r.run("key revoke audit")
	onEveryNode(reason.Unauthenticated)

	before := r.actions("")
	if len(before) != 4 || before[0] != "operator create-key audit" || before[3] != "operator revoke-key audit" {
		t.Errorf("the audit log has %q", before)
	}
	for _, n := range r.File.Nodes {
		r.must(r.Kill(n.Name))
	}
	for _, n := range r.File.Nodes {
		r.must(r.Restart(n.Name))
	}
	r.must(r.WaitReady(r.ctx()))
	if after := r.actions(""); !slices.Equal(after, before) {
		t.Errorf("after a crash the audit log has %q, and it had %q", after, before)
	}
	if listed := r.run(
		"key list --json",
	); strings.Contains(listed, secret) ||
		!strings.Contains(listed, `"revokedBy":"operator"`) {
		t.Errorf("the keys are listed as %s", listed)
	}
}

func TestKeysWorkThroughTheControlGroupsFailover(t *testing.T) {
	r := newRig(t, local.Spec{Isolate: true, Services: []local.Service{tickets}})
	health, err := r.client.Cluster(client.Options{}).GetHealth(r.ctx(), &apiv1.GetHealthRequest{})
	r.must(err)
	leader := health.Groups[0].Leader
	sink := r.client.Cluster(client.Options{Node: "tickets-0", Once: true})
	r.must(r.Pause(leader))
	// Past the end of the lease that the old leader gave.
	end := time.Now().Add(control.KeyLease + time.Second)
	for ; time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		_, err := sink.ListKeys(r.ctx(), &apiv1.ListKeysRequest{})
		r.must(err)
	}
	r.run("key create second --role operator")
	if said := r.run("key revoke operator --json"); !strings.Contains(said, `"unconfirmed":["`+leader+`"]`) {
		t.Errorf("the revoke said %s, and did not name %s", said, leader)
	}

	r.must(r.Resume(leader))
	woken := r.client.Cluster(client.Options{Node: leader})
	if _, err := woken.ListKeys(r.ctx(), &apiv1.ListKeysRequest{}); !errors.Is(err, reason.Unauthenticated) {
		t.Errorf("the old leader woke, and answered a revoked key with %v", err)
	}
}

func TestSharedSinksAreReplacedAndGrowUnderTraffic(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{tickets, mail}})
	finish := r.traffic("tickets", "mail")
	r.run("node add sink-3 --like sink-0")
	r.serve("sink-3")
	r.awaitHealthy()
	r.run("node replace sink-0 sink-3")
	r.must(r.Kill("sink-0"))
	r.run(fmt.Sprint("service grow tickets --partitions ", config.PartitionsPerTrio+1))
	r.run("service add notes --handler generic")
	for _, node := range []string{"notes-0", "notes-1", "notes-2"} {
		r.must(r.program("bootstrap", node).Run())
		r.serve(node)
	}
	r.awaitHealthy()
	r.traffic("notes")()
	finish()
}
