package authorityapi

import (
	"io"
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
	mu            sync.Mutex
	busyUntil     time.Time
}

func (s *steadyShard) Map() *topology.Map                        { return s.layout }
func (s *steadyShard) LeaderOf(topology.GroupID) topology.NodeID { return 1 }

func (s *steadyShard) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	out := &pb.SpawnReplies{}
	for _, spawn := range request.(*pb.Spawns).Spawns {
		child := ident.Carrier{Birth: ident.CarrierFromKey(spawn.Parent).Birth, Ordinal: 1}
		out.Replies = append(out.Replies, &pb.SpawnReply{Carriers: [][]byte{child.Key()}})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(time.Until(s.busyUntil), 0) + time.Duration(len(out.Replies))*s.spawn
	s.busyUntil = time.Now().Add(wait)
	time.AfterFunc(wait+s.commit, func() { done(out, nil) })
}

func TestAStreamOfThreeTimesWhatAShardCarriesIsAnsweredInTime(t *testing.T) {
	const perMillisecond, onset, length = 100, 500, 2000
	layout := proto.CloneOf(replicatest.Map(1, 1, 1).Proto)
	layout.Services = []*apiv1.Service{{Name: "mail"}}
	layout.Groups = append(layout.Groups, &apiv1.Group{
		Id: 9, Name: "mail.0", Kind: topology.KindSink, Service: "mail", LastSlot: uint32(ident.LastSlot),
		Members: []uint64{1},
	})
	shard := &steadyShard{
		layout: must.Get(topology.New(layout)), spawn: time.Millisecond / perMillisecond, commit: 2 * time.Millisecond,
	}
	keyring := &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
	tokens := make([]string, 3*perMillisecond)
	for i := range tokens {
		tokens[i] = keyring.Mint(ident.Carrier{Birth: ident.NewRoot(manyRoots(i), 1)}, nil)
	}
	synctest.Test(t, func(t *testing.T) {
		a := New(Config{Caller: shard, Keyring: keyring, Workers: relay.NewWorkers(2), Authority: true})
		began, confirmed, answered := time.Now(), 0, 0
		var slowest, slowestRefusal time.Duration
		err := relay.Stream[[]*apiv1.SpawnCall, *apiv1.SpawnAnswer]{
			Receive: offerEachMillisecond(tokens, length),
			Calls:   func(calls []*apiv1.SpawnCall) int { return len(calls) },
			Take: func(calls []*apiv1.SpawnCall, out *relay.Outbox[*apiv1.SpawnAnswer]) {
				a.takeSpawns(&spawnCaller{t.Context(), out}, calls)
			},
			Size: func(*apiv1.SpawnAnswer) int { return 1 },
			Send: func(answers []*apiv1.SpawnAnswer, _ map[uint32]uint64) error {
				for _, answer := range answers {
					waited := time.Since(began) - time.Duration(answer.Id)*time.Millisecond
					slowest, answered = max(slowest, waited), answered+1
					switch {
					case answer.Error == nil && time.Since(began) <= length*time.Millisecond:
						confirmed++
					case answer.Error == nil:
					case answer.Error.Reason != string(reason.Overloaded):
						return reason.FromProto(answer.Error)
					case answer.Id >= onset:
						slowestRefusal = max(slowestRefusal, waited)
					}
				}
				return nil
			},
		}.Serve(t.Context(), shard, 1)
		if err != nil || answered != length*len(tokens) {
			t.Fatalf("%d were answered: %v", answered, err)
		}
		// The deadline is for the queue. What is under way then takes the shard up to 65 ms.
		if slowest > schedule.MaxWait+100*time.Millisecond || slowestRefusal > 100*time.Millisecond {
			t.Errorf("an answer took %v, and after the onset a refusal took %v", slowest, slowestRefusal)
		}
		if confirmed < length*perMillisecond*95/100 {
			t.Errorf("%d were confirmed, where %d fit", confirmed, length*perMillisecond)
		}
	})
}

// offerEachMillisecond gives batches with a spawn for each token. A call's id is the millisecond in which it is due.
func offerEachMillisecond(tokens []string, batches uint64) func() ([]*apiv1.SpawnCall, error) {
	began, due := time.Now(), uint64(0)
	return func() (calls []*apiv1.SpawnCall, err error) {
		if due++; due > batches {
			return nil, io.EOF
		}
		time.Sleep(time.Until(began.Add(time.Duration(due) * time.Millisecond)))
		for _, text := range tokens {
			child := &apiv1.CarrierSpec{Name: "c", Kind: "task", Services: []string{"mail"}}
			request := &apiv1.SpawnRequest{Token: text, Carriers: []*apiv1.CarrierSpec{child}}
			calls = append(calls, &apiv1.SpawnCall{Id: due, Request: request})
		}
		return calls, nil
	}
}
