package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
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
	point *archive.Point
	// refused says that an export got UNAVAILABLE, from a partition of which the restore lists a batch as missing.
	refused bool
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

// findPoint does what a restore does before it claims the archive.
func findPoint(from *objects, pinned *certificate.Trust, older bool) (*archive.Point, error) {
	return archive.Points{Store: from, Generation: 1}.Find(pinned, older, func(p *archive.Point) error {
		for _, g := range p.Layout.Groups[1:] {
			if err := p.Past(g.ID, 0).Check(func(archive.Note) error { return nil }); err != nil {
				return err
			}
		}
		return nil
	})
}

func lacksOlderRows(p *archive.Point) bool {
	return slices.ContainsFunc(p.Layout.Groups, func(g *topology.Group) bool { return p.HasOlderRows(g) != nil })
}

func (w *world) restoreFrom(point *archive.Point) *successor {
	next := proto.CloneOf(point.Map)
	next.ClusterId, next.Generation, next.Restored = nextClusterID, 2, []*apiv1.Restored{point.Restored()}
	s := &successor{
		reader: reader{w.node(w.layout.Groups[0].Members[0]).process}, layout: mapOf(&pb.ControlState{Map: next}),
		roles: map[topology.GroupID]replica.Role{}, stores: map[topology.GroupID]store.DB{}, point: point,
	}
	// It writes to a copy of the archive.
	open := w.machinesWith(&archive.Config{
		Store: point.Store, After: timeout, Signers: w.signers, Go: func(job func()) { job() }, Stop: must,
		Trust: &certificate.Trust{Cluster: nextClusterID, Keys: w.trust.Keys, Earlier: point.Keys},
	})
	for _, g := range s.layout.Groups[1:] {
		past := point.Past(g.ID, 2)
		if past.First > 1 {
			w.note("restored from a sweep")
		}
		db, err := store.NewMemory().Open("state")
		must(err)
		if g.Kind == topology.KindSink {
			err = sink.Restore(db, s.layout, past)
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

// lossesPerRun is how many times a run's cluster is lost before the end of its storm.
const lossesPerRun = 8

// checkRestores loses the cluster at the end, and after changes of the store from all over the storm. Nothing else
// changes what a restore gets, so any step of the run is one of those. Its trust file is from before the storm.
func (w *world) checkRestores(ledger []*apiv1.Receipt) {
	changes, pinned := w.objects.changes, w.keysUpTo(0, false)
	point, err := findPoint(w.objects.after(len(changes)), pinned, false)
	if err != nil {
		history.Violate(history.Progress, "the archive has caught up, and cannot be restored: %v", err)
	}
	w.checkRestore(point, ledger, true)
	stormy := slices.IndexFunc(changes, func(c change) bool { return c.at > w.plan.storm+2*time.Second })
	for i := 0; i < lossesPerRun && stormy > 0; i++ {
		count := 1 + w.random.IntN(stormy)
		from := w.objects.after(count)
		spoilt := slices.ContainsFunc(changes[:count], func(c change) bool {
			return c.data == nil || c.garbled && strings.Contains(c.name, archive.PointsFolder)
		})
		switch point, err := findPoint(from, pinned, spoilt); {
		case err == nil && !spoilt && lacksOlderRows(point):
			history.Violate(history.P3, "the store has lost nothing, and after %d changes it lacks older rows", count)
		case err == nil:
			w.checkRestore(point, ledger, false)
		case errors.Is(err, archive.ErrNoPoint) || spoilt:
			w.note("restore: refused")
		default:
			history.Violate(history.P3, "the store has lost nothing, and after %d changes %v", count, err)
		}
	}
}

// checkRestore holds a new generation against what clients saw of the last. If the archive was whole, it has all of it.
func (w *world) checkRestore(point *archive.Point, ledger []*apiv1.Receipt, whole bool) {
	s := w.restoreFrom(point)
	var restored []*apiv1.Receipt
	for _, root := range w.history.Cuts() {
		detail, err := ask(s, w.shard(root.ID), inspection(root))
		if reason.Of(err) == reason.NotFound && !whole {
			continue
		} else if err != nil {
			history.Violate(history.P4, "%s is not in the restored cluster: %v", root, err)
		}
		w.checkRestoredCertificate(root, detail, whole)
		if rows := w.checkRestoredRows(s, root.Behind(), detail, whole); root == root.Behind() {
			restored = append(restored, rows...)
		}
	}
	restored = w.checkLostPermits(ledger, restored, whole)
	had := map[string]*apiv1.Receipt{}
	for _, row := range ledger {
		had[row.Id] = row
	}
	for _, row := range restored {
		if !proto.Equal(had[row.Id], row) {
			history.Violate(history.P3, "the restored cluster has a row that the lost one had not, or twice: %v", row)
		}
		delete(had, row.Id)
	}
	if whole && len(had) > 0 {
		history.Violate(history.P3, "the restored cluster has %d of %d rows", len(restored), len(ledger))
	}
	// An effect is whole: the state counts just the payments that have a row.
	for _, g := range s.layout.Partitions(payments) {
		var committed []*apiv1.Receipt
		s.refused = false
		for _, root := range w.history.Roots {
			committed = append(committed, s.export(root, g, clusterID, 1)...)
		}
		committed = slices.DeleteFunc(committed, func(row *apiv1.Receipt) bool { return row.Outcome != "committed" })
		value, _ := s.stores[g.ID].Get([]byte("scount"))
		count, _ := binary.Uvarint(value)
		if int(count) < len(committed) || !s.refused && int(count) > len(committed) {
			history.Violate(history.P3, "the restored state of %s counts %d of %d effects",
				g.Name, count, len(committed))
		}
	}
}

// checkLostPermits returns the restored rows without those that stand for open permits. Each of those must be an
// attempt that has no other row. The ledger is from after every permit had closed, so a whole archive has none.
func (w *world) checkLostPermits(ledger, restored []*apiv1.Receipt, whole bool) []*apiv1.Receipt {
	isPermit := func(row *apiv1.Receipt) bool { return row.SettledBy == "restore" }
	rows := map[string]int{}
	for _, row := range restored {
		rows[row.AttemptId]++
	}
	for _, row := range restored {
		if !isPermit(row) {
			continue
		}
		w.note("restored: an open permit")
		differs := func(later *apiv1.Receipt) bool {
			return later.AttemptId == row.AttemptId && (later.Carrier != row.Carrier || later.Key != row.Key)
		}
		if whole || row.Outcome != "abandoned" || rows[row.AttemptId] != 1 || slices.ContainsFunc(ledger, differs) {
			history.Violate(history.P3, "the restored cluster has a permit that was not open: %v", row)
		}
	}
	return slices.DeleteFunc(restored, isPermit)
}

// checkRestoredRows requires the root's partitions, and every row that its certificate counts or a word of the lack.
func (w *world) checkRestoredRows(
	s *successor, root *history.Root, detail *pb.RootDetail, whole bool,
) (rows []*apiv1.Receipt) {
	for _, service := range detail.Root.Services {
		if s.layout.PartitionIn(ident.Layouts(detail.Layouts).Of(service), service, root.ID.Slot()) == nil {
			history.Violate(history.P4, "the restored cluster has %s, and not its partition of %s", root, service)
		}
	}
	found, err := authority.FindRows(detail, s.layout,
		func(g *topology.Group, r *pb.FindRows) (*pb.ArchivedRows, error) { return ask(s, g.ID, r) })
	if err != nil || len(found.Partitions) != len(detail.Partitions) || whole && len(found.Missing) > 0 {
		history.Violate(history.P3, "the restored rows of %s are %+v (%v)", root, found, err)
	}
	cluster, generation := authority.RowsOf(detail, nextClusterID)
	s.refused = false
	for _, partition := range found.Partitions {
		rows = append(rows, s.export(root, s.layout.Group(topology.GroupID(partition)), cluster, generation)...)
	}
	if s.refused {
		w.note("restored: an export that needs a listed batch")
	}
	if detail.Loss != nil || s.refused {
		return rows
	}
	issued, _, err := authority.Certifier{}.Render(detail, authority.NewestRevision(detail))
	must(err)
	verified, err := certificate.Verify([]byte(issued.Envelope), w.trust)
	must(err)
	check, err := certificate.NewLedgerCheck(verified)
	for i := 0; err == nil && i < len(rows); i++ {
		err = check.Add(certificate.RowOf(rows[i]))
	}
	if err == nil {
		_, err = check.Finish()
	}
	if err != nil && len(found.Missing) == 0 {
		history.Violate(history.P3, "the restored ledger of %s is not its certificate's, and nothing says so: %v",
			root, err)
	} else if err != nil {
		w.note("restored: rows that are said to be missing")
	}
	return rows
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

func (s *successor) export(
	root *history.Root, g *topology.Group, cluster string, generation uint32,
) (rows []*apiv1.Receipt) {
	for after, more := uint64(0), true; more; more = after != 0 {
		request := &pb.ListAcceptances{Root: []byte(root.ID), After: after, Rows: 3, Generation: generation}
		page, err := ask(s, g.ID, request)
		if reason.Of(err) == reason.Unavailable && s.point.HasOlderRows(g) != nil {
			s.refused = true
			break
		} else if err != nil {
			history.Violate(history.P3, "the restored cluster cannot export %s: %v", root, err)
		}
		receipts, err := sink.Names{Cluster: cluster, Group: g}.Unpack(root.ID, page)
		must(err)
		rows, after = append(rows, receipts...), page.Next
	}
	return rows
}
