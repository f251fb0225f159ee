package sink_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// paySome is enough for a partition not to be quiet, and too little to fill a chunk between two turns.
func paySome(w *coretest.World, c ident.Carrier, prefix string) {
	for i := range 5 {
		w.Expect(coretest.Commit(c, fmt.Sprint(prefix, "-", i)), sink.Recorded)
	}
}

// filings pays and checkpoints again and again, and returns the checkpoints that have left no row young.
func filings(w *coretest.World, c ident.Carrier, checkpoints int) (filed []int) {
	g := w.Groups[w.Layout.Partition("pay", c.Home()).ID]
	for i := range checkpoints {
		paySome(w, c, fmt.Sprint(w.Now))
		checkpoint := g.Machine.Checkpoint()
		w.Must(g.DB.Commit(checkpoint.Write))
		if checkpoint.Done(); !ledger.HasYoungRows(g.DB) {
			filed = append(filed, i)
		}
	}
	return filed
}

func TestBusyPartitionsTakeTurnsToFileTheirRows(t *testing.T) {
	w := coretest.NewWorld(t)
	first := filings(w, w.Carrier(w.Root("a", 0, "pay"), "c", "pay"), 34)
	second := filings(w, w.Carrier(w.Root("b", 1, "pay"), "c", "pay"), 34)
	w.Check(len(first) == 2 && len(second) == 2 && first[0] != second[0], "they file at %v and %v", first, second)
}

func TestNoRowStaysYoungBeforeVersionEight(t *testing.T) {
	w := coretest.NewWorld(t)
	w.Layout.Proto.ClusterVersion = uint32(topology.SeventhVersion)
	filed := filings(w, w.Carrier(w.Root("a", 0, "pay"), "c", "pay"), 3)
	w.Check(len(filed) == 3, "only the checkpoints %v file", filed)
}

// The last checkpoint before the new key is recent enough for a sweep to begin at, and has no head for the root.
func TestTheFullSweepOfANewKeyCopiesRowsThatWereYoung(t *testing.T) {
	w := newArchivingWorld(t)
	c := w.Carrier(w.Root("r", 0, "pay"), "c", "pay")
	paySome(w.World, c, "old")
	w.Run(4 * archiveAfter)
	signer := w.Signers["pay"]
	signer.KeyID = "new"
	w.Signers["pay"], w.Trust.Keys = signer, append(w.Trust.Keys, signer.Trusted("pay"))
	w.RestartAfter(1)
	g := w.partition("pay", c)
	w.Check(ledger.HasYoungRows(w.Groups[g.ID].DB), "the rows are not young")
	w.Run(4 * archiveAfter)
	filings(w.World, c, 1)
	w.Run(4 * archiveAfter)
	isPack := func(name string) bool { return strings.Contains(name, g.Name+"/packs/") }
	w.Check(slices.ContainsFunc(slices.Collect(maps.Keys(w.store.data)), isPack), "no pack has the rows")
}
