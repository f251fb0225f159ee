package drill

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	dto "github.com/prometheus/client_model/go"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
)

// watchProcesses scrapes every node and edge before and after timed traffic. It leaves out one that is down at the
// end, or was restarted, since its figures would be of another stretch of time.
func (r *run) watchProcesses(ctx context.Context) []measure.Process {
	nodes := processesOf(r.file)
	all := make([]measure.Process, len(nodes))
	var watching sync.WaitGroup
	for i, node := range nodes {
		watching.Go(func() {
			r.rec.SleepUntil(ctx, r.rec.Start-headStart/2)
			before, err := r.scrape(ctx, node, busyWindow)
			began := r.rec.Now()
			r.rec.SleepUntil(ctx, r.rec.End)
			after, errAfter := r.scrape(ctx, node, busyWindow)
			const started = "process_start_time_seconds"
			if cmp.Or(err, errAfter) == nil && after.value(started) == before.value(started) {
				all[i] = after.processSince(before, node, (r.rec.Now() - began).Seconds())
			}
		})
	}
	watching.Wait()
	return slices.DeleteFunc(all, func(p measure.Process) bool { return p.Name == "" })
}

func (s scrape) processSince(before scrape, node client.ClusterNode, seconds float64) measure.Process {
	const modes = "rootfence_machine_core_seconds_total"
	rate := func(metric string) float64 { return (s.value(metric) - before.value(metric)) / seconds }
	p := measure.Process{
		Name: node.Name, Tier: node.Role, Steps: map[string]timing.Counts{}, Modes: s.by(modes, "mode"),
		Cores: rate("process_cpu_seconds_total"), WaitingCores: rate("rootfence_core_wait_seconds_total"),
	}
	for mode, earlier := range before.by(modes, "mode") {
		p.Modes[mode] -= earlier
	}
	for _, family := range timing.CallFamilies {
		for _, step := range family.Steps {
			counts := s.counts(family.Metric, step.Name).Since(before.counts(family.Metric, step.Name))
			if counts.Count() > 0 {
				p.Steps[measure.StepName(family, step)] = counts
			}
		}
	}
	return p
}

// counts reads back one of package timing's histograms.
func (s scrape) counts(metric, step string) (c timing.Counts) {
	for _, m := range s[metric].GetMetric() {
		h, isOther := m.GetHistogram(), func(l *dto.LabelPair) bool { return l.GetValue() != step }
		if slices.ContainsFunc(m.Label, isOther) || len(h.GetBucket()) != timing.Buckets {
			continue
		}
		var below uint64
		for i, bucket := range h.Bucket {
			c.Buckets[i], below = bucket.GetCumulativeCount()-below, bucket.GetCumulativeCount()
		}
		c.Micros = uint64(math.Round(h.GetSampleSum() * 1e6))
	}
	return c
}

// writeSteps says where the calls' time went, and what the servers did meanwhile.
func (s *summary) writeSteps() {
	const layout = "%-26s %9v %8v %8v %8v %8v"
	row := func(label string, r measure.Spread) {
		s.line(label, layout, r.Name, r.Count, short(r.Mean), short(r.P50), short(r.P90), short(r.P99))
	}
	if len(s.Callers)+len(s.Tiers) > 0 {
		s.line("steps, ms", layout, "", "count", "mean", "median", "p90", "p99")
	}
	for _, r := range s.Callers {
		row("  callers", r)
	}
	for _, tier := range s.Tiers {
		for _, r := range tier.Steps {
			row("  "+tier.Name, r)
		}
	}
	for _, tier := range s.Tiers {
		if m := tier.Modes; len(m) > 0 {
			s.line("cores", "%-9s %d use %.1f, and wait for %.1f; machines: computing %s, kernel %s, withheld %s, "+
				"disk %s, idle %s", tier.Name, tier.Processes, float64(tier.Cores), float64(tier.WaitingCores),
				percent(m["computing"]), percent(m["kernel"]), percent(m["withheld"]), percent(m["disk"]),
				percent(m["idle"]))
		}
	}
}

// short spells milliseconds for a table.
func short(v measure.Value) string {
	if v >= 100 {
		return fmt.Sprintf("%.0f", float64(v))
	}
	return fmt.Sprintf("%.2f", float64(v))
}

// writeRevokeSteps says where the revokes' time went.
func (s *summary) writeRevokeSteps() {
	const steps, finishes, shownNodes = "%-30s %8v %8v %8v %8v  %8v", "%-30s %8v %8v %8v", 4
	t := s.RevokeSteps
	if t == nil {
		return
	}
	s.line("revokes, ms", steps, fmt.Sprint(t.Revokes, " were timed"), "median", "p90", "p99", "the last",
		"mean in the slowest 1%")
	for _, r := range t.Steps {
		s.line("", steps, r.Name, short(r.P50), short(r.P90), short(r.P99), short(r.Last), short(r.Tail))
	}
	if len(t.Finishes) == 0 {
		return
	}
	s.line("finished, ms", finishes, "", "half", "90%", "the last")
	for _, r := range t.Finishes {
		s.line("", finishes, r.Name, short(r.Half), short(r.Most), short(r.Last))
	}
	nodes := slices.SortedFunc(maps.Keys(t.Tail), func(a, b string) int {
		return cmp.Or(cmp.Compare(t.Tail[b], t.Tail[a]), cmp.Compare(a, b))
	})
	for i, node := range nodes {
		nodes[i] = fmt.Sprintf("%s (%d)", node, t.Tail[node])
	}
	s.line("the tail", "the slowest 1%% last waited for %s", strings.Join(nodes[:min(len(nodes), shownNodes)], ", "))
}
