package sim

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

// FirstStoppingSeed and the seeds after it stop and finish carriers. They have all that the seeds with steps have.
const FirstStoppingSeed = 5_000_000_000

func (w *world) rootOf(key []byte) *history.Root {
	roots := w.history.Roots
	return roots[slices.IndexFunc(roots, func(root *history.Root) bool { return string(root.ID) == string(key) })]
}

// stopUnder returns nil if the root's shard did not answer.
func (w *world) stopUnder(root *history.Root, c *history.Carrier) (cut *history.Root, otherRoots [][]byte) {
	named := w.history.Stop(c)
	request := &pb.StopCarrier{
		Root: []byte(root.ID), Carrier: c.ID.Key(), Order: &pb.StopOrder{Actor: "operator", Reason: "simulated"},
		WaitMs: oneOf[uint32](w.random, 0, 20, 500),
	}
	reply, err := call(w, w.shard(root.ID), request)
	if errors.Is(err, reason.Revoked) {
		w.note("stop: sealed already")
		return w.sealOf(c), nil
	}
	if expect(err, request); err != nil {
		return nil, nil
	}
	if root.ID == c.ID.Birth {
		named(reply.OtherRoots)
	}
	if reply.Revocation.Stop != nil {
		w.note("stop: " + reply.Revocation.State)
	}
	return w.history.Stopped(c, root, reply.Revocation), reply.OtherRoots
}

// stopSome does as the Authority API does, which may die before it has asked the carrier's other roots.
func (w *world) stopSome(c *history.Carrier) {
	var cut *history.Root
	var others [][]byte
	w.retry(func() bool {
		cut, others = w.stopUnder(c.Roots()[0], c)
		return cut != nil
	})
	for _, key := range others {
		if w.chance(0.7) {
			other, _ := w.stopUnder(w.rootOf(key), c)
			cut = cmp.Or(other, cut)
		}
	}
	if cut != nil {
		w.retry(func() bool {
			w.certify(cut)
			return w.watch(cut)
		})
		w.certify(cut)
	}
}

func (w *world) finishSome(c *history.Carrier) {
	confirmed := w.history.Finish(c)
	for roots := [][]byte{[]byte(c.ID.Birth)}; len(roots) > 0; {
		request := &pb.FinishCarrier{Root: roots[0], Carrier: c.ID.Key()}
		others, err := call(w, w.shard(ident.Root(roots[0])), request)
		if expect(err, request); err != nil {
			return
		}
		roots = slices.Concat(roots[1:], others.Roots)
	}
	w.note("finished")
	confirmed()
}

// raceStops does everything to a carrier and its descendants within a few round trips.
func (w *world) raceStops() {
	top, to := w.someCarrier(), w.someRoot()
	member := func() *history.Carrier {
		c := top
		for len(c.Children()) > 0 && w.chance(0.6) {
			c = c.Child(oneOf(w.random, c.Children()...))
		}
		return c
	}
	for range 2 {
		w.spawnSome(member())
		if w.chance(0.5) {
			w.rebindSome(member(), to)
		}
	}
	moves := mix{
		{"effect", 8, func() { w.useSome(member()) }},
		{"spawn", 4, func() { w.spawnSome(member()) }},
		{"rebind", 3, func() { w.rebindSome(member(), oneOf(w.random, to, w.someRoot())) }},
		{"stop", 3, func() { w.stopSome(member()) }},
		{"finish", 2, func() { w.finishSome(member()) }},
		{"revoke", 1, func() { w.revokeSome(oneOf(w.random, member().Roots()...)) }},
	}
	w.inQuickSuccession(moves)
	w.inQuickSuccession(moves)
}

// findStops tells the history of the stops whose answers were lost, or that one shard asked of another,
// and of the seals.
func (w *world) findStops() {
	if !w.plan.stops {
		return
	}
	each(w, w.history.Roots, func(root *history.Root) {
		find := func(id ident.Root) *history.Root {
			request := &pb.Await{Roots: []*apiv1.RootEpoch{{Root: id.Name(), Epoch: id.Epoch()}}}
			stop := w.history.HeardOf(insist(w, w.shard(id), request).Revocations[0])
			w.persist(stop, func() bool { return stop.Ended() || w.watch(stop) })
			return stop
		}
		detail := insist(w, w.shard(root.ID), &pb.Inspect{Root: reference(root)})
		for _, ref := range detail.Stops {
			find(ident.Root(ref.Id))
		}
		for detail.LastSeal != nil {
			detail = insist(w, w.shard(root.ID), &pb.Inspect{Root: reference(find(ident.Root(detail.LastSeal.Id)))})
		}
	})
}
