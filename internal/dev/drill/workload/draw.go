package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The fleet and the rate that every draw starts from: those of workloads/storm.json.
const (
	drawnRoots      = 40_000
	drawnCarriers   = 300
	drawnServices   = 12
	drawnRate       = 150_000
	drawnStormRoots = 5000
	// maxDrawnClients ends a range in which each power of ten is as likely as the next.
	maxDrawnClients = 2000
	// maxDrawnPayloadRate is in bytes a second.
	maxDrawnPayloadRate = 150e6
)

// Z99 is the 99th percentile of the standard normal distribution.
const Z99 = 2.3263478740408408

// dice draws uniformly.
type dice struct{ *rand.Rand }

// count returns a whole number from low to high, both included.
func (d dice) count(low, high int) int { return low + d.IntN(high-low+1) }

// number returns a number from low to high, to four decimal places.
func (d dice) number(low, high float64) float64 {
	return math.Round((low+d.Float64()*(high-low))*1e4) / 1e4
}

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

// Draw returns the workload that a seed stands for. docs/development/drill.md lists the ranges.
//
// Figures are published by their seeds, so a change to the order of the draws changes what those mean.
func Draw(seed int64) *Workload { return draw(seed, drawnServices, func(*Workload) {}) }

// DrawWide is Draw with the storm, the services, peaks, a history and the clients drawn too. Those have dice of
// their own, so that a seed's narrow draw stays what it was.
func DrawWide(seed int64) *Workload {
	d := dice{rand.New(rand.NewPCG(uint64(seed), 1))}
	return draw(seed, d.count(6, 18), func(w *Workload) {
		w.Name = fmt.Sprintf("wide-%d", seed)
		w.Limits["live_p99_ms"], w.Limits["leader_busy_share"], w.Limits["follower_busy_share"] = 40, 0.5, 0.5
		w.widenStorm(d)
		w.drawPeaks(d)
		w.drawHistory(d)
		w.widenSlowServices(d)
		w.Clients = int(math.Round(math.Pow(maxDrawnClients, d.Float64())))
	})
}

func draw(seed int64, services int, widen func(*Workload)) *Workload {
	d := dice{rand.New(rand.NewPCG(uint64(seed), 0))}
	w := &Workload{
		Name: fmt.Sprintf("draw-%d", seed), Seed: seed,
		Services: services, Duration: 90, EffectsPerSecond: drawnRate,
		ReplayDelay: Pair[Seconds]{0, 20}, RaceWindow: 5, RebindWindow: 100, ZombieRetry: 1000,
		Limits: map[string]float64{
			"certificate_net_p99_ms": 30, "live_p99_ms": 25, "live_failed_fraction": 0, "duplicate_commits": 0,
		},
	}
	w.drawFleet(d)
	w.drawTraffic(d)
	w.drawServices(d)
	w.drawEvents(d)
	widen(w)
	w.drawPayloads(d)
	w.fillDefaults()
	return w
}

func (w *Workload) drawFleet(d dice) {
	a, b := d.count(2, drawnCarriers), d.count(2, drawnCarriers)
	low, high := min(a, b), max(a, b)
	w.Roots, w.CarriersPerRoot, w.DelegationDepth = drawnRoots, drawnCarriers, d.count(1, 16)
	switch d.IntN(8) {
	case 0:
		w.Roots, w.CarriersPerRoot = w.Roots*10, w.CarriersPerRoot/10
		low, high = max(low/10, 1), max(high/10, 1)
	case 1:
		w.Roots, w.CarriersPerRoot = w.Roots/10, w.CarriersPerRoot*10
		low, high = low*10, high*10
		// The storm revokes ten times the carriers, so each zombie sends a tenth as often.
		w.ZombieRetry *= 10
	}
	w.StartCarriers = Pair[int]{low, high}
}

func (w *Workload) drawTraffic(d dice) {
	w.RootSkew, w.CarrierSkew, w.ServiceSkew = d.number(0.4, 1.2), d.number(0.5, 1.3), d.number(0.8, 1.5)
	w.ReplayFraction, w.RaceFraction = d.number(0, 0.05), d.number(0, 0.2)
	w.RebindFraction, w.ZombieFraction = d.number(0, 0.15), d.number(0, 0.05)
	if d.oneIn(2) {
		w.OneShotFraction = d.number(0, 0.8)
		// A root that started nearly full would finish, and be created again, after a few effects.
		w.CarriersPerRoot = w.StartCarriers.High + max(w.CarriersPerRoot, drawnCarriers)
	}
}

