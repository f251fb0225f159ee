// Package workload reads the drill's input: what a fleet and its operators do.
//
// A Workload that Parse returns can be carried out as written. A file with a key,
// a value or a combination that the drill does not implement is refused whole.
package workload

import (
	"math"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
)

// Seconds is a time in seconds, as a file spells it.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Millis is a time in milliseconds, as a file spells it.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// Workload is one file. docs/development/drill.md describes every key.
type Workload struct {
	Name            string     `json:"name"`
	Seed            int64      `json:"seed"`
	Machines        int        `json:"machines"`
	RoundTrip       Millis     `json:"round_trip_ms"`
	Roots           int        `json:"roots"`
	CarriersPerRoot int        `json:"carriers_per_root"`
	StartCarriers   Pair[int]  `json:"start_carriers"`
	DelegationDepth int        `json:"delegation_depth"`
	Services        int        `json:"services"`
	ServicesPerRoot *Pair[int] `json:"services_per_root,omitempty"`
	SinksPerService int        `json:"sinks_per_service"`
	Clients         int        `json:"clients"`
	Connections     int        `json:"connections,omitempty"`
	JSONFraction    float64    `json:"json_fraction,omitempty"`
	HistoryEffects  int        `json:"history_effects"`
	DeadRoots       int        `json:"dead_roots"`

	Duration          Seconds       `json:"duration_s"`
	EffectsPerSecond  float64       `json:"effects_per_second"`
	RootSkew          float64       `json:"root_skew"`
	CarrierSkew       float64       `json:"carrier_skew"`
	ServiceSkew       float64       `json:"service_skew"`
	OneShotFraction   float64       `json:"one_shot_fraction"`
	FinishFraction    float64       `json:"finish_fraction,omitempty"`
	StampedFraction   float64       `json:"stamped_fraction,omitempty"`
	PayloadBytes      Pair[int]     `json:"payload_bytes"`
	ReplayFraction    float64       `json:"replay_fraction"`
	ReplayDelay       Pair[Seconds] `json:"replay_delay_s"`
	ExternalServices  []int         `json:"external_services,omitempty"`
	SlowServices      []int         `json:"slow_services,omitempty"`
	ProxyServices     []int         `json:"proxy_services,omitempty"`
	ResolverFraction  *float64      `json:"resolver_fraction,omitempty"`
	SlowEffect        Pair[Millis]  `json:"slow_effect_ms"`
	LostReplyFraction float64       `json:"lost_reply_fraction"`

	RaceFraction   float64 `json:"race_fraction"`
	RaceWindow     Millis  `json:"race_window_ms"`
	ZombieFraction float64 `json:"zombie_fraction"`
	ZombieRetry    Millis  `json:"zombie_retry_ms"`
	RebindFraction float64 `json:"rebind_fraction"`
	RebindWindow   Millis  `json:"rebind_window_ms"`

	// RepairAfter gives the cluster a spare host, which takes the replicas of one that is silent for that long.
	RepairAfter Seconds `json:"repair_after_s,omitempty"`

	ArchiveAfter   Seconds  `json:"archive_after_s,omitempty"`
	ArchiveOutages []Outage `json:"archive_outages,omitempty"`

	Peaks         []Peak             `json:"peaks,omitempty"`
	Storms        []Storm            `json:"storms,omitempty"`
	Stops         []Stops            `json:"stops,omitempty"`
	Surges        []Surge            `json:"surges,omitempty"`
	Floods        []Flood            `json:"floods,omitempty"`
	Overloads     []Overload         `json:"overloads,omitempty"`
	Faults        []Fault            `json:"faults,omitempty"`
	Growths       []Growth           `json:"growths,omitempty"`
	Suspensions   []Suspension       `json:"suspensions,omitempty"`
	Hostile       []Hostile          `json:"hostile,omitempty"`
	Reconnections []Reconnection     `json:"reconnections,omitempty"`
	Limits        map[string]float64 `json:"limits,omitempty"`
}

// Peak is more live traffic for a while, from the whole fleet.
type Peak struct {
	At               Seconds `json:"at_s"`
	For              Seconds `json:"for_s"`
	EffectsPerSecond float64 `json:"effects_per_second"`
}

