package load

import (
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/raw"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// unruly sends the requests of floods and overloads over raw streams, since the client would hold most of them back.
type unruly struct {
	routes *topology.Map
	pool   *raw.Pool
	lanes  map[*topology.Group]*raw.Lane
	// offered and answered say whether that has happened at all.
	offered, answered atomic.Bool
	counts            raw.Counts
}

func (g *Generator) startUnruly() (err error) {
	u := &g.unruly
	if u.routes, err = topology.New(g.Client.Map()); err != nil {
		return err
	}
	u.pool, u.lanes = raw.NewPool(g.ctx, u.routes, g.TLS), map[*topology.Group]*raw.Lane{}
	for _, shard := range u.routes.Shards {
		u.lanes[shard] = u.pool.Lane(shard, rawSpawns{g})
	}
	for i := range g.services {
		for _, partition := range u.routes.Partitions(g.services[i].name) {
			u.lanes[partition] = u.pool.Lane(partition, rawEffects{g, &g.services[i]})
		}
	}
	return nil
}

// endUnruly waits for the last answers. A run whose excess never reached a node proves nothing about it.
func (g *Generator) endUnruly() {
	u := &g.unruly
	ctx, cancel := context.WithTimeout(g.ctx, patientTimeout+2*g.w.SlowEffect.High.Duration())
	defer cancel()
	u.pool.Drain(ctx)
	u.counts = u.pool.Close()
	if u.offered.Load() && !u.answered.Load() {
		g.rec.Complaints.Add(record.Progress, "no request of a flood or an overload was answered", u.describe)
	}
}

func (u *unruly) describe() string {
	return fmt.Sprintf("of the raw streams, %d were opened, %d broke and %d could not be opened: %v",
		u.counts.Opened, u.counts.Broken, u.counts.Failed, u.counts.Failure)
}

// set spares the senders a write to a line of the cache that they all share.
func set(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}

func (g *Generator) offerEffect(r *root, id record.EffectID, e *record.Effect) {
	set(&g.unruly.offered)
	e.Sent = g.rec.Now()
	g.unruly.lanes[g.unruly.routes.Partition(g.services[e.Service()].name, r.slot)].Offer(raw.Call(id), e.Size())
}

// offerSpawn asks once for a carrier that will never act.
func (g *Generator) offerSpawn(r *root, parent record.CarrierID) {
	set(&g.unruly.offered)
	id := g.tokens.addCarriers(g.rec, 1)
	if parent == record.NoCarrier {
		g.tokens.put(id, r.token) // The carrier's own is never kept, so its place is free for the root's.
	}
	*g.rec.Carriers.At(id) = record.Carrier{
		Request: record.Request{Sent: g.rec.Now()}, Root: r.id, Parent: parent, Excess: true,
	}
	g.unruly.lanes[g.unruly.routes.Shard(r.slot)].Offer(raw.Call(id), 0)
}

// refusalOf returns how a request ends whose only attempt got the error.
func (g *Generator) refusalOf(call string, refusal *apiv1.Error) record.Answer {
	switch why := reason.Reason(refusal.Reason); {
	case why == reason.Revoked:
		return record.Revoked
	case why.Uncertain():
		return record.Uncertain
	case !why.Temporary() && (call != "spawn" || why != reason.TooLarge):
		g.unexpected(call, reason.FromProto(refusal))
	}
	return record.Refused
}

// rawEffects is the raw.Protocol of one service's effects.
type rawEffects struct {
	*Generator
	service *service
}

func (rawEffects) Kind() framing.Kind { return framing.SinkBatch }

func (p rawEffects) effect(call raw.Call) *record.Effect {
	return p.rec.Effects.At(record.EffectID(call))
}

func (p rawEffects) Encode(calls []raw.Call, first uint64) (_ []byte, err error) {
	tokens := p.tokens.fetch(len(calls), func(i int) record.CarrierID { return p.effect(calls[i]).Carrier })
	batch := &apiv1.SinkBatch{Service: p.service.name, Calls: make([]*apiv1.SinkCall, len(calls))}
	wrapped, commits := make([]apiv1.SinkCall, len(calls)), make([]apiv1.CommitRequest, len(calls))
	for i, call := range calls {
		if commits[i].Token, err = client.Narrow(tokens[i], p.service.name); err != nil {
			return nil, err
		}
		commits[i].Key, commits[i].Payload = p.rec.KeyOf(record.EffectID(call)), p.Payload(record.EffectID(call))
		wrapped[i].Id, wrapped[i].Commit, batch.Calls[i] = first+uint64(i), &commits[i], &wrapped[i]
	}
	return batch.MarshalVT()
}

func (p rawEffects) Decode(message []byte, claim func(uint64) (raw.Call, bool)) (map[uint32]uint64, error) {
	var batch apiv1.SinkAnswers
	if err := batch.UnmarshalVTUnsafe(message); err != nil {
		return nil, err
	}
	set(&p.unruly.answered)
	now := p.rec.Now()
	for _, answer := range batch.Answers {
		call, ok := claim(answer.Id)
		if !ok {
			continue
		}
		e := p.effect(call)
		switch e.Done = now; {
		case answer.Error.GetReason() != "":
			e.Answer = p.refusalOf("effect", answer.Error)
		case failedAtUpstream(answer.Receipt):
			e.Answer = record.Refused
		default:
			e.Answer = record.Confirmed
			p.keepReceipt(&e.Reply, p.service, answer.Receipt)
		}
	}
	return batch.Leaders, nil
}

func (p rawEffects) Unsent(call raw.Call) { p.effect(call).Done = p.rec.Now() }

func (p rawEffects) Lost(call raw.Call) {
	e := p.effect(call)
	e.Done, e.Answer = p.rec.Now(), record.Uncertain
}

// rawSpawns is the raw.Protocol of spawns.
type rawSpawns struct{ *Generator }

func (rawSpawns) Kind() framing.Kind { return framing.SpawnBatch }

func (p rawSpawns) carrier(call raw.Call) *record.Carrier {
	return p.rec.Carriers.At(record.CarrierID(call))
}

func (p rawSpawns) Encode(calls []raw.Call, first uint64) ([]byte, error) {
	tokens := p.tokens.fetch(len(calls), func(i int) record.CarrierID {
		if parent := p.carrier(calls[i]).Parent; parent != record.NoCarrier {
			return parent
		}
		return record.CarrierID(calls[i])
	})
	batch := &apiv1.SpawnBatch{Calls: make([]*apiv1.SpawnCall, len(calls))}
	parts := make([]struct {
		call    apiv1.SpawnCall
		request apiv1.SpawnRequest
		spec    apiv1.CarrierSpec
		specs   [1]*apiv1.CarrierSpec
	}, len(calls))
	for i, call := range calls {
		part := &parts[i]
		specify(&part.spec, record.CarrierID(call), *p.reaches.At(p.carrier(call).Root))
		part.specs[0], part.request.Token, part.request.Carriers = &part.spec, tokens[i], part.specs[:]
		part.call.Id, part.call.Request, batch.Calls[i] = first+uint64(i), &part.request, &part.call
	}
	return proto.Marshal(batch)
}

func (p rawSpawns) Decode(message []byte, claim func(uint64) (raw.Call, bool)) (map[uint32]uint64, error) {
	var batch apiv1.SpawnAnswers
	if err := proto.Unmarshal(message, &batch); err != nil {
		return nil, err
	}
	set(&p.unruly.answered)
	now := p.rec.Now()
	for _, answer := range batch.Answers {
		call, ok := claim(answer.Id)
		if !ok {
			continue
		}
		c := p.carrier(call)
		c.Done, c.Answer = now, record.Confirmed
		if answer.Error.GetReason() != "" {
			c.Answer = p.refusalOf("spawn", answer.Error)
		} else if err := p.keepCarriers([]record.CarrierID{record.CarrierID(call)}, answer.Carriers); err != nil {
			c.Answer = record.Refused
			p.unexpected("spawn", err)
		}
	}
	return batch.Leaders, nil
}

func (p rawSpawns) Unsent(call raw.Call) { p.carrier(call).Done = p.rec.Now() }

func (p rawSpawns) Lost(call raw.Call) {
	c := p.carrier(call)
	c.Done, c.Answer = p.rec.Now(), record.Uncertain
}
