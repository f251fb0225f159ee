package drill

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/rootfence/rootfence/internal/base/textfile"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const (
	reportVersion  = 2
	maxReportBytes = 256 << 20
)

// Report is the result of a drill. docs/development/drill.md describes it.
type Report struct {
	Version  int    `json:"version"`
	Workload string `json:"workload"`
	// Drawn is the whole workload, if it came from a seed and not from a file.
	Drawn *workload.Workload `json:"drawn,omitempty"`
	// Passed says that there is no violation, that every limit is met, and that no limit on speed rests on a late run.
	Passed bool `json:"passed"`
	// Late says that the generator or the operator fell behind, so the figures prove nothing about speed.
	Late       bool                     `json:"late"`
	Violations []record.Complaint       `json:"violations"`
	Limits     map[string]float64       `json:"limits"`
	Missed     []string                 `json:"limits_missed"`
	Measures   map[string]measure.Value `json:"measures"`
	// Storms has the revoke's measures for each storm. Measures has the worst of their p99s.
	Storms  []map[string]measure.Value `json:"storms"`
	Counts  map[string]int64           `json:"counts"`
	Runs    []RunInfo                  `json:"runs"`
	Faults  []FaultInfo                `json:"faults"`
	Upgrade *FaultInfo                 `json:"upgrade,omitempty"`
	Repair  *FaultInfo                 `json:"repair,omitempty"`
	Growths []FaultInfo                `json:"growths,omitempty"`
	Archive *ArchiveInfo               `json:"archive,omitempty"`
	// Suspensions has those of whole services.
	Suspensions []SuspensionInfo `json:"suspensions,omitempty"`
	// Groups has each group's busy share, the busiest first. Refusals says why live effects were refused.
	Groups   []measure.Group   `json:"groups"`
	Refusals []measure.Refusal `json:"refusals"`
	// Callers has the live effects' waits for each kind of caller, and Tiers the steps that the servers have timed.
	Callers     []measure.Spread     `json:"callers"`
	Tiers       []measure.Tier       `json:"tiers"`
	RevokeSteps *measure.RevokeSteps `json:"revoke_steps,omitempty"`
	// Notes are about parts of the workload that were not carried out, and Caveats about the measures.
	Notes   []string        `json:"notes"`
	Caveats []string        `json:"caveats"`
	Series  []measure.Point `json:"series"`
	// Outages shows faults that the drill did not cause, too.
	Outages []measure.Outage `json:"outages"`
	// Samples is what Merge needs. Only a run with a common start time keeps it.
	Samples *measure.Samples `json:"samples,omitempty"`
}

// RunInfo says how one generator ran.
type RunInfo struct {
	Options
	Seed int64 `json:"seed"`
	// Prefix starts the names of its roots.
	Prefix string `json:"root_prefix"`
	// Rate is what it offered, which a flag may have changed from the file's. It is 0 in a closed loop.
	Rate  float64 `json:"offered_effects_per_second"`
	Nodes int     `json:"nodes"`
	Cores int     `json:"cores"`
}

// FaultInfo is a fault as it was carried out, in seconds from the start of timed traffic.
type FaultInfo struct {
	What  string  `json:"what"`
	Start float64 `json:"start_s"`
	End   float64 `json:"end_s"`
}

func (r *run) report(samples *measure.Samples) *Report {
	info := RunInfo{
		Options: r.Options, Seed: r.w.Seed, Prefix: r.rec.Prefix,
		Nodes: len(r.file.Processes()), Cores: runtime.NumCPU(),
	}
	if r.InFlight == 0 {
		info.Rate = r.w.EffectsPerSecond
	}
	report := &Report{
		Workload: r.w.Name, Violations: r.rec.Complaints.List(), Limits: r.w.Limits,
		Runs: []RunInfo{info}, Notes: r.generator.Shortfalls(), Upgrade: r.upgraded, Growths: r.grown,
		Repair:  r.repaired,
		Archive: r.archive, Suspensions: r.suspended,
	}
	if r.Cluster != "" && (r.w.Machines > 1 || r.w.RoundTrip > 0 || r.w.SinksPerService > 3) {
		report.Notes = append(report.Notes,
			"machines, round_trip_ms and sinks_per_service describe the cluster, which the drill took as it found it")
	}
	for _, f := range r.rec.Faults {
		report.Faults = append(report.Faults, FaultInfo{
			f.Description, (f.Start - r.rec.Start).Seconds(), (f.End - r.rec.Start).Seconds(),
		})
	}
	report.conclude(samples)
	if !r.StartAt.IsZero() {
		report.Samples = samples
	}
	return report
}

