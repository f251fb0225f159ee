package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// A partition applies one delivery between entries of effects, so a storm must come in small pieces.
	itemsPerDelivery = 1024
	// A fence need not wait for the calls before it, unless there are this many.
	maxDeliveries = 3
	// A node keeps deliveries in memory until it has applied them. The busy feeds of its partitions divide
	// itemsPerNode equally, so that a silent partition holds up no other. A feed is busy with over fewItems to apply.
	itemsPerNode = 4 * maxDeliveries * itemsPerDelivery
	fewItems     = 16
	// While at most fewLeaves are wanted, they come back with the confirmations of their fences.
	// More are fetched by calls of their own, which no acknowledgement waits for.
	fewLeaves      = 8
	leavesPerFetch = 128
	maxFetches     = 2
	// recheckEvery is how often an open leaf is asked for again. A partition also reports when one closes.
	recheckEvery = 500 * time.Millisecond
)

// A delivery times out only at a partition that answers nothing, and still says that it leads.
var deliveryOptions = replica.CallOptions{Urgent: true, Timeout: limits.DeliveryTimeout}

// links delivers the feeds, and passes on what the partitions answer.
type links struct {
	*loop
	cutForecast
	feeds       *feeds
	revoker     *revoker
	rebinder    *rebinder
	byPartition map[uint32]*link
	all         []*link
}

// link delivers one partition's feed and fetches its leaves.
type link struct {
	partition uint32
	feed      *feed
	// applied is how much of the feed the partition is known to have applied, and sent how much is on its way too.
	applied, sent uint64
	// size is the most items in its next delivery.
	size int
	// lone and bulk have the leaves to ask for, and open those to ask for again at recheckAt.
	lone, bulk leafQueue
	open       []wantedLeaf
	recheckAt  replica.Instant
	// held has the fences in bulk that are on their way.
	held     []wantedLeaf
	watchers []watcher
	// patient has the leaves of patient revokes, to ask for at patientFetchAt.
	patient        []wantedLeaf
	patientFetchAt replica.Instant

	// deliveries has the calls with items that are under way, oldest first.
	deliveries           []*delivery
	deliveredAt, retryAt replica.Instant
	// answerDueAt follows the first call since the last answer, or is Never.
	answerDueAt replica.Instant
}

// leafQueue has the leaves of one pace that a partition is to be asked for.
type leafQueue struct {
	wanted []wantedLeaf
	// fetches counts the calls under way.
	fetches int
	// refetchAt follows a fetch that brought nothing. No fence waits for it.
	refetchAt replica.Instant
}

// delivery is a run of a feed that is on its way.
type delivery struct {
	offset uint64
	items  []*pb.FeedItem
	wanted []wantedLeaf
	sentAt replica.Instant
	// probeAt is when to find out whether it is lost.
	probeAt replica.Instant
}

type wantedLeaf struct {
	revoke *revoke
	// fenced is a length of the feed that includes the root's fence.
	fenced uint64
}

// watcher is a rebind that waits for the feed to be applied up to a length.
type watcher struct {
	length uint64
	rebind *rebind
}

func (r *links) to(partition uint32) *link {
	l := r.byPartition[partition]
	if l == nil {
		f := r.feeds.of(partition)
		l = &link{
			partition: partition, feed: f, applied: f.offset, sent: f.offset, size: itemsPerDelivery,
			answerDueAt: replica.Never,
		}
		r.byPartition[partition], r.all = l, append(r.all, l)
	}
	return l
}

// want has the root's fence delivered at once, and its leaf fetched.
func (l *link) want(v *revoke) {
	l.feed.urgent = l.feed.length()
	l.lone.wanted = append(l.lone.wanted, wantedLeaf{v, l.feed.length()})
}

// delivered returns how much of each feed its partition has applied, where the replicas could forget some.
func (r *links) delivered() map[uint32]uint64 {
	applied := map[uint32]uint64{}
	for _, l := range r.all {
		if l.applied > l.feed.offset {
			applied[l.partition] = l.applied
		}
	}
	return applied
}

