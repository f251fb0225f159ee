package sink_test

import (
	"testing"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// countedDisk counts the scans of a store.
type countedDisk struct {
	store.DB
	scans *int
}

func (d countedDisk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	*d.scans++
	d.DB.Scan(from, to, visit)
}

// restartCounted moves all rows to the stores, and counts the partitions' scans from then on.
func restartCounted(w *coretest.World) (scans *int) {
	scans = new(int)
	for _, g := range w.Groups {
		if g.Spec.Kind == topology.KindSink {
			g.DB = countedDisk{g.DB, scans}
		}
	}
	w.Restart()
	*scans = 0
	return scans
}

// holdJobs keeps back the jobs that a service's partitions offload. Release runs them, and holds no more.
func holdJobs(w *coretest.World, service string) (release func()) {
	var held []func()
	w.HoldJob = func(group *topology.Group, run func()) bool {
		if group.Service == service {
			held = append(held, run)
		}
		return group.Service == service
	}
	return func() {
		w.Check(len(held) > 0, "no job was offloaded")
		w.HoldJob = nil
		for _, run := range held {
			run()
		}
	}
}

func TestALeafThatWaitsForTheDiskHoldsUpOnlyTheCertificate(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	c, live := w.Carrier(r, "c", coretest.Both...), w.Carrier(w.Root("q", 0, coretest.Both...), "c", coretest.Both...)
	w.Expect(coretest.Commit(c, "k"), sink.Recorded)
	scans := restartCounted(w)

	release := holdJobs(w, "pay")
	w.Revoke(r)
	w.Run(coretest.Lease / 4)
	w.Check(w.Revoke(r).Acknowledged, "the acknowledgement waits for the disk")
	w.HoldJob = nil
	w.Expect(coretest.Commit(live, "k"), sink.Recorded)
	w.Check(*scans == 0, "the partitions made %d scans themselves", *scans)

	release()
	w.Run(coretest.Lease / 4)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 1)
}

func TestAReplayThatWaitsForTheDiskHoldsUpNothingElse(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, coretest.Both...), "c", coretest.Both...)
	first := w.Expect(coretest.Commit(c, "old"), sink.Recorded)
	scans := restartCounted(w)

	release := holdJobs(w, "pay")
	replay := w.StartOps(coretest.Commit(c, "old"))
	w.Run(4 * coretest.Tick)
	w.HoldJob = nil
	w.Expect(coretest.Commit(c, "new"), sink.Recorded)
	w.Check(!replay.Done && *scans == 0, "the partition made %d scans itself", *scans)

	release()
	got := replay.Results()[0]
	w.Check(got.Status == sink.Replayed && got.Row.Sequence == first.Row.Sequence, "the replay got %+v", got)
}

func TestAFenceOvertakesAnEffectThatTheServiceIsRunning(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	c, live := w.Carrier(r, "c", coretest.Both...), w.Carrier(w.Root("q", 0, coretest.Both...), "c", coretest.Both...)

	release := holdJobs(w, "pay")
	effects := w.StartOps(coretest.Commit(c, "k"), coretest.Commit(live, "k"))
	w.Run(coretest.Tick)
	w.Acknowledge(r)
	release()

	results := effects.Results()
	w.Check(results[0].Err() != nil, "an effect was accepted after the acknowledgement: %+v", results[0])
	w.Check(results[1].Status == sink.Recorded && results[1].Row.Result[0] == 1 && results[1].Row.Sequence == 1,
		"the other root's effect saw the one that was dropped: %+v", results[1])
	w.Run(coretest.Lease / 4)
	w.Certified(r, c, certificate.Rejected, 0)
}

func TestCopiesOfAnEffectInOneRequestActOnce(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, coretest.Both...), "c", coretest.Both...)
	results := w.StartOps(coretest.Commit(c, "k"), coretest.Commit(c, "k"), coretest.Commit(c, "next")).Results()
	w.Check(results[0].Status == sink.Recorded && results[1].Status == sink.Replayed, "the copies got %+v", results[:2])
	w.Check(results[2].Row.Result[0] == 2, "the service counted %d effects", results[2].Row.Result[0])
}
