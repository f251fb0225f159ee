package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// Bounds on a workload. They keep a run inside what the record can number and
// what the product takes in one call.
const (
	maxRoots       = 10_000_000
	maxCarriers    = 1_000_000_000
	maxEffects     = 2_000_000_000
	maxServices    = 1000
	maxSinks       = 999
	maxClients     = 100_000
	maxConnections = 1_000_000
	maxSeconds     = 86_400
	maxMillis      = maxSeconds * 1000
	maxSkew        = 20
	// maxPayloadP99 is a quarter of the product's largest payload, since sizes reach four times the p99.
	maxPayloadP99 = 1 << 18
)

// problems collects everything that is wrong with a file, so that one attempt shows it all.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func within[T ~int | ~float64](p *problems, key string, value, low, high T) {
	p.require(value >= low && value <= high,
		"%s is %v; use a value from %.0f to %.0f", key, value, float64(low), float64(high))
}

func ordered[T ~int | ~float64](p *problems, key string, pair Pair[T], high T) {
	within(p, key+"[0]", pair.Low, 0, high)
	within(p, key+"[1]", pair.High, 0, high)
	p.require(pair.Low <= pair.High, "%s is [%v, %v]; put the smaller number first", key, pair.Low, pair.High)
}

func logNormal[T ~int | ~float64](p *problems, key string, pair Pair[T], high T) {
	ordered(p, key, pair, high)
	p.require(pair.Low > 0 || pair.High == 0,
		"%s has a median of 0 and a p99 above it, which no log-normal has; raise the median", key)
}

func oneOf[T ~string](p *problems, key string, value T, allowed ...T) {
	p.require(slices.Contains(allowed, value), "%s is %.40q; use one of %v", key, value, allowed)
}

// Validate returns every reason why the workload cannot be carried out, or nil.
func (w *Workload) Validate() error {
	p := new(problems)
	w.validateFleet(p)
	w.validateServices(p)
	w.validateCallers(p)
	w.validateTraffic(p)
	w.validateRevokes(p)
	w.validateArchive(p)
	for i, peak := range w.Peaks {
		key := fmt.Sprintf("peaks[%d].", i)
		within(p, key+"at_s", peak.At, 0, w.Duration)
		within(p, key+"for_s", peak.For, 0, maxSeconds)
		within(p, key+"effects_per_second", peak.EffectsPerSecond, 0, maxEffects/max(float64(peak.For), 1))
	}
	for i, s := range w.Storms {
		w.validateStorm(p, fmt.Sprintf("storms[%d].", i), s)
	}
	for i, s := range w.Stops {
		key := fmt.Sprintf("stops[%d].", i)
		within(p, key+"at_s", s.At, 0, w.Duration)
		within(p, key+"carriers", s.Carriers, 0, maxCarriers)
		within(p, key+"over_s", s.Over, 0, maxSeconds)
		oneOf(p, key+"pick", s.Pick, Random, Busiest)
		p.require(w.StartCarriers.High > 0, "%scarriers are drawn from start_carriers; raise that", key)
	}
	for i, s := range w.Surges {
		key := fmt.Sprintf("surges[%d].", i)
		within(p, key+"at_s", s.At, 0, w.Duration)
		within(p, key+"for_s", s.For, 0, maxSeconds)
		within(p, key+"roots", s.Roots, 0, w.Roots)
		within(p, key+"effects_per_second", s.EffectsPerSecond, 0, maxEffects)
		p.require(s.Roots > 0 || s.EffectsPerSecond == 0, "%sroots is 0, so nobody sends the surge; set it", key)
	}
	for i, f := range w.Floods {
		w.validateFlood(p, fmt.Sprintf("floods[%d].", i), f)
	}
	for i, o := range w.Overloads {
		w.validateOverload(p, fmt.Sprintf("overloads[%d].", i), o)
	}
	for i, h := range w.Hostile {
		w.validateHostile(p, fmt.Sprintf("hostile[%d].", i), h)
	}
	for i, f := range w.Faults {
		w.validateFault(p, fmt.Sprintf("faults[%d].", i), f)
	}
	w.validateSuspensions(p)
	for i, g := range w.Growths {
		key := fmt.Sprintf("growths[%d].", i)
		within(p, key+"at_s", g.At, 0, w.Duration)
		within(p, key+"service", g.Service, 0, w.Services-1)
		within(p, key+"partitions", g.Partitions, 2, limits.PartitionsPerService)
		p.require(i == 0 || g.At >= w.Growths[i-1].At, "%sat_s is before the last growth's; list them in order", key)
	}
	if w.RepairAfter != 0 {
		within(p, "repair_after_s", w.RepairAfter, 1, w.Duration)
		p.require(len(w.Faults) == 1 && w.Faults[0].Target == Host && w.Faults[0].For > w.RepairAfter,
			"repair_after_s needs exactly one fault, of a host, that lasts longer; change the faults, or leave it out")
	}
	w.validateLimits(p)
	return errors.Join(*p...)
}

