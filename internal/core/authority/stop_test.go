package authority

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestStopsUseABoundedPartOfTheReserve(t *testing.T) {
	g := newRig(t)
	root := g.root(issuer, "run", 0)
	line := []ident.Carrier{itself(root)}
	for range 20 {
		line = append(line, g.child(line[len(line)-1], "agent"))
	}
	names := make([]string, 5000)
	for n := range names {
		names[n] = longName(n)
	}
	g.child(line[len(line)-1], names...)
	g.lowOnDisk = true
	g.stop(root, line[len(line)-1])
	for _, carrier := range slices.Backward(line[1:]) {
		if _, err := g.ask(root, stopRequest(root, carrier)); err != nil {
			g.want(err, reason.Overloaded)
			g.lowOnDisk = false
			g.stop(root, carrier)
			return
		}
	}
	t.Error("20 stops of a megabyte each were made from the reserve")
}

func TestTheStopsOfALargeRootTakeTurnsWithOtherRoots(t *testing.T) {
	const stops = 6 * maxStopsWeight / 5000 // They fill about six turns.
	g := newRig(t)
	large, small, revoked := g.root(issuer, "large", 0), g.root(issuer, "small", 0), g.root(issuer, "revoked", 0)
	names := make([]string, 5000)
	for n := range names {
		names[n] = fmt.Sprint(n)
	}
	g.child(itself(large), names...)
	other, leader := g.child(itself(small), "agent"), g.shardOf(large).role.(*role)
	made := func() int { return len(leader.peek(large).Stops) }
	for n := range uint32(stops) {
		carrier := ident.Carrier{Birth: large, Ordinal: n + 1}
		leader.Request(stopRequest(large, carrier), func(_ proto.Message, err error) { g.want(err, "") })
	}
	answers := 0
	for _, request := range []proto.Message{stopRequest(small, other), &pb.Cut{Roots: [][]byte{[]byte(revoked)}}} {
		leader.Request(request, func(_ proto.Message, err error) {
			if answers++; err != nil || made() > stops/2 {
				t.Errorf("another root's %T got %v after %d of %d stops", request, err, made(), stops)
			}
		})
	}
	_, err := g.ask(large, &pb.GetGauges{})
	if g.want(err, ""); made() != stops || answers != 2 {
		t.Errorf("%d stops were made, and %d other requests answered", made(), answers)
	}
}

func TestATurnHoldsManyStopsOfALargeRoot(t *testing.T) {
	const stops = 40
	g := newRig(t)
	root, names := g.root(issuer, "large", 0), make([]string, 5000)
	for n := range names {
		names[n] = fmt.Sprint(n)
	}
	g.child(itself(root), names...)
	leader := g.shardOf(root).role.(*role)
	for n := range uint32(stops) {
		carrier := ident.Carrier{Birth: root, Ordinal: n + 1}
		leader.Request(stopRequest(root, carrier), func(_ proto.Message, err error) { g.want(err, "") })
	}
	if waiting := len(leader.stopTurns.waiting[root]); waiting > stops/2 {
		t.Errorf("%d of %d stops wait for a later turn", waiting, stops)
	}
	_, err := g.ask(root, &pb.GetGauges{})
	g.want(err, "")
}
