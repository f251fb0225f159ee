package sink_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestTheAPILearnsWhileARevokeWaitsForAPermit(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	partition := w.Groups[w.Layout.Partition("mail", c.Home()).ID]
	settle := w.Permit(c, "k", ident.Committed)
	w.Check(!partition.Awaited, "a live root's permit is awaited")
	w.Revoke(c.Birth)
	w.Run(coretest.Lease)
	w.Check(partition.Awaited, "a fenced root's permit is not awaited")
	w.Expect(settle, sink.Recorded)
	w.Acknowledge(c.Birth)
	w.Check(!partition.Awaited, "a closed permit is awaited")
}

func TestSettlementsAreHurriedFromWhenAFenceThatMeetsAPermitIsProposed(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	w.Permit(c, "k", ident.Committed)
	partition := w.Groups[w.Layout.Partition("mail", c.Home()).ID]
	role := partition.Machine.Lead(coretest.Deposed{Group: partition}) // It applies nothing that it proposes.
	role.Step()
	w.Check(!partition.Awaited, "a live root's permit is awaited")
	fence := &pb.FeedItem{Fence: &pb.Fence{Root: []byte(c.Birth)}}
	role.Request(&pb.Deliver{Items: []*pb.FeedItem{fence}}, func(proto.Message, error) {})
	role.Step()
	w.Check(partition.Awaited, "the permit is not awaited while its fence is in the log")
}
