package sink

import (
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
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
// The shards bound how many they have under way, and those that they have given up are dropped.
type feedWindow struct {
	items   int
	waiting []waitingDelivery
}

type waitingDelivery struct {
	role    *role
	request *pb.Deliver
	reply   replica.Answer[*pb.Delivered]
	since   replica.Instant
}

var errDeliveryGivenUp = reason.Overloaded.Errorf("the delivery has waited for longer than its shard; send it again")

// takeDelivery lets a request that only fetches leaves pass those that wait. An empty one asks whether the deliveries
// before it are lost, so it keeps its place.
func (r *role) takeDelivery(d *pb.Deliver, reply replica.Answer[*pb.Delivered]) {
	w := &r.neighbors.feeds
	if w.items < maxFeedItems || len(d.Items) == 0 && len(d.Wanted) > 0 {
		r.deliver(d, reply)
	} else {
		w.wait(waitingDelivery{r, d, reply, r.leader.Now()})
	}
}

func (w *feedWindow) wait(d waitingDelivery) {
	for len(w.waiting) > 0 && d.since-w.waiting[0].since >= limits.DeliveryTimeout {
		w.takeFirst().reply(nil, errDeliveryGivenUp)
	}
	w.waiting = append(w.waiting, d)
}

func (w *feedWindow) takeFirst() waitingDelivery {
	first := w.waiting[0]
	w.waiting[0], w.waiting = waitingDelivery{}, w.waiting[1:]
	return first
}

func (w *feedWindow) enter(items int) { w.items += items }

// leave takes items that have been applied, and lets in the deliveries that now have room.
func (w *feedWindow) leave(items int) {
	for w.items -= items; w.items < maxFeedItems && len(w.waiting) > 0; {
		d := w.takeFirst()
		d.role.deliver(d.request, d.reply)
	}
}
