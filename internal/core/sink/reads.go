package sink

import (
	"cmp"
	"time"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A holder shows that it is alive by checking its permit.
const (
	// OverdueAfter is the silence after which a permit raises an alarm and resolvers take it.
	OverdueAfter = 10 * time.Second
	// contestedAfter is the silence after which resolvers take a permit whose key is being retried.
	contestedAfter = time.Second
)

// age is by the wall clock, since the permit may be from another leader. It
// only ever decides when to raise an alarm or ask a resolver.
func (p *permit) age(now time.Time) time.Duration {
	return max(now.Sub(time.UnixMilli(p.timeMs)), 0)
}

// silence goes by the wall clock, which spans leaders. That may have been ahead, so it is at least
// what this node has itself seen.
func (r *role) silence(p *permit, now time.Time) time.Duration {
	p.seenAt = cmp.Or(p.seenAt, r.leader.Now())
	seen := r.leader.Now() - max(p.heardAt, p.seenAt, r.since)
	return max(now.Sub(time.UnixMilli(max(p.timeMs, p.checkedMs))), seen)
}

func (r *role) gauges() *pb.Gauges {
	age, current := r.view.age(r.leader.Now())
	g := &pb.Gauges{
		ViewCurrent: current, ViewAgeMs: uint64(age.Milliseconds()), OpenPermits: uint64(len(r.permits.byEffect)),
		LedgerRows: r.ledger.Rows(),
	}
	now := r.leader.WallTime()
	for _, p := range r.permits.byEffect {
		g.OldestPermitMs = max(g.OldestPermitMs, uint64(p.age(now).Milliseconds()))
		if r.silence(p, now) >= OverdueAfter {
			g.OverduePermits++
		}
	}
	return g
}
