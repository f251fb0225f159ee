package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

// FirstGrowingSeed is the lowest seed in whose run services grow.
const FirstGrowingSeed = 1_000_000_000

// growServices adds partitions while the faults last, and has some calls take a stale route.
func (w *world) growServices() {
	for growths := 0; w.stormy; w.sleep(w.between(50*time.Millisecond, time.Second)) {
		service := oneOf(w.random, w.plan.services...)
		if growths < 4 && !w.changingMap {
			w.grow(service, len(w.layout.Partitions(service))+1+w.random.IntN(2))
			growths++
		}
		carrier := w.someCarrier()
		w.launch(func() { w.misroute(carrier, oneOf(w.random, carrier.Services...)) })
	}
}

func (w *world) grow(service string, partitions int) {
	w.note("growing", service, partitions)
	w.changeMap(&pb.ChangeControl{Change: &pb.ChangeControl_GrowService{
		GrowService: &apiv1.GrowServiceRequest{Service: service, Partitions: uint32(partitions)},
	}})
}

// keepLayouts remembers what a new carrier's token would name. An id has the same in every epoch.
func (w *world) keepLayouts(child ident.Carrier, layouts ident.Layouts) {
	birth := child.Birth
	if earlier, known := w.layouts[birth.Name()]; known && !maps.Equal(earlier, layouts) {
		history.Violate(history.OneLayout, "a carrier of %s got the layouts %v, and an earlier one %v",
			birth, layouts, earlier)
	}
	w.layouts[birth.Name()] = layouts
	for _, service := range slices.Sorted(maps.Keys(layouts)) {
		w.note("spawned in an added partition")
		if w.seat(service, child).Founders != nil {
			history.Violate(history.P3, "%s acts at a partition of %s that empty disks could start anew",
				birth, service)
		}
	}
}

// seat returns the partition that a carrier's token leads to.
func (w *world) seat(service string, carrier ident.Carrier) *topology.Group {
	return w.layout.PartitionIn(w.layouts[carrier.Birth.Name()].Of(service), service, carrier.Home())
}

// misroute sends a call by its slot alone, as if the service had not grown. No fence would follow it there.
func (w *world) misroute(carrier *history.Carrier, service string) {
	right, stale := w.seat(service, carrier.ID), w.layout.Partition(service, carrier.ID.Home())
	if right == stale {
		return
	}
	op := sink.Op{Kind: sink.Commit, Carrier: carrier.ID, Layout: right.Layout, Key: []byte(w.name("stray"))}
	if right.External {
		op.Kind, op.Holder, op.PayloadDigest = sink.Admit, op.Key, make([]byte, 32)
	}
	switch _, err := call(w, stale.ID, &pb.Ops{Data: op.Append(nil)}); {
	case err == nil:
		history.Violate(history.OneLayout, "%s took a call of %s, which acts at %s", stale.Name, carrier.ID, right.Name)
	case errors.Is(err, reason.Invalid):
		w.note("refused a stale route")
	}
}
