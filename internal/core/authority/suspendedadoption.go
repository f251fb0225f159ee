package authority

import (
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A suspended root still adopts the steps of its carriers, which may reach partitions that have not heard of the
// suspension. The step's grant travels in another shard's feed, so the adoption is answered only once they have.

const suspensionPoll = 5 * time.Millisecond

// extendSuspension comes before the root lists the step.
func (m *machine) extendSuspension(root ident.Root, record *pb.RootRecord, step *pb.Adoption) {
	if !isSuspended(record) {
		return
	}
	_, told := m.extent(root, record)
	untold := slices.DeleteFunc(m.adoptedPartitions(step), func(p uint32) bool { return slices.Contains(told, p) })
	suspension := &pb.SuspensionStep{Root: []byte(root), Step: record.Suspension.Step}
	m.feeds.enqueue(untold, &pb.FeedItem{Suspension: suspension})
}

// awaitSuspension passes on an adoption's results. It also waits if a revoke has overtaken the suspension.
func (r *rebinder) awaitSuspension(a *pb.Adopt, errs []error, done func(errs []error)) {
	if r.peek(viewRoot(a.Root)).GetSuspension().GetStep()%2 == 0 {
		done(errs)
		return
	}
	lengths := map[*link]uint64{}
	for i, adoption := range a.Carriers {
		if errs[i] == nil && isStepSpec(adoption.Spec) {
			for _, partition := range r.adoptedPartitions(adoption) {
				l := r.links.to(partition)
				lengths[l] = l.feed.length()
			}
		}
	}
	until := r.leader.Now() + callTimeout/2
	var look func()
	look = func() {
		maps.DeleteFunc(lengths, func(l *link, length uint64) bool { return l.applied >= length })
		switch {
		case len(lengths) == 0:
			done(errs)
		case r.leader.Now() < until:
			r.after(suspensionPoll, look)
		default:
			done(slices.Repeat([]error{reason.Unavailable.Errorf(
				"a step's partition has not heard that %s is suspended; try again", ident.Root(a.Root))}, len(errs)))
		}
	}
	look()
}
