package sink

import (
	"bytes"
	"slices"
	"time"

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
	// leafPatience is when a delivery is answered with the leaves that it has. It is well within the shard's
	// timeout, or a partition that is slow at leaves would make them only for callers that have gone.
	leafPatience    = 150 * time.Millisecond
	leavesPerReport = 32
	// leavesAhead are prepared in the background, and a leaf that is not ready is looked at again after leafRetry.
	leavesAhead   = 48
	leafRetry     = 500 * time.Microsecond
	reportTimeout = 500 * time.Millisecond
)

// delivery is a request whose items are applied, and whose leaves are being made.
type delivery struct {
	wanted [][]byte
	out    *pb.Delivered
	size   int
	reply  replica.Answer[*pb.Delivered]
	// urgent says that acknowledgements wait for it.
	urgent bool
	due    replica.Instant
	// prepared is the number of roots at the start of wanted whose leaves have been begun.
	prepared int
}

// deliver proposes the items at once, ahead of the effects that are waiting, which then share their sync.
func (r *role) deliver(d *pb.Deliver, reply replica.Answer[*pb.Delivered]) {
	if err := checkFeed(d.Items); err != nil {
		reply(nil, err)
		return
	}
	if len(d.Items) == 0 || d.Offset+uint64(len(d.Items)) <= r.record.Applied[d.Shard] {
		r.queueDelivery(d, newFences{}, reply)
		return
	}
	r.prepareFenced(d.Items)
	items := &pb.Deliver{Shard: d.Shard, Offset: d.Offset, Items: d.Items}
	replica.Propose(r.leader, store.AppendEncoded([]byte{entryFeed}, items), func(fences newFences) {
		r.view.catchUp()
		r.queueDelivery(d, fences, reply)
	})
	r.scheduler.Hurry()
	if slices.ContainsFunc(d.Items, func(item *pb.FeedItem) bool { return item.Fence != nil }) {
		r.leader.Hurry()
	}
}

// queueDelivery adds the leaves that nobody asked for, and without which a root cannot be acknowledged.
func (r *role) queueDelivery(request *pb.Deliver, fences newFences, reply replica.Answer[*pb.Delivered]) {
	d := &delivery{
		wanted: slices.Clip(request.Wanted), reply: reply, urgent: len(request.Items) > 0,
		due: r.leader.Now() + leafPatience,
		out: &pb.Delivered{Applied: r.record.Applied[request.Shard], Confirmed: fences.confirmed},
	}
	for _, root := range fences.unconfirmed {
		if !slices.ContainsFunc(request.Wanted, func(wanted []byte) bool { return bytes.Equal(wanted, root) }) {
			d.wanted = append(d.wanted, root)
		}
	}
	at := slices.IndexFunc(r.deliveries, func(other *delivery) bool { return d.urgent && !other.urgent })
	if at < 0 {
		at = len(r.deliveries)
	}
	r.deliveries = slices.Insert(r.deliveries, at, d)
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
// skips roots that are not fenced: an unfenced log is no evidence. An urgent delivery
// also skips the leaves that would wait for the disk, which the shard then asks for again.
func (r *role) answerDeliveries(now replica.Instant) replica.Instant {
	for budget := leavesPerStep; len(r.deliveries) > 0; {
		switch d := r.deliveries[0]; {
		case len(d.wanted) == 0 || d.size >= maxLeafBytes || now >= d.due:
			r.deliveries = slices.Delete(r.deliveries, 0, 1)
			r.sign(d.out.Leaves)
			d.reply(d.out, nil)
		case budget == 0:
			return now
		default:
			ready := r.prepareLeaves(d)
			if !ready && !d.urgent {
				return now + leafRetry
			}
			if root := ident.Root(d.wanted[0]); ready && r.fenced(root) {
				leaf := r.leaf(root)
				d.out.Leaves, d.size = append(d.out.Leaves, leaf), d.size+len(leaf.Signed.Body)
			}
			d.wanted, d.prepared, budget = d.wanted[1:], max(d.prepared-1, 0), budget-1
		}
	}
	return replica.Never
}

// prepareFenced has the first roots' stored rows summed while their fences are being committed.
func (r *role) prepareFenced(items []*pb.FeedItem) {
	for _, item := range items[:min(len(items), leavesAhead)] {
		if item.Fence != nil {
			r.ledger.Root(ident.Root(item.Fence.Root)).PrepareSummary()
		}
	}
}

// prepareLeaves reports whether the delivery's next leaf can be made without waiting for the disk.
func (r *role) prepareLeaves(d *delivery) (ready bool) {
	ready = r.ledger.Root(ident.Root(d.wanted[0])).PrepareSummary()
	for ; d.prepared < min(len(d.wanted), leavesAhead); d.prepared++ {
		r.ledger.Root(ident.Root(d.wanted[d.prepared])).PrepareSummary()
	}
	return ready
}

// reportDrained tells the roots' shards that their leaves have closed. If that is lost, a shard asks again.
func (r *role) reportDrained() {
	for len(r.drained) > 0 {
		shard := r.leader.Map().Shard(r.drained[0].Slot())
		report := &pb.Delivered{}
		r.drained = slices.DeleteFunc(r.drained, func(root ident.Root) bool {
			taken := shard.Owns(root.Slot()) && len(report.Leaves) < leavesPerReport
			if taken {
				report.Leaves = append(report.Leaves, r.leaf(root))
			}
			return taken
		})
		r.sign(report.Leaves)
		options := replica.CallOptions{Timeout: reportTimeout, Urgent: true}
		replica.Call(r.leader, shard.ID, report, options, func(*pb.Empty, error) {})
	}
}
