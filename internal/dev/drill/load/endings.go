package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/operator"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// This file stops and finishes single carriers.

// runStops carries out one item of the workload's stops.
func (g *Generator) runStops(index int) {
	stops, rng := g.w.Stops[index], g.random(streamStops, index)
	lead := max(g.w.RaceWindow.Duration(), leastLead)
	for n := range stops.Carriers {
		due := g.rec.Start + stops.Due(n)
		if !g.rec.SleepUntil(g.ctx, max(due-lead, g.rec.Start)) {
			return
		}
		var r *root
		var family []record.CarrierID
		take := func(r *root) bool {
			family = g.takeFamily(rng, r)
			return family != nil
		}
		if stops.Pick == workload.Busiest {
			r = g.ranks.first(n%g.w.Roots, take)
		} else {
			r = g.ranks.any(rng, take)
		}
		if r == nil {
			g.unpicked.Add(1)
		} else {
			g.planStop(fork(rng), r, family, due)
		}
	}
}

// takeFamily returns a worker of the root and then its descendants, or nil. No storm will rebind any of them.
func (g *Generator) takeFamily(rng *rand.Rand, r *root) (family []record.CarrierID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	top := g.worker(rng, r)
	if top == record.NoCarrier || r.stopping[top] || r.holdsRebound || r.revoking.Load() {
		return nil
	}
	if r.stopping == nil {
		r.stopping = map[record.CarrierID]bool{}
	}
	for _, carrier := range r.carriers {
		if carrier == top || r.stopping[g.rec.Carriers.At(carrier).Parent] {
			r.stopping[carrier], family = true, append(family, carrier)
		}
	}
	isStopping := func(carrier record.CarrierID) bool { return r.stopping[carrier] }
	r.carriers = slices.DeleteFunc(slices.Clone(r.carriers), isStopping)
	r.parents = slices.DeleteFunc(r.parents, isStopping)
	return family
}

// planStop has the family race its stop as it would a revoke. Its workers send until the acknowledgement.
func (g *Generator) planStop(rng *rand.Rand, r *root, family []record.CarrierID, due record.Time) {
	stop := &record.Stop{Carrier: family[0], Due: due}
	g.revokedMu.Lock()
	g.rec.Stops[stop.Carrier] = stop
	g.revokedMu.Unlock()
	for _, carrier := range family {
		g.planRaces(rng, r, carrier, due)
	}
	hear := func(e operator.Event) {
		switch e.Kind {
		case operator.Sent:
			stop.Sent = e.At
		case operator.Acknowledged:
			stop.Acked, stop.ID = e.At, e.Text
			r.dismiss(family)
			g.later(e.At, func() { g.attempt(rng, r, family[rng.IntN(len(family))], e.At) })
		case operator.Final:
			stop.Final, stop.Certified = e.Text, e.At
		case operator.Refused:
			g.unexpected("stop", errors.New(e.Text))
		case operator.FetchFailed:
			g.complainOfFetch(errors.New(e.Text))
		}
	}
	order := operator.Order{Due: due, Carrier: g.rec.Address(stop.Carrier)}
	g.busy.Go(func() {
		if err := g.Operator.CarryOut(g.ctx, order, hear); err != nil {
			g.stop(err)
		}
	})
}

// dismiss takes carriers out of live traffic.
func (r *root) dismiss(carriers []record.CarrierID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	workers := slices.DeleteFunc(slices.Clone(*r.workers.Load()), func(worker record.CarrierID) bool {
		return slices.Contains(carriers, worker)
	})
	r.workers.Store(&workers)
}

// finishCarrier has a one-shot carrier say that it has ended. Its root then has room for another, unless it was full.
func (g *Generator) finishCarrier(r *root, carrier record.CarrierID, then func()) {
	g.busy.Go(func() {
		defer then()
		_, f := g.rec.Finishes.Add()
		f.Carrier, f.Sent, f.Answer = carrier, g.rec.Now(), record.Uncertain
		request := &apiv1.FinishCarrierRequest{Token: g.tokens.token(carrier)}
		err := g.insist(g.ctx, func(ctx context.Context) error {
			_, err := g.agentOf(r.id).Client.FinishCarrier(ctx, request)
			return err
		})
		if f.Done = g.rec.Now(); callersMistake(err) {
			g.unexpected("finish of a carrier", err)
		}
		if err != nil {
			return
		}
		f.Answer = record.Confirmed
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.created < g.w.CarriersPerRoot {
			r.created--
		}
		if r.finished++; r.finished&(r.finished-1) == 0 {
			g.revokedMu.Lock()
			defer g.revokedMu.Unlock()
			g.redeliveries = append(g.redeliveries, redelivery{r, carrier})
		}
	})
}

// redelivery is a finished carrier that the audit spawns again. It is its root's first, second, fourth and so on.
type redelivery struct {
	root    *root
	carrier record.CarrierID
}

func (g *Generator) spawnAgain(job redelivery) {
	request := &apiv1.SpawnRequest{Token: job.root.token, Carriers: []*apiv1.CarrierSpec{{}}}
	if parent := g.rec.Carriers.At(job.carrier).Parent; parent != record.NoCarrier {
		request.Token = g.tokens.token(parent)
	}
	specify(request.Carriers[0], job.carrier, job.root.reach)
	err := g.insist(g.ctx, func(ctx context.Context) error {
		response, err := g.Client.Spawn(ctx, request)
		if err == nil {
			_, respawn := g.rec.Respawns.Add()
			*respawn = record.Respawn{Of: job.carrier, Address: response.Carriers[0].Id}
		}
		return err
	})
	if callersMistake(err) {
		g.unexpected("second spawn", err)
	}
}
