package admin

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestAChangeIsNotRelayedToALeaderThatMayNotKnowItsFields(t *testing.T) {
	set := func(s *apiv1.ProxySettings) *pb.ChangeControl {
		request := &apiv1.SetServiceRequest{Service: "s", Settings: s}
		return &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}}
	}
	lists, reads := []*apiv1.ProxySettings{{}}, &apiv1.Declarations{NoEffects: []string{"POST /search"}}
	newer := &apiv1.Jobs{}
	newer.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	for _, test := range []struct {
		since  topology.Version
		change *pb.ChangeControl
		why    string
	}{
		{5, set(&apiv1.ProxySettings{Jobs: &apiv1.Jobs{Never: []string{"POST /orders"}}}), "--job-never needs"},
		{5, set(&apiv1.ProxySettings{FormerHeaders: lists}), "former_headers needs"},
		{5, set(&apiv1.ProxySettings{ConfiguredHeaders: lists}), "configured_headers needs"},
		{4, set(&apiv1.ProxySettings{Allow: []string{"POST /orders"}}), "--allow needs"},
		{4, &pb.ChangeControl{Change: &pb.ChangeControl_Declare{
			Declare: &apiv1.DeclareRequest{Declarations: reads},
		}}, "--no-effects needs"},
		{4, &pb.ChangeControl{Change: &pb.ChangeControl_AddService{
			AddService: &apiv1.AddServiceRequest{Service: &apiv1.Service{Declarations: reads}},
		}}, "--no-effects needs"},
		{3, set(&apiv1.ProxySettings{Jobs: &apiv1.Jobs{Url: "Location"}}), ""},
		{topology.HighestVersion + 1, set(&apiv1.ProxySettings{Jobs: newer}), "a field that this node does not know"},
	} {
		for version := topology.LowestVersion; version <= topology.HighestVersion; version++ {
			s := idleServer(t)
			state := proto.CloneOf(s.config.Cache.State())
			state.Version, state.Map.Version = state.Version+1, state.Map.Version+1
			state.Map.ClusterVersion = uint32(version)
			if err := s.config.Cache.Adopt(state); err != nil {
				t.Fatal(err)
			}
			host := &relayHost{}
			s.config.Host = host
			_, _, err := s.commit(t.Context(), test.change)
			refused := reason.Of(err) == reason.Invalid && strings.Contains(err.Error(), test.why)
			if known := version >= test.since; host.relayed != known || !known && !refused {
				t.Errorf("at version %d, %v got %v; relayed: %t", version, test.change, err, host.relayed)
			}
		}
	}
}

// relayHost notes that it was asked to call a leader, and has none.
type relayHost struct {
	Host
	relayed bool
}

func (h *relayHost) Call(_ topology.GroupID, _ proto.Message, _ replica.CallOptions, done replica.Reply) {
	h.relayed = true
	done(nil, reason.Unavailable.Errorf("no leader"))
}
