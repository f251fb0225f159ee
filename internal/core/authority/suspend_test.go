package authority

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestASuspensionIsNotRepeatedHoweverLateItsCopyComes(t *testing.T) {
	g := newRig(t)
	root := g.nameIn("paused", 0)
	g.tell(&pb.Authorize{Root: root.Name(), Services: mail})
	roots := [][]byte{[]byte(root)}
	suspend := func(id int) *pb.SuspensionState {
		return g.tell(&pb.Suspend{Roots: roots, Actor: "a", RequestId: fmt.Sprint(id)}).(*pb.SuspensionStates).States[0]
	}
	for i := range rememberedRequests + 2 {
		g.tell(&pb.Resume{Roots: roots, Actor: "a", Numbers: []uint32{suspend(i).Revocation.Suspension.Number}})
	}
	g.restart()
	if late := suspend(0).Revocation.Suspension; late != nil {
		t.Errorf("a copy of the first request has made %v", late)
	}
}
