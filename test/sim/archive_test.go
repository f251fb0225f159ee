//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestSeedsWithAnArchive(t *testing.T) {
	runSeeds(t, FirstArchivingSeed, 100, map[string]int{
		"certificate from the archive": 1000, "payments: UNAVAILABLE": 100, "amended": 10,
		"rebind: ok": 100, "spawned under another root": 10, "revoke: forced": 10, "log: installed a snapshot": 10,
		"store: slow": 100, "store: down": 100, "store: full": 100, "store: lost reply": 100, "store: lost write": 100,
		"store: damaged write": 100, "store: missing": 100, "store: damaged": 100,
		"restored: a certificate": 1000, "restored: a lost root": 100, "restored from a sweep": 100,
	})
}

func TestSeedsThatChangeWhatARestoreNeeds(t *testing.T) {
	runSeeds(t, FirstChangingSeed, 100, map[string]int{
		"added a service": 20, "growing": 50, "rotated the keys": 30, "store: forgot": 100, "restore: refused": 10,
		"restored: a certificate": 1000, "restored: a lost root": 1000, "restored from a sweep": 100,
		"restored: rows that are said to be missing": 1,
	})
}

// Each recall takes longer than a recalled epoch stays, and a repeated Reauthorize needs two epochs at once.
func TestSlowRecallScripts(t *testing.T) {
	t.Parallel()
	inTinyPieces := func(s script) plan {
		p := s.plan()
		p.archive.after, p.archive.batchBytes, p.syncTime = 100*ms, 1, 10*ms
		return p
	}
	runScriptsOn(t, inTinyPieces, []script{{"a request needs two archived epochs", three, func(w *world) {
		first := w.rootIn(0)
		w.archive(first)
		second := w.createRoot(first.ID.Name(), 1, w.plan.services)
		for range 8 {
			w.child(second.Self, w.name("agent"))
		}
		w.archive(second)
		w.sleep(3 * time.Second)
		w.createRoot(first.ID.Name(), 1, w.plan.services)
	}}})
}

func TestArchiveScripts(t *testing.T) {
	t.Parallel()
	for _, s := range []script{
		{"a revoke meets an archived root while the store is down", three, revokeMeetsAnArchivedRoot},
		{"a carrier outlives the root that has its rows", three, carrierOutlivesARoot},
		{"a deposed shard asks for an archived root's leaf", three, leafOfAnArchivedRoot},
		{"nobody signs a certificate", three, nobodySignsACertificate},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			p := s.plan()
			p.archive.after = 100 * ms
			for timing := range uint64(timings) {
				if failure := play(p, rand.New(rand.NewPCG(timing, 0)), nil, s.story).Failure; failure != nil {
					t.Fatal(failure)
				}
			}
		})
	}
}

// A root that cannot leave yet is put off again and again, so its shard's log never stops. Each snapshot
// outlasts a checkpoint, and the leader has no room for members that lag.
func TestSnapshotScriptsWithAnArchive(t *testing.T) {
	t.Parallel()
	plan := func(s script) plan {
		p := s.plan()
		p.archive.after = 100 * ms
		p.tuning.TailBytes, p.tuning.CatchUpBytes, p.tuning.CheckpointAge, p.tuning.ChunkBytes = 0, 0, 50*ms, 16
		p.shards[0], p.latency = three, 3*ms
		return p
	}
	runScriptsOn(t, plan, []script{{"a member was away", three, func(w *world) {
		root, carrier := w.agent()
		w.rebind(w.rootIn(1), carrier)
		w.archive(root)
		w.node(3).crash(false)
		w.sleep(3 * time.Second)
		const installed = "log: installed a snapshot"
		before := w.counts[installed]
		w.node(3).start()
		w.sleep(5 * time.Second)
		if n := w.counts[installed] - before; n != 1 {
			history.Violate(history.Progress, "a member that needed one snapshot has got %d", n)
		}
	}}})
}

func (w *world) storeIsDown(down bool) {
	w.stormy, w.objects.fault, w.objects.chance, w.objects.faultyUntil = down, "down", 1, forever
}

// archive revokes a root, and gives it the time to leave.
func (w *world) archive(root *history.Root) {
	w.persist(root, func() bool { return w.cut(root, 200) && root.Ended() && w.certify(root) })
	w.sleep(time.Second)
}

// The second root has only listed the carrier, and must still release it.
func revokeMeetsAnArchivedRoot(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.archive(first)
	late := &pb.Adoption{
		Carrier: carrier.ID.Key(), Parent: first.Self.ID.Key(),
		Spec: &apiv1.CarrierSpec{Name: "agent", Kind: "task", Services: carrier.Services},
	}
	adopt := &pb.Adopt{Root: []byte(second.ID), Actor: "issuer", Carriers: []*pb.Adoption{late}}
	insist(w, w.shard(second.ID), &pb.Adopts{Adopts: []*pb.Adopt{adopt}})
	w.storeIsDown(true)
	for range 3 {
		w.cut(first, 0)
		w.cut(second, 500)
	}
	if !second.Ended() {
		history.Violate(history.Progress, "the revoke of %s waits for the archive", second)
	}
	w.storeIsDown(false)
}

// Its key under the middle root must stay known, with the store down too.
func carrierOutlivesARoot(w *world) {
	first, carrier := w.agent()
	middle, last := w.rootIn(1), w.rootIn(0)
	w.rebind(middle, carrier)
	w.sleep(200 * ms)
	w.useEveryService(carrier)
	w.rebind(last, carrier)
	w.archive(first)
	w.archive(middle)
	w.storeIsDown(true)
	for _, e := range w.history.Effects {
		if answers := e.Answers; !w.attempt(e, "pay", habits{}) || e.Answers == answers {
			history.Violate(history.P6, "%s of a live carrier waits for the archive", e)
		}
	}
	w.storeIsDown(false)
}

func leafOfAnArchivedRoot(w *world) {
	root, _ := w.agent()
	w.archive(root)
	request := &pb.Deliver{Shard: uint32(w.shard(root.ID)), Wanted: [][]byte{[]byte(root.ID)}}
	if leaves := insist(w, w.paymentService().ID, request).Leaves; len(leaves) > 0 {
		history.Violate(history.P4, "the partition has signed a leaf of %s without its rows", root)
	}
}

// It could have been served, and a restore would not have it.
func nobodySignsACertificate(w *world) {
	root, _ := w.agent()
	w.persist(root, func() bool { return w.cut(root, 200) && root.Ended() })
	w.sleep(time.Second)
	finalMs := w.node(6).process.WallTime().UnixMilli()
	w.sleep(8 * time.Second)
	last, err := w.folderOf(w.layout.Shards[0]).Newest(w.trust, certificate.Authority)
	if err != nil || last.TimeMs <= finalMs || last.KnownUntilMs > finalMs {
		history.Violate(history.P4, "the archive lacks a certificate of %d, and its last batch says %v (%v)",
			finalMs, last, err)
	}
}