// stormMeasures are taken from the storms' roots alone.
var stormMeasures = []string{
	"ack_p99_ms", "ack_net_p99_ms", "ack_max_ms", "certificate_p99_ms", "certificate_net_p99_ms", "certificate_max_ms",
	"first_report_p99_ms", "storm_drain_ms", "recovery_ms", "flooder_ack_max_ms",
}

// validateLimits refuses a limit on a wait that the workload never has, since every run would meet it.
func (w *Workload) validateLimits(p *problems) {
	const idle = "limits.%s has nothing to measure; leave it out, or %s"
	for _, name := range slices.Sorted(maps.Keys(w.Limits)) {
		p.require(w.Limits[name] >= 0, "limits.%s is negative, which no run can meet; use 0 or more", name)
		switch {
		case slices.Contains(stormMeasures, name):
			p.require(len(w.Storms) > 0, idle, name, "add a storm; finish_p99_ms is for roots that end by themselves")
		case name == "stop_ack_p99_ms", name == "stop_certificate_p99_ms":
			p.require(len(w.Stops) > 0, idle, name, "add stops")
		case name == "stop_p99_ratio":
			p.require(len(w.Stops) > 0 && len(w.Storms) > 0, idle, name, "add both stops and a storm")
		case name == "finish_p99_ms":
			p.require(w.OneShotFraction > 0, idle, name, "set one_shot_fraction")
		case name == "reconnect_ms":
			p.require(len(w.Reconnections) > 0, idle, name, "add reconnections")
		}
	}
}

func (w *Workload) validateFleet(p *problems) {
	within(p, "machines", w.Machines, 1, 10_000)
	within(p, "round_trip_ms", w.RoundTrip, 0, maxMillis)
	within(p, "roots", w.Roots, 1, maxRoots)
	within(p, "carriers_per_root", w.CarriersPerRoot, 1, maxCarriers)
	ordered(p, "start_carriers", w.StartCarriers, maxCarriers)
	p.require(w.StartCarriers.High <= w.CarriersPerRoot,
		"start_carriers goes up to %d, above carriers_per_root; raise that", w.StartCarriers.High)
	p.require(float64(w.Roots)*float64(w.StartCarriers.High) <= maxCarriers,
		"roots times start_carriers is above %d; lower either", maxCarriers)
	within(p, "delegation_depth", w.DelegationDepth, 1, math.MaxUint16)
	within(p, "services", w.Services, 1, maxServices)
	within(p, "sinks_per_service", w.SinksPerService, 0, maxSinks)
	within(p, "clients", w.Clients, 1, maxClients)
	within(p, "dead_roots", w.DeadRoots, 0, maxCarriers)
	within(p, "history_effects", w.HistoryEffects, 0, maxEffects)
	p.require(w.HistoryEffects == 0 || w.StartCarriers.High > 0,
		"history_effects needs carriers to make them; raise start_carriers")
}

func (w *Workload) validateServices(p *problems) {
	if w.ResolverFraction != nil {
		within(p, "resolver_fraction", *w.ResolverFraction, 0, 1)
	}
	if w.ServicesPerRoot == nil {
		p.require(w.Services <= limits.ServicesPerRoot,
			"services is %d, and a root can have only %d; set services_per_root", w.Services, limits.ServicesPerRoot)
		return
	}
	ordered(p, "services_per_root", *w.ServicesPerRoot, min(w.Services, limits.ServicesPerRoot))
	p.require(w.ServicesPerRoot.Low > 0, "services_per_root starts at 0, and a root needs a service; raise it")
	p.require(!slices.ContainsFunc(w.Floods, func(f Flood) bool { return f.Service != nil }) &&
		!slices.ContainsFunc(w.Overloads, func(o Overload) bool { return o.Services > 0 }),
		"a flood or an overload names services that its roots may lack; leave out those, or services_per_root")
}

func (w *Workload) validateCallers(p *problems) {
	within(p, "connections", w.Connections, 0, maxConnections)
	within(p, "json_fraction", w.JSONFraction, 0, 1)
	p.require(w.Connections > 0 || w.JSONFraction == 0 && len(w.Reconnections) == 0,
		"json_fraction and reconnections are about thin callers, and there are none; set connections")
	for i, r := range w.Reconnections {
		within(p, fmt.Sprintf("reconnections[%d].at_s", i), r.At, 0, w.Duration)
	}
}

