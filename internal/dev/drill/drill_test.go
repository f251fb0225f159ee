package drill_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/internal/dev/drill"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

const fleet = `"seed": 7, "roots": 60, "carriers_per_root": 24, "start_carriers": [4, 12],
	"delegation_depth": 3, "services": 2,
	"effects_per_second": 300, "root_skew": 1, "carrier_skew": 0.5, "service_skew": 1, "payload_bytes": [40, 400],
	"replay_fraction": 0.1, "replay_delay_s": [0, 1], "race_fraction": 0.5, "race_window_ms": 5,
	"rebind_fraction": 0.4, "rebind_window_ms": 200`

func parse(t *testing.T, rest string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte("{" + fleet + ", " + rest + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func logTo(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// requireClean fails unless the run has no violation, and has at least these counts.
func requireClean(t *testing.T, report *drill.Report, err error, least map[string]int64) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if err := report.WriteSummary(t.Output()); err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 {
		t.Errorf("violations: %+v", report.Violations)
	}
	for name, want := range least {
		if got := report.Counts[name]; got < want {
			t.Errorf("%s is %d, want at least %d", name, got, want)
		}
	}
}

func TestEveryKindOfTraffic(t *testing.T) {
	w := parse(t,
		`"duration_s": 5, "history_effects": 500, "one_shot_fraction": 0.2,
		"zombie_fraction": 0.2, "zombie_retry_ms": 250,
		"slow_services": [1], "slow_effect_ms": [10, 100], "lost_reply_fraction": 0.05,
		"peaks": [{"at_s": 1, "for_s": 2, "effects_per_second": 200}],
		"surges": [{"at_s": 1, "for_s": 2, "roots": 2, "effects_per_second": 200}],
		"storms": [
			{"at_s": 1, "roots": 12, "over_s": 2, "pick": "random", "repeat_fraction": 0.5, "replace_after_s": 0.1},
			{"at_s": 2, "roots": 1, "pick": "surging"}, {"at_s": 3, "roots": 5, "pick": "busiest"},
			{"at_s": 4, "roots": 3, "pick": "successors"}],
		"hostile": [{"at_s": 1, "for_s": 1, "kind": "idle", "target": "authority", "connections": 4}],
		"faults": [{"at_s": 3, "for_s": 1, "kind": "kill", "target": "workers", "count": 50, "redeliver_s": 1}],
		"limits": {"duplicate_commits": 0, "certificate_bytes": 1}`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Colocate: true, Shards: 2, Partitions: 2, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{
		"ledger_rows": 1000, "certificates": 17, "timed_spawns_confirmed": 100, "replays": 100, "rebinds_confirmed": 1,
		"live_lost_reply": 1,
	})
	if report.Passed || !slices.Equal(report.Missed, []string{"certificate_bytes"}) {
		t.Errorf("passed is %v, with the limits %v missed", report.Passed, report.Missed)
	}
	for _, name := range []string{
		"cpu_us_per_effect", "effects_per_second", "ack_p99_ms", "leader_busy_share", "follower_busy_share",
	} {
		if value := report.Measures[name]; value <= 0 || value.String() == "not measured" {
			t.Errorf("%s is %v", name, value)
		}
	}
}

func TestStopsFinishesAndStampedKeys(t *testing.T) {
	w := parse(t,
		`"duration_s": 3, "one_shot_fraction": 0.4, "finish_fraction": 0.7, "stamped_fraction": 0.5,
		"external_services": [1], "storms": [{"at_s": 1, "roots": 20, "over_s": 2, "pick": "random"}],
		"stops": [
			{"at_s": 0.5, "carriers": 30, "over_s": 2, "pick": "random"},
			{"at_s": 1, "carriers": 5, "pick": "busiest"}]`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Colocate: true, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"stops": 30, "finished_carriers": 20})
	if value := report.Measures["stop_p99_ratio"]; value <= 0 || value.String() == "not measured" {
		t.Errorf("stop_p99_ratio is %v", value)
	}
}

func TestFloodsOverloadsAndDeadRoots(t *testing.T) {
	w := parse(t, `"duration_s": 5, "external_services": [1], "dead_roots": 250,
		"floods": [
			{"at_s": 1, "for_s": 3, "roots": 2, "of": "effects", "per_second": 3, "service": 0,
				"payload_bytes": 1048576},
			{"at_s": 1, "for_s": 3, "roots": 3, "of": "effects", "per_second": 100, "service": 1},
			{"at_s": 1, "for_s": 3, "roots": 1, "of": "spawns", "per_second": 100}],
		"overloads": [{"at_s": 0, "ramp_s": 1, "for_s": 3, "effects_per_second": 300, "spawns_per_second": 300}],
		"storms": [{"at_s": 3, "roots": 3, "pick": "surging"}]`)
	options := drill.Options{Binary: localtest.Binary(t), Dir: t.TempDir(), Colocate: true, Log: logTo(t)}
	report, err := drill.Run(t.Context(), w, options)
	requireClean(t, report, err, map[string]int64{
		"effects_sent": 2500, "timed_spawns_confirmed": 100, "certificates": 3,
	})
	for _, name := range []string{
		"overload_confirmed_per_second", "live_flood_p99_ms", "flooder_ack_max_ms", "list_max_ms",
	} {
		if value := report.Measures[name]; value <= 0 || value.String() == "not measured" {
			t.Errorf("%s is %v", name, value)
		}
	}
	if changes := report.Measures["leader_changes"]; changes.String() == "not measured" {
		t.Errorf("leader_changes is %v", changes)
	}
}

func TestAnArchiveThatFailsAndARestore(t *testing.T) {
	w := parse(t, `"duration_s": 9, "external_services": [1], "zombie_fraction": 0.2, "zombie_retry_ms": 500,
		"archive_after_s": 0.1, "archive_outages": [{"at_s": 3, "for_s": 2}],
		"storms": [
			{"at_s": 0.5, "roots": 30, "over_s": 6, "pick": "random", "replace_after_s": 0.1},
			{"at_s": 2, "roots": 20, "over_s": 5, "pick": "successors"}],
		"faults": [{"at_s": 4, "for_s": 0.5, "kind": "wipe", "target": "ledger"}]`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Colocate: true, Shards: 1, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"ledger_rows": 1000, "certificates": 30})
	if a := report.Archive; a.Check.Rows < 1000 || len(a.Usage) == 0 || !(a.RestoreSeconds > 0) {
		t.Errorf("the archive: %+v, %+v", a, a.Check)
	}
}