// step makes the calls that are due, and returns when the next one is.
func (r *links) step(now replica.Instant) replica.Instant {
	wake := replica.Never
	if len(r.all) < len(r.feeds.byPartition) { // Only a feed that has a link is delivered.
		for _, partition := range r.feeds.partitions() {
			r.to(partition)
		}
	}
	r.sizeDeliveries()
	for _, l := range r.all {
		if len(l.open) > 0 && now >= l.recheckAt {
			for _, w := range l.open {
				r.wantAgain(l, w)
			}
			l.open = nil
		}
		r.recheckUnconfirmed(l)
		for r.deliveryDue(l) <= now {
			r.sendItems(l, now)
		}
		for _, q := range [...]*leafQueue{&l.lone, &l.bulk} {
			for l.fetchDue(q) <= now {
				r.fetchLeaves(l, q, now)
			}
			wake = min(wake, l.fetchDue(q))
		}
		for l.patientFetchDue() <= now {
			r.fetchPatiently(l, now)
		}
		if l.probeDue() <= now {
			r.probe(l, now)
		}
		wake = min(wake, r.deliveryDue(l), l.patientFetchDue(), l.probeDue())
		if len(l.open) > 0 {
			wake = min(wake, l.recheckAt)
		}
	}
	return wake
}

func (l *link) isBusy() bool { return l.feed.length()-l.applied > fewItems }

// sizeDeliveries gives each busy link its part of itemsPerNode, whichever of its partition's members leads.
func (r *links) sizeDeliveries() {
	members := func(l *link) []topology.NodeID {
		if !l.isBusy() {
			return nil
		}
		if g := r.leader.Map().Group(topology.GroupID(l.partition)); g != nil {
			return g.Members
		}
		return nil
	}
	busy := map[topology.NodeID]int{}
	for _, l := range r.all {
		for _, node := range members(l) {
			busy[node]++
		}
	}
	for _, l := range r.all {
		l.size = itemsPerDelivery
		for _, node := range members(l) {
			l.size = min(l.size, max(itemsPerNode/maxDeliveries/busy[node], fewItems))
		}
	}
}

func (r *links) deliveryDue(l *link) replica.Instant {
	switch unsent := l.feed.length() - l.sent; {
	case unsent == 0 || len(l.deliveries) >= maxDeliveries:
		return replica.Never
	case l.feed.urgent > l.sent || unsent >= uint64(l.size):
		return l.retryAt
	case len(l.deliveries) > 0:
		return replica.Never
	}
	return max(l.retryAt, min(l.deliveredAt+grantDelay, r.expectsCutsUntil()))
}

func (l *link) fetchDue(q *leafQueue) replica.Instant {
	if len(q.wanted) == 0 || q.wanted[0].fenced > l.applied || q.fetches >= maxFetches {
		return replica.Never
	}
	return q.refetchAt
}

// takeWanted removes the next leaves whose fences are in the feed up to that length, and returns those still missing.
func (l *link) takeWanted(q *leafQueue, length uint64) []wantedLeaf {
	return takeLeaves(&q.wanted, length, func(v *revoke) bool { return v.lacksLeaf(l.partition) })
}

func takeLeaves(queue *[]wantedLeaf, length uint64, stillWanted func(*revoke) bool) (taken []wantedLeaf) {
	rest := *queue
	for len(rest) > 0 && rest[0].fenced <= length && len(taken) < leavesPerFetch {
		if stillWanted(rest[0].revoke) {
			taken = append(taken, rest[0])
		}
		rest[0], rest = wantedLeaf{}, rest[1:]
	}
	*queue = rest
	return taken
}

func (v *revoke) lacksLeaf(partition uint32) bool {
	return v.state != final && !v.hasLastLeaf(partition)
}

func (r *links) sendItems(l *link, now replica.Instant) {
	items := l.feed.items[l.sent-l.feed.offset:]
	items = slices.Clip(withFewStops(items[:min(len(items), l.size)]))
	request := &pb.Deliver{Shard: uint32(r.group.ID), Offset: l.sent, Items: items}
	end := l.sent + uint64(len(items))
	var wanted []wantedLeaf
	if len(l.lone.wanted) <= fewLeaves {
		wanted = l.takeWanted(&l.lone, end)
	}
	d := &delivery{offset: l.sent, items: items, wanted: wanted, sentAt: now, probeAt: now + callTimeout}
	l.sent, l.deliveries, l.deliveredAt = end, append(l.deliveries, d), now
	r.call(l, request, wanted, deliveryOptions, func(delivered *pb.Delivered) {
		for _, place := range delivered.GetConfirmed() {
			if int(place) < len(items) {
				r.revoker.confirm(viewRoot(items[place].Fence.GetRoot()), l.partition)
			}
		}
		r.endDelivery(l, d, delivered != nil)
	})
}

