package spawnapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// A Temporal worker takes INVALID for the word of an older cluster, and spawns a job that no rebind takes along.
// The replicas get a map only once it is saved, so on an empty disk theirs is older than the one under the lease.
func TestOnlyAConfirmedMapSaysThatTheClusterIsTooOldForAStep(t *testing.T) {
	keyring := &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
	parent := keyring.Mint(ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}, []string{"mail"})
	for _, c := range []struct {
		version topology.Version
		leased  bool
		kind    string
		want    reason.Reason
	}{
		{topology.FifthVersion, true, "step", reason.Invalid},
		{topology.FifthVersion, false, "step", reason.StaleView},
		{topology.FifthVersion, false, "job", ""},
		{topology.SixthVersion, true, "step", ""},
		{topology.SixthVersion, false, "step", ""},
	} {
		shard := newSteadyShard()
		at := func(version topology.Version) *topology.Map {
			layout := proto.CloneOf(shard.layout.Proto)
			layout.ClusterVersion = uint32(version)
			return must.Get(topology.New(layout))
		}
		newest := at(c.version)
		shard.layout = at(topology.FifthVersion)
		a := New(Config{
			Caller: shard, Keyring: keyring, Workers: relay.NewWorkers(2),
			Leased: func() (*topology.Map, bool) { return newest, c.leased },
		})
		err := reason.FromProto(answersTo(a, &apiv1.SpawnRequest{
			Token: parent, Carriers: []*apiv1.CarrierSpec{{Name: "child", Kind: c.kind, Services: []string{"mail"}}},
		})[0].Error)
		if reason.Of(err) != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