func TestEveryKindOfFault(t *testing.T) {
	t.Run("shared", func(t *testing.T) { everyKindOfFault(t, false) })
	t.Run("isolated", func(t *testing.T) { everyKindOfFault(t, true) })
}

func everyKindOfFault(t *testing.T, isolate bool) {
	w := parse(t, `"duration_s": 20, "external_services": [1],
		"storms": [{"at_s": 1, "roots": 36, "over_s": 18, "pick": "random", "replace_after_s": 0.1}],
		"faults": [
			{"at_s": 1, "for_s": 5, "kind": "partition", "target": "sink", "service": 0, "count": 3},
			{"at_s": 2, "for_s": 1, "kind": "wipe", "target": "ledger", "service": 1},
			{"at_s": 7, "for_s": 2, "kind": "pause", "target": "authority"},
			{"at_s": 7, "for_s": 3, "kind": "slow_disk", "target": "sink", "ms": 100},
			{"at_s": 8, "for_s": 1, "kind": "kill", "target": "sink"},
			{"at_s": 10, "for_s": 5, "kind": "clock_step", "target": "machine", "ms": -86400000},
			{"at_s": 11, "for_s": 1, "kind": "rollback", "target": "authority"},
			{"at_s": 17, "for_s": 0.5, "kind": "power_loss", "target": "product"}]`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t, "-tags=faults"), Dir: t.TempDir(), Isolate: isolate, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{
		"ledger_rows": 1000, "certificates": 36, "faults": 8, "lease_probes": 3,
	})
	// The cut-off service must have fallen silent, or the proxy cut nothing.
	if outage := report.Measures["live_outage_ms"]; outage < 1000 {
		t.Errorf("the longest outage is %v ms", outage)
	}
	if changes := report.Measures["leader_changes"]; changes < 1 {
		t.Errorf("leaders changed %v times", changes)
	}
}

