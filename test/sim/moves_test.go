//go:build !race

package sim

import "testing"

func TestSeedsThatMoveRows(t *testing.T) {
	runSeeds(t, FirstMovingSeed, fixedSeeds/10, map[string]int{"certificate from the archive": 100})
}
