package timing

import (
	"sync"
	"time"
)

// The steps of a call at an edge's loop. Those with a leader's answer include the batch's wait.
var (
	Socket       Histogram
	Batch        Histogram
	SpawnAnswer  Histogram
	CommitAnswer Histogram
	AdmitAnswer  Histogram
	SettleAnswer Histogram
)

// The steps of a call at a leader. Queue counts operations, and the commits count entries.
var (
	Queue       Histogram
	SinkCommit  Histogram
	ShardCommit Histogram
)

// The steps of an external effect at its guard, besides the upstream's.
var (
	Admission  Histogram
	Settlement Histogram
)

// Sync has the writes of a node's log, and RoundTrip the pings between members.
var (
	Sync      Histogram
	RoundTrip Histogram
)

// upstreams has a *Histogram for each service. They are exported as one, and only a status tells them apart.
var upstreams sync.Map

// Upstream returns the histogram of the calls to a service's upstream.
func Upstream(service string) *Histogram {
	h, known := upstreams.Load(service)
	if !known {
		h, _ = upstreams.LoadOrStore(service, new(Histogram))
	}
	return h.(*Histogram)
}

// Upstreams reads those histograms, by service.
func Upstreams() map[string]Counts {
	all := map[string]Counts{}
	for service, h := range upstreams.Range {
		all[service.(string)] = h.(*Histogram).Read()
	}
	return all
}

func allUpstreams() (all Counts) {
	for _, counts := range Upstreams() {
		all = all.Plus(counts)
	}
	return all
}

// Family is histograms that are exported as one metric.
type Family struct {
	Metric, Help string
	// Steps are in the order in which they happen. A family's only step has no name.
	Steps []Step
}

// Step is one histogram of a family.
type Step struct {
	Name string
	Read func() Counts
}

// Families has every histogram. docs/monitoring.md says what each step covers.
var Families = append(revokeFamilies(), CallFamilies...)

// CallFamilies has those that are not about revokes.
var CallFamilies = []Family{
	{"rootfence_call_step_seconds", "The time that calls have spent in each step.", []Step{
		{"socket", Socket.Read}, {"batch", Batch.Read},
		{"spawn_answer", SpawnAnswer.Read}, {"commit_answer", CommitAnswer.Read},
		{"admit_answer", AdmitAnswer.Read}, {"settle_answer", SettleAnswer.Read},
		{"queue", Queue.Read}, {"sink_commit", SinkCommit.Read}, {"shard_commit", ShardCommit.Read},
		{"admission", Admission.Read}, {"upstream", allUpstreams}, {"settlement", Settlement.Read},
	}},
	{"rootfence_sync_seconds", "The time to write and sync one batch of the log.", []Step{{"", Sync.Read}}},
	{"rootfence_peer_round_trip_seconds", "The round trips of pings to other members.", []Step{{"", RoundTrip.Read}}},
}

var processStart = time.Now()

// Stopwatch times the steps of one call, which stands for Weight calls. The zero value is off, and costs nothing.
type Stopwatch struct {
	last   time.Duration
	weight int
}

// Start returns a running stopwatch.
func Start(weight int) Stopwatch { return Stopwatch{Now(), weight} }

// IsOn reports that the stopwatch was started.
func (s *Stopwatch) IsOn() bool { return s.weight > 0 }

// Lap counts and returns the time since the last lap, or the start.
func (s *Stopwatch) Lap(into *Histogram) time.Duration {
	if !s.IsOn() {
		return 0
	}
	took := Now() - s.last
	s.last += took
	into.Observe(took, s.weight)
	return took
}
