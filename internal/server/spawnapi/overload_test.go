package spawnapi

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// steadyShard takes one spawn at a time, and answers a request a commit after its last.
type steadyShard struct {
	layout        *topology.Map
	spawn, commit time.Duration
	// A request with a spawn under the root rebound takes holderTakes.
	rebound     ident.Root
	holderTakes time.Duration
	mu          sync.Mutex
	busyUntil   time.Time
	// names has those of the children that it was asked for.
	names     map[string]bool
	sawPacked atomic.Bool
}

func (s *steadyShard) Map() *topology.Map                        { return s.layout }
func (s *steadyShard) LeaderOf(topology.GroupID) topology.NodeID { return 1 }

func (s *steadyShard) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	asked := request.(*pb.Spawns)
	all, _ := spawns.Read(asked)
	out, commit, packed := &pb.SpawnReplies{}, s.commit, len(asked.Packed) > 0
	s.sawPacked.Store(packed)
	for _, spawn := range all {
		reply, brief := &pb.SpawnReply{}, make([]uint64, len(spawn.Children))
		for i, child := range spawn.Children {
			born := ident.Carrier{Birth: spawn.Parent.Birth, Ordinal: uint32(1 + i)}
			reply.Carriers = append(reply.Carriers, born.Key())
			brief[i], s.names[child.Name] = spawns.Brief(born.Ordinal, false), true
		}
		if spawn.Parent.Birth == s.rebound && asked.OnlyPrompt {
			reply, brief = &pb.SpawnReply{PassedOver: true}, make([]uint64, len(brief))
		} else if spawn.Parent.Birth == s.rebound {
			commit = s.holderTakes
		}
		if packed {
			out.Brief = append(out.Brief, brief...)
		}
		if !packed || reply.PassedOver {
			out.Replies = append(out.Replies, reply)
		}
	}
	wait := max(time.Until(s.busyUntil), 0) + time.Duration(len(all))*s.spawn
	s.busyUntil = time.Now().Add(wait)
	time.AfterFunc(wait+commit, func() { done(out, nil) })
}

const perMillisecond = 100

func newSteadyShard() *steadyShard {
	layout := proto.CloneOf(replicatest.Map(1, 1, 1).Proto)
	layout.ClusterVersion, layout.Services = uint32(topology.HighestVersion), []*apiv1.Service{{Name: "mail"}}
	layout.Groups = append(layout.Groups, &apiv1.Group{
		Id: 9, Name: "mail.0", Kind: topology.KindSink, Service: "mail", LastSlot: uint32(ident.LastSlot),
		Members: []uint64{1},
	})
	return &steadyShard{
		layout: must.Get(topology.New(layout)), spawn: time.Millisecond / perMillisecond, commit: 2 * time.Millisecond,
		names: map[string]bool{},
	}
}

// streamSpawns offers a spawn under each of that many roots in each millisecond, on a simulated clock.
// It passes on each answer, with when its call was due and how long it waited.
func streamSpawns(
	t *testing.T, shard *steadyShard, roots int, length time.Duration,
	take func(answer *apiv1.SpawnAnswer, due, waited time.Duration),
) {
	keyring := &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
	tokens := make([]string, roots)
	for i := range tokens {
		tokens[i] = keyring.Mint(ident.Carrier{Birth: ident.NewRoot(manyRoots(i), 1)}, nil)
	}
	synctest.Test(t, func(t *testing.T) {
		a := New(Config{Caller: shard, Keyring: keyring, Workers: relay.NewWorkers(2)})
		began, answered := time.Now(), 0
		var batches sync.WaitGroup
		var mu sync.Mutex
		for due := time.Millisecond; due <= length; due += time.Millisecond {
			time.Sleep(time.Millisecond)
			batches.Go(func() {
				c := &caller{take: func(answer *apiv1.SpawnAnswer) {
					mu.Lock()
					defer mu.Unlock()
					take(answer, due, time.Since(began)-due)
					answered++
				}}
				c.send(a, spawnsOf(tokens)...)
			})
		}
		if batches.Wait(); answered != int(length.Milliseconds())*roots {
			t.Fatalf("%d were answered", answered)
		}
	})
}

func TestAStreamOfThreeTimesWhatAShardCarriesIsAnsweredInTime(t *testing.T) {
	const onset, length = 500 * time.Millisecond, 2 * time.Second
	var confirmed int64
	var slowest, slowestRefusal time.Duration
	reasons := map[string]bool{}
	streamSpawns(t, newSteadyShard(), 3*perMillisecond, length, func(a *apiv1.SpawnAnswer, due, waited time.Duration) {
		slowest, reasons[a.Error.GetReason()] = max(slowest, waited), true
		if a.Error == nil && due+waited <= length {
			confirmed++
		} else if a.Error != nil && due >= onset {
			slowestRefusal = max(slowestRefusal, waited)
		}
	})
	// The deadline is for the queue. What is under way then takes the shard up to 65 ms.
	if slowest > schedule.MaxWait+100*time.Millisecond || slowestRefusal > 100*time.Millisecond {
		t.Errorf("an answer took %v, and after the onset a refusal took %v", slowest, slowestRefusal)
	}
	if fit := length.Milliseconds() * perMillisecond; confirmed < fit*95/100 {
		t.Errorf("%d were confirmed, where %d fit", confirmed, fit)
	}
	if len(reasons) != 2 || !reasons[string(reason.Overloaded)] {
		t.Errorf("the reasons are %v", reasons)
	}
}

func TestNoSpawnWaitsForThoseOfAReboundParent(t *testing.T) {
	shard := newSteadyShard()
	shard.rebound, shard.holderTakes = ident.NewRoot(manyRoots(0), 1), 50*time.Millisecond
	var slowest time.Duration
	var failure *apiv1.Error
	streamSpawns(t, shard, 20, 300*time.Millisecond, func(a *apiv1.SpawnAnswer, _, waited time.Duration) {
		if a.Error != nil {
			failure = a.Error
		} else if must.Get(ident.ParseCarrier(a.Carriers[0].Id)).Birth != shard.rebound {
			slowest = max(slowest, waited)
		}
	})
	if failure != nil || slowest > 10*time.Millisecond {
		t.Errorf("another parent's spawn took %v, and one failed with %v", slowest, failure)
	}
}

// spawnsOf returns a batch with a spawn for each token.
func spawnsOf(tokens []string) (requests []*apiv1.SpawnRequest) {
	for _, text := range tokens {
		child := &apiv1.CarrierSpec{Name: "c", Kind: "task", Services: []string{"mail"}}
		requests = append(requests, &apiv1.SpawnRequest{Token: text, Carriers: []*apiv1.CarrierSpec{child}})
	}
	return requests
}
