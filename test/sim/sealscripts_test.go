package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

const sealScriptsLimit = 8

func TestSealScripts(t *testing.T) {
	t.Parallel()
	crowded := func(s script) plan {
		p := s.plan()
		p.stops, p.manifestLimit = true, sealScriptsLimit
		return p
	}
	runScriptsOn(t, crowded, []script{
		{"a sealed job tries everything", three, sealedJobTriesEverything},
		{"a finished parent has a child at work", three, finishedParentHasAChildAtWork},
		{"a finished job has an unknown outcome", three, finishedJobIsInDoubt},
		{"a stop is pending while a seal ends", three, stopOutlastsASeal},
		{"a carrier is stopped while its seal waits", three, stopInsideASeal},
	})
}

// overfill runs more jobs than a root has room for, with a blackout among them.
func (w *world) overfill(parent *history.Carrier) {
	for i := range 2 * sealScriptsLimit {
		job := w.child(parent, w.name("job"))
		w.useEveryService(job)
		w.finishSome(job)
		if i == sealScriptsLimit {
			w.blackout()
			w.awaitReplicas()
		}
	}
}

func sealedJobTriesEverything(w *world) {
	root, top := w.agent()
	job := w.child(top, "first")
	w.useEveryService(job)
	w.finishSome(job)
	w.overfill(top)
	w.stopToTheEnd(root, job)
	w.child(top, "first")
	_, _ = w.spawnChildren(job, "latecomer") // The history judges the answer.
	w.rebind(w.rootIn(1), job)
	w.pay(7, job)
	w.stopToTheEnd(root, top)
}

func finishedParentHasAChildAtWork(w *world) {
	root, top := w.agent()
	parent := w.child(top, "parent")
	child := w.child(parent, "worker")
	w.finishSome(parent)
	w.overfill(top)
	w.useEveryService(child)
	w.stopToTheEnd(root, top)
	w.pay(7, child)
}

func finishedJobIsInDoubt(w *world) {
	root, top := w.agent()
	job := w.child(top, "first")
	w.attempt(w.history.Effect(job, mail, "letter"), "pay", habits{upstream: ident.Unknown})
	w.finishSome(job)
	w.overfill(top)
	w.stopToTheEnd(root, top)
}

func stopInsideASeal(w *world) {
	root, top := w.agent()
	slow, parent := w.child(top, "first"), w.child(top, "parent")
	job := w.child(parent, "worker")
	w.launch(func() { w.attempt(w.history.Effect(slow, mail, "letter"), "pay", habits{dawdle: 2 * time.Second}) })
	w.useEveryService(job)
	w.sleep(200 * time.Millisecond)
	for _, c := range []*history.Carrier{slow, job, parent} {
		w.finishSome(c)
	}
	for range 3 {
		w.child(root.Self, w.name("worker"))
	}
	w.sleep(200 * time.Millisecond)
	w.stopToTheEnd(root, job)
	w.overfill(top)
	w.stopToTheEnd(root, job)
}

// The seal ends after 2 s. The stop's last leaf is lost on its way after 4 s, so the shard must ask for it again.
func stopOutlastsASeal(w *world) {
	root, top := w.agent()
	job := w.child(top, "first")
	for i, c := range []*history.Carrier{job, top} {
		slowly := habits{dawdle: time.Duration(i+1) * 2 * time.Second}
		w.launch(func() { w.attempt(w.history.Effect(c, mail, "letter"), "pay", slowly) })
	}
	w.sleep(200 * time.Millisecond)
	w.finishSome(job)
	for range sealScriptsLimit - 2 {
		w.child(root.Self, w.name("worker"))
	}
	w.after(3*time.Second, func() {
		sinks := w.layout.Partitions(mail)[0].Members
		w.network.cut(2*time.Second, false, func(from, to topology.NodeID) bool {
			return slices.Contains(sinks, from) && !slices.Contains(sinks, to)
		})
	})
	w.stopToTheEnd(root, top)
}
