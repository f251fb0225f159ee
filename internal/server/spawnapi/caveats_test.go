package spawnapi

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

func TestTheWorkOfASpawnsScopesIsBounded(t *testing.T) {
	var patterns []string
	for i := range 50 {
		patterns = append(patterns, fmt.Sprintf("GET /v1/r%d/*", i))
	}
	own := func(child int) string { return fmt.Sprintf("GET /v1/r0/%d", child) }
	for _, c := range []struct {
		allow func(child int) []string
		want  reason.Reason
	}{
		{func(int) []string { return patterns }, ""},
		{func(child int) []string { return []string{own(child), patterns[1]} }, ""},
		{func(child int) []string { return slices.Concat(patterns[1:], []string{own(child)}) }, reason.TooLarge},
	} {
		parent := must.Get(token.Caveats("").ForChild(patterns))
		var allows [][]string
		for child := range 1000 {
			allows = append(allows, c.allow(child))
		}
		if caveats, err := caveatsFor(parent, allows); reason.Of(err) != c.want {
			t.Errorf("got %v, want %q", err, c.want)
		} else if want := must.Get(parent.ForChild(c.allow(999))); err == nil && caveats[999] != want {
			t.Errorf("the last child has %q, want %q", caveats[999], want)
		}
	}
}
