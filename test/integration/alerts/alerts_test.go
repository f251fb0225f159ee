//go:build integration

// Package alerts tests deploy/alerts.yml and deploy/dashboard.json: with promtool, and in a Prometheus that scrapes
// real nodes. setup.sh installs both.
package alerts

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
)

const rulesFile = "../../../deploy/alerts.yml"

// found returns what the pattern's group matches in a file, sorted and distinct.
func found(t *testing.T, path, pattern string) (names []string) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
		names = append(names, match[1])
	}
	if len(names) == 0 {
		t.Fatalf("nothing in %s matches %s", path, pattern)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestRulesOnMadeUpSeries(t *testing.T) {
	sdksuite.Shell(t, ".", `promtool check rules --lint-fatal "$1"; promtool test rules alerts.test.yml`, rulesFile)
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	alerts := found(t, rulesFile, `alert: (\w+)`)
	for _, path := range []string{"alerts.test.yml", "../../../docs/monitoring.md"} {
		if named := found(t, path, `\b(Rootfence[A-Z]\w+)`); !slices.Equal(named, alerts) {
			t.Errorf("%s names %v, want %v", path, named, alerts)
		}
	}
}

func TestRulesOnRealNodes(t *testing.T) {
	f := fleet.Start(t, local.Spec{Services: fleet.StandIns("crm"), Shards: 1, TLS: true, Isolate: true})
	p := startPrometheus(t, f.Cluster.File)
	for _, metric := range found(t, rulesFile, `[^:](rootfence_\w+)`) {
		p.awaitValue(metric)
	}
	// Whether a disk fills depends on the rest of the machine.
	const quiet = `absent(ALERTS{alertname!~"RootfenceDiskRunway.*|RootfenceViewAging"})`
	p.awaitValue(quiet)

	carrier, crm, digest := f.Root("r", 1, "crm")[0], f.Client.Sink("crm", client.Options{}), sha256.Sum256(nil)
	admitted, err := crm.Admit(f.Ctx, &apiv1.AdmitRequest{
		Token: carrier.Token, Key: "k", Holder: "h", PayloadDigest: digest[:],
	})
	f.Must(err)
	f.Pending(fleet.Revocation("r"))
	p.awaitAlert("RootfencePermitOverdue", `group="crm.0"`)
	p.awaitAlert("RootfenceRevokePending", `group="authority.0"`, `alertstate="firing"`)
	_, err = crm.Settle(f.Ctx, &apiv1.SettleRequest{Permit: admitted.Permit, Outcome: "failed"})
	f.Must(err)
	p.awaitValue(quiet)

	lost := f.Nodes("authority")[1:]
	f.Each(f.Cluster.Kill, lost...)
	p.awaitAlert("RootfenceViewStale", `group="crm.0"`, `alertstate="firing"`)
	p.awaitAlert("RootfenceGroupLeaderless", `group="authority.0"`)
	p.awaitAlert("RootfenceNodeDown")
	f.Each(f.Cluster.Restart, lost...)
	p.awaitValue(quiet)
}

// awaitAlert waits until an alert with those labels is pending or firing.
func (p *prometheus) awaitAlert(name string, labels ...string) {
	p.t.Helper()
	p.awaitValue(fmt.Sprintf("ALERTS{alertname=%q,%s}", name, strings.Join(labels, ",")))
}

func (p *prometheus) awaitValue(expression string) {
	p.t.Helper()
	localtest.Eventually(p.t, func() error { return p.hasValue(expression) })
}
