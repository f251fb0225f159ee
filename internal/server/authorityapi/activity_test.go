package authorityapi

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

type anyKey struct{ access.Authorizer }

func (anyKey) Authorize(string, ...access.Role) (string, error) { return "operator", nil }
func (anyKey) Labels(string) (map[string]string, error)         { return nil, nil }
func (anyKey) RevokesOnly(string, ...access.Role) []string      { return nil }

// archivingCluster has a root that is live at first, and in the archive by the time that its partition is asked.
type archivingCluster struct{ *steadyShard }

func (archivingCluster) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	switch request.(type) {
	case *pb.Inspect:
		live := &apiv1.Root{Root: "run", Epoch: 1, Revocation: &apiv1.Revocation{State: stateLive}}
		done(&pb.RootDetail{Root: live, Partitions: []uint32{9}}, nil)
	case *pb.GetActivity:
		done(&apiv1.Activity{}, nil)
	case *pb.Await:
		done(&pb.Revocations{Revocations: []*apiv1.Revocation{{Acknowledged: true, Brief: true}}}, nil)
	}
}

func TestNoActivityIsCountedOfARootThatIsArchivedDuringTheCall(t *testing.T) {
	a := &Server{config: Config{Caller: archivingCluster{newSteadyShard()}, Access: anyKey{}, Authority: true}}
	if got, err := a.GetActivity(t.Context(), &apiv1.GetActivityRequest{Root: "run"}); !errors.Is(err, reason.Invalid) {
		t.Errorf("got %v (%v), want to be sent to the certificate", got, err)
	}
}
