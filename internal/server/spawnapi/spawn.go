package spawnapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/stack"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// spawnsPerTurn is how many of a batch's spawns are taken in one turn of a worker: under a millisecond of work.
const spawnsPerTurn = 512

// maxSlowSpawns bounds a node's requests for the spawns of rebound parents.
const maxSlowSpawns = 64

var errCallerGone = reason.Unavailable.Errorf("the call ended before its turn came; try again")

// spawn is one call whose token is known to be its parent's, from when it is queued until it is answered.
type spawn struct {
	caller   *spawnCaller
	parent   token.Token
	children []*apiv1.CarrierSpec
	// caveats has those of the children that narrow the parent's, by their places.
	caveats map[int]token.Caveats
	answer  apiv1.SpawnAnswer
}

// spawnCaller is one batch.
type spawnCaller struct {
	gone func() bool
	out  *relay.Outbox[*apiv1.SpawnAnswer]
}

func (s *spawn) weight() int { return 1 + len(s.children) }

// takeSpawns checks one MAC of each token, so that nobody can use up another root's share of the queue.
func (a *Server) takeSpawns(caller *spawnCaller, batch []*apiv1.SpawnCall) {
	arrived, m := time.Now(), a.config.Caller.Map()
	for calls := range slices.Chunk(batch, spawnsPerTurn) {
		spawns := relay.Slab[spawn](len(calls))
		for i, s := range spawns {
			s.caller, s.children, s.answer.Id = caller, calls[i].Request.GetCarriers(), calls[i].Id
		}
		caller.out.Owe(len(spawns))
		if err := a.config.Workers.Enter(caller.gone); err != nil {
			refuse(spawns, err)
			continue
		}
		var refused []*spawn
		byShard := map[topology.GroupID][]*spawn{}
		for i, s := range spawns {
			if err := a.identify(s, calls[i].Request.GetToken()); err != nil {
				s.answer.Error, refused = rpc.Detail(err), append(refused, s)
			} else {
				shard := m.Shard(s.parent.Carrier.Home()).ID
				byShard[shard] = append(byShard[shard], s)
			}
		}
		a.config.Workers.Leave()
		answer(refused, 0)
		for shard, spawns := range byShard {
			a.queues[shard].add(spawns, arrived)
		}
	}
}

func (a *Server) identify(s *spawn, text string) (err error) {
	if s.parent, err = token.Parse(text); err != nil {
		return err
	}
	return cmp.Or(a.config.Keyring.Verify(s.parent, token.Authority),
		limits.Count("carriers", len(s.children), limits.CarriersPerSpawn))
}

func refuse(spawns []*spawn, err error) {
	if len(spawns) == 0 {
		return
	}
	detail := rpc.Detail(err)
	for _, s := range spawns {
		s.answer.Error = detail
	}
	answer(spawns, 0)
}

// answer passes the spawns' answers to their callers. Via is the shard that was asked, or 0.
func answer(spawns []*spawn, via topology.GroupID) {
	for len(spawns) > 0 {
		n := 0
		for n < len(spawns) && spawns[n].caller.out == spawns[0].caller.out {
			n++
		}
		run := spawns[:n]
		unpack := func(all []*apiv1.SpawnAnswer) []*apiv1.SpawnAnswer {
			for _, s := range run {
				all = append(all, &s.answer)
			}
			return all
		}
		run[0].caller.out.Post(relay.Part[*apiv1.SpawnAnswer]{Calls: n, Via: via, Unpack: unpack})
		spawns = spawns[n:]
	}
}

// sendSpawns takes spawns whose turn has come. It mints tokens only for carriers that are durably entered.
func (a *Server) sendSpawns(shard topology.GroupID, spawns []*spawn, entered func()) {
	stack.Grow()
	m := a.config.Caller.Map()
	var sent, refused []*spawn
	var request *pb.Spawns
	a.minters.Do(func() { sent, refused, request = a.checkSpawns(spawns) })
	answer(refused, shard)
	if len(sent) == 0 {
		entered()
		return
	}
	request.OnlyPrompt = true
	call := &relay.Call{To: m.Group(shard), Writes: true, Gathered: true}
	replies, err := a.askToSpawn(request, call)
	if slices.ContainsFunc(replies, (*pb.SpawnReply).GetPassedOver) {
		sent, replies = a.sendPassedOver(sent, request, replies, *call, entered)
	} else {
		entered()
	}
	a.concludeSpawns(sent, replies, err, call)
}

// sendPassedOver returns the other spawns and their replies. Those of rebound parents take several commits at two
// shards, so they go in a request of their own, which no other spawn waits for unless many are under way.
func (a *Server) sendPassedOver(
	spawns []*spawn, request *pb.Spawns, replies []*pb.SpawnReply, call relay.Call, entered func(),
) (others []*spawn, theirReplies []*pb.SpawnReply) {
	var slow []*spawn
	again := &pb.Spawns{}
	for i, reply := range replies {
		if reply.PassedOver {
			slow, again.Spawns = append(slow, spawns[i]), append(again.Spawns, request.Spawns[i])
		} else {
			others, theirReplies = append(others, spawns[i]), append(theirReplies, reply)
		}
	}
	go func() {
		a.slow <- struct{}{}
		entered()
		replies, err := a.askToSpawn(again, &call)
		<-a.slow
		a.concludeSpawns(slow, replies, err, &call)
	}()
	return others, theirReplies
}

func (a *Server) askToSpawn(request *pb.Spawns, call *relay.Call) ([]*pb.SpawnReply, error) {
	reply, err := relay.Ask(context.Background(), a.config.Caller, request, call)
	if err = cmp.Or(err, relay.CheckAnswers(call.To, len(reply.GetReplies()), len(request.Spawns))); err != nil {
		return nil, err
	}
	return reply.Replies, nil
}

func (a *Server) concludeSpawns(spawns []*spawn, replies []*pb.SpawnReply, err error, call *relay.Call) {
	if err == nil {
		a.minters.Do(func() { a.mint(spawns, replies, call) })
	} else {
		detail := rpc.Detail(err)
		for _, s := range spawns {
			s.answer.Error = detail
		}
	}
	answer(spawns, call.To.ID)
}

func (a *Server) mint(spawns []*spawn, replies []*pb.SpawnReply, call *relay.Call) {
	children := 0
	for _, s := range spawns {
		children += len(s.children)
	}
	carriers, spawned := relay.Slab[apiv1.SpawnedCarrier](children), 0
	for i, s := range spawns {
		keys := replies[i].Carriers
		refusal := reason.FromProto(replies[i].Error)
		if refusal == nil {
			refusal = relay.CheckAnswers(call.To, len(keys), len(s.children))
		}
		if refusal != nil {
			s.answer.Error = rpc.Detail(call.Qualify(refusal))
			continue
		}
		s.answer.Carriers, spawned = carriers[spawned:spawned+len(keys)], spawned+len(keys)
		for j, out := range s.answer.Carriers {
			carrier := ident.CarrierFromKey(codec.View(keys[j]))
			layouts := authority.LayoutsOf(replies[i].Layouts, carrier.Birth)
			birth := token.Birth{Layouts: layouts, ScopedKeys: authority.HasScopedKeys(replies[i], j)}
			birth.Caveats = s.caveatsOf(j)
			out.Id, out.Token = carrier.String(), a.config.Keyring.MintIn(birth, carrier, s.children[j].Services)
		}
	}
	a.spawned.Add(float64(spawned))
}
