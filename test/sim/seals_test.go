//go:build !race

package sim

import "testing"

func TestSeedsWithSeals(t *testing.T) {
	runSeeds(t, FirstSealingSeed, fixedSeeds/16, map[string]int{"seal": 200, "stop: sealed already": 10})
}
