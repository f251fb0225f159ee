package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

// deployment is clusters that are laid out with init, as on several machines.
type deployment struct {
	*testing.T
	binary, dir string
}

func (d deployment) try(want string, args ...string) error {
	command := exec.Command(d.binary, args...)
	command.Dir = d.dir
	if output, _ := command.CombinedOutput(); !strings.Contains(string(output), want) {
		return fmt.Errorf("%v ended as %v, and did not say %q: %s", args, command.ProcessState, want, output)
	}
	return nil
}

func (d deployment) run(want string, args ...string) {
	d.Helper()
	must.Do(d.T, d.try(want, args...))
}

func (d deployment) await(want string, args ...string) {
	d.Helper()
	localtest.Eventually(d.T, func() error { return d.try(want, args...) })
}

// describe writes NAME.json.
func (d deployment) describe(name, service string) {
	ports, claim, err := local.ClaimPorts(9)
	must.Do(d.T, err)
	d.Cleanup(func() { claim.Close() })
	must.Do(d.T, os.WriteFile(filepath.Join(d.dir, name+".json"), fmt.Appendf(nil,
		`{"version": 1, "dataDir": "data", "firstPort": %d, "tls": true, "colocate": true, "shards": 1,
		"machines": [{"host": "127.0.0.1"}], "services": [{"name": %q, "handler": "tickets"}]}`,
		ports.First, service), 0o600))
}

func (d deployment) serve(name string, bootstrap bool) (operator *client.Client, stop func()) {
	file := awaitClusterFile(d.T, filepath.Join(d.dir, name), nil)
	var nodes []*exec.Cmd
	for _, node := range file.Nodes {
		if bootstrap {
			d.run("starts with", "bootstrap", "--config", node.Config)
		}
		nodes = append(nodes, startInBackground(d.T, d.binary, "serve", "--config", node.Config))
	}
	d.await("is healthy", "status", "--cluster", name+"/cluster.json")
	return localtest.Connect(d.T, file), func() {
		for _, node := range nodes {
			stopCleanly(d.T, node, syscall.SIGTERM)
		}
	}
}

func TestADeployedClusterGetsAnArchiveAndIsRestored(t *testing.T) {
	t.Parallel()
	d := deployment{t, localtest.Binary(t), t.TempDir()}
	work := func(operator *client.Client, root string) {
		must.Get(operator.Commit(t.Context(), "tickets",
			&apiv1.CommitRequest{Token: localtest.Carrier(t, operator, root, "tickets"), Key: "key-of-" + root}))
	}
	d.describe("old", "tickets")
	d.run("bootstrap", "init", "old.json", "--out", "old")
	operator, stop := d.serve("old", true)
	work(operator, "ended")
	work(operator, "live")
	d.run("1 of 1 acknowledged", "revoke", "ended", "--reason", "done", "--yes", "--cluster", "old/cluster.json")
	d.run("user=ada", "revoke", "--label", "user=ada", "--block", "--reason", "left", "--yes",
		"--cluster", "old/cluster.json")
	d.run("Suspended all services", "suspend", "--all", "--reason", "incident", "--cluster", "old/cluster.json")
	d.run("There is no archive", "status", "--cluster", "old/cluster.json")
	first := must.Get(operator.GetCertificate(t.Context(), &apiv1.RootEpoch{Root: "ended", Epoch: 1})).Envelope
	stop()

	d.run("rolling restart", "archive", "set", "archive", "--after", "100ms", "--dir", "old")
	_, stop = d.serve("old", false)
	d.await("1 with their whole ledger", "archive", "check", "archive", "--trust", "old/trust.json")
	d.await("The archive is sound", "archive", "check", "archive", "--trust", "old/trust.json")
	stop()

	d.describe("other", "mail")
	d.run("restore the same services", "init", "other.json", "--out", "other", "--restore-from", "archive",
		"--trust", "old/trust.json")
	d.describe("new", "tickets")
	restore := strings.Fields("init new.json --out new --restore-from archive --trust old/trust.json")
	d.run("add --old-nodes-stopped", restore...)
	d.run("Restored from", append(restore, "--old-nodes-stopped")...)
	operator, _ = d.serve("new", true)
	if must.Get(operator.GetCertificate(t.Context(), &apiv1.RootEpoch{Root: "ended", Epoch: 1})).Envelope != first {
		t.Error("the certificate has changed its bytes")
	}
	d.run("key-of-ended", "ledger", "export", "ended", "--cluster", "new/cluster.json")
	d.run("its cluster was lost, so", "revoke", "live", "--reason", "late", "--yes", "--cluster", "new/cluster.json")
	d.run("user=ada", "blocks", "--cluster", "new/cluster.json")
	d.run("A suspension stands for all services", "status", "--cluster", "new/cluster.json")
	d.await("is suspended", "commit", "tickets", "k", "--cluster", "new/cluster.json",
		"--token", localtest.Carrier(t, operator, "early", "tickets"))
	d.run("Resumed", "resume", "--all", "--cluster", "new/cluster.json")
	work(operator, "next")
	d.run("The archive is sound", "archive", "check", "archive", "--trust", "new/trust.json")
}
