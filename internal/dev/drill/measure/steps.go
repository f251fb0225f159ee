package measure

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// Process is what one node or edge has exported over timed traffic.
type Process struct {
	Name string `json:"name"`
	// Tier is "edge", "authority" or "sink".
	Tier string `json:"tier"`
	// Steps has its histograms, by StepName.
	Steps map[string]timing.Counts `json:"steps"`
	// Modes has the seconds that its machine's cores spent in each mode.
	Modes map[string]float64 `json:"modes"`
	// Cores is how many it used, and WaitingCores how many of its threads waited for one, on average.
	Cores        float64 `json:"cores"`
	WaitingCores float64 `json:"waiting_cores"`
}

// StepName is the report's name for one histogram of the product.
func StepName(family timing.Family, step timing.Step) string {
	return cmp.Or(step.Name, strings.TrimSuffix(strings.TrimPrefix(family.Metric, "rootfence_"), "_seconds"))
}

// Spread describes a set of times, in milliseconds.
type Spread struct {
	Name  string `json:"name"`
	Count int64  `json:"count"`
	Mean  Value  `json:"mean_ms"`
	P50   Value  `json:"p50_ms"`
	P90   Value  `json:"p90_ms"`
	P99   Value  `json:"p99_ms"`
}

func (h Histogram) spread(name string) Spread {
	var sum Value
	for bound, n := range h {
		sum += Value(bound) / 1000 * Value(n)
	}
	return Spread{name, h.Count(), ratio(sum, Value(h.Count())), h.Percentile(50), h.Percentile(90), h.Percentile(99)}
}

// Tier is what the processes of one kind did.
type Tier struct {
	Name      string `json:"name"`
	Processes int    `json:"processes"`
	// Cores and WaitingCores are the sums of the processes'.
	Cores        Value `json:"cores"`
	WaitingCores Value `json:"waiting_cores"`
	// Modes has the share of each mode in the time of the cores that they may run on.
	Modes map[string]Value `json:"modes"`
	Steps []Spread         `json:"steps"`
}

// Tiers sums up the processes. The steps' percentiles are estimates, from buckets that are up to half as wide as
// their lower bounds.
func (s *Samples) Tiers() (tiers []Tier) {
	byTier := map[string][]Process{}
	for _, p := range s.Processes {
		byTier[p.Tier] = append(byTier[p.Tier], p)
	}
	for _, name := range slices.Sorted(maps.Keys(byTier)) {
		tiers = append(tiers, tierOf(name, byTier[name]))
	}
	return tiers
}

func tierOf(name string, processes []Process) Tier {
	tier := Tier{Name: name, Processes: len(processes), Modes: map[string]Value{}, Steps: []Spread{}}
	steps, all := map[string]timing.Counts{}, Value(0)
	for _, p := range processes {
		tier.Cores, tier.WaitingCores = tier.Cores+Value(p.Cores), tier.WaitingCores+Value(p.WaitingCores)
		for mode, seconds := range p.Modes {
			tier.Modes[mode], all = tier.Modes[mode]+Value(seconds), all+Value(seconds)
		}
		for step, counts := range p.Steps {
			steps[step] = steps[step].Plus(counts)
		}
	}
	for mode, seconds := range tier.Modes {
		tier.Modes[mode] = ratio(seconds, all)
	}
	for _, family := range timing.CallFamilies {
		for _, step := range family.Steps {
			if name := StepName(family, step); steps[name].Count() > 0 {
				c := steps[name]
				tier.Steps = append(tier.Steps, Spread{
					name, int64(c.Count()), millis(c.Mean()),
					millis(c.Quantile(.5)), millis(c.Quantile(.9)), millis(c.Quantile(.99)),
				})
			}
		}
	}
	return tier
}

// takeSendings files the confirmed live effects of the sample by their callers. An effect's wait is as in Second.Live.
func (t *taker) takeSendings(s *Samples) {
	for i := range t.Sendings.Len() {
		sending := t.Sendings.At(i)
		e, standIn, kind := t.Effects.At(sending.Effect), t.slow[sending.Effect], sending.Kind.String()
		if e.Class() != record.Live || e.Answer != record.Confirmed || standIn.lostReply {
			continue
		}
		s.callerWaits(kind).Add(e.Done - e.Due - standIn.took)
		s.callerWaits(kind + " call").Add(e.Done - e.Sent - standIn.took)
		if sending.Kind != record.GoClient {
			s.callerWaits(kind + " connection").Add(sending.Queued)
		}
		if c := t.Carriers.At(e.Carrier); c.Sent >= e.Due {
			s.callerWaits("one-shot's spawn").Add(c.Done - c.Sent)
		}
	}
}

func (s *Samples) callerWaits(name string) Histogram {
	if s.Callers[name] == nil {
		s.Callers[name] = Histogram{}
	}
	return s.Callers[name]
}

// ByCaller returns the live effects' waits for each kind of caller.
func (s *Samples) ByCaller() (all []Spread) {
	for _, name := range slices.Sorted(maps.Keys(s.Callers)) {
		all = append(all, s.Callers[name].spread(name))
	}
	return all
}
