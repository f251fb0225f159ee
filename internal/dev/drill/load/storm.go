package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const (
	// rootsPerCall splits a bulk revoke, so that certificates are fetched while later roots are still being cut.
	rootsPerCall = 250
	repeatWithin = 50 * time.Millisecond
	// planningTime is how long before it is needed each root's revoke is planned.
	planningTime = 20 * time.Microsecond
	// leastLead is the least by which an order reaches the operator, or a successor is created, before it is needed.
	leastLead = 100 * time.Millisecond
	// spawnShare of racing attempts create a child first.
	spawnShare = 0.1
)

// runStorm revokes a storm's roots. The nth has the nth successor, if there are any.
func (g *Generator) runStorm(index int, successors []*root) {
	storm, rng := g.w.Storms[index], g.random(streamStorm, index)
	together := 1
	if storm.Over == 0 {
		together = storm.Roots
	}
	// A root is picked early, because its carriers start racing and rebinding before the revoke is due.
	lead := max(g.w.RaceWindow, g.w.RebindWindow).Duration() + time.Millisecond
	if g.w.ServicesPerRoot != nil && len(successors) > 0 {
		lead += leastLead
	}
	lead = max(lead, leastLead) + time.Duration(together)*planningTime
	for first := 0; first < storm.Roots; first += together {
		due := g.rec.Start + storm.Due(first)
		if !g.rec.SleepUntil(g.ctx, max(due-lead, g.rec.Start)) {
			return
		}
		var jobs []*job
		for n, r := range g.pick(rng, storm, due, together) {
			var successor *root
			if len(successors) > 0 {
				successor = successors[first+n]
			}
			jobs = append(jobs, g.plan(fork(rng), index, r, successor, due))
		}
		g.unpicked.Add(int64(together - len(jobs)))
		for call := range slices.Chunk(jobs, rootsPerCall) {
			g.operate(call)
		}
	}
}

// pick takes up to n live roots to revoke.
func (g *Generator) pick(rng *rand.Rand, storm workload.Storm, due record.Time, n int) (picked []*root) {
	take := func(r *root) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.holdsRebound == (storm.Pick == workload.Successors) && r.revoking.CompareAndSwap(false, true)
	}
	var surging []*root
	for _, s := range g.surges {
		if storm.Pick == workload.Surging && g.rec.Start+s.At.Duration() <= due {
			surging = append(surging, g.surging(s)...)
		}
	}
	for from := 0; len(picked) < n; {
		var r *root
		switch storm.Pick {
		case workload.Busiest:
			r = g.ranks.first(from, take)
		case workload.Surging:
			if at := slices.IndexFunc(surging, take); at >= 0 {
				r, surging = surging[at], surging[at+1:]
			}
		default:
			r = g.ranks.any(rng, take)
		}
		if r == nil {
			break
		}
		picked, from = append(picked, r), r.rank
	}
	return picked
}

// plan schedules all that happens around one revoke, and returns the revoke itself.
func (g *Generator) plan(rng *rand.Rand, index int, r, successor *root, due record.Time) *job {
	storm := g.w.Storms[index]
	j := g.newJob(r, index, due)
	j.replaceAfter = storm.ReplaceAfter.Duration()
	if chance(rng, storm.RepeatFraction) {
		repeat := &job{
			root: r, second: true, Revoke: &record.Revoke{Storm: index, Due: due + between(rng, 0, repeatWithin)},
		}
		g.rec.Roots.At(r.id).Repeat = repeat.Revoke
		g.operate([]*job{repeat})
	}
	r.mu.Lock()
	carriers := r.carriers
	r.mu.Unlock()
	var moves []*move
	for _, carrier := range carriers {
		g.planRaces(rng, r, carrier, due)
		if chance(rng, g.w.RebindFraction) {
			moves = append(moves, &move{
				rng: fork(rng), carrier: carrier, from: r, to: successor, due: around(rng, due, g.w.RebindWindow),
			})
		}
	}
	g.planMoves(moves)
	return j
}

func around(rng *rand.Rand, due record.Time, window workload.Millis) record.Time {
	return due + between(rng, -window.Duration(), window.Duration())
}

// planRaces may have a carrier race, or ignore, a revoke or a stop that is due at that time.
func (g *Generator) planRaces(rng *rand.Rand, r *root, carrier record.CarrierID, due record.Time) {
	if chance(rng, g.w.RaceFraction) {
		at, own := around(rng, due, g.w.RaceWindow), fork(rng)
		g.later(at, func() { g.attempt(own, r, carrier, at) })
	}
	if chance(rng, g.w.ZombieFraction) {
		g.retryAsZombie(fork(rng), r, carrier, due+between(rng, 0, g.w.ZombieRetry.Duration()))
	}
}

// planMoves schedules the rebinds of one root's carriers. It first creates a successor that does not exist yet.
func (g *Generator) planMoves(moves []*move) {
	schedule := func() {
		for _, m := range moves {
			g.later(m.due, func() { g.rebind(m) })
		}
	}
	if len(moves) == 0 || g.w.ServicesPerRoot == nil {
		schedule()
		return
	}
	successor := moves[0].to
	successor.reach = moves[0].from.reach
	g.number(successor)
	g.busy.Go(func() {
		if g.createInTraffic(successor, 0) {
			schedule()
		}
	})
}

// retryAsZombie makes an attempt at the given time, and again at the zombies' interval until the run ends.
func (g *Generator) retryAsZombie(rng *rand.Rand, r *root, carrier record.CarrierID, at record.Time) {
	g.during(at, func() {
		g.attempt(rng, r, carrier, at)
		g.retryAsZombie(rng, r, carrier, at+g.w.ZombieRetry.Duration())
	})
}

// attempt is one try by a carrier of a root that is being revoked: an effect, or a child that then tries one.
func (g *Generator) attempt(rng *rand.Rand, r *root, carrier record.CarrierID, due record.Time) {
	try := func(rng *rand.Rand, carrier record.CarrierID) {
		id, e := g.newEffect(rng, record.Race, r, carrier, due)
		g.deliver(id, &e.Reply, once, "", nil)
	}
	if !chance(rng, spawnShare) {
		try(rng, carrier)
		return
	}
	child, own := g.tokens.addCarriers(g.rec, 1), fork(rng)
	g.describeCarrier(child, r, carrier)
	g.spawn(r, []record.CarrierID{child}, once, func(err error) {
		if err == nil {
			try(own, child)
		}
	})
}