// endDelivery stops waiting for a delivery, and has its items sent again unless they are applied.
func (r *links) endDelivery(l *link, d *delivery, answered bool) {
	at := slices.Index(l.deliveries, d)
	if at < 0 {
		return
	}
	l.deliveries = slices.Delete(l.deliveries, at, at+1)
	r.requeue(l, d.wanted)
	if l.applied >= d.offset+uint64(len(d.items)) {
		return
	}
	// Either this call failed, or one before it, in which case the items go again at once.
	l.sent = l.applied
	if !answered || d.offset <= l.applied {
		l.retryAt = d.sentAt + retryDelay
	}
}

func (l *link) probeDue() replica.Instant {
	if len(l.deliveries) == 0 {
		return replica.Never
	}
	return l.deliveries[0].probeAt
}

// probe tells a delivery that is lost from one that waits at a busy partition, which a second copy would only make
// busier. An empty one follows it through the same queues. Once that is answered, the first gets as long again.
func (r *links) probe(l *link, now replica.Instant) {
	ahead := slices.Clone(l.deliveries)
	for _, d := range ahead {
		d.probeAt = now + callTimeout
	}
	request := &pb.Deliver{Shard: uint32(r.group.ID), Offset: l.applied}
	r.call(l, request, nil, deliveryOptions, func(answer *pb.Delivered) {
		if answer == nil {
			return
		}
		r.after(r.leader.Now()-now, func() {
			for _, d := range ahead {
				r.endDelivery(l, d, false)
			}
		})
	})
}

func (r *links) fetchLeaves(l *link, q *leafQueue, now replica.Instant) {
	few := q == &l.lone && len(q.wanted) <= fewLeaves
	options := replica.CallOptions{Urgent: few, Background: !few}
	wanted := l.takeWanted(q, l.applied)
	if len(wanted) == 0 {
		return
	}
	q.fetches, options.Timeout = q.fetches+1, timeoutFor(len(wanted))
	request := &pb.Deliver{Shard: uint32(r.group.ID), Offset: l.applied}
	r.call(l, request, wanted, options, func(delivered *pb.Delivered) {
		q.fetches--
		r.requeue(l, wanted)
		if len(delivered.GetLeaves()) == 0 {
			q.refetchAt = now + retryDelay
		}
	})
}

// call takes in what any reply says, and then passes it to done, or nil if there was none.
func (r *links) call(
	l *link, request *pb.Deliver, wanted []wantedLeaf, options replica.CallOptions, done func(*pb.Delivered),
) {
	for _, w := range wanted {
		request.Wanted = append(request.Wanted, []byte(w.revoke.root))
	}
	l.answerDueAt = min(l.answerDueAt, r.leader.Now()+silentAfter)
	replica.Call(r.leader, topology.GroupID(l.partition), request, options, func(delivered *pb.Delivered, _ error) {
		if delivered != nil {
			l.answerDueAt = replica.Never
		}
		// A deposed leader of the partition may answer with less than is known, and a
		// partition may have had more from this shard's successor.
		l.applied = max(l.applied, min(delivered.GetApplied(), l.feed.length()))
		l.sent = max(l.sent, l.applied)
		r.revoker.timeLeaves(delivered)
		r.revoker.gather(delivered.GetLeaves())
		r.rebinder.notifyRebinds(l)
		done(delivered)
	})
}

// requeue puts back the roots that still lack a closed leaf.
func (r *links) requeue(l *link, asked []wantedLeaf) {
	for _, w := range asked {
		switch {
		case !w.revoke.lacksLeaf(l.partition):
		case w.revoke.leaf(l.partition) == nil:
			r.wantAgain(l, w)
		default:
			r.recheckLater(l, w)
		}
	}
}

func (r *links) recheckLater(l *link, w wantedLeaf) {
	if len(l.open) == 0 {
		l.recheckAt = r.leader.Now() + recheckEvery
	}
	l.open = append(l.open, w)
}
