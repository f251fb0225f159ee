package sink

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxLeafBytes bounds one reply's leaves, so that a renewal never waits long behind it.
	maxLeafBytes = 256 << 10
	// leavesPerStep is about a millisecond's work, after which live effects get their turn.
	leavesPerStep = 12
	reportTimeout = 500 * time.Millisecond
)

// delivery is a request whose items are applied, and whose leaves are being made.
type delivery struct {
	wanted [][]byte
	out    *pb.Delivered
	size   int
	reply  replica.Reply
}

// deliver proposes the items at once, ahead of the effects that are waiting, which then share their sync.
func (r *role) deliver(d *pb.Deliver, reply replica.Reply) {
	if err := checkFeed(d.Items); err != nil {
		reply(nil, err)
		return
	}
	applied := func(any) {
		r.view.catchUp()
		out := &pb.Delivered{Applied: r.record.Applied[d.Shard]}
		r.deliveries = append(r.deliveries, &delivery{wanted: d.Wanted, out: out, reply: reply})
	}
	if d.Offset+uint64(len(d.Items)) <= r.record.Applied[d.Shard] {
		applied(nil)
		return
	}
	items := &pb.Deliver{Shard: d.Shard, Offset: d.Offset, Items: d.Items}
	r.leader.Propose(store.AppendEncoded([]byte{entryFeed}, items), applied)
	r.scheduler.Hurry()
	if slices.ContainsFunc(d.Items, func(item *pb.FeedItem) bool { return item.Fence != nil }) {
		r.leader.Hurry()
	}
}

// checkFeed refuses items of a kind that applyFeed does not know. Confirming one would tell
// the shard that it is in force.
func checkFeed(items []*pb.FeedItem) error {
	for _, item := range items {
		known := item.Fence != nil || item.Grant != nil || item.Ended != nil
		if !known || len(item.ProtoReflect().GetUnknown()) > 0 {
			return reason.Unavailable.Errorf("the feed has an item of a kind that this node does not know; upgrade it")
		}
	}
	return nil
}

// answerDeliveries makes a few leaves, and returns when it has more to do. It
// skips roots that are not fenced: an unfenced log is no evidence.
func (r *role) answerDeliveries(now replica.Instant) replica.Instant {
	for budget := leavesPerStep; len(r.deliveries) > 0; {
		switch d := r.deliveries[0]; {
		case len(d.wanted) == 0 || d.size >= maxLeafBytes:
			r.deliveries = slices.Delete(r.deliveries, 0, 1)
			r.sign(d.out.Leaves)
			d.reply(d.out, nil)
		case budget == 0:
			return now
		default:
			if root := ident.Root(d.wanted[0]); r.fenced(root) {
				leaf := r.leaf(root)
				d.out.Leaves, d.size = append(d.out.Leaves, leaf), d.size+len(leaf.Signed.Body)
			}
			d.wanted, budget = d.wanted[1:], budget-1
		}
	}
	return replica.Never
}

// report tells a root's shard that its leaf has closed. If that is lost, the shard asks again.
func (r *role) report(root ident.Root) {
	options := replica.CallOptions{Timeout: reportTimeout, Urgent: true}
	report := &pb.Delivered{Leaves: []*pb.PartitionLeaf{r.leaf(root)}}
	r.sign(report.Leaves)
	r.leader.Call(r.leader.Map().Shard(root.Slot()).ID, report, options, func(proto.Message, error) {})
}