func (w *Workload) validateTraffic(p *problems) {
	within(p, "duration_s", w.Duration, 0, maxSeconds)
	within(p, "effects_per_second", w.EffectsPerSecond, 0, maxEffects)
	p.require(w.EffectsPerSecond*float64(w.Duration) <= maxEffects,
		"effects_per_second times duration_s is above %d; lower either", maxEffects)
	within(p, "root_skew", w.RootSkew, 0, maxSkew)
	within(p, "carrier_skew", w.CarrierSkew, 0, maxSkew)
	within(p, "service_skew", w.ServiceSkew, 0, maxSkew)
	within(p, "one_shot_fraction", w.OneShotFraction, 0, 1)
	p.require(w.OneShotFraction == 0 || w.StartCarriers.Low < w.CarriersPerRoot,
		"one_shot_fraction needs room for new carriers, and every root starts full; "+
			"raise carriers_per_root above start_carriers[0]")
	within(p, "finish_fraction", w.FinishFraction, 0, 1)
	p.require(w.FinishFraction == 0 || w.OneShotFraction > 0,
		"finish_fraction is about one-shot carriers, and there are none; set one_shot_fraction")
	within(p, "stamped_fraction", w.StampedFraction, 0, 1)
	logNormal(p, "payload_bytes", w.PayloadBytes, maxPayloadP99)
	within(p, "replay_fraction", w.ReplayFraction, 0, 1)
	ordered(p, "replay_delay_s", w.ReplayDelay, maxSeconds)
	for i, service := range w.ExternalServices {
		within(p, fmt.Sprintf("external_services[%d]", i), service, 0, w.Services-1)
	}
	for i, service := range w.SlowServices {
		within(p, fmt.Sprintf("slow_services[%d]", i), service, 0, w.Services-1)
	}
	for i, service := range w.ProxyServices {
		within(p, fmt.Sprintf("proxy_services[%d]", i), service, 0, w.Services-1)
	}
	p.require(len(w.ProxyServices) == 0 || len(w.Floods)+len(w.Overloads) == 0,
		"floods and overloads are sent in frames, which a proxy does not take; leave out those, or proxy_services")
	logNormal(p, "slow_effect_ms", w.SlowEffect, maxMillis)
	within(p, "lost_reply_fraction", w.LostReplyFraction, 0, 1)
}

func (w *Workload) validateRevokes(p *problems) {
	within(p, "race_fraction", w.RaceFraction, 0, 1)
	within(p, "race_window_ms", w.RaceWindow, 0, maxMillis)
	within(p, "zombie_fraction", w.ZombieFraction, 0, 1)
	within(p, "zombie_retry_ms", w.ZombieRetry, 0, maxMillis)
	p.require(w.ZombieFraction == 0 || w.ZombieRetry >= 0.01,
		"zombie_fraction needs an interval; set zombie_retry_ms to 0.01 or more")
	within(p, "rebind_fraction", w.RebindFraction, 0, 1)
	within(p, "rebind_window_ms", w.RebindWindow, 0, maxMillis)
}

func (w *Workload) validateArchive(p *problems) {
	within(p, "archive_after_s", w.ArchiveAfter, 0, maxSeconds)
	p.require(w.ArchiveAfter > 0 || len(w.ArchiveOutages) == 0, "archive_outages needs an archive; set archive_after_s")
	var lastEnd Seconds
	for i, o := range w.ArchiveOutages {
		key := fmt.Sprintf("archive_outages[%d].", i)
		within(p, key+"at_s", o.At, lastEnd, w.Duration)
		within(p, key+"for_s", o.For, 0, w.Duration-o.At)
		lastEnd = o.At + o.For
	}
}

func (w *Workload) validateStorm(p *problems, key string, s Storm) {
	within(p, key+"at_s", s.At, 0, w.Duration)
	within(p, key+"roots", s.Roots, 0, maxRoots)
	within(p, key+"over_s", s.Over, 0, maxSeconds)
	oneOf(p, key+"pick", s.Pick, Random, Busiest, Surging, Successors)
	within(p, key+"repeat_fraction", s.RepeatFraction, 0, 1)
	within(p, key+"replace_after_s", s.ReplaceAfter, 0, maxSeconds)
	replaced := w.OneShotFraction > 0 || slices.ContainsFunc(w.Storms, func(s Storm) bool { return s.ReplaceAfter > 0 })
	switch s.Pick {
	case Surging:
		p.require(len(w.Surges)+len(w.Floods) > 0,
			"%spick is surging, and there is no surge; add one to surges or floods", key)
	case Successors:
		p.require(w.RebindFraction > 0, "%spick is successors, and nothing is rebound; set rebind_fraction", key)
	default:
		p.require(s.Roots <= w.Roots || replaced,
			"%sroots is %d, and only %d ever live; lower it or set replace_after_s", key, s.Roots, w.Roots)
	}
}

