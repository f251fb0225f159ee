package phrase

import (
	"strconv"
	"testing"
)

func TestSomeOf(t *testing.T) {
	for length, want := range map[int]string{0: "", 1: "1", 5: "1, 2, 3, 4, 5", 7: "1, 2, 3, 4, 5, and 2 more"} {
		if got := SomeOf([]int{1, 2, 3, 4, 5, 6, 7}[:length], strconv.Itoa); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
