package authorityapi

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// amendedShard has one final root, whose partition has an amendment that its certificate lacks.
type amendedShard struct {
	*steadyShard
	// revisedByOthers is how many revisions another node makes between two reads.
	revisedByOthers int
	revisions       []*pb.Revision
	// beganRevising is set by the read that a new revision needs.
	beganRevising bool
}

func (*amendedShard) LeaderOf(topology.GroupID) topology.NodeID { return 1 }

func (s *amendedShard) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	switch request := request.(type) {
	case *pb.ListAmendable:
		done(&pb.AmendablePage{Roots: [][]byte{[]byte(ident.NewRoot("run", 1))}}, nil)
	case *pb.GetAmendments:
		done(&pb.PartitionAmendments{Partition: 9, Through: 1, Signed: &leafv1.SignedLeaf{}}, nil)
	case *pb.Inspect:
		if request.Manifest {
			s.beganRevising = true
			done(nil, reason.Invalid.Errorf("the test needs no more"))
			return
		}
		leaf := &pb.PartitionLeaf{Partition: 9, Unknown: &pb.UnknownOutcomes{Carriers: []string{"run/1/1"}}}
		done(&pb.RootDetail{
			Root:     &apiv1.Root{Root: "run", Epoch: 1, Revocation: &apiv1.Revocation{Indeterminate: 1}},
			Evidence: &pb.Evidence{Final: true, Leaves: []*pb.PartitionLeaf{leaf}}, Revisions: s.revisions,
		}, nil)
		for range s.revisedByOthers {
			s.revisions = append(s.revisions, &pb.Revision{})
		}
	}
}

func TestTheLeaderRevisesUnaskedOnlyIfNoOtherNodeDoes(t *testing.T) {
	for others := range 2 {
		synctest.Test(t, func(t *testing.T) {
			shard := &amendedShard{steadyShard: newSteadyShard(), revisedByOthers: others}
			shard.revisions = []*pb.Revision{{}}
			a := &Server{config: Config{Caller: shard, Self: 1, Log: slog.New(slog.DiscardHandler)}}
			err := a.reviseUnaskedIn(t.Context(), shard.layout.Shards[0])
			if err != nil || shard.beganRevising != (others == 0) {
				t.Errorf("beside %d other revisions, it revises: %t (%v)", others, shard.beganRevising, err)
			}
		})
	}
}

// owingShard is an amendedShard that says whether its next copy will ask for amendments.
type owingShard struct {
	amendedShard
	willAsk bool
}

func (s *owingShard) Call(to topology.GroupID, request proto.Message, o replica.CallOptions, done replica.Reply) {
	if inspect, ok := request.(*pb.Inspect); ok && !inspect.Evidence {
		done(&pb.RootDetail{CopyWillAsk: s.willAsk}, nil)
	} else {
		s.amendedShard.Call(to, request, o, done)
	}
}

func TestAnAmendmentNeedsARevisionUnlessTheNextCopyWillAsk(t *testing.T) {
	for _, willAsk := range []bool{false, true} {
		shard := &owingShard{amendedShard{steadyShard: newSteadyShard()}, willAsk}
		a := &Server{config: Config{Caller: shard}}
		err := a.oweToArchive(t.Context(), &apiv1.RootEpoch{Root: "run", Epoch: 1}, &topology.Group{ID: 9})
		if shard.beganRevising == willAsk || (err == nil) != willAsk {
			t.Errorf("if the copy will ask (%t), it revises: %t (%v)", willAsk, shard.beganRevising, err)
		}
	}
}