// Reconnection breaks the connection of every thin caller at once.
type Reconnection struct {
	At Seconds `json:"at_s"`
}

// Outage is a time in which the archive fails every request.
type Outage struct {
	At  Seconds `json:"at_s"`
	For Seconds `json:"for_s"`
}

// Growth gives a service more partitions.
type Growth struct {
	At      Seconds `json:"at_s"`
	Service int     `json:"service"`
	// Partitions is how many it has afterwards.
	Partitions int `json:"partitions"`
}

// Pick says which roots a storm revokes.
type Pick string

// The picks.
const (
	Random     Pick = "random"
	Busiest    Pick = "busiest"
	Surging    Pick = "surging"
	Successors Pick = "successors"
)

// Storm revokes many roots.
type Storm struct {
	At             Seconds `json:"at_s"`
	Roots          int     `json:"roots"`
	Over           Seconds `json:"over_s"`
	Pick           Pick    `json:"pick"`
	RepeatFraction float64 `json:"repeat_fraction"`
	ReplaceAfter   Seconds `json:"replace_after_s"`
}

// Due returns when the storm's nth revoke is due, from the start of timed traffic.
func (s Storm) Due(n int) time.Duration {
	return (s.At + s.Over*Seconds(n)/Seconds(s.Roots)).Duration()
}

// Stops stops single carriers, each with its descendants, while their roots run on.
type Stops struct {
	At       Seconds `json:"at_s"`
	Carriers int     `json:"carriers"`
	Over     Seconds `json:"over_s"`
	Pick     Pick    `json:"pick"`
}

// Due returns when the nth stop is due, from the start of timed traffic.
func (s Stops) Due(n int) time.Duration {
	return Storm{At: s.At, Roots: s.Carriers, Over: s.Over}.Due(n)
}

// Surge is extra load from the busiest roots.
type Surge struct {
	At               Seconds `json:"at_s"`
	For              Seconds `json:"for_s"`
	Roots            int     `json:"roots"`
	EffectsPerSecond float64 `json:"effects_per_second"`
}

// Requests says what a flood sends.
type Requests string

// The requests of a flood.
const (
	Effects Requests = "effects"
	Spawns  Requests = "spawns"
)

// Flood is a surge by hostile agents, over raw streams.
type Flood struct {
	At        Seconds  `json:"at_s"`
	For       Seconds  `json:"for_s"`
	Roots     int      `json:"roots"`
	Of        Requests `json:"of"`
	PerSecond float64  `json:"per_second"`
	// Service and PayloadBytes, when set, replace what live traffic would draw.
	Service      *int `json:"service,omitempty"`
	PayloadBytes int  `json:"payload_bytes"`
}

// Overload is extra load from the whole fleet. It rises evenly for Ramp, and then stays at its rates for For.
type Overload struct {
	At               Seconds `json:"at_s"`
	Ramp             Seconds `json:"ramp_s"`
	For              Seconds `json:"for_s"`
	EffectsPerSecond float64 `json:"effects_per_second"`
	SpawnsPerSecond  float64 `json:"spawns_per_second"`
	// Services, when set, confines the effects to that many of the busiest.
	Services int `json:"services"`
}

// Hostile is clients with no token that try to use up the client port of every node of the target.
type Hostile struct {
	At     Seconds      `json:"at_s"`
	For    Seconds      `json:"for_s"`
	Kind   hostile.Kind `json:"kind"`
	Target Target       `json:"target"`
	// Connections is for each node, Streams for each connection, and Bytes for each stream or body.
	Connections int `json:"connections"`
	Streams     int `json:"streams"`
	Bytes       int `json:"bytes"`
}

// Kind says what a fault does.
type Kind string

// The kinds of fault.
const (
	Pause     Kind = "pause"
	Kill      Kind = "kill"
	PowerLoss Kind = "power_loss"
	Wipe      Kind = "wipe"
	Rollback  Kind = "rollback"
	Partition Kind = "partition"
	SlowLink  Kind = "slow_link"
	SlowDisk  Kind = "slow_disk"
	Starve    Kind = "starve"
	ClockStep Kind = "clock_step"
)

