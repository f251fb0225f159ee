package field

import (
	"log/slog"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
)

func TestASinkIsPausedForTwentySeconds(t *testing.T) {
	s := start(t, local.Spec{})
	s.loseSinkLeaders(
		func(leaders []string) { s.Each(s.Cluster.Pause, leaders...) },
		func(leaders []string) { s.Each(s.Cluster.Resume, leaders...) })
}

func TestASinkIsCutOffForTwentySeconds(t *testing.T) {
	s := start(t, local.Spec{})
	s.loseSinkLeaders(func(leaders []string) { s.cutOff(leaders...) }, func([]string) { s.heal() })
}

// loseSinkLeaders takes each service's leader away under traffic. Revokes must be acknowledged, and
// live roots served, before the leaders come back. Then these must not act on what they last knew.
func (s *site) loseSinkLeaders(take, giveBack func(leaders []string)) {
	traffic, carrier := s.Traffic(6, rest), s.Root("r", 1, fleet.Services...)[0]
	var leaders []string
	for _, service := range fleet.Services {
		leaders = append(leaders, s.leader(service+".0", s.Nodes(service)))
	}
	take(leaders)
	end := time.Now().Add(outage)
	traffic.Revoke(2)
	s.Acknowledge("r")
	late := fleet.Effect(carrier, "late")
	ticket, mail := s.Send(leaders[0], "tickets", late), s.Send(leaders[1], "mail", late)
	traffic.Progress()
	time.Sleep(time.Until(end))
	traffic.Revoke(1)
	giveBack(leaders)
	traffic.Revoke(1)

	_, ticketErr := ticket()
	_, mailErr := mail()
	s.check(ticketErr != nil && mailErr != nil,
		"after the acknowledgement the old leaders answered %v and %v", ticketErr, mailErr)
	s.awaitRecovery()
	for _, service := range fleet.Services {
		s.RefusedEverywhere(service, late)
	}
	s.check(len(s.RealCalls("mail")[[2]string{carrier.Id, late.Key}]) == 0, "the late mail was sent")
	traffic.Finish()
}

// An eighth of the fleet is revoked over time and a quarter at once, while the authority loses its leader.
func TestTheStorm(t *testing.T) {
	runDrill(t,
		`"roots": 400, "carriers_per_root": 60, "start_carriers": [60, 60], "duration_s": 8, "effects_per_second": 500,
		"replay_fraction": 0.01, "replay_delay_s": [0, 2], "race_fraction": 0.02, "rebind_fraction": 0.02,
		"storms": [{"at_s": 1, "roots": 50, "over_s": 6, "pick": "random"},
			{"at_s": 3, "roots": 100, "pick": "random"}, {"at_s": 7, "roots": 1, "pick": "busiest"}],
		"faults": [{"at_s": 3, "for_s": 3, "kind": "kill", "target": "authority"}]`,
		map[string]int64{"certificates": 151, "ledger_rows": 1000, "faults": 1})
}

// Every carrier of a revoked root tries an effect within 5 ms of the cut.
// Workers die, and their callbacks are delivered again.
func TestEffectsAndReplayedCallbacksRaceTheCut(t *testing.T) {
	runDrill(t,
		`"roots": 120, "carriers_per_root": 20, "start_carriers": [20, 20], "duration_s": 8, "effects_per_second": 300,
		"replay_fraction": 0.5, "replay_delay_s": [0, 1], "race_fraction": 1, "rebind_fraction": 0.2,
		"zombie_fraction": 0.1, "zombie_retry_ms": 500,
		"storms": [{"at_s": 1, "roots": 80, "over_s": 6, "pick": "random"}],
		"faults": [{"at_s": 3, "for_s": 1, "kind": "kill", "target": "workers", "count": 50, "redeliver_s": 1}]`,
		map[string]int64{"certificates": 80, "ledger_rows": 1000, "replays": 500, "rebinds_confirmed": 1})
}

// runDrill requires that the drill's checker finds nothing, in a run with at least those counts.
func runDrill(t *testing.T, traffic string, least map[string]int64) {
	t.Parallel()
	w, err := workload.Parse(
		[]byte(`{"seed": 1, "services": 2, "external_services": [1], "delegation_depth": 3, "root_skew": 1,
		"payload_bytes": [128, 1024], "race_window_ms": 5, "rebind_window_ms": 100,
		"limits": {"indeterminate_fraction": 0, "duplicate_commits": 0}, ` + traffic + "}"))
	if err != nil {
		t.Fatal(err)
	}
	report, err := drill.Run(t.Context(), w, drill.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Shards: 2, Partitions: 2,
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	if !report.Passed {
		t.Errorf("violations: %+v; limits missed: %q", report.Violations, report.Missed)
	}
	for name, want := range least {
		if got := report.Counts[name]; got < want {
			t.Errorf("%s is %d, want at least %d", name, got, want)
		}
	}
}