func TestGeneratorsShareARunningCluster(t *testing.T) {
	cluster := localtest.Start(t, local.Spec{
		Colocate: true, Services: []local.Service{local.StandIn("mail"), local.StandIn("payments")},
	})
	w := parse(t, `"duration_s": 2, "external_services": [1], "storms": [{"at_s": 1, "roots": 6, "pick": "random"}]`)
	options := drill.Options{
		Cluster: cluster.Path, Binary: localtest.Binary(t), StartAt: time.Now().Add(12 * time.Second), Log: logTo(t),
	}
	paths := []string{filepath.Join(t.TempDir(), "1.json"), filepath.Join(t.TempDir(), "2.json")}
	parts := make([]*drill.Report, len(paths))
	var generators errgroup.Group
	for i, path := range paths {
		generators.Go(func() error {
			report, err := drill.Run(t.Context(), w.Share(i, len(paths)), options)
			if err != nil {
				return err
			}
			data, _ := json.Marshal(report)
			if err = os.WriteFile(path, data, 0o600); err == nil {
				parts[i], err = drill.ReadReport(path)
			}
			return err
		})
	}
	if err := generators.Wait(); err != nil {
		t.Fatal(err)
	}
	merged, err := drill.Merge(parts)
	requireClean(t, merged, err, map[string]int64{"certificates": 6, "live_offered": 500})
	var summary strings.Builder
	_ = merged.WriteSummary(&summary) // It only writes to memory.
	for _, step := range []string{"the evidence commits", "nodes, by their p99", "go_client", "sink_commit", "sync"} {
		if !strings.Contains(summary.String(), step) {
			t.Errorf("the merged summary lacks %q:\n%s", step, &summary)
		}
	}
	if _, err := drill.Merge([]*drill.Report{parts[0], parts[0]}); err == nil {
		t.Error("a report was merged with itself")
	}

	report, err := drill.Run(t.Context(), w, drill.Options{
		Cluster: cluster.Path, Binary: localtest.Binary(t), InFlight: 32, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"certificates": 6, "live_confirmed": 32})

	w.ExternalServices = nil
	if _, err := drill.Run(t.Context(), w, drill.Options{
		Cluster: cluster.Path, Log: logTo(t),
	}); err == nil || !strings.Contains(err.Error(), "no atomic stand-in left") {
		t.Errorf("a cluster without the workload's services gave %v", err)
	}
}

func TestWhatCannotBeHonouredIsRefused(t *testing.T) {
	for _, test := range []struct {
		rest    string
		options drill.Options
		want    string
	}{
		{`"machines": 4`, drill.Options{}, "pass --cluster"},
		{`"round_trip_ms": 2`, drill.Options{}, "round_trip_ms"},
		{`"sinks_per_service": 5`, drill.Options{Colocate: true}, "three processes"},
		{`"faults": [{"kind": "power_loss", "target": "sink"}]`, drill.Options{Binary: "no-hooks"}, "-tags faults"},
		{`"faults": [{"kind": "wipe", "target": "product"}]`, drill.Options{}, "every copy"},
		{
			`"faults": [{"kind": "kill", "target": "sink"}]`, drill.Options{Cluster: "cluster.json"},
			"only processes that the run started",
		},
		{`"name": "x"`, drill.Options{Cluster: "cluster.json", Shards: 2}, "names a running one"},
		{`"duration_s": 9`, drill.Options{UpgradeAt: 1}, "name it with --program"},
		{`"duration_s": 9`, drill.Options{Program: "old", UpgradeAt: 10}, "--upgrade-at is outside"},
		{`"duration_s": 9`, drill.Options{Profiles: drill.Profiles{At: 10}}, "--profile-for is outside"},
		{`"name": "x"`, drill.Options{Program: "./absent", Dir: t.TempDir(), Log: logTo(t)}, "laying out the cluster"},
		{`"name": "x"`, drill.Options{StartAt: time.Unix(1, 0)}, "in the past"},
	} {
		_, err := drill.Run(t.Context(), parse(t, test.rest), test.options)
		if err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", test.rest, err, test.want)
		}
	}
}

func TestServicesGrowUnderLoad(t *testing.T) {
	w := parse(t, `"duration_s": 8, "external_services": [1], "zombie_fraction": 0.2, "zombie_retry_ms": 250,
		"growths": [{"at_s": 0, "service": 0, "partitions": 4}, {"at_s": 0, "service": 1, "partitions": 3}],
		"storms": [{"at_s": 1, "roots": 150, "over_s": 6, "pick": "random", "replace_after_s": 0.1}],
		"limits": {"live_failed_fraction": 0, "duplicate_commits": 0}`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Colocate: true, Partitions: 1, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"ledger_rows": 1000, "certificates": 100})
	if !report.Passed || len(report.Growths) != 2 {
		t.Errorf("it missed %v, with the growths %v", report.Missed, report.Growths)
	}
}

func TestServicesAreSuspendedUnderLoad(t *testing.T) {
	w := parse(t, `"duration_s": 4, "external_services": [1], "limits": {"duplicate_commits": 0},
		"suspensions": [{"at_s": 1, "for_s": 0.2, "services": [1]}, {"at_s": 2, "for_s": 0.2}]`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Colocate: true, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"ledger_rows": 100})
	if !report.Passed || len(report.Suspensions) != 2 {
		t.Errorf("it missed %v, with the suspensions %v", report.Missed, report.Suspensions)
	}
}

