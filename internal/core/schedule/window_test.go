package schedule

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/ident"
)

func TestFloodedServicesFillLittleOfALogAndLeaveRoomForAQuietOne(t *testing.T) {
	var window Window
	proposedOf := func(operations int) (proposed int) {
		s := New(func(work []int, _ func()) { proposed += len(work) }, func([]int) {}, AtOnce)
		s.Share(&window)
		for i := range operations {
			s.Add(ident.NewRoot(fmt.Sprint("root-", i), 1), Cost(1, 0), 0, i)
		}
		s.Step(0)
		return proposed
	}
	const alone = maxInFlight * entryCost / operationCost
	if first := proposedOf(2 * alone); first != alone {
		t.Errorf("a flooded service with no neighbor has proposed %d operations, not %d", first, alone)
	}
	others := 0
	for range 11 {
		others += proposedOf(2 * alone)
	}
	if others > alone {
		t.Errorf("eleven more have proposed %d operations, and the first only %d", others, alone)
	}
	if quiet := proposedOf(100); quiet != 100 {
		t.Errorf("a quiet service has proposed %d of its 100 operations", quiet)
	}
}
