package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// Probe sends a new effect of a live root to one node. It returns false if no carrier is live.
// Only the function that runs alongside timed traffic may call it.
func (g *Generator) Probe(node string, service int) (record.EffectID, bool) {
	rng := g.random(streamAudit, int(g.rec.Effects.Len()))
	carrier := record.NoCarrier
	r := g.ranks.any(rng, func(r *root) bool {
		carrier = r.anyCarrier(rng)
		return carrier != record.NoCarrier && slices.Contains(r.reach.services, service)
	})
	if r == nil {
		return 0, false
	}
	id, e := g.newEffectAt(service, rng, record.Probe, r, carrier, g.rec.Now())
	g.deliver(id, &e.Reply, once, node, nil)
	return id, true
}

func (r *root) anyCarrier(rng *rand.Rand) record.CarrierID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.carriers) == 0 {
		return record.NoCarrier
	}
	return r.carriers[rng.IntN(len(r.carriers))]
}

// How many effects Recheck replays: the oldest, and some from the whole run.
const oldestReplays, spreadReplays = 200, 2000

// Recheck asks, after all faults, what a product that had forgotten something
// would answer differently. Every revoked root tries an effect and a spawn, and
// has its certificate fetched again, and old effects are replayed.
// So is each rebound carrier's effect that has no answer, since it may be the generator that was late.
func (g *Generator) Recheck() error {
	if cause := context.Cause(g.ctx); errors.Is(cause, errGaveUp) {
		g.rec.Complaints.Add(record.Progress, "requests were still under way long after the load", cause.Error)
		g.timers.wait()
		g.begin()
	} else if cause != nil {
		return cause
	}
	rng, window := g.random(streamAudit, 0), make(chan struct{}, 32*runtime.GOMAXPROCS(0))
	take, release := func() { window <- struct{}{} }, func() { <-window }
	effects := int(g.rec.Effects.Len())
	for id := range record.EffectID(effects) {
		if e := g.rec.Effects.At(id); e.Class() == record.Rebound && !e.Answer.IsDefinite() {
			g.replay(id, e.Root, "", untilDone, nil)
		}
	}
	for n := range min(effects, oldestReplays+spreadReplays) {
		id := record.EffectID(n)
		if n >= oldestReplays {
			id = record.EffectID(rng.IntN(effects))
		}
		if e := g.rec.Effects.At(id); e.Answer.IsDefinite() {
			take()
			g.replay(id, e.Root, g.anySink(e.Service()), untilDone, release)
		}
	}
	for _, job := range g.redeliveries {
		take()
		g.busy.Go(func() {
			defer release()
			g.spawnAgain(job)
		})
	}
	for _, r := range g.revoked {
		if carrier := r.anyCarrier(rng); carrier != record.NoCarrier {
			take()
			id, e := g.newEffect(rng, record.Probe, r, carrier, g.rec.Now())
			g.deliver(id, &e.Reply, liveAttempts, "", release)
		}
		take()
		child := g.tokens.addCarriers(g.rec, 1)
		g.describeCarrier(child, r, record.NoCarrier)
		g.spawn(r, []record.CarrierID{child}, liveAttempts, func(error) { release() })
		take()
		g.busy.Go(func() {
			defer release()
			if g.rec.Roots.At(r.id).Revoke.Storm == record.NoStorm {
				g.refetch(r) // This is its first fetch.
			}
			g.refetch(r)
		})
	}
	return g.settle()
}

func (g *Generator) refetch(r *root) {
	revoke := g.rec.Roots.At(r.id).Revoke
	switch again, err := g.fetchFinal(r); {
	case err != nil:
	case revoke.Final == "": // The root finished by itself, or the operator's fetch failed.
		revoke.Final, revoke.Certified = again, g.rec.Now()
	case again != revoke.Final:
		g.rec.Complaints.Add(record.CertificateComplete, "a final certificate changed", func() string {
			return g.rec.RootName(r.id)
		})
	}
}
