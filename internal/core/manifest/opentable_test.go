package manifest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rootfence/rootfence/ident"
)

func TestOpenManifestsAgreeWithAMap(t *testing.T) {
	var table openTable
	want, random := map[ident.Root]*Manifest{}, rand.New(rand.NewPCG(1, 2))
	for step := range 200_000 {
		root := ident.NewRoot(fmt.Sprint(random.IntN(1+step/100)), 1)
		if got := table.get(root); got != want[root] || table.used != len(want) {
			t.Fatalf("at step %d, %s has %p and not %p, among %d and not %d", step, root, got, want[root], table.used,
				len(want))
		}
		if want[root] == nil && step%7 > 0 {
			want[root] = &Manifest{}
			table.add(root, want[root])
		} else {
			delete(want, root)
			table.remove(root)
		}
	}
}
