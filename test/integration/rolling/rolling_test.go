//go:build integration

// Package rolling upgrades a cluster of an earlier release to this tree, one node at a time and under load.
package rolling

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/drill"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// The commits of earlier releases. A cluster of the last two upgrades one node at a time.
const (
	secondRelease = "0c5f1f93cb8f977426b6ce1e8446dd1f678d7675"
	thirdRelease  = "6d30ab2fda43c042e534d952045ce48b4ba59df7"
	fourthRelease = "d385cbd38c28af9a156e9399e45e574ea7ad92e2"
	fifthRelease  = "d3020d9e975b64ac1be7d45be51ca9c8436a1310"
	sixthRelease  = "879eaaa3d3680892be2f0aa03056e8994de93251"
)

// fromEachRelease runs a test for each release from which a cluster upgrades one node at a time.
func fromEachRelease(t *testing.T, test func(t *testing.T, release string, version topology.Version)) {
	t.Run("version 5", func(t *testing.T) { test(t, fifthRelease, topology.FifthVersion) })
	t.Run("version 6", func(t *testing.T) { test(t, sixthRelease, topology.SixthVersion) })
}

func run(t *testing.T, dir string, argv ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, output)
	}
}

func buildRelease(t *testing.T, commit string) (program string) {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		t.Fatalf("this test builds a release from commit %s, and git does not have that here (%v); "+
			"run it in a full clone, or run `git fetch --unshallow`", commit, err)
	}
	source := t.TempDir()
	archive, program := filepath.Join(t.TempDir(), "source.tar"), filepath.Join(t.TempDir(), "rootfence")
	run(t, "../../..", "git", "archive", "--output", archive, commit)
	run(t, source, "tar", "-xf", archive)
	run(t, source, "go", "build", "-trimpath", "-buildvcs=false", "-o", program, "./cmd/rootfence")
	return program
}

// Every kind of traffic and of revoke goes on before the upgrade, through it, and after the version has risen.
func TestRollingUpgradeUnderLoad(t *testing.T) { fromEachRelease(t, upgradeUnderLoad) }

func upgradeUnderLoad(t *testing.T, release string, _ topology.Version) {
	old := buildRelease(t, release)
	for name, test := range map[string]struct {
		seed    int64
		options drill.Options
	}{
		"the authority first": {1, drill.Options{Shards: 2}},
		"the sinks first":     {2, drill.Options{Shards: 2}},
		"three processes":     {1, drill.Options{Shards: 2, Partitions: 2, Colocate: true}},
	} {
		t.Run(name, func(t *testing.T) {
			w, err := workload.Read("../../../workloads/small/upgrade.json")
			if err != nil {
				t.Fatal(err)
			}
			options := test.options
			w.Seed = test.seed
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
