package authorityapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// childrenPerRequest is the number at which a request to a shard is full, so that no revoke waits long behind one.
const childrenPerRequest = 1024

// spawnsPerCheck is how many of a batch's spawns one goroutine checks: about a millisecond of work.
const spawnsPerCheck = 256

var errSpawnAbandoned = reason.OutcomeUnknown.Errorf(
	"the call ended before its tokens were made; send the same request again")

// shardSpawns is checked spawns, on their way to one shard.
type shardSpawns struct {
	shard    *topology.Group
	ids      []uint64
	spawns   []*pb.Spawn
	children int
}

func (b *shardSpawns) add(id uint64, parent ident.Carrier, children []*apiv1.CarrierSpec) {
	b.ids, b.spawns = append(b.ids, id), append(b.spawns, &pb.Spawn{Parent: parent.Key(), Children: children})
	b.children += len(children)
}

// Spawn implements apiv1.AuthorityServer.
func (a *Server) Spawn(ctx context.Context, r *apiv1.SpawnRequest) (*apiv1.SpawnResponse, error) {
	if !a.config.Authority {
		return nil, errNoAuthority
	}
	m := a.config.Caller.Map()
	if err := a.config.Workers.Enter(ctx); err != nil {
		return nil, err
	}
	parent, err := a.checkSpawn(m, r)
	a.config.Workers.Leave()
	if err != nil {
		return nil, err
	}
	b := &shardSpawns{shard: m.Shard(parent.Home())}
	b.add(0, parent, r.Carriers)
	answer := a.spawn(ctx, b)[0]
	return &apiv1.SpawnResponse{Carriers: answer.Carriers}, reason.FromProto(answer.Error)
}

// SpawnStream implements apiv1.AuthorityServer.
func (a *Server) SpawnStream(s apiv1.Authority_SpawnStreamServer) error {
	if !a.config.Authority {
		return errNoAuthority
	}
	var budget relay.WaitBudget
	return relay.Stream[*apiv1.SpawnBatch, *apiv1.SpawnAnswer]{
		Conn:    connlimit.FromContext(s.Context()),
		Receive: s.Recv,
		Calls:   func(batch *apiv1.SpawnBatch) int { return len(batch.Calls) },
		Take: func(batch *apiv1.SpawnBatch, out *relay.Outbox[*apiv1.SpawnAnswer]) {
			a.takeSpawns(s.Context(), &budget, batch, out)
		},
		Size: func(answer *apiv1.SpawnAnswer) int {
			size := 16 + len(answer.Error.GetMessage())
			for _, c := range answer.Carriers {
				size += 8 + len(c.Id) + len(c.Token)
			}
			return size
		},
		Send: func(answers []*apiv1.SpawnAnswer, leaders map[uint32]uint64) error {
			return s.Send(&apiv1.SpawnAnswers{Answers: answers, Leaders: leaders})
		},
	}.Serve(a.config.Life, a.config.Caller, a.config.Self)
}

// takeSpawns spreads a batch over the node's workers, since checking a parent's token for a dozen services
// costs more than all else that a stream does. While they are busy, the stream is not read.
func (a *Server) takeSpawns(
	ctx context.Context, budget *relay.WaitBudget, batch *apiv1.SpawnBatch, out *relay.Outbox[*apiv1.SpawnAnswer],
) {
	for rest := batch.Calls; len(rest) > 0; {
		if err := budget.Enter(ctx, a.config.Workers); err != nil {
			out.Give(refuseSpawns(rest, err))
			return
		}
		calls := rest[:min(len(rest), spawnsPerCheck)]
		rest = rest[len(calls):]
		weight := 0
		for _, call := range calls {
			weight += 1 + len(call.Request.GetCarriers())
		}
		out.Owe(weight)
		go func() {
			a.startSpawns(ctx, calls, out)
			a.config.Workers.Leave()
			unpack := func(all []*apiv1.SpawnAnswer) []*apiv1.SpawnAnswer { return all }
			out.Post(relay.Part[*apiv1.SpawnAnswer]{Weight: weight, Unpack: unpack})
		}()
	}
}

func refuseSpawns(calls []*apiv1.SpawnCall, err error) []*apiv1.SpawnAnswer {
	answers, detail := slab[apiv1.SpawnAnswer](len(calls)), rpc.Detail(err)
	for i, call := range calls {
		answers[i].Id, answers[i].Error = call.Id, detail
	}
	return answers
}

