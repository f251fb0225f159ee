package load

import (
	"cmp"
	"math/rand/v2"
	"sync"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// This file has the load that comes on top of live traffic, and is never retried: surges, floods and overloads.

// overloadClients is how many processes an overload comes from.
const overloadClients = 4

// OwnClients returns how many clients Config.Agents needs.
func OwnClients(w *workload.Workload) (n int) {
	if len(w.Overloads) > 0 {
		n = overloadClients
	}
	for _, f := range w.Floods {
		n = max(n, f.Roots)
	}
	return n
}

// surge is a workload's surge or flood, and the roots that make it.
type surge struct {
	workload.Surge
	// send makes one request for r, which is the nth of the roots.
	send   func(rng *rand.Rand, n int, r *root, due record.Time)
	choose sync.Once
	roots  []*root
}

func (g *Generator) planSurges() {
	for _, s := range g.w.Surges {
		g.surges = append(g.surges, &surge{Surge: s, send: func(rng *rand.Rand, _ int, r *root, due record.Time) {
			id, e := g.newEffect(rng, record.Surge, r, g.worker(rng, r), due)
			g.deliver(id, &e.Reply, once, "", nil)
		}})
	}
	for _, f := range g.w.Floods {
		g.surges = append(g.surges, &surge{
			Surge: workload.Surge{At: f.At, For: f.For, Roots: f.Roots, EffectsPerSecond: f.PerSecond},
			send:  func(rng *rand.Rand, n int, r *root, due record.Time) { g.sendFlood(rng, &f, g.Agents[n], r, due) },
		})
	}
}

// surging returns the surge's roots: the busiest when it is first asked.
func (g *Generator) surging(s *surge) []*root {
	s.choose.Do(func() {
		g.ranks.first(0, func(r *root) bool {
			if len(s.roots) < s.Roots && hasWorkers(r) {
				s.roots = append(s.roots, r)
			}
			return len(s.roots) == s.Roots
		})
	})
	return s.roots
}

func (g *Generator) startSurge(n int, s *surge) {
	from := g.rec.Start + s.At.Duration()
	until := min(from+s.For.Duration(), g.rec.End)
	mark := func(delta int32) {
		for _, r := range g.surging(s) {
			r.surges.Add(delta)
		}
	}
	g.later(from, func() {
		mark(1)
		g.later(until, func() { mark(-1) })
	})
	g.poisson(streamSurge, n, s.EffectsPerSecond, from, until, func(rng *rand.Rand, due record.Time) {
		roots := g.surging(s)
		if len(roots) == 0 {
			g.unplaced.Add(1)
			return
		}
		nth := rng.IntN(len(roots))
		s.send(rng, nth, roots[nth], due)
	})
}

func (g *Generator) sendFlood(rng *rand.Rand, f *workload.Flood, via *client.Client, r *root, due record.Time) {
	if f.Of == workload.Spawns {
		g.sendExcessSpawn(via, r, g.worker(rng, r))
		return
	}
	id, e := g.newEffect(rng, record.Excess, r, g.worker(rng, r), due)
	service, size := e.Service(), e.Size()
	if f.Service != nil {
		service = *f.Service
	}
	if f.PayloadBytes > 0 {
		size = f.PayloadBytes
	}
	e.Describe(record.Excess, service, size)
	g.deliverVia(via, id, &e.Reply, once, "", nil)
}

// sendExcessSpawn asks once for a carrier that will never act.
func (g *Generator) sendExcessSpawn(via *client.Client, r *root, parent record.CarrierID) {
	carrier := g.tokens.addCarriers(g.rec, 1)
	g.describeCarrier(carrier, r, parent)
	g.rec.Carriers.At(carrier).Excess = true
	g.spawnVia(via, r, []record.CarrierID{carrier}, once, func(error) {})
}

func (g *Generator) startOverload(n int, o workload.Overload) {
	from := g.rec.Start + o.At.Duration()
	full := from + o.Ramp.Duration()
	until := min(full+o.For.Duration(), g.rec.End)
	offer := func(stream int, rate float64, send func(*rand.Rand, *client.Client, record.Time)) {
		g.poisson(stream, n, rate, from, until, func(rng *rand.Rand, due record.Time) {
			if due >= full || chance(rng, float64(due-from)/float64(full-from)) {
				send(rng, g.Agents[rng.IntN(overloadClients)], due)
			}
		})
	}
	offer(streamOverloadEffects, o.EffectsPerSecond, func(rng *rand.Rand, via *client.Client, due record.Time) {
		r := g.ranks.draw(rng)
		if r == nil || !hasWorkers(r) {
			g.unplaced.Add(1)
			return
		}
		service := g.serviceRanks.Draw(rng, cmp.Or(o.Services, len(g.services)))
		id, e := g.newEffectAt(service, rng, record.Excess, r, g.worker(rng, r), due)
		g.deliverVia(via, id, &e.Reply, once, "", nil)
	})
	offer(streamOverloadSpawns, o.SpawnsPerSecond, func(rng *rand.Rand, via *client.Client, _ record.Time) {
		// With the skew, the busiest roots' manifests would be full at once, and their spawns cheap to refuse.
		r := g.ranks.any(rng, func(*root) bool { return true })
		if r == nil {
			g.unplaced.Add(1)
			return
		}
		g.sendExcessSpawn(via, r, g.worker(rng, r))
	})
}
