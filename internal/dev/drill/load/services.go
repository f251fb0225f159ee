package load

import (
	"math/rand/v2"
	"slices"
)

// reach is the services of one root, which all its carriers have.
type reach struct {
	// services are positions in the workload's, and ranks their weights, which are the same as there.
	services []int
	names    []string
	ranks    Zipf
}

func (g *Generator) newReach(services []int) *reach {
	r, total := &reach{services: services}, 0.0
	for _, service := range services {
		total += weight(service, g.w.ServiceSkew)
		r.names, r.ranks = append(r.names, g.services[service].name), append(r.ranks, total)
	}
	return r
}

// drawReach draws a root's services by their skew, without repeats.
func (g *Generator) drawReach(rng *rand.Rand) *reach {
	bounds := g.w.ServicesPerRoot
	if bounds == nil {
		return g.everyService
	}
	// Under a steep skew, nearly every draw is a repeat. The busiest service that is left then takes its place.
	const tries = 64
	services := make([]int, 0, bounds.Low+rng.IntN(bounds.High-bounds.Low+1))
	for len(services) < cap(services) {
		next := g.serviceRanks.Draw(rng, len(g.services))
		for try := 0; slices.Contains(services, next); try++ {
			if next = try - tries; try < tries {
				next = g.serviceRanks.Draw(rng, len(g.services))
			}
		}
		services = append(services, next)
	}
	slices.Sort(services)
	return g.newReach(services)
}

func (r *reach) draw(rng *rand.Rand) int { return r.services[r.ranks.Draw(rng, len(r.services))] }
