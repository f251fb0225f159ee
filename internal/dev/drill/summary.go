package drill

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// The summary shows this many groups, and reasons for refusals. The report has them all.
const shownGroups, shownRefusals = 4, 5

// summary is a report as people read it.
type summary struct {
	*Report
	text strings.Builder
}

func (s *summary) line(label, format string, args ...any) {
	fmt.Fprintf(&s.text, "%-13s %s\n", label, certificate.Printable(fmt.Sprintf(format, args...)))
}

// WriteSummary writes the main figures, each limit and each violation, for people.
// Its last line has the verdict and the key figures.
func (r *Report) WriteSummary(w io.Writer) error {
	s := &summary{Report: r}
	s.writeTraffic()
	s.writeEvents()
	s.writeRevokeSteps()
	s.writeSteps()
	s.writeGroups()
	s.writeRefusals()
	s.line("audited", "%d ledger rows and %d certificates in %v s, after %v s of set-up", r.Counts[measure.LedgerRows],
		r.Counts[measure.Certificates], r.Measures["audit_s"], r.Measures["setup_s"])
	for _, note := range slices.Concat(r.Notes, r.Caveats) {
		s.line("note", "%s", note)
	}
	s.writeJudgement()
	s.writeLastLine()
	_, err := io.WriteString(w, s.text.String())
	return err
}

func (s *summary) writeTraffic() {
	m, n := s.Measures, s.Counts
	s.line("effects", "%v/s; %v µs of CPU and %v bytes of disk each; %v GiB of memory",
		m["effects_per_second"], m["cpu_us_per_effect"], m["disk_bytes_per_effect"], m["memory_gib"])
	s.line("generator", "%v µs of CPU for each effect; p99 %v ms late",
		m["generator_cpu_us_per_effect"], m["generator_lateness_p99_ms"])
	s.line("live", "p50 %v ms, p99 %v ms in the worst window; %d of %d failed",
		m["live_p50_ms"], m["live_p99_ms"], n["live_failed"], n["live_offered"])
	if n["revokes"] > 0 {
		s.line("acknowledged", "p50 %v ms, p99 %v ms (net %v), max %v ms, over %d revokes, %s with an obstacle",
			m["ack_p50_ms"], m["ack_p99_ms"], m["ack_net_p99_ms"], m["ack_max_ms"], n["revokes"],
			percent(m["obstacle_fraction"]))
		s.line("certified", "p50 %v ms, p99 %v ms (net %v), max %v ms",
			m["certificate_p50_ms"], m["certificate_p99_ms"], m["certificate_net_p99_ms"], m["certificate_max_ms"])
	}
	for i, storm := range s.Storms {
		if len(s.Storms) > 1 {
			s.line(fmt.Sprint("storm ", i+1),
				"%v revokes; acknowledged in p99 %v ms; certified in p50 %v ms, p99 %v ms",
				storm["revokes"], storm["ack_p99_ms"], storm["certificate_p50_ms"], storm["certificate_p99_ms"])
		}
	}
	if n["stops"] > 0 {
		s.line("stops", "%d carriers; acknowledged in p50 %v ms, p99 %v ms; certified in p99 %v ms",
			n["stops"], m["stop_ack_p50_ms"], m["stop_ack_p99_ms"], m["stop_certificate_p99_ms"])
	}
	if n["finished_carriers"] > 0 {
		s.line("carriers", "%d finished; the revoked roots had sealed %d", n["finished_carriers"], n["sealed_carriers"])
	}
	if n["finishes"] > 0 {
		s.line("finished", "%d roots ended by themselves, in p99 %v ms", n["finishes"], m["finish_p99_ms"])
	}
	if paced := m["paced_certificate_net_p99_ms"]; paced > 0 && paced != m["certificate_net_p99_ms"] {
		s.line("", "net p99 %v ms without the roots that were all due at once", paced)
	}
}