func (a *Server) startSpawns(ctx context.Context, calls []*apiv1.SpawnCall, out *relay.Outbox[*apiv1.SpawnAnswer]) {
	launch := func(b *shardSpawns) {
		out.Owe(b.children)
		go func() {
			answers := a.spawn(ctx, b)
			unpack := func(all []*apiv1.SpawnAnswer) []*apiv1.SpawnAnswer { return append(all, answers...) }
			out.Post(relay.Part[*apiv1.SpawnAnswer]{Weight: b.children, Via: b.shard.ID, Unpack: unpack})
		}()
	}
	m, filling := a.config.Caller.Map(), map[*topology.Group]*shardSpawns{}
	var refused []*apiv1.SpawnAnswer
	for _, call := range calls {
		parent, err := a.checkSpawn(m, call.Request)
		if err != nil {
			refused = append(refused, &apiv1.SpawnAnswer{Id: call.Id, Error: rpc.Detail(err)})
			continue
		}
		shard := m.Shard(parent.Home())
		b := filling[shard]
		if b == nil {
			b = &shardSpawns{shard: shard}
			filling[shard] = b
		}
		b.add(call.Id, parent, call.Request.Carriers)
		if b.children >= childrenPerRequest {
			launch(b)
			delete(filling, shard)
		}
	}
	for _, b := range filling {
		launch(b)
	}
	out.Give(refused)
}

// checkSpawn returns the parent, and leaves each child's services sorted and distinct.
func (a *Server) checkSpawn(m *topology.Map, r *apiv1.SpawnRequest) (ident.Carrier, error) {
	parent, err := token.Parse(r.GetToken())
	if err != nil {
		return ident.Carrier{}, err
	}
	if err := cmp.Or(a.config.Keyring.Verify(parent, token.Authority), checkChildren(m, r.Carriers)); err != nil {
		return ident.Carrier{}, err
	}
	if parent.Carrier.Ordinal == 0 {
		return parent.Carrier, nil
	}
	// The shard knows the parent's services, but not that this token was narrowed to fewer.
	wanted := slices.Clip(r.Carriers[0].Services)
	for _, child := range r.Carriers[1:] {
		for _, service := range child.Services {
			if !slices.Contains(wanted, service) {
				wanted = append(wanted, service)
			}
		}
	}
	return parent.Carrier, a.config.Keyring.Verify(parent, wanted...)
}

func checkChildren(m *topology.Map, children []*apiv1.CarrierSpec) error {
	if len(children) == 0 {
		return reason.Invalid.Errorf("carriers is empty; describe at least one")
	}
	if err := limits.Count("carriers", len(children), limits.CarriersPerSpawn); err != nil {
		return err
	}
	names := make(map[string]bool, len(children))
	for _, child := range children {
		services, err := scope(m, child.Services)
		err = cmp.Or(limits.Text("a carrier's name", child.Name, limits.CarrierName), limits.Kind(child.Kind), err)
		if err != nil {
			return err
		}
		if names[child.Name] {
			return reason.Invalid.Errorf(
				"two carriers are named %q; give each child of a parent its own name", child.Name)
		}
		// Fields that this version does not know must not reach the log unchecked.
		child.ProtoReflect().SetUnknown(nil)
		names[child.Name], child.Services = true, services
	}
	return nil
}

// spawn asks the shard, and mints tokens only for the carriers that it has durably entered.
func (a *Server) spawn(ctx context.Context, b *shardSpawns) []*apiv1.SpawnAnswer {
	call := &relay.Call{To: b.shard, Writes: true}
	reply, err := relay.Ask(ctx, a.config.Caller, &pb.Spawns{Spawns: b.spawns}, call)
	if err == nil {
		err = checkAnswers(b.shard, len(reply.Replies), len(b.spawns))
	}
	if err == nil && a.config.Workers.EnterToFinish(ctx) != nil {
		err = errSpawnAbandoned
	}
	answers := slab[apiv1.SpawnAnswer](len(b.spawns))
	if err != nil {
		detail := rpc.Detail(err)
		for i, answer := range answers {
			answer.Id, answer.Error = b.ids[i], detail
		}
		return answers
	}
	defer a.config.Workers.Leave()
	carriers, spawned := slab[apiv1.SpawnedCarrier](b.children), 0
	for i, answer := range answers {
		answer.Id = b.ids[i]
		keys, children := reply.Replies[i].Carriers, b.spawns[i].Children
		refusal := reason.FromProto(reply.Replies[i].Error)
		if refusal == nil {
			refusal = checkAnswers(b.shard, len(keys), len(children))
		}
		if refusal != nil {
			answer.Error = rpc.Detail(call.Qualify(refusal))
			continue
		}
		answer.Carriers, spawned = carriers[spawned:spawned+len(keys)], spawned+len(keys)
		for j, out := range answer.Carriers {
			carrier := ident.CarrierFromKey(keys[j])
			layouts := authority.LayoutsOf(reply.Replies[i].Layouts, carrier.Birth)
			out.Id, out.Token = carrier.String(), a.config.Keyring.MintIn(layouts, carrier, children[j].Services)
		}
	}
	a.spawned.Add(float64(spawned))
	return answers
}

// slab returns n new values for the price of two allocations.
func slab[T any](n int) []*T {
	values, pointers := make([]T, n), make([]*T, n)
	for i := range values {
		pointers[i] = &values[i]
	}
	return pointers
}
