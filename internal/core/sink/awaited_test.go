package sink_test

import (
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
)

func TestTheAPILearnsWhileARevokeWaitsForAPermit(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	partition := w.Groups[w.Layout.Partition("mail", c.Home()).ID]
	settle := w.Permit(c, "k", ident.Committed)
	w.Check(!partition.Awaited, "a live root's permit is awaited")
	w.Revoke(c.Birth)
	w.Run(coretest.Lease)
	w.Check(partition.Awaited, "a fenced root's permit is not awaited")
	w.Expect(settle, sink.Recorded)
	w.Acknowledge(c.Birth)
	w.Check(!partition.Awaited, "a closed permit is awaited")
}
