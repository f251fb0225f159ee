package share

import (
	"math/rand/v2"
	"testing"
)

func TestCountsAgreeWithAMapThroughABurst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var counts Counts
	var raised []uint64
	want := map[uint64]int{}
	check := func(key uint64) {
		if got := counts.Of(key); got != want[key] {
			t.Fatalf("the key %x has the count %d, and should have %d", key, got, want[key])
		}
	}
	counts.Lower(1)
	for step := 0; step < 8*keptPlaces || len(raised) > 0; step++ {
		key := random.Uint64()
		if step%4 == 0 { // These repeat, and their homes lie around the array's end.
			key = random.Uint64N(8)<<32 + random.Uint64N(8) - 4
		}
		if check(key); want[key] == 0 {
			counts.Lower(key)
		}
		if growing := step < 8*keptPlaces; len(raised) == 0 || growing == (random.IntN(4) > 0) {
			counts.Raise(key)
			want[key], raised = want[key]+1, append(raised, key)
		} else {
			i, last := random.IntN(len(raised)), len(raised)-1
			key, raised[i], raised = raised[i], raised[last], raised[:last]
			check(key)
			counts.Lower(key)
			want[key]--
		}
		check(key)
	}
	if counts.keys != 0 || len(counts.places) != keptPlaces {
		t.Errorf("%d keys and %d places are left", counts.keys, len(counts.places))
	}
}
