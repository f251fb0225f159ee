package sim

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// FirstArchivingSeed and the seeds after it have an archive.
const FirstArchivingSeed = 2_000_000_000

// archivePlan is a plan's archive. The zero value is none.
type archivePlan struct {
	after time.Duration
	// from is when the operator gives the nodes the archive, with a rolling restart.
	from                                 time.Duration
	sweepBytes, sweepBatches, batchBytes uint64
	sizes                                archive.Sizes
	// rotates has the operator rotate the keys, and forgets has the store lose batches and points.
	rotates, forgets bool
}

func drawArchivePlan(random *rand.Rand) archivePlan {
	const ms = time.Millisecond
	return archivePlan{
		after: oneOf(random, 100*ms, 100*ms, 400*ms, 1500*ms), from: oneOf(random, 0, 0, 0, 3000*ms),
		sweepBytes: oneOf[uint64](random, 1, 2<<10, 0),
	}
}

// archiving is the state of a run's archive.
type archiving struct {
	objects *objects
	// garbled has the objects that the store has written wrongly.
	garbled map[string]bool
	// refusals has the nodes that the archive has stopped, which only a script may expect.
	refusals       map[topology.NodeID]bool
	expectsRefusal bool
	// atOnce runs the archive's jobs as they are started, once the run is over.
	atOnce bool
	// addedKeys counts the rotations that have begun, and usedKey those that have ended.
	addedKeys, usedKey int
}

func (w *world) archives() bool { return w.plan.archive.after != 0 }

func (w *world) folderOf(g *topology.Group) archive.Folder {
	return archive.Folder{Store: w.objects, Generation: 1, Group: g.Name}
}

// archiveFor does what a node does before its replicas start.
func (w *world) archiveFor(p *process) *archive.Config {
	if !w.archives() || w.now < w.plan.archive.from {
		return nil
	}
	c := &archive.Config{
		Store: w.objects, After: w.plan.archive.after, SweepBytes: w.plan.archive.sweepBytes,
		SweepBatches: w.plan.archive.sweepBatches, BatchBytes: w.plan.archive.batchBytes, Sizes: w.plan.archive.sizes,
	}
	w.giveKeys(c)
	c.Random = w.fillSecret
	c.Go = func(job func()) {
		if w.atOnce {
			job()
		} else {
			w.objects.start(job)
		}
	}
	c.Stop = func(err error) {
		if !w.expectsRefusal {
			history.Violate(history.Progress, "the archive stopped node %d: %v", p.node.id, err)
		}
		w.refusals[p.node.id] = true
		if !p.dead {
			p.node.crash(false)
		}
	}
	return c
}

// startArchive starts what a storm has only with an archive.
func (w *world) startArchive() {
	if !w.archives() {
		return
	}
	w.spawn(w.objects.injectFaults)
	w.startChanges()
	w.spawn(func() {
		w.sleep(max(w.plan.archive.from-w.now, 0))
		for _, n := range w.nodes {
			if p := n.process; p != nil && !p.archives {
				n.crashBriefly()
				w.sleep(w.between(time.Millisecond, 300*time.Millisecond))
			}
		}
	})
	// Zombies and late retries favour roots that have ended, and somebody must sign their certificates.
	w.every(w.plan.actionGap*2, func() {
		if root := oneOf(w.random, w.history.Cuts()...); w.stormy && root.Cut() && w.busy < maxBusy {
			w.launch(func() { w.haunt(root) })
		}
	})
	w.every(w.plan.actionGap*12, func() {
		if root := oneOf(w.random, w.history.Roots...); w.stormy && w.busy < maxBusy {
			w.launch(func() { w.revokeSome(root) })
		}
	})
}

// haunt does one thing with a revoked root, or with a carrier that it has held.
func (w *world) haunt(root *history.Root) {
	held := func(c *history.Carrier) bool { return slices.Contains(c.Roots(), root) }
	effects := slices.DeleteFunc(slices.Clone(w.history.Effects),
		func(e *history.Effect) bool { return !held(e.Carrier) })
	if len(effects) == 0 || w.chance(0.3) {
		w.certify(root)
		return
	}
	e := oneOf(w.random, effects...)
	mix{
		{"replay", 6, func() { w.attempt(e, e.Payload(), w.someHabits()) }},
		{"effect", 1, func() { w.useSome(e.Carrier) }},
		{"spawn", 2, func() { w.spawnSome(oneOf(w.random, root.Self, e.Carrier)) }},
		{"rebind", 2, func() { w.rebindSome(e.Carrier, oneOf(w.random, append(e.Carrier.Roots(), w.someRoot())...)) }},
		{"create", 1, func() { w.createRoot(root.ID.Name(), root.ID.Epoch()-1, root.Self.Services) }},
		{"reauthorize", 1, func() { w.createRoot(root.ID.Name(), root.ID.Epoch(), root.Self.Services) }},
	}.draw(w.random).run()
}