func (s *summary) writeEvents() {
	m := s.Measures
	if m["overload_sent_per_second"] > 0 {
		s.line("overload", "%v/s sent and %v/s confirmed, against %v/s at best; normal after %v ms",
			m["overload_sent_per_second"], m["overload_confirmed_per_second"], m["best_confirmed_per_second"],
			m["back_to_normal_ms"])
	}
	if m["live_flood_p99_ms"] > 0 {
		s.line("flood", "live p99 %v ms, against %v ms in calm; the flooders were acknowledged in %v ms",
			m["live_flood_p99_ms"], m["live_calm_p99_ms"], m["flooder_ack_max_ms"])
	}
	if m["refusal_p99_ms"] > 0 {
		s.line("excess", "refused in p50 %v ms, p99 %v ms; the nodes would not read %s of it",
			m["refusal_p50_ms"], m["refusal_p99_ms"], percent(m["excess_held_back_fraction"]))
	}
	if m["reconnect_ms"] > 0 {
		s.line("reconnected", "every thin caller was back within %v ms", m["reconnect_ms"])
	}
	if m[measure.LeaderChanges] > 0 {
		s.line("leaders", "changed %v times", m[measure.LeaderChanges])
	}
	if len(s.Faults) > 0 {
		s.line("faults", "%d; longest outage %v ms, slowest recovery %v ms",
			len(s.Faults), m["live_outage_ms"], m["recovery_ms"])
	}
	if r := s.Repair; r != nil {
		s.line("repaired", "%s, between %.1f and %.1f s", r.What, r.Start, r.End)
	}
	for _, held := range s.Suspensions {
		s.line("suspended", "%s in %.1f ms, and resumed in %.1f ms", held.What, held.SuspendMs, held.ResumeMs)
	}
	for _, g := range s.Growths {
		s.line("grown", "%s, between %.1f and %.1f s", g.What, g.Start, g.End)
	}
	if a := s.Archive; a != nil && a.Check != nil {
		s.line("archived", "%d rows, and %d certificates with their ledgers; restored in %v s, with %v s unknown",
			a.Check.Rows, a.Check.Ledgers, a.RestoreSeconds, a.UnknownSeconds)
	}
	if u := s.Upgrade; u != nil {
		s.line("upgraded", "%s, between %.0f and %.0f s", u.What, u.Start, u.End)
	}
	if len(s.Outages) > 0 {
		s.line("outages", "%d listed; a partition was silent for up to %v ms", len(s.Outages), m["partition_outage_ms"])
	}
}

func percent(share measure.Value) string { return fmt.Sprintf("%.0f%%", 100*float64(share)) }

func (s *summary) writeGroups() {
	load := func(l measure.Load) string {
		return fmt.Sprintf("%s (worst 5 s %s), %.0f reads/s take %s",
			percent(l.BusyShare), percent(l.BusyWindowShare), float64(l.ReadsPerSecond), percent(l.ReadShare))
	}
	for _, g := range s.Groups[:min(len(s.Groups), shownGroups)] {
		s.line("busy", "%-12s leader %s %s; follower %s", g.Name, g.Leader.Node, load(g.Leader), load(g.Follower))
	}
	if calls := s.Measures[measure.CallsBusy]; calls > 0 {
		s.line("busy", "a node's goroutine for calls, up to %s", percent(calls))
	}
}

func (s *summary) writeRefusals() {
	for _, r := range s.Refusals[:min(len(s.Refusals), shownRefusals)] {
		where := ""
		if len(r.Attempts) > 0 {
			where = ", most at " + slices.MaxFunc(slices.Sorted(maps.Keys(r.Attempts)), func(a, b string) int {
				return cmp.Compare(r.Attempts[a], r.Attempts[b])
			})
		}
		s.line("refused", "%d failed, %d attempts%s: %.140s", r.Failed, r.AllAttempts(), where, r.Why)
	}
}

func (s *summary) writeJudgement() {
	for _, name := range slices.Sorted(maps.Keys(s.Limits)) {
		verdict := "met"
		if slices.Contains(s.Missed, name) {
			verdict = "MISSED"
		}
		s.line(verdict, "%s is %v, and the limit %v", name, s.Measures[name], s.Limits[name])
	}
	for _, v := range s.Violations {
		what := v.What
		if v.Promise != record.Progress {
			what = fmt.Sprintf("promise %d: %s", v.Promise, what)
		}
		s.line("VIOLATION", "%s (%d times)", what, v.Count)
		s.line("", "%.600s", strings.Join(v.Examples[:min(len(v.Examples), 1)], ""))
	}
}

func (s *summary) writeLastLine() {
	m := s.Measures
	verdict, busiest := "passed", "not exported"
	if !s.Passed {
		verdict = fmt.Sprintf("FAILED: %d violations, %d limits missed", len(s.Violations), len(s.Missed))
	}
	if s.Late {
		verdict += ", TOO LATE TO PROVE SPEED"
	}
	if len(s.Groups) > 0 {
		busiest = fmt.Sprintf("%s %s, worst 5 s of any %s", s.Groups[0].Name,
			percent(max(m["leader_busy_share"], m["follower_busy_share"])), percent(m["busy_window_share"]))
	}
	excess := ""
	if m["refusal_p99_ms"] > 0 {
		excess = fmt.Sprintf(", refusal %v", m["refusal_p99_ms"])
	}
	fmt.Fprintln(&s.text, certificate.Printable(fmt.Sprintf(
		"%s %s | %v/s, failed %d | p99 ms: ack %v (net %v), certificate %v (net %v), live %v, late %v%s | "+
			"busy %s | %v µs",
		s.Workload, verdict, m["effects_per_second"], s.Counts["live_failed"], m["ack_p99_ms"], m["ack_net_p99_ms"],
		m["certificate_p99_ms"], m["certificate_net_p99_ms"], m["live_p99_ms"], m["generator_lateness_p99_ms"],
		excess, busiest, m["cpu_us_per_effect"])))
}
