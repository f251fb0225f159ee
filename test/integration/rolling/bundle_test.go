//go:build integration

package rolling

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnIncidentIsBundledThroughTheUpgrade(t *testing.T) {
	old, current := localtest.Release(t, seventhRelease), localtest.Binary(t)
	file := filepath.Join(t.TempDir(), "bundle.zip")
	f := fleet.Start(t, local.Spec{Release: old, Shards: 1, Services: fleet.StandIns("payments")})
	f.Root("run", 1, "payments")
	f.Acknowledge("run")
	id := must.Get(f.Client.ListIncidents(f.Ctx, &apiv1.ListIncidentsRequest{})).Incidents[0].Id
	bundle := func(program, want string) {
		t.Helper()
		output, err := exec.CommandContext(f.Ctx, program,
			"bundle", "--cluster", f.Cluster.Path, "--incident-id", id, "--out", file).CombinedOutput()
		if err != nil || !strings.Contains(string(output), want) {
			t.Fatalf("bundle ended with %v, and did not say %q:\n%s", err, want, output)
		}
	}
	const whole = "every epoch that operator revoked"
	// The sink's old nodes hold the version back.
	for _, node := range f.Nodes("authority") {
		f.Must(f.Cluster.Upgrade(node))
		f.Must(f.Cluster.WaitReady(f.Ctx))
		bundle(old, "1 of 1 quiescent")
		bundle(current, whole)
	}
	for _, node := range f.Nodes("payments") {
		f.Must(f.Cluster.Upgrade(node))
		f.Must(f.Cluster.WaitReady(f.Ctx))
	}
	awaitNewVersion(f)
	bundle(current, whole)
}