// awaitArchive waits until every root that can leave the nodes has, and all is in the archive. Every root has ended.
func (w *world) awaitArchive() {
	if !w.archives() {
		return
	}
	// The last certificate's signature may have been lost on its way.
	each(w, w.history.Cuts(), func(root *history.Root) {
		w.persist(root, func() bool {
			detail, err := call(w, w.shard(root.ID), inspection(root))
			if err == nil && len(detail.Revisions) == 0 {
				w.certify(root)
			}
			if err == nil && detail.Cluster != "" {
				w.note("certificate from the archive")
			}
			return err == nil && (detail.Cluster != "" || len(detail.Revisions) > 0 &&
				len(revisions.AmendmentRequests(detail)) > 0)
		})
	})
	for calm := 0; calm < 2; calm++ {
		w.sleep(w.plan.archive.after + 200*time.Millisecond)
		each(w, w.layout.Groups[1:], func(g *topology.Group) {
			w.persist("an archive that has caught up with "+g.Name, func() bool {
				gauges, err := call(w, g.ID, &pb.GetGauges{})
				a := gauges.GetArchive()
				return err == nil && a.GetRestorable() && a.WaitingRoots == 0 && a.LagMs == 0
			})
		})
	}
}

// awaitPoint waits for a whole restore point that was begun after this call.
func (w *world) awaitPoint() {
	var first uint64
	w.persist("a new restore point", func() bool {
		gauges, _ := call(w, topology.Control, &pb.GetGauges{})
		number := gauges.GetRestorePoint().GetNumber()
		if first = cmp.Or(first, number); number < first+2 {
			return false
		}
		point, err := archive.Points{Store: w.objects, Generation: 1}.Open(number, nil)
		return err == nil && !slices.ContainsFunc(point.Layout.Groups[1:], func(g *topology.Group) bool {
			at := point.Position(g.ID)
			return at.Behind || w.folderOf(g).HasBatches(at.Last.WholeFrom, at.Last.Number) != nil
		})
	})
}

// auditArchive sends every call again that only the archive can answer now, and restores what it holds.
func (w *world) auditArchive(rows []*apiv1.Receipt) {
	if !w.archives() {
		return
	}
	w.awaitArchive()
	each(w, w.history.Cuts(), func(root *history.Root) { w.checkRevisions(root) })
	each(w, w.history.Effects, w.replay)
	each(w, w.history.Carriers, w.respawn)
	if again := w.exportLedger(); !sameRows(again, rows) {
		history.Violate(history.P3, "the archive exports %d rows, and the ledger had %d or others",
			len(again), len(rows))
	}
	w.checkNoAnswers()
	w.awaitPoint()
	w.checkRestores(rows)
	w.awaitArchive()
	w.atOnce = true
}

// respawn asks again for a carrier's children. All have ended, so it must get the same ones.
func (w *world) respawn(parent *history.Carrier) {
	for _, name := range parent.Children() {
		w.persist(parent, func() bool {
			_, err := w.spawnChildren(parent, name)
			if err != nil && !retryable(err) {
				history.Violate(history.Final, "the child %q of %s exists, and its spawn is refused: %v",
					name, parent, err)
			}
			return err == nil
		})
	}
}

func sameRows(a, b []*apiv1.Receipt) bool {
	spell := func(rows []*apiv1.Receipt) (spelled []string) {
		for _, row := range rows {
			spelled = append(spelled, row.String())
		}
		slices.Sort(spelled)
		return spelled
	}
	return slices.Equal(spell(a), spell(b))
}

// checkNoAnswers reads every row of the streams, which are written as those of packs are.
func (w *world) checkNoAnswers() {
	for _, g := range w.layout.Groups {
		newest, err := w.folderOf(g).NewestBatch()
		for number := uint64(1); err == nil && number <= newest; number++ {
			var batch *archive.Batch
			var rows []byte
			batch, err = w.folderOf(g).OpenSigned(number, w.keysUpTo(w.addedKeys, true), archive.SignerOf(g))
			if err == nil {
				rows, err = batch.Rows()
			} else if errors.Is(err, archive.ErrMissing) && w.objects.forgot(g, number) {
				err = nil
			}
			err = cmp.Or(err, archive.EachRow(rows, func(_ ident.Root, row *ledger.Row) bool {
				if row.Attempt != 0 && len(row.Result) > 0 {
					history.Violate(history.Truthful, "the archive has the upstream's answer of row %d", row.Sequence)
				}
				return true
			}))
		}
		if err != nil {
			history.Violate(history.P3, "the stream of %s is not whole: %v", g.Name, err)
		}
	}
}
