package riverguard

import (
	"fmt"
	"testing"
)

func TestOneParentsHeirsLeaveRoomForOtherParents(t *testing.T) {
	var s succession
	add := func(parent string) {
		if heir := (carrier{Parent: parent}); s.hasRoomFor(heir) {
			s.Heirs = append(s.Heirs, heir)
		}
	}
	for range 1000 {
		add("looper")
	}
	if len(s.Heirs) != 200 {
		t.Fatalf("one parent has left %d heirs, want 200", len(s.Heirs))
	}
	for i := range 1000 {
		add(fmt.Sprint("agent ", i))
	}
	if others := len(s.Heirs) - 200; others != 199 {
		t.Errorf("the other parents have left %d heirs, want one each for the first 199", others)
	}
}
