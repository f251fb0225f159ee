package sink

import (
	"time"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A holder shows that it is alive by checking its permit.
const (
	// OverdueAfter is the silence after which a permit raises an alarm and resolvers take it.
	OverdueAfter = 10 * time.Second
	// contestedAfter is the silence after which resolvers take a permit whose key is being retried.
	contestedAfter = time.Second
)

// leaf signs what the partition knows about a fenced root.
func (m *machine) leaf(root ident.Root) *pb.PartitionLeaf {
	group, fence := m.names.Group, m.roots.Get(string(root))
	leaf := &leafv1.Leaf{
		ClusterId: m.names.Cluster, Service: group.Service, Partition: group.Name, FirstSlot: uint32(group.First), LastSlot: uint32(group.Last),
		Root: root.Name(), Epoch: root.Epoch(), ManifestDigest: fence.ManifestDigest, FenceIndex: fence.FenceIndex, FenceTerm: fence.FenceTerm,
	}
	out := &pb.PartitionLeaf{Root: []byte(root), Partition: uint32(group.ID), Unknown: &pb.UnknownOutcomes{}}
	tallies := m.ledger.Book(root).Tallies()
	for i := range tallies {
		t := &tallies[i]
		id := t.Carrier.String()
		leaf.Tallies = append(leaf.Tallies, &leafv1.Tally{Carrier: id, Committed: t.Committed, Unknown: t.Unknown, Abandoned: t.Abandoned, Digest: t.Digest[:]})
		if t.Unknown > 0 {
			out.Unknown.Carriers = append(out.Unknown.Carriers, id)
		}
		if t.Abandoned > 0 {
			out.Abandoned = append(out.Abandoned, id)
		}
	}
	for _, p := range m.permits.ofRoot(root) {
		leaf.Open = append(leaf.Open, &leafv1.OpenPermit{Carrier: p.admit.Carrier.String(), AttemptId: m.names.AttemptID(p.attempt)})
	}
	out.Open, out.Signed = leaf.Open, m.signer.SignLeaf(leaf)
	return out
}

// age is by the wall clock, since the permit may be from another leader. It
// only ever decides when to raise an alarm or ask a resolver.
func (p *permit) age(now time.Time) time.Duration {
	return max(now.Sub(time.UnixMilli(p.timeMs)), 0)
}

func (p *permit) silence(now time.Time) time.Duration {
	return now.Sub(time.UnixMilli(max(p.timeMs, p.checkedMs)))
}

func (r *role) gauges() *pb.Gauges {
	age, current := r.view.age(r.leader.Now())
	g := &pb.Gauges{ViewCurrent: current, ViewAgeMs: uint64(age.Milliseconds()), OpenPermits: uint64(len(r.permits.byEffect)), LedgerRows: r.ledger.Rows()}
	now := r.leader.WallTime()
	for _, p := range r.permits.byEffect {
		g.OldestPermitMs = max(g.OldestPermitMs, uint64(p.age(now).Milliseconds()))
		if p.silence(now) >= OverdueAfter {
			g.OverduePermits++
		}
	}
	return g
}