func (r *Report) conclude(samples *measure.Samples) {
	r.Version, r.Measures, r.Counts, r.Series = reportVersion, samples.Measures(), samples.Counts, samples.Series()
	r.Violations, r.Faults, r.Notes, r.Missed = nonNil(r.Violations), nonNil(r.Faults), nonNil(r.Notes), []string{}
	r.Caveats, r.Outages = nonNil(samples.Caveats()), nonNil(samples.Outages())
	r.Groups, r.Refusals = nonNil(samples.Groups), nonNil(samples.Refusals())
	r.Callers, r.Tiers, r.RevokeSteps = nonNil(samples.ByCaller()), nonNil(samples.Tiers()), samples.RevokeSteps()
	for _, name := range slices.Sorted(maps.Keys(r.Limits)) {
		// Written this way round, a measure that could not be taken misses its limit.
		if met := float64(r.Measures[name]) <= r.Limits[name]; !met {
			r.Missed = append(r.Missed, name)
		}
	}
	r.Storms = samples.ByStorm()
	for _, name := range []string{measure.GeneratorLateness, measure.OperatorLateness} {
		if allowed := workload.AllowedLateness(r.Limits); float64(r.Measures[name]) > allowed {
			r.Late = true
			r.Caveats = append(r.Caveats, fmt.Sprintf(
				"%s is %v, above %v, so this run proves nothing about speed", name, r.Measures[name], allowed))
		}
	}
	r.Passed = len(r.Violations) == 0 && len(r.Missed) == 0 && (!r.Late || !workload.LimitsSpeed(r.Limits))
}

// nonNil makes JSON spell an empty list as one.
func nonNil[T any](list []T) []T { return append([]T{}, list...) }

// ReadReport reads a report that Merge can use.
func ReadReport(path string) (*Report, error) {
	data, err := textfile.Read(path, maxReportBytes)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	switch err := json.Unmarshal(data, r); {
	case err != nil:
		return nil, fmt.Errorf("%s is not a drill's report: %w", path, err)
	case r.Version != reportVersion || len(r.Runs) == 0:
		return nil, fmt.Errorf("%s is not a drill's report of version %d", path, reportVersion)
	case r.Samples == nil:
		return nil, fmt.Errorf("%s has no samples to merge; run every drill with the same --start-at", path)
	}
	return r, nil
}

// Merge returns the report of drills that loaded one cluster together.
func Merge(parts []*Report) (*Report, error) {
	first := parts[0]
	merged := &Report{Workload: first.Workload, Drawn: first.Drawn, Limits: first.Limits}
	var samples []*measure.Samples
	for _, part := range parts {
		if !part.Runs[0].StartAt.Equal(first.Runs[0].StartAt) || !maps.Equal(part.Limits, first.Limits) {
			return nil, errors.New(
				"the reports differ in their start time or their limits; merge only those of one run")
		}
		if slices.ContainsFunc(merged.Runs, func(run RunInfo) bool { return run.Prefix == part.Runs[0].Prefix }) {
			return nil, errors.New("one report is named twice; name each once")
		}
		merged.Violations = append(merged.Violations, part.Violations...)
		merged.Runs, merged.Faults = append(merged.Runs, part.Runs...), append(merged.Faults, part.Faults...)
		merged.Notes = append(merged.Notes, part.Notes...)
		samples = append(samples, part.Samples)
	}
	merged.Notes = slices.Compact(slices.Sorted(slices.Values(merged.Notes)))
	merged.conclude(measure.Merge(samples...))
	return merged, nil
}
