package certificate

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
)

func TestATotalCountsEachCarrierOnce(t *testing.T) {
	// Each of a chain of carriers pays once. A stop has the first few, and a root's revoke all three.
	summaryOf := func(root ident.Root, stop string, carriers int) Summary {
		h, set := newHistory(root), []ident.Carrier{}
		for last := (ident.Carrier{Birth: root}); len(set) < carriers; set = append(set, last) {
			last = h.spawn(last, "", "task", "payments")
			h.act(last, "payments", ident.Committed)
		}
		if stop != "" {
			h.Root, h.Format = ident.NewRoot(stop, 1), SecondFormat
			h.Stop = &Stop{Root: root.Name(), Epoch: root.Epoch(), Carrier: set[0].String()}
			h.editLeaf = func(l *leafv1.Leaf) { l.StopDigest = StopDigest(root, slices.Values(set)) }
		}
		return h.verified(t).Summary()
	}
	narrow, wide := summaryOf(runRoot, "stop-1", 1), summaryOf(runRoot, "stop-2", 2)
	root, other := summaryOf(runRoot, "", 3), summaryOf(numberedRoot(1), "", 3)
	for want, summaries := range map[int][]Summary{
		1: {narrow}, 2: {narrow, wide}, 3: {narrow, root, wide}, 5: {wide, other, narrow}, 6: {root, other},
	} {
		if got := Total(summaries); got != (Counts{AcceptedBeforeCut: want, Effects: uint64(want)}) {
			t.Errorf("%d carriers are summed up as %s", want, got)
		}
	}
}
