package sim

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

const nextClusterID = "00000000000000bb"

// successor is the next generation: one machine for each group, which only answers reads.
type successor struct {
	reader
	layout *topology.Map
	roles  map[topology.GroupID]replica.Role
	stores map[topology.GroupID]store.DB
}

func (s *successor) Map() *topology.Map { return s.layout }

// Now stands still, so that nothing is ever due or late.
func (*successor) Now() replica.Instant { return 0 }

func ask[R proto.Message](s *successor, to topology.GroupID, request replica.Request[R]) (answer R, err error) {
	s.roles[to].Request(request, func(reply proto.Message, failure error) { answer, _ = reply.(R); err = failure })
	s.roles[to].Step()
	return answer, err
}

// restoreFrom returns nil if the archive is not yet one that a cluster can be restored from.
func (w *world) restoreFrom(from *objects) *successor {
	next := proto.CloneOf(w.layout.Proto)
	next.ClusterId, next.Generation = nextClusterID, 2
	s := &successor{
		reader: reader{w.node(w.layout.Groups[0].Members[0]).process}, layout: mapOf(&pb.ControlState{Map: next}),
		roles: map[topology.GroupID]replica.Role{}, stores: map[topology.GroupID]store.DB{},
	}
	// It writes to a copy of the archive.
	config := &archive.Config{
		Store: from, After: timeout, Signers: w.signers, Trust: w.trust, Go: func(job func()) { job() }, Stop: must,
	}
	open := w.machinesWith(config)
	for _, g := range s.layout.Groups[1:] {
		past := &archive.Past{
			Folder: archive.Folder{Store: from, Generation: 1, Group: g.Name}, Trust: w.trust,
			Signer: archive.SignerOf(g),
			Loss:   &pb.Loss{Cluster: clusterID, Generation: 1, KnownUntilMs: 1}, RestoredMs: 2,
		}
		last, err := past.Newest(w.trust, past.Signer)
		must(err)
		if last.GetRestoreFrom() == 0 {
			return nil
		}
		past.First, past.Last = last.RestoreFrom, last.Number
		if past.First > 1 {
			w.note("restored from a sweep")
		}
		db, err := store.NewMemory().Open("state")
		must(err)
		if g.Kind == topology.KindSink {
			err = sink.Restore(db, past, 2)
		} else {
			err = authority.Restore(db, s.layout, g, past, certificate.Authority)
		}
		if err != nil {
			history.Violate(history.P3, "%s cannot be restored: %v", g.Name, err)
		}
		s.stores[g.ID], s.roles[g.ID] = db, open[g.Kind](g, db).Lead(s)
	}
	return s
}

// checkRestore holds a new generation against what clients saw of the last. If the archive was whole, it has all of it.
func (w *world) checkRestore(from *objects, ledger []*apiv1.Receipt, whole bool) {
	s := w.restoreFrom(from)
	if s == nil {
		if whole {
			history.Violate(history.Progress, "the archive has caught up, and cannot be restored")
		}
		return
	}
	var restored []*apiv1.Receipt
	for _, root := range w.history.Roots {
		detail, err := ask(s, w.shard(root.ID), inspection(root))
		if reason.Of(err) == reason.NotFound && !whole {
			continue
		} else if err != nil {
			history.Violate(history.P4, "%s is not in the restored cluster: %v", root, err)
		}
		w.checkRestoredCertificate(root, detail, whole)
		restored = append(restored, s.export(root, detail)...)
	}
	for _, row := range restored {
		if !slices.ContainsFunc(ledger, func(had *apiv1.Receipt) bool { return proto.Equal(had, row) }) {
			history.Violate(history.P3, "the restored cluster has a row that the lost one had not: %v", row)
		}
	}
	// Only the rows of a root that had not left by then, and that are older than the stream, may be missing.
	if whole && w.plan.archive.from == 0 && len(restored) != len(ledger) {
		history.Violate(history.P3, "the restored cluster has %d of %d rows", len(restored), len(ledger))
	}
	for _, g := range w.layout.Partitions(payments) {
		committed := slices.DeleteFunc(slices.Clone(ledger), func(row *apiv1.Receipt) bool {
			return row.Outcome != "committed" || len(row.Id) <= len(g.Name) || row.Id[:len(g.Name)+1] != g.Name+"-"
		})
		value, _ := s.stores[g.ID].Get([]byte("scount"))
		if count, _ := binary.Uvarint(value); int(count) > len(committed) || whole && int(count) != len(committed) {
			history.Violate(history.P3, "the restored state of %s counts %d of %d effects",
				g.Name, count, len(committed))
		}
	}
}

func (w *world) checkRestoredCertificate(root *history.Root, detail *pb.RootDetail, whole bool) {
	certifier := authority.Certifier{Cluster: nextClusterID, Signers: w.signers, Active: certificate.Authority}
	issued, _, err := certifier.Render(detail, 0)
	if err != nil {
		history.Violate(history.P4, "the restored cluster has no certificate of %s: %v", root, err)
	}
	if detail.Loss == nil {
		w.note("restored: a certificate")
		w.history.Certificate(root)(issued.Envelope)
		return
	}
	w.note("restored: a lost root")
	c, err := certificate.Verify([]byte(issued.Envelope),
		&certificate.Trust{Version: certificate.TrustVersion, Cluster: nextClusterID, Keys: w.trust.Keys})
	if whole || err != nil || c.Incomplete == nil || !c.Forced || c.Counts.Indeterminate != len(c.Carriers) ||
		!detail.Root.Revocation.Forced {
		history.Violate(history.P4, "the lost root %s has the certificate %+v (%v)", root, c, err)
	}
	for _, carrier := range c.Carriers {
		same := func(had certificate.Carrier) bool { return had.ID == carrier.ID && had.Name == carrier.Name }
		if !slices.ContainsFunc(root.FinalCarriers(), same) {
			history.Violate(history.P4, "the restored manifest of %s has %+v, which the lost one had not",
				root, carrier)
		}
	}
}

func (s *successor) export(root *history.Root, detail *pb.RootDetail) (rows []*apiv1.Receipt) {
	cluster, generation := authority.RowsOf(detail, nextClusterID)
	for _, partition := range detail.Partitions {
		g := s.layout.Group(topology.GroupID(partition))
		for after, more := uint64(0), true; more; more = after != 0 {
			request := &pb.ListAcceptances{Root: []byte(root.ID), After: after, Rows: 3, Generation: generation}
			page, err := ask(s, g.ID, request)
			if err != nil {
				history.Violate(history.P3, "the restored cluster cannot export %s: %v", root, err)
			}
			receipts, err := sink.Names{Cluster: cluster, Group: g}.Unpack(root.ID, page)
			must(err)
			rows, after = append(rows, receipts...), page.Next
		}
	}
	return rows
}
