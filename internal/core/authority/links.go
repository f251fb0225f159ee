package authority

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// A partition serves one delivery between entries of effects, so a storm must come in small pieces.
	itemsPerDelivery  = 1024
	leavesPerDelivery = 32
	// A revoke need not wait for a call that only carries grants, nor for one other revoke's.
	maxAsking = 2
	// For stormMemory after a revoke, grants wait up to rideWait to travel with the next fence.
	// That saves a call to each partition. It delays the rebind's answer, and not its decision.
	stormMemory = 500 * time.Millisecond
	rideWait    = 40 * time.Millisecond
	// recheckEvery is how often an open leaf is asked for again. A partition also reports when one closes.
	recheckEvery = 500 * time.Millisecond
)

// link delivers one partition's feed and fetches its leaves.
type link struct {
	partition uint32
	// applied is how much of the feed the partition is known to have applied.
	applied uint64
	// wanted has the roots to ask for, and open those to ask for again at recheckAt.
	wanted, open []ident.Root
	recheckAt    replica.Instant
	watchers     []watcher

	// calls counts those under way, and asking those of them that want leaves.
	calls, asking int
	retryAt       replica.Instant
	// Grants alone are held until ridesUntil, which each call before stormUntil moves.
	ridesUntil, stormUntil replica.Instant
}

type watcher struct {
	length  uint64
	expires replica.Instant
	run     func()
}

func (r *role) link(partition uint32) *link {
	l := r.links[partition]
	if l == nil {
		l = &link{partition: partition, applied: r.feed(partition).GetOffset()}
		r.links[partition], r.linkOrder = l, append(r.linkOrder, l)
	}
	return l
}

// groupOf names a group, also one that this node's map does not have yet.
func (r *role) groupOf(id uint32) *topology.Group {
	if g := r.leader.Map().Group(topology.GroupID(id)); g != nil {
		return g
	}
	return &topology.Group{ID: topology.GroupID(id), Name: "(newly added)"}
}

// renew answers only after a majority has confirmed this leadership, or a
// deposed leader could vouch for roots that its successor has cut.
func (r *role) renew(request *pb.Renew, reply replica.Reply) {
	partition := request.Partition
	delete(r.lowUntil, partition)
	if request.LowOnDisk {
		r.lowUntil[partition] = r.leader.Now() + lowMemory
	}
	r.leader.Read(func() {
		reserve := uint64(copies * r.reserve.FenceBytes[partition])
		reply(&pb.Renewed{Length: r.feedLength(partition), ReserveBytes: reserve}, nil)
	})
}

// whenDelivered calls run once the partition has applied its feed as it stands
// now. After the timeout it may never be called.
func (r *role) whenDelivered(partition uint32, timeout time.Duration, run func()) {
	if l, length := r.link(partition), r.feedLength(partition); l.applied < length {
		l.watchers = append(l.watchers, watcher{length, r.leader.Now() + timeout, run})
	} else {
		run()
	}
}

// deliver makes the calls that are due, and returns when the next one is.
func (r *role) deliver(now replica.Instant) replica.Instant {
	wake := now + time.Second
	for _, l := range r.linkOrder {
		if len(l.open) > 0 && now >= l.recheckAt {
			l.wanted, l.open = append(l.wanted, l.open...), nil
		}
		switch {
		case l.calls > 0 && (len(l.wanted) == 0 || l.asking >= maxAsking):
		case now < l.retryAt:
			wake = min(wake, l.retryAt)
		case len(l.wanted) == 0 && l.applied >= r.feedLength(l.partition):
		case len(l.wanted) == 0 && now < l.ridesUntil && all(r.undelivered(l), isGrant):
			wake = min(wake, l.ridesUntil)
		default:
			r.call(l, now)
		}
		if len(l.open) > 0 {
			wake = min(wake, l.recheckAt)
		}
	}
	return wake
}

func isGrant(item *pb.FeedItem) bool { return item.Grant != nil }

func (r *role) lacksLeaf(root ident.Root, partition uint32) bool {
	v := r.revokes[root]
	return v != nil && !v.closed(partition)
}

// undelivered returns the items of the link's next call.
func (r *role) undelivered(l *link) []*pb.FeedItem {
	feed := r.feed(l.partition)
	items := feed.Items[l.applied-feed.Offset:]
	return items[:min(len(items), itemsPerDelivery)]
}

func (r *role) call(l *link, now replica.Instant) {
	items := r.undelivered(l)
	request := &pb.Deliver{Shard: uint32(r.group.ID), Offset: l.applied, Items: slices.Clone(items)}
	var asked []ident.Root
	for ; len(l.wanted) > 0 && len(asked) < leavesPerDelivery; l.wanted = l.wanted[1:] {
		if root := l.wanted[0]; r.lacksLeaf(root, l.partition) {
			asked, request.Wanted = append(asked, root), append(request.Wanted, []byte(root))
		}
	}
	if len(asked) == 0 && len(items) == 0 {
		return
	}
	if len(asked) > 0 {
		l.stormUntil = now + stormMemory
	}
	l.ridesUntil = min(now+rideWait, l.stormUntil)
	asking := min(len(asked), 1)
	l.calls, l.asking = l.calls+1, l.asking+asking
	options := replica.CallOptions{Timeout: callTimeout, Urgent: true}
	r.leader.Call(topology.GroupID(l.partition), request, options, func(reply proto.Message, err error) {
		l.calls, l.asking = l.calls-1, l.asking-asking
		delivered, _ := reply.(*pb.Delivered)
		// A deposed leader of the partition may answer with less than is known, and a
		// partition may have had more from this shard's successor.
		applied := min(delivered.GetApplied(), r.feedLength(l.partition))
		if err != nil || applied <= request.Offset && len(delivered.Leaves) == 0 {
			l.retryAt = now + retryDelay
		}
		l.applied = max(l.applied, applied)
		r.gather(delivered.GetLeaves())
		r.requeue(l, asked)
		l.notify(r.leader.Now())
	})
}

// requeue puts back the roots that still lack a closed leaf: at the front if they have none at all.
func (r *role) requeue(l *link, asked []ident.Root) {
	var unanswered []ident.Root
	for _, root := range asked {
		switch {
		case !r.lacksLeaf(root, l.partition):
		case r.revokes[root].leaf(l.partition) == nil:
			unanswered = append(unanswered, root)
		case len(l.open) == 0:
			l.recheckAt = r.leader.Now() + recheckEvery
			fallthrough
		default:
			l.open = append(l.open, root)
		}
	}
	if len(unanswered) > 0 {
		l.wanted = append(unanswered, l.wanted...)
	}
}

func (l *link) notify(now replica.Instant) {
	for len(l.watchers) > 0 && (l.watchers[0].length <= l.applied || l.watchers[0].expires < now) {
		w := l.watchers[0]
		l.watchers = l.watchers[1:]
		if w.length <= l.applied {
			w.run()
		}
	}
}
