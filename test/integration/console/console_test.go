//go:build integration

// Package console drives the web console in Chromium, on clusters of real processes. setup.sh installs its tools.
//
// With SCREENSHOTS set to a directory, it saves a picture of each page there.
package console

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
)

func TestLintAndTypes(t *testing.T) {
	sdksuite.Shell(t, ".", `
		node_modules/.bin/biome ci --error-on-warnings --config-path=biome.json \
			. ../../../internal/server/console/static
		node_modules/.bin/tsc`)
}

// browse runs one file of browser tests against the cluster.
func browse(t *testing.T, cluster *local.Cluster, file string) {
	t.Helper()
	node := exec.CommandContext(t.Context(), "node", "--test-reporter=spec", file)
	node.Env = append(os.Environ(), "ROOTFENCE_CLUSTER="+cluster.Path, "ROOTFENCE_PROGRAM="+localtest.Binary(t))
	if ca := cluster.File.CAFile; ca != "" {
		// Chromium trusts what is in its user's certificate store, so it gets a home of its own.
		home := t.TempDir()
		sdksuite.Shell(t, home,
			`mkdir -p .pki/nssdb; certutil -d sql:.pki/nssdb -N --empty-password; `+
				`certutil -d sql:.pki/nssdb -A -t C,, -n cluster -i "$1"`, ca)
		node.Env = append(node.Env, "HOME="+home, "NODE_EXTRA_CA_CERTS="+ca)
	}
	output, err := node.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}

// Nothing resolves the permits of crm, so a test can hold a revoke for as long as it likes.
var services = fleet.StandIns("payments", "tickets", "crm")

func TestAnIncident(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Isolate: true}), "incident.test.js")
}

func TestSurvivorsAndAnOperatorsHabits(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "operator.test.js")
}

func TestSeeingBeforeAndAfterARevoke(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Isolate: true}), "oversight.test.js")
}

func TestSuspending(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "suspend.test.js")
}

func TestTheWholeFleet(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "fleet.test.js")
}

func TestFindingARunaway(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services}), "top.test.js")
}

func TestStoppingOneCarrier(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "stop.test.js")
}

func TestStoppedAndSealedCarriers(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "carriers.test.js")
}

func TestPagesClaimOnlyWhatTheyChecked(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "claims.test.js")
}

func TestSigningInAtAnIssuer(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "signin.test.js")
}

func TestPagesStayTrue(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "truth.test.js")
}

func TestOpenPagesStayCurrent(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Isolate: true}), "current.test.js")
}

func TestPagesSayWhatAnOperatorWouldMiss(t *testing.T) {
	spec := local.Spec{Services: services, Colocate: true, ManifestLimit: 10}
	browse(t, localtest.Start(t, spec), "notices.test.js")
}

func TestBlocksAndLongLists(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true}), "lists.test.js")
}

func TestASlowUpstream(t *testing.T) {
	f := fleet.Start(t, local.Spec{Services: fleet.StandIns("mail"), Colocate: true})
	const slow = 400 * time.Millisecond
	f.Must(f.Upstream("mail").Set(f.Ctx, standin.Behavior{Median: slow, P99: slow}))
	browse(t, f.Cluster, "slow.test.js")
}

func TestKeysAndHostileTextOverTLS(t *testing.T) {
	browse(t, localtest.Start(t, local.Spec{Services: services, Colocate: true, TLS: true}), "safety.test.js")
}

func TestALargeFleet(t *testing.T) {
	const roots, teams = 40_000, 8
	f := fleet.Start(t, local.Spec{Services: services, Colocate: true})
	var creating errgroup.Group
	creating.SetLimit(256)
	for i := range roots {
		creating.Go(func() error {
			labels := map[string]string{"team": fmt.Sprint("team-", i%teams), "env": "prod"}
			_, err := f.TryRoot(&apiv1.CreateRootRequest{
				Root: fmt.Sprintf("run-%05d", i), Services: []string{"payments", "tickets"}, Labels: labels,
			}, 1)
			return err
		})
	}
	f.Must(creating.Wait())
	browse(t, f.Cluster, "large.test.js")
}
