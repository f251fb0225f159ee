package spawnapi

import (
	"fmt"
	"slices"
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

var (
	mail       = []string{"mail"}
	someParent = ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}
)

// newServer also returns the token of someParent.
func newServer(shard *steadyShard) (a *Server, parent string) {
	keyring := &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
	return New(Config{Caller: shard, Keyring: keyring, Workers: relay.NewWorkers(2)}), keyring.Mint(someParent, mail)
}

func childrenOf(count int, allow ...string) (children []*apiv1.CarrierSpec) {
	for i := range count {
		children = append(children, &apiv1.CarrierSpec{Name: fmt.Sprint("c", i), Kind: "task", Services: mail})
	}
	children[count-1].Allow = allow
	return children
}

// The batches are short and long, so that they are taken by their reader and by a goroutine of their own.
func TestLightAndHeavySpawnsGetTheirTokensInEitherForm(t *testing.T) {
	for _, version := range []topology.Version{topology.SeventhVersion, topology.EighthVersion} {
		shard := newSteadyShard()
		layout := proto.CloneOf(shard.layout.Proto)
		layout.ClusterVersion = uint32(version)
		shard.layout = must.Get(topology.New(layout))
		a, parent := newServer(shard)
		var requests []*apiv1.SpawnRequest
		for _, count := range []int{1, lightChildren, lightChildren + 1} {
			requests = append(requests, &apiv1.SpawnRequest{Token: parent, Carriers: childrenOf(count)},
				&apiv1.SpawnRequest{Token: parent, Carriers: childrenOf(count, "GET /a/*")})
		}
		for _, batch := range [][]*apiv1.SpawnRequest{requests, slices.Repeat(requests, spawnsPerTurn/4)} {
			for i, got := range answersTo(a, batch...) {
				want := &apiv1.SpawnAnswer{Id: uint64(i)}
				for j, spec := range batch[i].Carriers {
					child := ident.Carrier{Birth: someParent.Birth, Ordinal: uint32(1 + j)}
					birth := token.Birth{Caveats: must.Get(token.Caveats("").ForChild(spec.Allow))}
					want.Carriers = append(want.Carriers,
						&apiv1.SpawnedCarrier{Id: child.String(), Token: a.config.Keyring.MintIn(birth, child, mail)})
				}
				if !proto.Equal(got, want) {
					t.Fatalf("at version %d: got %v, want %v", version, got, want)
				}
			}
		}
		got := shard.sawPacked.Load()
		if got != (version >= topology.EighthVersion) || !shard.names["c4"] || len(shard.names) != 5 {
			t.Errorf("at version %d, the shard got the names %v, and packed is %v", version, shard.names, got)
		}
	}
}

func TestAWrongTokenIsRefusedBeforeAnythingElseIsSaid(t *testing.T) {
	shard := newSteadyShard()
	a, parent := newServer(shard)
	other := &token.Keyring{Masters: map[uint16][]byte{0: []byte("another cluster's")}}
	whole := must.Get(token.Parse(parent))
	for _, count := range []int{1, lightChildren + 1} {
		unknown := childrenOf(count)
		unknown[count-1].Services = []string{"vault"}
		for _, c := range []struct {
			token    string
			children []*apiv1.CarrierSpec
			want     reason.Reason
		}{
			{parent, unknown, reason.NotFound},
			{other.Mint(someParent, mail), unknown, reason.Unauthenticated},
			{other.Mint(someParent, mail), childrenOf(count), reason.Unauthenticated},
			{must.Get(whole.Narrow("mail")), childrenOf(count), reason.Forbidden},
			{must.Get(whole.Narrow(token.Authority)), childrenOf(count), reason.Forbidden},
		} {
			got := answersTo(a, &apiv1.SpawnRequest{Token: c.token, Carriers: c.children})[0]
			if got.Error.GetReason() != string(c.want) {
				t.Errorf("with %d children: got %v, want %s", count, got, c.want)
			}
		}
	}
	if len(shard.names) > 0 {
		t.Errorf("the shard was asked for %v", shard.names)
	}
}

func TestASpawnWhoseCallerHasGoneIsNotSent(t *testing.T) {
	shard := newSteadyShard()
	a, parent := newServer(shard)
	var got *apiv1.SpawnAnswer
	(&caller{gone: true, take: func(answer *apiv1.SpawnAnswer) { got = answer }}).send(a, spawnsOf([]string{parent})...)
	if got.Error.GetReason() != string(reason.Unavailable) || len(shard.names) > 0 {
		t.Errorf("got %v, and the shard was asked for %v", got, shard.names)
	}
}
