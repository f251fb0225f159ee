//go:build integration

package temporal

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	temporalclient "go.temporal.io/sdk/client"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
	"github.com/rootfence/rootfence/test/must"
)

// beforeSteps is the commit of release 0.5.0.
const beforeSteps = "d3020d9e975b64ac1be7d45be51ca9c8436a1310"

// A new worker runs on a cluster of the release before steps, and through its upgrade. Then that release's worker
// takes over a step. Its verifier reads a certificate from before the upgrade, and refuses the packed ones.
func TestTheUpgradeToSteps(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	release, oldWorker, worker := filepath.Join(dir, "rootfence"), filepath.Join(dir, "old"), filepath.Join(dir, "new")
	sdksuite.Shell(t, "../../..", `git archive "$1" | tar -x -C "$2" && cd "$2" &&
		go build -trimpath -buildvcs=false -o "$3" ./cmd/rootfence &&
		go -C test/integration/temporal build -trimpath -buildvcs=false -o "$4" ./worker`,
		beforeSteps, t.TempDir(), release, oldWorker)
	sdksuite.Shell(t, ".", `go build -o "$1" ./worker`, worker)
	r := startOn(t, local.Spec{Release: release, Shards: 2}, worker)

	r.createRoot("early")
	r.Acknowledge("early")
	stream := r.run("first", "stream", step{Do: "stream", Shielded: true})
	untied := r.untilCarrier("first", "act")
	var runs []temporalclient.WorkflowRun
	startOne := func() { runs = append(runs, r.run("busy", fmt.Sprint("busy-", len(runs)), once, once, once)) }
	for _, node := range r.Cluster.File.Nodes {
		startOne()
		r.Must(r.Cluster.Upgrade(node.Name))
		r.Must(r.Cluster.WaitReady(r.Ctx))
	}
	r.Until("the version has risen", func() bool {
		startOne()
		health := must.Get(r.Client.Cluster(client.Options{}).GetHealth(r.Ctx, &apiv1.GetHealthRequest{}))
		return topology.Version(health.ClusterVersion) >= topology.SixthVersion
	})
	for _, run := range runs {
		r.Must(run.Get(r.Ctx, nil))
	}
	if got := r.effects("busy"); got != 3*len(runs) {
		r.Errorf("%d workflows with three activities each have made %d effects", len(runs), got)
	}

	r.queue = "mixed"
	kill := r.startWorker()
	mixed := r.run("mixed", "mixed", step{Do: "hang"}, once)
	r.Until("the step has acted", func() bool { return r.effects("mixed") == 1 })
	kill()
	r.createRoot("second")
	r.Must(r.Rebind(r.untilCarrier("mixed", "mixed"), "second"))
	r.Acknowledge("mixed")
	r.program = []string{oldWorker}
	r.startWorker()
	r.wantResults(mixed, replayed, fresh)

	r.Must(r.Rebind(r.untilCarrier("first", "stream"), "second"))
	r.Must(r.Rebind(untied, "second"))
	r.Acknowledge("first")
	filed := r.effects("second")
	r.Until("the stream goes on", func() bool { return r.effects("second") > filed })
	r.Acknowledge("second")
	r.wantRevoked(stream)
	verifyAsBefore := func(root string) ([]byte, error) {
		file := filepath.Join(dir, root+".json")
		r.Must(os.WriteFile(file, []byte(r.Envelope(root)), 0o600))
		return exec.CommandContext(r.Ctx, release, "verify", file, "--trust", r.Cluster.File.TrustFile).CombinedOutput()
	}
	if output, err := verifyAsBefore("early"); err != nil {
		r.Errorf("the earlier release's verifier says of its own certificate: %v\n%s", err, output)
	}
	for _, root := range []string{"mixed", "second"} {
		if verdict := r.Certificate(root).Verdict; verdict != "quiescent" {
			r.Errorf("%s is %s", root, verdict)
		}
		if output, err := verifyAsBefore(root); err == nil || !bytes.Contains(output, []byte("for a newer verifier")) {
			r.Errorf("the earlier release's verifier says of %s: %v\n%s", root, err, output)
		}
	}
}
