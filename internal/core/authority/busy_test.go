package authority_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestABusyPartitionGetsEachFenceOnce(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	w.Carrier(r, "c", "pay")
	withItems := map[*pb.Deliver]bool{}
	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		d, is := request.(*pb.Deliver)
		if len(d.GetItems()) > 0 {
			withItems[d] = true
		}
		return is
	}
	cut := w.Send(w.Shard(r), &pb.Cut{Roots: [][]byte{[]byte(r)}, Actor: "operator", WaitMs: 10_000})
	w.Run(3 * time.Second)
	w.Hold = nil
	reply, err := cut.Wait()
	w.Must(err)
	w.Check(reply.(*pb.Revocations).Revocations[0].Acknowledged, "got %v", reply)
	w.Check(len(withItems) == 1, "the fence was sent %d times", len(withItems))
}

func TestALostFenceIsSentAgainWithinHalfASecond(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	w.Carrier(r, "c", "pay")
	var lost *pb.Deliver
	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		d, is := request.(*pb.Deliver)
		if lost == nil {
			lost = d
		}
		return is && d == lost
	}
	reply := w.Ask(w.Shard(r), &pb.Cut{Roots: [][]byte{[]byte(r)}, Actor: "operator", WaitMs: 500})
	w.Check(len(lost.Items) == 1 && reply.(*pb.Revocations).Revocations[0].Acknowledged, "got %v", reply)
}

func TestAPromptRequestPassesOverTheSpawnsOfReboundParents(t *testing.T) {
	w, r, q, rebound := rebindWorld(t)
	w.Must(w.Rebind(rebound, q))
	coretest.HoldAll[*pb.Enroll](w, "")
	request := &pb.Spawns{OnlyPrompt: true}
	for _, parent := range []ident.Carrier{rebound, {Birth: r}} {
		child := &apiv1.CarrierSpec{Name: "late", Kind: "task", Services: []string{"pay"}}
		request.Spawns = append(request.Spawns, &pb.Spawn{Parent: parent.Key(), Children: []*apiv1.CarrierSpec{child}})
	}
	replies := w.Ask(w.Shard(r), request).(*pb.SpawnReplies).Replies
	w.Check(replies[0].PassedOver && len(w.Calls) == 0, "the rebound parent got %v", replies[0])
	w.Check(!replies[1].PassedOver && len(replies[1].Carriers) == 1, "the other parent got %v", replies[1])
}
