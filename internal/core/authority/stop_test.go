package authority

import (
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
