package authorityapi

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// overtakenShard has no block until it has listed its blocks. Then another copy of the Unblock pins that
// there was none, and a block is set.
type overtakenShard struct {
	*steadyShard
	block *pb.BlockRecord
}

func (s overtakenShard) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	switch request := request.(type) {
	case *pb.ListBlocks:
		s.block.Stands, s.block.Revision = true, 1
		done(&pb.Blocks{}, nil)
	case *pb.Pin:
		pin := &pb.Pin{}
		if s.block.Revision > 0 {
			pin.Roots = [][]byte{[]byte(noRoot)}
		}
		done(pin, nil)
	case *pb.SetBlock:
		s.block.Stands, s.block.Revision = request.Block.Stands, s.block.Revision+1
		done(s.block, nil)
	case *pb.BlockRecord:
		if request.Revision > s.block.Revision {
			s.block.Stands, s.block.Revision = request.Stands, request.Revision
		}
		done(s.block, nil)
	}
}

func TestAnUnblockThatFindsNothingLiftsNoNewBlock(t *testing.T) {
	labels := map[string]string{"user": "ada"}
	shard := overtakenShard{newSteadyShard(), &pb.BlockRecord{Labels: labels}}
	a := &Server{config: Config{Caller: shard}}
	err := a.lift(t.Context(), &apiv1.UnblockRequest{Labels: labels, RequestId: "once"}, "operator")
	if !errors.Is(err, reason.NotFound) || !shard.block.Stands {
		t.Errorf("it got %v, and the block is %v", err, shard.block)
	}
}