func TestManyClientsAndProxiesThroughAFault(t *testing.T) {
	w := parse(t,
		`"duration_s": 6, "clients": 7, "history_effects": 100, "one_shot_fraction": 0.2,
		"proxy_services": [0], "slow_services": [0], "slow_effect_ms": [10, 100], "lost_reply_fraction": 0.05,
		"storms": [{"at_s": 1, "roots": 12, "over_s": 4, "pick": "random", "replace_after_s": 0.1}],
		"faults": [{"at_s": 3, "for_s": 1, "kind": "kill", "target": "sink"}]`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"ledger_rows": 1000, "certificates": 12, "replays": 50})
}

func TestThinCallersThroughALostHostAndAReconnection(t *testing.T) {
	w := parse(t, `"duration_s": 10, "connections": 60, "json_fraction": 0.25, "clients": 3, "one_shot_fraction": 0.5,
		"proxy_services": [1], "reconnections": [{"at_s": 2}],
		"storms": [{"at_s": 1, "roots": 12, "over_s": 8, "pick": "random", "replace_after_s": 0.1},
			{"at_s": 1, "roots": 4, "over_s": 8, "pick": "busiest", "replace_after_s": 0.1}],
		"faults": [{"at_s": 7, "for_s": 2, "kind": "kill", "target": "host"}]`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{
		"ledger_rows": 1000, "timed_spawns_confirmed": 300, "finishes": 5, "revokes": 16,
	})
	if n := report.Counts; n["certificates"] != n["revokes"]+n["finishes"] || len(report.Storms) != 2 {
		t.Errorf("the counts are %v, with the storms %v", n, report.Storms)
	}
	wholeHost := regexp.MustCompile(`^kill: authority-\d, sink-\d, edge-\d$`)
	if what := report.Faults[0].What; !wholeHost.MatchString(what) {
		t.Errorf("the fault was %q", what)
	}
	if back := report.Measures["reconnect_ms"]; back <= 0 || back >= measure.Infinite {
		t.Errorf("the callers were back after %v ms", back)
	}
}

func TestThinCallersOfIsolatedServices(t *testing.T) {
	w := parse(t, `"duration_s": 2, "connections": 12, "json_fraction": 0.25, "clients": 2, "one_shot_fraction": 0.5,
		"proxy_services": [1]`)
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Partitions: 1, Isolate: true, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"ledger_rows": 100, "timed_spawns_confirmed": 30})
}

func TestRootsWithSomeOfTheServicesAndNoResolver(t *testing.T) {
	w := parse(t, `"duration_s": 6, "connections": 12, "one_shot_fraction": 0.2,
		"overloads": [{"at_s": 1, "for_s": 1, "effects_per_second": 50, "spawns_per_second": 50}],
		"storms": [{"at_s": 1, "roots": 20, "over_s": 4, "pick": "random", "replace_after_s": 0.1}],
		"faults": [{"at_s": 3, "for_s": 1, "kind": "kill", "target": "sink"}]`)
	w.Services, w.ServicesPerRoot = 5, &workload.Pair[int]{Low: 1, High: 3}
	w.ExternalServices, w.SlowServices, w.ResolverFraction = []int{1, 2, 3}, []int{1}, new(0.3)
	w.SlowEffect = workload.Pair[workload.Millis]{Low: 100, High: 200}
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Partitions: 1, Log: logTo(t),
	})
	requireClean(t, report, err, map[string]int64{"ledger_rows": 500, "revokes": 20, "rebinds_confirmed": 1})
}

// logWatcher calls heard for each line of a log that has the text.
type logWatcher struct {
	text  string
	heard func()
}

func (w logWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.heard()
	}
	return len(line), nil
}

func TestARunEndsWithAnErrorWhenItsOperatorIsStopped(t *testing.T) {
	w := parse(t, `"duration_s": 3600, "storms": [{"at_s": 1, "roots": 50, "over_s": 50, "pick": "random"}]`)
	program := filepath.Join(t.TempDir(), "rootfence")
	must.Do(t, os.WriteFile(program, fmt.Appendf(nil,
		"#!/bin/sh\n[ \"$2\" = operator ] && echo $$ >\"$0.pid\"\nexec '%s' \"$@\"\n", localtest.Binary(t)), 0o700))
	stop := logWatcher{"timed traffic begins", func() {
		pid := must.Get(strconv.Atoi(strings.TrimSpace(string(must.Get(os.ReadFile(program + ".pid"))))))
		must.Do(t, syscall.Kill(pid, syscall.SIGTERM))
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	_, err := drill.Run(ctx, w, drill.Options{
		Binary: program, Dir: t.TempDir(), Colocate: true, Shards: 1, Partitions: 1,
		Log: slog.New(slog.NewTextHandler(stop, nil)),
	})
	if err == nil || !strings.Contains(err.Error(), "the operator's process has ended") || ctx.Err() != nil {
		t.Errorf("the run ended with %v, and its context with %v", err, ctx.Err())
	}
}
