package load

import (
	"cmp"
	"math/rand/v2"
	"sync"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// This file has the load that comes on top of live traffic, and is never retried: surges, floods and overloads.

// surge is a workload's surge or flood, and the roots that make it.
type surge struct {
	workload.Surge
	// send makes one request for one of the roots.
	send   func(rng *rand.Rand, r *root, due record.Time)
	choose sync.Once
	roots  []*root
}

func (g *Generator) planSurges() {
	for _, s := range g.w.Surges {
		g.surges = append(g.surges, &surge{Surge: s, send: func(rng *rand.Rand, r *root, due record.Time) {
			id, e := g.newEffect(rng, record.Surge, r, g.worker(rng, r), due)
			g.deliver(id, &e.Reply, once, "", nil)
		}})
	}
	for _, f := range g.w.Floods {
		g.surges = append(g.surges, &surge{
			Surge: workload.Surge{At: f.At, For: f.For, Roots: f.Roots, EffectsPerSecond: f.PerSecond},
			send:  func(rng *rand.Rand, r *root, due record.Time) { g.sendFlood(rng, &f, r, due) },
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
	g.poisson(streamSurge, n, s.EffectsPerSecond, from, until, func(ahead *lookahead, due record.Time) {
		roots := g.surging(s)
		if len(roots) == 0 {
			g.unplaced.Add(1)
			return
		}
		s.send(ahead.rng, roots[ahead.rng.IntN(len(roots))], due)
	})
}

func (g *Generator) sendFlood(rng *rand.Rand, f *workload.Flood, r *root, due record.Time) {
	if f.Of == workload.Spawns {
		g.offerSpawn(r, g.worker(rng, r))
		return
	}
	id, e := g.newEffect(rng, record.Excess, r, g.worker(rng, r), due)
	service := e.Service()
	if f.Service != nil {
		service = *f.Service
	}
	e.Describe(record.Excess, service, cmp.Or(f.PayloadBytes, e.Size()))
	g.offerEffect(r, id, e)
}

func (g *Generator) startOverload(n int, o workload.Overload) {
	from := g.rec.Start + o.At.Duration()
	full := from + o.Ramp.Duration()
	until := min(full+o.For.Duration(), g.rec.End)
	offer := func(stream int, rate float64, send func(*lookahead, record.Time)) {
		g.poisson(stream, n, rate, from, until, func(ahead *lookahead, due record.Time) {
			if due >= full || chance(ahead.rng, float64(due-from)/float64(full-from)) {
				send(ahead, due)
			}
		})
	}
	offer(streamOverloadEffects, o.EffectsPerSecond, func(ahead *lookahead, due record.Time) {
		s := ahead.next()
		if s.root == nil {
			s = g.drawSender(ahead.rng)
		}
		if s.worker == record.NoCarrier {
			g.unplaced.Add(1)
			return
		}
		reach := s.root.reach
		service := reach.services[reach.ranks.Draw(ahead.rng, cmp.Or(o.Services, len(reach.services)))]
		id, e := g.newEffectAt(service, ahead.rng, record.Excess, s.root, s.worker, due)
		g.offerEffect(s.root, id, e)
	})
	offer(streamOverloadSpawns, o.SpawnsPerSecond, func(ahead *lookahead, _ record.Time) {
		// With the skew, the busiest roots' manifests would be full at once, and their spawns cheap to refuse.
		r := g.ranks.any(ahead.rng, func(*root) bool { return true })
		if r == nil {
			g.unplaced.Add(1)
			return
		}
		g.offerSpawn(r, g.worker(ahead.rng, r))
	})
}

func (g *Generator) drawSender(rng *rand.Rand) sender {
	if r := g.ranks.draw(rng); r != nil {
		return sender{r, g.worker(rng, r)}
	}
	return nobody
}
