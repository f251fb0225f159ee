package authorityapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// refusingShard shows that a request has reached it.
type refusingShard struct{ *steadyShard }

func (refusingShard) Call(_ topology.GroupID, _ proto.Message, _ replica.CallOptions, done replica.Reply) {
	done(nil, reason.Forbidden.Errorf("the shard was asked"))
}

// On an empty disk the replicas' map is older than the one under the lease.
func TestOnlyAConfirmedMapSaysThatTheClusterIsTooOld(t *testing.T) {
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
		keyring := &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
		a := New(Config{
			Authority: true, Access: anyKey{}, Keyring: keyring,
			Life: t.Context(), Caller: refusingShard{&steadyShard{at(topology.FifthVersion)}},
			Leased: func() (*topology.Map, bool) { return at(c.version), c.leased },
		})
		carrier, errs := ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}, map[string]error{}
		period := &apiv1.SignIndexRequest{SinceMs: 1, UntilMs: 2}
		_, errs["a whole bundle"] = a.takeWhole(t.Context(), period, &certificate.Index{})
		_, errs["a stop"] = a.RevokeCarrier(t.Context(), &apiv1.RevokeCarrierRequest{Carrier: carrier.String()})
		finish := &apiv1.FinishCarrierRequest{Token: keyring.Mint(carrier, []string{"mail"})}
		_, errs["a finish"] = a.FinishCarrier(t.Context(), finish)
		for what, err := range errs {
			if reason.Of(err) != c.want {
				t.Errorf("%+v: %s got %v", c, what, err)
			}
		}
	}
}