// StarvePeriod is the time of which a starved process loses the fault's Amount.
const StarvePeriod Millis = 10

// NeedsProxy reports whether the fault is one of the network.
func (k Kind) NeedsProxy() bool { return k == Partition || k == SlowLink }

// NeedsHooks reports whether the kind needs nodes built with the tag "faults".
func (k Kind) NeedsHooks() bool { return k == PowerLoss || k == SlowDisk || k == ClockStep }

// UsesEdges reports whether the workload's callers go through edges. An only client calls the nodes.
func (w *Workload) UsesEdges() bool { return w.Clients > 1 || w.Connections > 0 }

// Target says what a fault hits.
type Target string

// The targets of a fault.
const (
	Sink      Target = "sink"
	Authority Target = "authority"
	Ledger    Target = "ledger"
	Edge      Target = "edge"
	Host      Target = "host"
	Machine   Target = "machine"
	Product   Target = "product"
	Workers   Target = "workers"
)

// Fault is one failure, and how long it lasts.
type Fault struct {
	At     Seconds `json:"at_s"`
	For    Seconds `json:"for_s"`
	Kind   Kind    `json:"kind"`
	Target Target  `json:"target"`
	Count  int     `json:"count"`
	// Service, when set, confines a sink or ledger fault to one service's processes.
	Service   *int    `json:"service,omitempty"`
	Amount    Millis  `json:"ms"`
	Redeliver Seconds `json:"redeliver_s"`
}

// LimitNames lists the measures that a file may limit.
var LimitNames = []string{
	"ack_p99_ms", "certificate_p99_ms", "certificate_max_ms", "ack_net_p99_ms", "certificate_net_p99_ms",
	"first_report_p99_ms", "storm_drain_ms", "recovery_ms", "indeterminate_fraction", "live_p99_ms", "live_p99_ratio",
	"live_failed_fraction", "live_outage_ms", "duplicate_commits", "certificate_bytes", "memory_gib",
	"flood_p99_ratio", "flooder_ack_max_ms", "overload_loss_fraction", "refusal_p99_ms", "back_to_normal_ms",
	"leader_changes", "ack_max_ms", "list_max_ms", "leader_busy_share", "follower_busy_share",
	"cpu_us_per_effect", LatenessLimit, "partition_outage_ms", "reconnect_ms", "finish_p99_ms",
	"stop_ack_p99_ms", "stop_certificate_p99_ms", "stop_p99_ratio",
}

// LatenessLimit is the limit that says how late the generator may be. It is defaultLateness if the file has none.
const (
	LatenessLimit   = "generator_lateness_p99_ms"
	defaultLateness = 5
)

// AllowedLateness returns the p99, in milliseconds, by which the generator or the operator may be late.
func AllowedLateness(limits map[string]float64) float64 {
	if allowed, set := limits[LatenessLimit]; set {
		return allowed
	}
	return defaultLateness
}

// LimitsSpeed reports whether any of the limits is on a time or a rate, which a late generator would falsify.
func LimitsSpeed(limits map[string]float64) bool {
	counts := []string{
		"indeterminate_fraction", "live_failed_fraction", "duplicate_commits", "certificate_bytes", "leader_changes",
		"memory_gib",
	}
	for name := range limits {
		if !slices.Contains(counts, name) {
			return true
		}
	}
	return false
}

// Slow reports whether the service's stand-in takes time.
func (w *Workload) Slow(service int) bool { return slices.Contains(w.SlowServices, service) }

// Proxied reports whether agents call the service over HTTP, through the proxy.
func (w *Workload) Proxied(service int) bool { return slices.Contains(w.ProxyServices, service) }

// External reports whether the service commits with permits.
func (w *Workload) External(service int) bool {
	return w.Slow(service) || w.Proxied(service) || slices.Contains(w.ExternalServices, service)
}

