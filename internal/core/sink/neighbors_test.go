package sink_test

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestAMassRevokeEntersTheLogInPartsAndInOrder(t *testing.T) {
	const deliveries, items = 10, 1024
	w := coretest.NewWorld(t)
	before := w.Entries
	var pending []*coretest.Pending
	for i := range deliveries + 1 {
		d := &pb.Deliver{Shard: uint32(w.Layout.Shards[0].ID), Offset: uint64(i * items)}
		// The last is empty, as a shard's probe is.
		for j := 0; j < items && i < deliveries; j++ {
			root := ident.NewRoot(fmt.Sprintf("r-%d-%d", i, j), 1)
			d.Items = append(d.Items, &pb.FeedItem{Fence: &pb.Fence{Root: []byte(root)}})
		}
		pending = append(pending, w.Send(w.Layout.Partitions("pay")[0], d))
	}
	w.Check(w.Entries-before == 3, "%d deliveries were proposed at once", w.Entries-before)
	for i, p := range pending {
		reply, err := p.Wait()
		w.Must(err)
		applied := reply.(*pb.Delivered).Applied
		w.Check(applied >= uint64(min(i+1, deliveries-2)*items), "delivery %d was answered at item %d", i, applied)
		w.Check(i == deliveries || applied == uint64((i+1)*items), "delivery %d has reached item %d", i, applied)
	}
}
