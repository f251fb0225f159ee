package control

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// slowLeader applies its proposals only when it is told to.
type slowLeader struct {
	countingLeader
	machine replica.Machine
	pending []func()
}

func (l *slowLeader) Read(confirmed func()) { confirmed() }

func (l *slowLeader) Propose(data []byte, applied func(any)) {
	l.pending = append(l.pending, func() { applied(l.machine.Apply(replica.Entry{Data: data})) })
}

func (l *slowLeader) commit() {
	for ; len(l.pending) > 0; l.pending = l.pending[1:] {
		l.pending[0]()
	}
}

func TestAnEdgeIsListedForAsLongAsItMayHaveALease(t *testing.T) {
	db := must.Get(store.NewMemory().Open("state"))
	leader := &slowLeader{machine: Open(withProxy(t, topology.SixthVersion))(nil, db)}
	r, known := leader.machine.Lead(leader).(*role), map[string]uint64{}
	// The two edges are copies of one directory, and so have one name.
	poll := func(holder string) (isAnswered *bool) {
		isAnswered = new(false)
		request := &pb.WatchControl{Edge: &pb.EdgeHolder{Holder: holder, Name: "edge"}, Version: known[holder]}
		r.watch(request, func(state *pb.ControlState, err error) {
			must.Do(t, err)
			known[holder], *isAnswered = state.Version, true
		})
		r.Step()
		return isAnswered
	}
	check := func(when string, listed, behind int) {
		t.Helper()
		state := r.machine.state()
		if names := r.edgesBehind(state.Version).Names; len(state.Edges) != listed || len(names) != behind {
			t.Fatalf("%s, %v are listed, and %v are behind", when, state.Edges, names)
		}
	}
	if *poll("a") || *poll("b") {
		t.Fatal("an edge got a lease before it was listed")
	}
	leader.commit()
	check("before they confirm", 2, 2)
	poll("b")
	check("once one has confirmed", 2, 1)

	leader.now = edgeLife - 1
	r = leader.machine.Lead(leader).(*role)
	r.Step()
	leader.now += edgeLife - 1
	r.Step()
	leader.commit()
	check("under a new leader", 2, 2)

	leader.now++
	r.Step()
	isAnswered := poll("a")
	if *isAnswered {
		t.Fatal("an edge got a lease while it was being dropped")
	}
	if leader.commit(); !*isAnswered {
		t.Fatal("the edge that came back got no answer")
	}
	check("once one has come back", 1, 1)
}

func TestASharedEdgesKeyIsNotForAServiceWithEdgesOfItsOwn(t *testing.T) {
	state := testState()
	for _, role := range []string{"edge", "edge:pay", "service:mail"} {
		key := &apiv1.Key{Name: role, Roles: []string{role}}
		state.Keys = append(state.Keys, &pb.StoredKey{Key: key, Hash: new(access.Hash(role))[:]})
	}
	cache := must.Get(NewCache(state, t.TempDir(), topology.HighestVersion))
	for key, want := range map[string][]access.Role{
		"edge": {"service:mail", "edge:mail"}, "edge:pay": {"service:pay", "edge:pay"},
		"service:mail": {"service:mail"},
	} {
		for _, role := range []access.Role{"service:mail", "edge:mail", "service:pay", "edge:pay", access.Issuer} {
			if _, err := cache.AuthorizeLastKnown(key, role); (err == nil) != slices.Contains(want, role) {
				t.Errorf("a key with the role %s, used as %s, got %v", key, role, err)
			}
		}
	}
}
