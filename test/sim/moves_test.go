//go:build !race

package sim

import "testing"

func TestSeedsThatMoveRows(t *testing.T) {
	runSeeds(t, FirstMovingSeed, fixedSeeds/10, map[string]int{
		"certificate from the archive": 100, "rows moved": 200, "an entry with findings": 50,
		"a key waits for the archive": 3, "stop: acknowledged": 50, "amended": 15,
	})
}
