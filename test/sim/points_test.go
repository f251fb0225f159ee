//go:build !race

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestRestorePointScripts(t *testing.T) {
	t.Parallel()
	plan := func(s script) plan {
		p := s.plan()
		p.archive = archivePlan{after: 8 * time.Second, sweepBatches: 3}
		return p
	}
	runScriptsOn(t, plan, []script{
		{"roots are certified while a shard uploads slowly", three, certifiedWhileGathering(topology.KindAuthority)},
		{"roots are certified while a partition uploads slowly", three, certifiedWhileGathering(topology.KindSink)},
		{"a partition goes down before it has uploaded certified rows", three, partitionIsBehind},
		{"the store loses its last seconds", three, storeLosesItsLastSeconds},
		{"a leader with a new key misreads a batch that a point names", three, newKeyMeetsABadRead},
		{"an idle group sweeps", three, idleGroupSweeps},
		{"the store vanishes after a point could not be written", three, storeVanishes},
	})
}

// checkEveryPoint loses the cluster right after each point from that change of the store on.
func (w *world) checkEveryPoint(from int) {
	changes, ledger := w.objects.changes, w.exportLedger()
	for i := from; i < len(changes); i++ {
		if changes[i].data == nil || !strings.Contains(changes[i].name, archive.PointsFolder) {
			continue
		}
		point, err := findPoint(w.objects.after(i+1), w.trust, false)
		if err != nil {
			history.Violate(history.P3, "%s cannot be restored: %v", changes[i].name, err)
		}
		w.checkRestore(point, ledger, false)
	}
}

func (w *world) certifySoon(root *history.Root) {
	w.persist(root, func() bool { return w.cut(root, 200) && root.Ended() && w.certify(root) })
}

// A slow group leaves time for a whole root between the steps of a point.
func certifiedWhileGathering(slowKind string) func(*world) {
	return func(w *world) {
		w.awaitPoint()
		slow := w.layout.Shards[0]
		if slowKind == topology.KindSink {
			slow = w.paymentService()
		}
		w.objects.slow = "/" + slow.Name + "/"
		for range 40 {
			root, _ := w.agent()
			w.certifySoon(root)
			w.sleep(250 * ms)
		}
		w.objects.slow = ""
		w.checkEveryPoint(0)
	}
}

func partitionIsBehind(w *world) {
	w.awaitPoint()
	g := w.paymentService()
	w.objects.refused = "/" + g.Name + "/"
	root, _ := w.agent()
	w.certifySoon(root)
	members := slices.DeleteFunc(slices.Clone(g.Members), func(id topology.NodeID) bool {
		return slices.Contains(w.layout.Groups[0].Members, id)
	})
	for _, id := range members {
		w.node(id).crash(false)
	}
	w.sleep(16 * time.Second)
	health := insist(w, topology.Control, &pb.GetGauges{}).RestorePoint
	if health.AgeMs > 10_000 || !slices.Contains(health.Stale, g.Name) {
		history.Violate(history.Progress, "with %s down, the newest restore point is %v", g.Name, health)
	}
	w.objects.refused = ""
	for _, id := range members {
		w.node(id).start()
	}
	w.checkEveryPoint(0)
	if w.counts["restored: rows that are said to be missing"] == 0 {
		history.Violate(history.P3, "no point has had the certificate of %s without its rows", root)
	}
}

// It loses a certificate's pack too, which the shard can still make again.
func storeLosesItsLastSeconds(w *world) {
	w.awaitPoint()
	before := len(w.objects.changes)
	live, _ := w.agent()
	ended, _ := w.agent()
	w.certifySoon(ended)
	w.sleep(3 * time.Second)
	for _, c := range w.objects.changes[before:] {
		w.objects.set(c.name, nil, false)
	}
	w.awaitPoint()
	point, err := findPoint(w.objects.after(len(w.objects.changes)), w.trust, false)
	if err != nil {
		history.Violate(history.P3, "the archive has not been mended: %v", err)
	}
	s := w.restoreFrom(point)
	for _, root := range []*history.Root{live, ended} {
		detail, err := ask(s, w.shard(root.ID), inspection(root))
		if err != nil || (detail.Loss == nil) != (root == ended) ||
			len(w.checkRestoredRows(s, root, detail, true)) == 0 {
			history.Violate(history.P3, "the mended archive lacks %s or its rows: %v", root, err)
		}
	}
}

// A directory that is not mounted takes no write, gives no listing, and has no object.
func storeVanishes(w *world) {
	w.awaitPoint()
	claimsAPoint := func() bool {
		w.sleep(16 * time.Second)
		return insist(w, topology.Control, &pb.GetGauges{}).RestorePoint.Number != 0
	}
	w.objects.refused, w.objects.unlisted = "/", true
	if !claimsAPoint() {
		history.Violate(history.Progress, "a point that the store still has is not counted")
	}
	mounted := w.objects.data
	w.objects.data = map[string][]byte{}
	if claimsAPoint() {
		history.Violate(history.P3, "a point that the store has lost is said to be whole")
	}
	w.objects.data, w.objects.refused, w.objects.unlisted = mounted, "", false
	w.awaitPoint()
}

// If it took the batch for damaged and replaced it, the point would lack the key.
func newKeyMeetsABadRead(w *world) {
	w.awaitPoint()
	w.agent()
	w.persist("a point with the payment", func() bool {
		point, err := archive.Points{Store: w.objects, Generation: 1}.Find(nil, false,
			func(*archive.Point) error { return nil })
		return err == nil && point.Position(w.paymentService().ID).Last.RowsBytes > 0
	})
	w.node(6).crash(false)
	w.addedKeys, w.usedKey = 1, 1
	w.stormy, w.objects.fault, w.objects.chance, w.objects.faultyUntil = true, "damaged", 0.6, forever
	for _, id := range w.paymentService().Members {
		w.node(id).crash(false)
		w.node(id).start()
	}
	w.sleep(5 * time.Second)
	w.stormy = false
	if _, err := findPoint(w.objects.after(len(w.objects.changes)), w.trust, false); err != nil {
		history.Violate(history.P3, "the store has lost nothing, and %v", err)
	}
	w.node(6).start()
}

func idleGroupSweeps(w *world) {
	w.agent()
	w.sleep(90 * time.Second)
	point, err := findPoint(w.objects.after(len(w.objects.changes)), w.trust, false)
	must(err)
	for _, at := range point.Positions {
		if at.Last.Number < 12 || at.Last.Number-at.Last.RestoreFrom > 8 {
			history.Violate(history.Progress, "a restore of an idle group would read the batches of %v", at.Last)
		}
	}
}
