package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A stop begins at the carrier's home shard, which records an order for the carrier's other roots. That shard's leader
// passes the order on until each of them has made its stop, so no stop depends on its caller.

const stopOrderPause = 250 * time.Millisecond

// stopOrders passes on the orders for carriers whose home is this shard.
type stopOrders struct {
	*loop
	records
	// passing has the carriers whose orders are on their way.
	passing map[ident.Carrier]bool
}

// resume passes on the orders that earlier leaders may have left unfinished.
func (r *stopOrders) resume(ordered *store.Table[[]byte]) {
	ordered.Scan("", func(key string, _ []byte) bool {
		carrier := ident.CarrierFromKey([]byte(key))
		r.after(0, func() { r.passOn(carrier) })
		return true
	})
}

// passOn has each of the carrier's holders stop it, if a stop has named it. It gets no other holder from then on.
func (r *stopOrders) passOn(carrier ident.Carrier) {
	h := holdingOf(r.peek(carrier.Birth), carrier.Ordinal)
	if h.GetStopOrder() == nil || r.passing[carrier] {
		return
	}
	r.passing[carrier] = true
	var all waitGroup
	for _, holder := range h.Holders {
		r.insist(&pb.StopCarrier{Root: holder, Carrier: carrier.Key(), Order: h.StopOrder}, all.add())
	}
	all.then(func() { delete(r.passing, carrier) })
}

func (r *stopOrders) insist(request *pb.StopCarrier, done func()) {
	shard := r.leader.Map().Shard(viewRoot(request.Root).Slot())
	replica.Call(r.leader, shard.ID, request, replica.CallOptions{Timeout: callTimeout},
		func(_ *pb.StopState, err error) {
			if err == nil {
				done()
			} else {
				r.after(stopOrderPause, func() { r.insist(request, done) })
			}
		})
}

// isAboutToStop reports that the holder has been ordered to stop the carrier, or an ancestor whose stop has taken it
// under their common birth root.
func (m *machine) isAboutToStop(holder []byte, carrier ident.Carrier) bool {
	birth := m.peek(carrier.Birth)
	if holdingOf(birth, carrier.Ordinal).GetStopOrder() != nil {
		return true
	}
	return m.version >= topology.SeventhVersion && birth.Stopped.Has(carrier) &&
		slices.ContainsFunc(birth.Stops, func(stop *pb.StopRef) bool {
			if stop.Seal || !stop.Carriers.Has(carrier) || !m.isPending(stop) {
				return false
			}
			named := m.peek(viewRoot(stop.Id)).Stop.Named()
			h := holdingOf(birth, named.Ordinal)
			return named.Birth == carrier.Birth && h.GetStopOrder() != nil && holds(h, holder)
		})
}
