package authorityapi

import (
	"math"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
)

func TestPagesHaveEachEarlierEpochOnce(t *testing.T) {
	named := []*apiv1.RootEpoch{{Root: "a", Epoch: 3}, {Root: "b", Epoch: 1}, {Root: "c", Epoch: 4}}
	want := []ident.Root{
		ident.NewRoot("a", 1), ident.NewRoot("a", 2),
		ident.NewRoot("c", 1), ident.NewRoot("c", 2), ident.NewRoot("c", 3),
	}
	for size := 1; size <= len(want)+1; size++ {
		var got []ident.Root
		for skip := 0; skip <= len(want); skip += size {
			got = append(got, epochsBefore(named, uint64(skip), size)...)
		}
		if !slices.Equal(got, want) {
			t.Errorf("pages of %d have %q", size, got)
		}
	}
	if got := epochsBefore([]*apiv1.RootEpoch{{Root: "a", Epoch: math.MaxUint32}}, math.MaxInt64, 9); got != nil {
		t.Errorf("a page past the end has %q", got)
	}
}
