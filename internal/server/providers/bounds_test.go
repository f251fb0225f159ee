package providers

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// twoShards plays the leaders. Each shard has one root for each millisecond up to its newest, all of one person.
type twoShards struct {
	layout *topology.Map

	mu     sync.Mutex
	silent topology.GroupID
	newest int64
	fixed  map[string]int64
	// unchecked has the stored events, by shard and token.
	unchecked map[string][][]byte
	// reached has the bound of each shard's last search for the person.
	reached map[topology.GroupID]int64
}

func (s *twoShards) Map() *topology.Map                        { return s.layout }
func (s *twoShards) LeaderOf(topology.GroupID) topology.NodeID { return 1 }

func (s *twoShards) Call(to topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if to == s.silent {
		done(nil, reason.Unavailable.Errorf("there is no leader"))
		return
	}
	switch request := request.(type) {
	case *pb.FindSignal:
		done(&pb.SignalState{
			Done:      s.fixed[fmt.Sprintf("%d %x", to, request.Digest)] != 0,
			Unchecked: s.unchecked[fmt.Sprintf("%d %x", to, request.Token)],
		}, nil)
	case *pb.SelectSubject:
		if len(request.Labels) > 0 {
			s.reached[to] = request.BeforeMs
		}
		done(&pb.SubjectPage{NewestMs: s.newest}, nil)
	case *pb.FixSignal:
		key := fmt.Sprintf("%d %x", to, request.Digest)
		s.fixed[key] = cmp.Or(s.fixed[key], request.BeforeMs)
		if e := request.Unchecked; e != nil {
			key := fmt.Sprintf("%d %x", to, e.Token)
			s.unchecked[key] = append(s.unchecked[key], e.Text)
		}
		done(&pb.FixSignal{BeforeMs: s.fixed[key]}, nil)
	case *pb.ListCuts:
		done(request.ReplyType().ProtoReflect().Type().New().Interface(), nil)
	default:
		done(&pb.Empty{}, nil)
	}
}

func mapOfTwoShards(version topology.Version) *topology.Map {
	return must.Get(topology.New(&apiv1.ClusterMap{
		ClusterVersion: uint32(version), Nodes: []*apiv1.Node{{Id: 1, Name: "one"}},
		Groups: []*apiv1.Group{
			{Id: uint32(topology.Control), Kind: topology.KindControl, Members: []uint64{1}},
			{Id: 2, Kind: topology.KindAuthority, Members: []uint64{1}, LastSlot: 99},
			{Id: 3, Kind: topology.KindAuthority, Members: []uint64{1}, FirstSlot: 100, LastSlot: 65535},
		},
	}))
}

// One of the two shards is the signal's keeper.
func TestARetryAfterASilentShardSparesLaterRoots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { retryAfterASilentShard(t, false) })
}

func TestARestartKeepsWhatASilentShardIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { retryAfterASilentShard(t, true) })
}

func retryAfterASilentShard(t *testing.T, restarts bool) {
	layout := mapOfTwoShards(topology.FifthVersion)
	for _, shard := range layout.Shards {
		s := &twoShards{
			layout: layout, silent: shard.ID, newest: 100,
			fixed: map[string]int64{}, reached: map[topology.GroupID]int64{},
		}
		config := Config{Caller: s, DataDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
		config.Share = func(context.Context, *pb.OwedBound) {}
		event, first := &signal{id: "1", labels: []*pb.SubjectLabel{{Name: "owner", Value: "ada"}}}, New(config)
		if _, err := first.revoke(t.Context(), &apiv1.Provider{}, event); err == nil {
			t.Fatal("the first delivery succeeded")
		}
		if s.silent = 0; restarts {
			first = New(config)
		}
		ctx, stop := context.WithCancel(t.Context())
		go first.debts.keepPaying(ctx, shard.ID)
		time.Sleep(owedEvery) // The clock is synctest's.
		synctest.Wait()
		if owed := New(config).debts.owed[shard.ID]; len(owed) > 0 {
			t.Errorf("the file still has %v", owed)
		}
		stop()
		synctest.Wait()
		s.newest, config.DataDir = 200, t.TempDir()
		must.Get(New(config).revoke(t.Context(), &apiv1.Provider{}, event))
		if s.reached[2] != 101 || s.reached[3] != 101 {
			t.Errorf("after shard %d was silent, the retry at another node has the bounds %v", shard.ID, s.reached)
		}
	}
}
