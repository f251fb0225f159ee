package authorityapi

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/manifest"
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

// sealingCluster has a root with one job, which is sealed by the time that its partition is asked.
type sealingCluster struct {
	*steadyShard
	sealed *pb.Sealed
}

func (c *sealingCluster) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	root, live := ident.NewRoot("run", 1), &apiv1.Revocation{State: stateLive}
	switch request.(type) {
	case *pb.Inspect:
		detail := &pb.RootDetail{
			Root:       &apiv1.Root{Root: "run", Epoch: 1, Services: []string{"mail"}, Revocation: live},
			Partitions: []uint32{9}, Sealed: c.sealed,
		}
		if c.sealed == nil {
			job := &apiv1.CarrierSpec{Name: "job", Kind: "job", Services: detail.Root.Services}
			scope, _ := manifest.ScopeOf(job.Services, job.Services)
			detail.Manifest = manifest.AppendEntry(nil, root, ident.Carrier{Birth: root}, job, scope)
		}
		done(detail, nil)
	case *pb.GetActivity:
		c.sealed = &pb.Sealed{Birth: []byte(root), Through: 1}
		done(&apiv1.Activity{}, nil)
	case *pb.Await:
		done(&pb.Revocations{Revocations: []*apiv1.Revocation{live}}, nil)
	}
}

func TestAJobThatIsSealedDuringTheCallIsNotListedAsIdle(t *testing.T) {
	for carrier, want := range map[string]error{"": nil, "run/1/1": reason.NotFound} {
		cluster := &sealingCluster{steadyShard: newSteadyShard()}
		a := &Server{config: Config{Caller: cluster, Access: anyKey{}, Authority: true}}
		got, err := a.GetActivity(t.Context(), &apiv1.GetActivityRequest{Root: "run", Carrier: carrier})
		if !errors.Is(err, want) || len(got.GetCarriers()) > 0 || cluster.sealed == nil {
			t.Errorf("asking for %q got %v (%v), want no carrier (%v)", carrier, got, err, want)
		}
	}
}
