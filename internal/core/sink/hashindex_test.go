package sink

import (
	"math/rand/v2"
	"testing"
)

func TestAHashIndexFindsExactlyItsItems(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		items int
		hash  func() uint64
	}{
		"equal hashes, at both ends of the array": {40, func() uint64 { return random.Uint64N(8) - 4 }},
		"enough to grow and to shrink":            {2 * keptPlaces, random.Uint64},
	} {
		var x hashIndex[uint64]
		hashes, present := make([]uint64, c.items), make([]bool, c.items)
		for range 4 { // It fills and empties twice.
			for step, i := range random.Perm(c.items) {
				if present[i] = !present[i]; present[i] {
					hashes[i] = c.hash()
					x.add(hashes[i], &hashes[i])
				} else {
					x.remove(hashes[i], &hashes[i])
				}
				if step%(c.items/40) != 0 {
					continue
				}
				for j, hash := range hashes {
					found := x.find(hash, func(item *uint64) bool { return item == &hashes[j] }) != nil
					if found != present[j] {
						t.Fatalf("%s: item %d: found is %t, and present is %t", name, j, found, present[j])
					}
				}
			}
		}
		if x.count != 0 || len(x.places) > keptPlaces {
			t.Errorf("%s: %d items are left, in %d places", name, x.count, len(x.places))
		}
	}
}