func (w *Workload) drawServices(d dice) {
	external := d.Perm(w.Services)[:d.count(0, w.Services)]
	slow := external[:d.count(0, min(len(external), 3))]
	w.ExternalServices, w.SlowServices = slices.Sorted(slices.Values(external)), slices.Sorted(slices.Values(slow))
	if len(slow) > 0 {
		w.SlowEffect, w.LostReplyFraction = Pair[Millis]{50, 1000}, d.number(0, 0.005)
	}
}

func (w *Workload) drawEvents(d dice) {
	storm := Storm{At: 20, Roots: drawnStormRoots, Over: 60, Pick: Random}
	// A fleet that is smaller than the storm can only meet it with new roots.
	if d.oneIn(2) || w.Roots < storm.Roots {
		storm.ReplaceAfter = 1
	}
	busiest := storm
	busiest.Roots, busiest.Pick = d.count(0, 200), Busiest
	w.Storms = []Storm{storm, busiest}
	if d.oneIn(3) {
		w.Surges = []Surge{{At: 30, For: 30, Roots: d.count(1, 50), EffectsPerSecond: float64(d.count(0, 100_000))}}
	}
}

func (w *Workload) widenStorm(d dice) {
	storm := w.Storms[0]
	w.Storms[0].Roots = d.count(80, 400) * int(storm.Over)
	if d.oneIn(4) {
		// A fleet of 4,000 has no 10,000 roots to revoke at once.
		storm.At, storm.Over, storm.Roots = Seconds(d.count(30, 70)), 0, d.count(1, min(10_000, w.Roots/4))
		w.Storms = append(w.Storms, storm)
	}
}

func (w *Workload) widenSlowServices(d dice) {
	external := w.ExternalServices
	w.SlowServices, w.SlowEffect, w.LostReplyFraction = nil, Pair[Millis]{}, 0
	for _, at := range d.Perm(len(external))[:d.count(0, len(external))] {
		w.SlowServices = append(w.SlowServices, external[at])
	}
	if slices.Sort(w.SlowServices); len(w.SlowServices) > 0 {
		w.SlowEffect, w.LostReplyFraction = Pair[Millis]{Millis(d.count(10, 300)), 1000}, d.number(0, 0.005)
	}
}

func (w *Workload) drawPeaks(d dice) {
	if !d.oneIn(3) {
		return
	}
	count, rate := d.count(2, 3), math.Round(w.EffectsPerSecond*d.number(0, 0.6))
	first, every := d.count(15, 25), d.count(20, 25)
	for n := range count {
		w.Peaks = append(w.Peaks, Peak{At: Seconds(first + n*every), For: 10, EffectsPerSecond: rate})
	}
}

func (w *Workload) drawHistory(d dice) {
	switch d.IntN(8) {
	case 0:
		w.DeadRoots = d.count(1, 1_000_000)
	case 1:
		w.HistoryEffects = d.count(1, 50_000_000)
	}
}

func (w *Workload) drawPayloads(d dice) {
	median, spread := d.count(64, 512), d.count(4, 16)
	for {
		w.PayloadBytes = Pair[int]{median, median * spread}
		if w.payloadRate() <= maxDrawnPayloadRate {
			return
		}
		median--
	}
}

// payloadRate returns the bytes a second of live effects at their peak, their replays and every surge together.
func (w *Workload) payloadRate() float64 {
	effects := w.EffectsPerSecond
	for _, p := range w.Peaks {
		effects = max(effects, w.EffectsPerSecond+p.EffectsPerSecond)
	}
	effects *= 1 + w.ReplayFraction
	for _, s := range w.Surges {
		effects += s.EffectsPerSecond
	}
	median := float64(w.PayloadBytes.Low)
	sigma := math.Log(float64(w.PayloadBytes.High)/median) / Z99
	return effects * median * math.Exp(sigma*sigma/2)
}
