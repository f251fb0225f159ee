package sink_test

import (
	"testing"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// slowDisk holds background reads back, and counts the scans that do not wait for that.
type slowDisk struct {
	store.DB
	held  *[]func()
	scans *int
}

func (d slowDisk) Background(job func()) bool {
	*d.held = append(*d.held, job)
	return true
}

func (d slowDisk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	*d.scans++
	d.DB.Scan(from, to, visit)
}

func TestALeafThatWaitsForTheDiskHoldsUpOnlyTheCertificate(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	c, live := w.Carrier(r, "c", coretest.Both...), w.Carrier(w.Root("q", 0, coretest.Both...), "c", coretest.Both...)
	w.Expect(coretest.Commit(c, "k"), sink.Recorded)
	var held []func()
	var scans int
	for _, g := range w.Groups {
		if g.Spec.Kind == topology.KindSink {
			g.DB = slowDisk{g.DB, &held, &scans}
		}
	}
	w.Restart()

	scans = 0
	w.Revoke(r)
	w.Run(coretest.Lease / 4)
	w.Check(w.Revoke(r).Acknowledged, "the acknowledgement waits for the disk")
	w.Expect(coretest.Commit(live, "k"), sink.Recorded)
	w.Check(len(held) == 1 && scans == 0, "%d reads are held, and the partitions made %d themselves", len(held), scans)

	held[0]()
	w.Run(coretest.Lease / 4)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 1)
}
