package calls

import "testing"

func TestEachRequestIsSeenOnce(t *testing.T) {
	var seen seenRequests
	for i, c := range []struct {
		run, sequence uint64
		first         bool
	}{
		{1, 5, true}, {1, 3, true}, {1, 5, false}, {2, 5, true}, {1, 3, false},
		{1, seenWindow + 3, true}, {1, 5, false}, {1, 4, true}, {1, 2, false}, {1, 9 * seenWindow, true},
		{1, 8*seenWindow + 5, true},
	} {
		if seen.first(1, c.run, c.sequence) != c.first {
			t.Errorf("step %d: %+v", i, c)
		}
	}
}
