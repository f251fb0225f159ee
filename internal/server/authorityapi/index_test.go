package authorityapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// refusingShard shows that a request has reached it.
type refusingShard struct{ *steadyShard }

func (refusingShard) Call(_ topology.GroupID, _ proto.Message, _ replica.CallOptions, done replica.Reply) {
	done(nil, reason.Forbidden.Errorf("the shard was asked"))
}

// On an empty disk the replicas' map is older than the one under the lease.
func TestOnlyAConfirmedMapSaysThatTheClusterIsTooOldForAWholeBundle(t *testing.T) {
	for _, c := range []struct {
		version topology.Version
		leased  bool
		want    reason.Reason
	}{
		{topology.FifthVersion, true, reason.Invalid},
		{topology.FifthVersion, false, reason.StaleView},
		{topology.SixthVersion, true, reason.Forbidden},
	} {
		at := func(version topology.Version) *topology.Map {
			layout := newSteadyShard().layout.Proto
			layout.ClusterVersion = uint32(version)
			return must.Get(topology.New(layout))
		}
		a := New(Config{
			Life: t.Context(), Caller: refusingShard{&steadyShard{at(topology.FifthVersion)}},
			Leased: func() (*topology.Map, bool) { return at(c.version), c.leased },
		})
		_, err := a.takeWhole(t.Context(), &apiv1.SignIndexRequest{SinceMs: 1, UntilMs: 2}, &certificate.Index{})
		if reason.Of(err) != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