// HasResolver reports whether an external service has a resolver. Those that do are spread evenly over the ranks.
func (w *Workload) HasResolver(service int) bool {
	if w.ResolverFraction == nil {
		return true
	}
	before := 0.0
	for other := range service {
		if w.External(other) {
			before++
		}
	}
	return math.Round((before+1)**w.ResolverFraction) > math.Round(before**w.ResolverFraction)
}

// LongestEffect returns the most time that the service's stand-in takes.
func (w *Workload) LongestEffect(service int) time.Duration {
	if !w.Slow(service) {
		return 0
	}
	return 2 * w.SlowEffect.High.Duration()
}

// FirstEvent returns when the first storm, extra load or fault starts, or the duration if there is none.
func (w *Workload) FirstEvent() time.Duration {
	first := w.Duration
	for _, p := range w.Peaks {
		first = min(first, p.At)
	}
	for _, s := range w.Storms {
		first = min(first, s.At)
	}
	for _, s := range w.Stops {
		first = min(first, s.At)
	}
	for _, s := range w.Surges {
		first = min(first, s.At)
	}
	for _, f := range w.Floods {
		first = min(first, f.At)
	}
	for _, o := range w.Overloads {
		first = min(first, o.At)
	}
	for _, f := range w.Faults {
		first = min(first, f.At)
	}
	for _, s := range w.Suspensions {
		first = min(first, s.At)
	}
	for _, g := range w.Growths {
		first = min(first, g.At)
	}
	for _, h := range w.Hostile {
		first = min(first, h.At)
	}
	for _, r := range w.Reconnections {
		first = min(first, r.At)
	}
	return first.Duration()
}

// LargestPayload returns the most bytes that an effect can have.
func (w *Workload) LargestPayload() int {
	largest := 4 * w.PayloadBytes.High
	for _, f := range w.Floods {
		largest = max(largest, f.PayloadBytes)
	}
	return largest
}

// ProcessFaults returns the faults that hit the product rather than the workers.
func (w *Workload) ProcessFaults() []Fault {
	return slices.DeleteFunc(slices.Clone(w.Faults), func(f Fault) bool { return f.Target == Workers })
}

// Share returns the part of the workload that generator i of n carries, counting
// from 0. The parts add up to the whole, and each has a seed of its own.
func (w *Workload) Share(i, n int) *Workload {
	of := func(total int) int { return (total + n - 1 - i) / n }
	part := *w
	part.Seed += int64(i)
	part.Roots, part.HistoryEffects = of(w.Roots), of(w.HistoryEffects)
	part.DeadRoots, part.Clients = of(w.DeadRoots), max(of(w.Clients), 1)
	part.Connections = max(of(w.Connections), min(w.Connections, 1))
	part.EffectsPerSecond /= float64(n)
	part.Peaks = slices.Clone(w.Peaks)
	for k := range part.Peaks {
		part.Peaks[k].EffectsPerSecond /= float64(n)
	}
	part.Storms, part.Surges = slices.Clone(w.Storms), slices.Clone(w.Surges)
	for k := range part.Storms {
		part.Storms[k].Roots = of(w.Storms[k].Roots)
	}
	part.Stops = slices.Clone(w.Stops)
	for k := range part.Stops {
		part.Stops[k].Carriers = of(w.Stops[k].Carriers)
	}
	for k, whole := range w.Surges {
		part.Surges[k].Roots = of(whole.Roots)
		part.Surges[k].EffectsPerSecond *= float64(of(whole.Roots)) / float64(max(whole.Roots, 1))
	}
	part.Floods, part.Overloads = slices.Clone(w.Floods), slices.Clone(w.Overloads)
	for k, whole := range w.Floods {
		part.Floods[k].Roots = of(whole.Roots)
		part.Floods[k].PerSecond *= float64(of(whole.Roots)) / float64(max(whole.Roots, 1))
	}
	for k := range part.Overloads {
		part.Overloads[k].EffectsPerSecond /= float64(n)
		part.Overloads[k].SpawnsPerSecond /= float64(n)
	}
	part.Hostile = slices.Clone(w.Hostile)
	for k := range part.Hostile {
		part.Hostile[k].Connections = of(w.Hostile[k].Connections)
	}
	return &part
}
