package sink

import (
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// neighbors is what the leaders of the partitions in one log have in common. They share a goroutine, so their bounds on
// a turn's work are for all of them together.
type neighbors struct {
	effects  schedule.Window
	feeds    feedWindow
	renewals renewals
}

// maxFeedItems take about 10 ms to apply, which is how long a mass revoke may keep a turn from the live effects.
const maxFeedItems = 3072

// feedWindow bounds the feeds' items that are proposed and not yet applied. Deliveries wait for room in their order.
// The shards bound how many they have under way.
type feedWindow struct {
	items   int
	waiting []func()
}

// takeDelivery lets a request that only fetches leaves pass those that wait. An empty one asks whether the deliveries
// before it are lost, so it keeps its place.
func (r *role) takeDelivery(d *pb.Deliver, reply replica.Answer[*pb.Delivered]) {
	w := &r.neighbors.feeds
	if w.items < maxFeedItems || len(d.Items) == 0 && len(d.Wanted) > 0 {
		r.deliver(d, reply)
	} else {
		w.waiting = append(w.waiting, func() { r.deliver(d, reply) })
	}
}

func (w *feedWindow) enter(items int) { w.items += items }

// leave takes items that have been applied, and lets in the deliveries that now have room.
func (w *feedWindow) leave(items int) {
	for w.items -= items; w.items < maxFeedItems && len(w.waiting) > 0; {
		deliver := w.waiting[0]
		w.waiting[0], w.waiting = nil, w.waiting[1:]
		deliver()
	}
}
