package spawnapi

import (
	"sync"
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
}

func (s *steadyShard) Map() *topology.Map                        { return s.layout }
func (s *steadyShard) LeaderOf(topology.GroupID) topology.NodeID { return 1 }

func (s *steadyShard) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	out, commit := &pb.SpawnReplies{}, s.commit
	for _, spawn := range request.(*pb.Spawns).Spawns {
		child := ident.Carrier{Birth: ident.CarrierFromKey(spawn.Parent).Birth, Ordinal: 1}
		reply := &pb.SpawnReply{Carriers: [][]byte{child.Key()}}
		if child.Birth == s.rebound && request.(*pb.Spawns).OnlyPrompt {
			reply = &pb.SpawnReply{PassedOver: true}
		} else if child.Birth == s.rebound {
			commit = s.holderTakes
		}
		out.Replies = append(out.Replies, reply)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(time.Until(s.busyUntil), 0) + time.Duration(len(out.Replies))*s.spawn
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
				relay.Gather(func(out *relay.Outbox[*apiv1.SpawnAnswer]) {
					a.takeSpawns(&spawnCaller{func() bool { return false }, out}, spawnsOf(tokens))
				}, func(answers []*apiv1.SpawnAnswer) {
					mu.Lock()
					defer mu.Unlock()
					for _, answer := range answers {
						take(answer, due, time.Since(began)-due)
					}
					answered += len(answers)
				})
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
func spawnsOf(tokens []string) (calls []*apiv1.SpawnCall) {
	for _, text := range tokens {
		child := &apiv1.CarrierSpec{Name: "c", Kind: "task", Services: []string{"mail"}}
		request := &apiv1.SpawnRequest{Token: text, Carriers: []*apiv1.CarrierSpec{child}}
		calls = append(calls, &apiv1.SpawnCall{Request: request})
	}
	return calls
}
