//go:build integration

// Package rolling upgrades a cluster of an earlier release to this tree, one node at a time and under load.
package rolling

import (
	"log/slog"
	"os/exec"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/drill"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/fleet"
)

// The commits of earlier releases. A cluster of the last upgrades one node at a time.
const (
	secondRelease  = "0c5f1f93cb8f977426b6ce1e8446dd1f678d7675"
	thirdRelease   = "6d30ab2fda43c042e534d952045ce48b4ba59df7"
	fourthRelease  = "d385cbd38c28af9a156e9399e45e574ea7ad92e2"
	fifthRelease   = "d3020d9e975b64ac1be7d45be51ca9c8436a1310"
	sixthRelease   = "879eaaa3d3680892be2f0aa03056e8994de93251"
	seventhRelease = "87737a38c2466802ec3c68052200d1d865386fa6"
)

// CI runs this with its other builds, so that none of them slows a cluster.
func TestEachReleaseBuilds(t *testing.T) {
	for _, commit := range []string{
		secondRelease, thirdRelease, fourthRelease, fifthRelease, sixthRelease, seventhRelease,
	} {
		t.Run(commit[:8], func(t *testing.T) {
			t.Parallel()
			run(t, "", localtest.Release(t, commit), "--help")
		})
	}
}

// fromEachRelease runs a test for each release from the fifth on.
func fromEachRelease(t *testing.T, test func(t *testing.T, release string, version topology.Version)) {
	t.Run("version 5", func(t *testing.T) { test(t, fifthRelease, topology.FifthVersion) })
	t.Run("version 6", func(t *testing.T) { test(t, sixthRelease, topology.SixthVersion) })
	t.Run("version 7", func(t *testing.T) { test(t, seventhRelease, topology.SeventhVersion) })
}

// upgradeAll upgrades a cluster in the way that its version allows. If that is one node at a time, it calls afterEach.
func upgradeAll(f *fleet.Fleet, released topology.Version, afterEach func(node string)) {
	switch {
	case released < topology.FifthVersion:
		adoptAll(f, "--own-data", "--former-keys-handled")
	case released < topology.LowestVersion:
		adoptAll(f)
	default:
		for _, node := range f.Cluster.File.Processes() {
			if version := clusterVersion(f); version != released {
				f.Fatalf("the cluster is at version %d, and %s is not upgraded", version, node.Name)
			}
			f.Must(f.Cluster.Upgrade(node.Name))
			f.Must(f.Cluster.WaitReady(f.Ctx))
			afterEach(node.Name)
		}
	}
	awaitNewVersion(f)
}

func run(t *testing.T, dir string, argv ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, output)
	}
}

// Every kind of traffic and of revoke goes on before the upgrade, through it, and after the version has risen.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	old := localtest.Release(t, seventhRelease)
	for name, test := range map[string]struct {
		seed     int64
		options  drill.Options
		deployed bool
	}{
		"the authority first":                   {1, drill.Options{Shards: 2}, false},
		"the sinks first":                       {2, drill.Options{Shards: 2}, false},
		"three processes":                       {1, drill.Options{Shards: 2, Partitions: 2, Colocate: true}, false},
		"an archive and edges, authority first": {1, drill.Options{Shards: 2}, true},
		"an archive and edges, sinks first":     {2, drill.Options{Shards: 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, err := workload.Read("../../../workloads/small/upgrade.json")
			if err != nil {
				t.Fatal(err)
			}
			options := test.options
			w.Seed = test.seed
			if test.deployed {
				w.ArchiveAfter, w.Clients, w.Connections, w.JSONFraction = 5, 4, 200, 0.25
			}
			options.Binary, options.Program, options.UpgradeAt = localtest.Binary(t), old, 4
			options.Dir, options.Log = t.TempDir(), slog.New(slog.NewTextHandler(t.Output(), nil))
			report, err := drill.Run(t.Context(), w, options)
			if err != nil {
				t.Fatal(err)
			}
			if err := report.WriteSummary(t.Output()); err != nil {
				t.Fatal(err)
			}
			if !report.Passed || report.Upgrade == nil {
				t.Fatalf("violations: %+v; limits missed: %v", report.Violations, report.Missed)
			}
			var during, after int64
			for _, second := range report.Series {
				if at := float64(second.AtS); at >= report.Upgrade.End {
					after += second.Revokes
				} else if at >= report.Upgrade.Start {
					during += second.Revokes
				}
			}
			if during == 0 || after == 0 || report.Counts["rebinds_confirmed"] == 0 {
				t.Errorf("%d revokes were made during the upgrade and %d after it, with %d rebinds",
					during, after, report.Counts["rebinds_confirmed"])
			}
		})
	}
}
