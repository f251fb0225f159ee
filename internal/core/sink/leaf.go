package sink

import (
	"slices"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// AmendmentsPerReply keeps the amendments of all a root's partitions within one entry of its shard's log.
const AmendmentsPerReply = 256

// leafSource is what the partition knows about a fenced root at one moment. Any goroutine may read it.
type leafSource struct {
	root                  ident.Root
	manifestDigest        []byte
	fenceIndex, fenceTerm uint64
	rows                  *ledger.Rows
	open                  []*leafv1.OpenPermit
	only                  *pb.Subset
	// sealed is nil for a stop.
	sealed *pb.Sealed
	// For a stop, makeLeaves sets either moved or interim.
	moved   *ledger.Sum
	interim bool
}

func (s *leafSource) summary() ledger.Summary {
	if s.only.GetSeal() || s.interim {
		return s.rows.Summary().Counts(s.only.Covers) // A later leaf will have the digest of these rows.
	}
	if s.sealed != nil {
		return s.rows.Summary().Sealed(s.root, s.sealed.Has)
	}
	if s.only != nil {
		return s.rows.SummaryOf(s.moved, s.only.Covers)
	}
	return s.rows.Summary()
}

func (m *machine) leafSource(id ident.Root) leafSource {
	root, only := m.scopeOf(id)
	fence, rows := m.roots.Get(string(id)), m.ledger.Root(root)
	if only == nil {
		rows.Retire()
	}
	source := leafSource{
		root: id, manifestDigest: fence.ManifestDigest, fenceIndex: fence.FenceIndex, fenceTerm: fence.FenceTerm,
		rows: rows.Rows(), only: only, sealed: fence.Sealed,
	}
	for _, p := range slices.SortedFunc(slices.Values(m.permits.within(root, only)), byAttempt) {
		permit := &leafv1.OpenPermit{Carrier: p.carrier.String(), AttemptId: m.names.AttemptID(p.attempt)}
		source.open = append(source.open, permit)
	}
	return source
}

// unsignedLeaf is no evidence until sign has signed its body.
type unsignedLeaf struct {
	*pb.PartitionLeaf
	body []byte
}

// leaf uses nothing of the machine that changes.
func (m *machine) leaf(source *leafSource) unsignedLeaf {
	group, root, rows := m.names.Group, source.root, source.summary()
	leaf := &leafv1.Leaf{
		ClusterId: m.names.Cluster, Service: group.Service, Partition: group.Name, Layout: uint32(group.Layout),
		FirstSlot: uint32(group.First), LastSlot: uint32(group.Last), Root: root.Name(), Epoch: root.Epoch(),
		ManifestDigest: source.manifestDigest, FenceIndex: source.fenceIndex, FenceTerm: source.fenceTerm,
		Counts: certificate.PackCounts(root, rows.Tallies), RowsDigest: rows.Digest, Open: source.open,
	}
	if only := source.only; only != nil {
		leaf.StopDigest = certificate.StopDigest(viewRoot(only.Root), only.Carriers.All())
	}
	if sealed := source.sealed; sealed != nil {
		leaf.SealedDigest = certificate.SealedDigest(sealed.Through, sealed.Listed)
	}
	for i := range rows.Chains {
		c := &rows.Chains[i]
		leaf.Tallies = append(leaf.Tallies, &leafv1.Tally{
			Carrier: c.Carrier.String(), Digest: c.Digest[:],
			Committed: c.Committed, Unknown: c.Unknown, Abandoned: c.Abandoned,
		})
	}
	for _, g := range rows.Grounds {
		ground := &leafv1.Ground{
			Outcome: g.Outcome.String(), Count: g.Count, Declaration: g.Declaration, SettledBy: g.SettledBy,
		}
		if g.HasNote() {
			ground.Carrier, ground.Note = g.Carrier.String(), g.Note
		}
		leaf.Grounds = append(leaf.Grounds, ground)
	}
	return unsignedLeaf{&pb.PartitionLeaf{
		Root: []byte(root), Partition: uint32(group.ID),
		Open: leaf.Open, Abandoned: carriersWith(ident.Abandoned, &rows, nil),
		Unknown: &pb.UnknownOutcomes{Carriers: carriersWith(ident.Unknown, &rows, nil)}, Interim: source.interim,
	}, certificate.EncodeLeaf(leaf)}
}

// sign signs any number of leaves with one signature. It drops the body of an interim one, which lacks its digest.
func (m *machine) sign(unsigned []unsignedLeaf) []*pb.PartitionLeaf {
	signed, batch := make([]leafv1.SignedLeaf, len(unsigned)), make([]*leafv1.SignedLeaf, 0, len(unsigned))
	for i, leaf := range unsigned {
		if !leaf.Interim {
			signed[i].Body, batch = leaf.body, append(batch, &signed[i])
		}
	}
	m.signer.SignBatch(batch)
	leaves := make([]*pb.PartitionLeaf, len(unsigned))
	for i, leaf := range unsigned {
		if leaves[i] = leaf.PartitionLeaf; !leaf.Interim {
			leaf.Signed, _ = signed[i].MarshalVT() // It only writes to memory.
		}
	}
	return leaves
}

// carriersWith returns the ids of the carriers that have more rows with the outcome than they have amendments.
func carriersWith(outcome ident.Outcome, rows *ledger.Summary, amendments []ledger.Amendment) []string {
	counts := map[ident.Carrier]uint64{}
	add := func(t *certificate.Tally) {
		if n := *t.Of(outcome); n > 0 {
			counts[t.Carrier] += n
		}
	}
	for i := range rows.Chains {
		add(&rows.Chains[i].Tally)
	}
	for i := range rows.Tallies {
		add(&rows.Tallies[i])
	}
	for _, a := range amendments {
		counts[a.Carrier]--
	}
	var ids []string
	for carrier, n := range counts {
		if n > 0 {
			ids = append(ids, carrier.String())
		}
	}
	slices.Sort(ids)
	return ids
}

// amendments signs the next amendments under a root. The reply has none if the asker has them all.
func (m *machine) amendments(request *pb.GetAmendments, rows ledger.Summary) *pb.PartitionAmendments {
	root, group := ident.Root(request.Root), m.names.Group
	out := &pb.PartitionAmendments{Partition: uint32(group.ID), Through: request.After}
	if request.After >= uint64(len(rows.Amendments)) {
		return out
	}
	out.Through = min(request.After+AmendmentsPerReply, uint64(len(rows.Amendments)))
	body := &leafv1.Amendments{
		ClusterId: m.names.Cluster, Partition: group.Name, Root: root.Name(), Epoch: root.Epoch(),
	}
	for _, a := range rows.Amendments[request.After:out.Through] {
		body.Amendments = append(body.Amendments, &leafv1.Amendment{
			Sequence: a.Sequence, Carrier: a.Carrier.String(), AttemptId: m.names.AttemptID(a.Attempt),
			Outcome: a.Outcome.String(), AmendedBy: a.AmendedBy, Note: a.Note, TimeMs: a.TimeMs,
		})
	}
	out.Signed = m.signer.SignAmendments(body)
	out.Unknown = &pb.UnknownOutcomes{Carriers: carriersWith(ident.Unknown, &rows, rows.Amendments[:out.Through])}
	return out
}

// takeGetAmendments first confirms the leadership, since a new leader may not have applied a stop's fence yet.
func (r *role) takeGetAmendments(request *pb.GetAmendments, answer replica.Answer[*pb.PartitionAmendments]) {
	r.leader.Read(func() {
		root, only := r.scopeOf(ident.Root(request.Root))
		readRows(r, root, answer, func() bool { return r.archivist.amendments(request, answer) },
			func(rows *ledger.Rows) *pb.PartitionAmendments {
				return r.amendments(request, rows.Summary().Counts(only.Covers))
			})
	})
}