func (w *Workload) validateFlood(p *problems, key string, f Flood) {
	within(p, key+"at_s", f.At, 0, w.Duration)
	within(p, key+"for_s", f.For, 0, maxSeconds)
	within(p, key+"roots", f.Roots, 0, w.Roots)
	oneOf(p, key+"of", f.Of, Effects, Spawns)
	within(p, key+"per_second", f.PerSecond, 0, maxEffects/max(float64(f.For), 1))
	within(p, key+"payload_bytes", f.PayloadBytes, 0, 4*maxPayloadP99)
	if f.Service != nil {
		within(p, key+"service", *f.Service, 0, w.Services-1)
	}
	p.require(f.Roots > 0 || f.PerSecond == 0, "%sroots is 0, so nobody sends the flood; set it", key)
	p.require(f.Of != Spawns || f.Service == nil && f.PayloadBytes == 0,
		"%sof is spawns, which have no service or payload; remove those", key)
}

func (w *Workload) validateOverload(p *problems, key string, o Overload) {
	within(p, key+"at_s", o.At, 0, w.Duration)
	within(p, key+"ramp_s", o.Ramp, 0, w.Duration)
	within(p, key+"for_s", o.For, 0, maxSeconds)
	within(p, key+"services", o.Services, 0, w.Services)
	seconds := max(float64(o.Ramp+o.For), 1)
	within(p, key+"effects_per_second", o.EffectsPerSecond, 0, maxEffects/seconds)
	within(p, key+"spawns_per_second", o.SpawnsPerSecond, 0, maxCarriers/seconds)
}

func (w *Workload) validateHostile(p *problems, key string, h Hostile) {
	within(p, key+"at_s", h.At, 0, w.Duration)
	within(p, key+"for_s", h.For, 0, maxSeconds)
	oneOf(p, key+"kind", h.Kind, hostile.Kinds...)
	oneOf(p, key+"target", h.Target, Authority, Sink)
	within(p, key+"connections", h.Connections, 0, 1<<16)
	within(p, key+"streams", h.Streams, 0, 4096)
	within(p, key+"bytes", h.Bytes, 0, 32<<20-1)
	usesStreams := h.Kind == hostile.UnfinishedMessages || h.Kind == hostile.UnreadReplies
	p.require(!usesStreams || h.Streams > 0, "%skind is %s, which needs streams; set it to 1 or more", key, h.Kind)
}

func (w *Workload) validateFault(p *problems, key string, f Fault) {
	within(p, key+"at_s", f.At, 0, w.Duration)
	within(p, key+"for_s", f.For, 0, maxSeconds)
	oneOf(p, key+"kind", f.Kind, Pause, Kill, PowerLoss, Wipe, Rollback, Partition, SlowLink, SlowDisk, Starve,
		ClockStep)
	oneOf(p, key+"target", f.Target, Sink, Authority, Ledger, Edge, Host, Machine, Product, Workers)
	if f.Target == Edge {
		p.require(w.UsesEdges(),
			"%starget is edge, and an only client calls the nodes; add clients or connections", key)
		oneOf(p, key+"kind of an edge's fault", f.Kind, Pause, Kill, Partition, Starve)
	}
	within(p, key+"redeliver_s", f.Redeliver, 0, maxSeconds)
	if f.Service != nil {
		within(p, key+"service", *f.Service, 0, w.Services-1)
		p.require(f.Target == Sink || f.Target == Ledger,
			"%sservice applies only to the targets sink and ledger; remove it", key)
	}
	switch f.Kind {
	case SlowLink, SlowDisk:
		within(p, key+"ms", f.Amount, 0, maxMillis)
	case Starve:
		within(p, key+"ms", f.Amount, 1, StarvePeriod-1)
	case ClockStep:
		within(p, key+"ms", f.Amount, -1e12, 1e12)
	default:
		p.require(f.Amount == 0, "%sms applies only to slow_link, slow_disk, starve and clock_step; remove it", key)
	}
	if f.Target == Workers {
		within(p, key+"count", f.Count, 1, 100)
		p.require(f.Kind != SlowLink && f.Kind != Starve,
			"%skind is %s, which cannot delay workers; choose another target", key, f.Kind)
		p.require(f.Kind != SlowDisk && f.Kind != ClockStep,
			"%skind is %s, and workers use neither a disk nor a wall clock; choose another target", key, f.Kind)
		return
	}
	within(p, key+"count", f.Count, 1, maxServices*maxSinks)
	p.require(f.Redeliver == 0, "%sredeliver_s applies only to the target workers; remove it", key)
}
