package authority

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestStopsAndFinishesStayOutOfALogThatAnEarlierReleaseReads(t *testing.T) {
	g := newRig(t)
	root := g.root(operator, "run", 0)
	carrier := g.child(ident.Carrier{Birth: root}, "agent").Key()
	for _, request := range []proto.Message{
		&pb.FinishCarrier{Root: []byte(root), Carrier: carrier},
		&pb.StopCarrier{Root: []byte(root), Carrier: carrier, Order: &pb.StopOrder{Actor: "operator"}},
	} {
		g.version = topology.FifthVersion
		_, err := g.ask(root, request)
		g.want(err, reason.Unavailable)
		g.version = topology.SixthVersion
		_, err = g.ask(root, request)
		g.want(err, "")
	}
}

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
