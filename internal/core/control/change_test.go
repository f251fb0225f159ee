package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

var operatorKey = access.NewKey()

// testState has nodes n1 to n4, and n4 holds nothing.
func testState() *pb.ControlState {
	m := &apiv1.ClusterMap{ClusterId: "00112233aabbccdd", Generation: 1, Version: 1, LeaseMs: 3000}
	for id := range 4 {
		n := newNode(fmt.Sprintf("n%d", id+1), id+1)
		n.Id = uint64(id + 1)
		m.Nodes = append(m.Nodes, n)
	}
	_, last := topology.Range(0, 1)
	m.Groups = []*apiv1.Group{
		{Id: 1, Name: "control", Kind: topology.KindControl, Members: []uint64{1, 2, 3}},
		{Id: 2, Name: "authority.0", Kind: topology.KindAuthority, LastSlot: uint32(last), Members: []uint64{2, 3, 1}},
	}
	return InitialState(m, operatorKey)
}

func newNode(name string, port int) *apiv1.Node {
	return &apiv1.Node{
		Name:        name,
		Url:         fmt.Sprintf("http://127.0.0.1:%d", 7000+port),
		PeerAddress: fmt.Sprintf("127.0.0.1:%d", 8000+port),
	}
}

func addNode(n *apiv1.Node) *pb.ChangeControl {
	return &pb.ChangeControl{
		Secret: operatorKey,
		Change: &pb.ChangeControl_AddNode{AddNode: &apiv1.AddNodeRequest{Node: n}},
	}
}

func move(group, from, to string) *pb.ChangeControl {
	return &pb.ChangeControl{
		Secret: operatorKey,
		Change: &pb.ChangeControl_MoveReplica{MoveReplica: &apiv1.MoveReplicaRequest{Group: group, From: from, To: to}},
	}
}

func replace(from, to string, dead bool) *pb.ChangeControl {
	return &pb.ChangeControl{
		Secret: operatorKey,
		Change: &pb.ChangeControl_ReplaceNode{ReplaceNode: &apiv1.ReplaceNodeRequest{From: from, To: to, Dead: dead}},
	}
}

func remove(node string) *pb.ChangeControl {
	return &pb.ChangeControl{
		Secret: operatorKey,
		Change: &pb.ChangeControl_RemoveNode{RemoveNode: &apiv1.RemoveNodeRequest{Node: node}},
	}
}

func addService(name string, partitions uint32, nodes ...string) *pb.ChangeControl {
	request := &apiv1.AddServiceRequest{Service: &apiv1.Service{Name: name}, Partitions: partitions, Nodes: nodes}
	return &pb.ChangeControl{Secret: operatorKey, Change: &pb.ChangeControl_AddService{AddService: request}}
}

func createKey(name, secret string, roles ...string) *pb.ChangeControl {
	hash := access.Hash(secret)
	return &pb.ChangeControl{
		Secret: operatorKey,
		Change: &pb.ChangeControl_CreateKey{
			CreateKey: &pb.StoredKey{Key: &apiv1.Key{Name: name, Roles: roles}, Hash: hash[:]},
		},
	}
}

func revokeKey(name string) *pb.ChangeControl {
	return &pb.ChangeControl{
		Secret: operatorKey,
		Change: &pb.ChangeControl_RevokeKey{RevokeKey: &apiv1.RevokeKeyRequest{Name: name}},
	}
}

func by(secret string, change *pb.ChangeControl) *pb.ChangeControl {
	change.Secret = secret
	return change
}

func after(t *testing.T, changes ...*pb.ChangeControl) *pb.ControlState {
	t.Helper()
	state := testState()
	for _, change := range changes {
		var err error
		if state, _, err = Decide(state, change, time.UnixMilli(5)); err != nil {
			t.Fatal(err)
		}
	}
	return state
}

func TestEveryChangeIsRecordedOnceAndSafeToRetry(t *testing.T) {
	state := testState()
	for _, step := range []struct {
		action string
		change *pb.ChangeControl
	}{
		{"add-node", addNode(newNode("n5", 5))},
		{"move-replica", move("authority.0", "n2", "n4")},
		{"add-service", addService("mail", 4, "n1", "n2", "n3", "n4")},
		{"replace-node", replace("n1", "n5", false)},
		{"remove-node", remove("n1")},
		{"add-node", addNode(newNode("n6", 1))},
		{"replace-node", replace("n3", "n6", true)},
		{"create-key", createKey("second", access.NewKey(), "service:mail", "operator", "operator")},
		{"revoke-key", revokeKey("operator")},
	} {
		before := proto.CloneOf(state)
		next, event, err := Decide(state, step.change, time.UnixMilli(5))
		if err != nil || event.GetAction() != step.action || event.Actor != "operator" || event.TimeMs != 5 ||
			next.Version != state.Version+1 {
			t.Fatalf("%s gave the event %v and the error %v", step.action, event, err)
		}
		if !proto.Equal(before, state) {
			t.Fatalf("%s changed the state that it was given", step.action)
		}
		if raised := next.Map.Version > state.Map.Version; raised == strings.HasSuffix(step.action, "-key") {
			t.Fatalf("%s took the map from version %d to %d", step.action, state.Map.Version, next.Map.Version)
		}
		step.change.MapVersion = state.Map.Version
		if again, event, err := Decide(next, step.change, time.UnixMilli(6)); again != next || event != nil ||
			err != nil {
			t.Fatalf("the retry of %s gave the event %v and the error %v", step.action, event, err)
		}
		state = next
	}
	m, err := topology.New(state.Map)
	if err != nil {
		t.Fatal(err)
	}
	if got := m.Group(2).Members; !slices.Equal(got, []topology.NodeID{4, 6, 5}) {
		t.Errorf("the shard's members are %v", got)
	}
	if len(m.Partitions("mail")) != 4 || !m.Node(1).Removed || !m.Node(3).Removed {
		t.Errorf("the final map is %v", m.Proto)
	}
}

func TestSwappedNodesAreNoRepeat(t *testing.T) {
	for _, change := range []*pb.ChangeControl{move("control", "n4", "n1"), replace("n4", "n1", false)} {
		if _, _, err := Decide(testState(), change, time.UnixMilli(5)); !errors.Is(err, reason.Invalid) {
			t.Errorf("%v gave %v", change.Change, err)
		}
	}
}

func TestRefusals(t *testing.T) {
	auditor, retired := access.NewKey(), access.NewKey()
	state := after(
		t,
		createKey("audit", auditor, "auditor"),
		createKey("retired", retired, "operator"),
		revokeKey("retired"),
		addNode(newNode("gone", 9)),
		remove("gone"),
		addService("mail", 1, "n1", "n2", "n4"),
	)
	outdated := move("control", "n1", "n4")
	outdated.MapVersion = 1
	for name, c := range map[string]struct {
		change *pb.ChangeControl
		want   reason.Reason
	}{
		"no key":                      {by("", remove("n4")), reason.Unauthenticated},
		"a revoked operator":          {by(retired, revokeKey("audit")), reason.Unauthenticated},
		"a revoked key naming itself": {by(retired, revokeKey("retired")), reason.Unauthenticated},
		"an auditor":                  {by(auditor, revokeKey("audit")), reason.Forbidden},
		"no change":                   {&pb.ChangeControl{Secret: operatorKey}, reason.Invalid},
		"the last operator key":       {revokeKey("operator"), reason.Invalid},
		"an unknown key":              {revokeKey("nobody"), reason.NotFound},
		"a revoked key again":         {createKey("retired", retired, "operator"), reason.Invalid},
		"a revoked secret, renamed":   {createKey("back", retired, "operator"), reason.Invalid},
		"more roles for a key":        {createKey("audit", auditor, "operator"), reason.Invalid},
		"no role":                     {createKey("k", access.NewKey()), reason.Invalid},
		"an unknown role":             {createKey("k", access.NewKey(), "root"), reason.Invalid},
		"an unknown service's role":   {createKey("k", access.NewKey(), "service:fax"), reason.NotFound},
		"an escape in a name":         {createKey("k\x1b[2J", access.NewKey(), "auditor"), reason.Invalid},
		"a long name": {
			createKey(strings.Repeat("k", 64), access.NewKey(), "auditor"), reason.TooLarge,
		},
		"no node":              {addNode(nil), reason.Invalid},
		"a path as a name":     {addNode(newNode("../n", 5)), reason.Invalid},
		"a taken name":         {addNode(newNode("n1", 5)), reason.Invalid},
		"a removed node again": {addNode(newNode("gone", 9)), reason.Invalid},
		"a taken address":      {addNode(newNode("n5", 1)), reason.Invalid},
		"a URL without a scheme": {
			addNode(&apiv1.Node{Name: "n5", Url: "host:1", PeerAddress: "host:2"}), reason.Invalid,
		},
		"a peer address without a port": {
			addNode(&apiv1.Node{Name: "n5", Url: "https://host:1", PeerAddress: "host"}), reason.Invalid,
		},
		"a move to a member":             {move("control", "n1", "n2"), reason.Invalid},
		"a move to a removed node":       {move("control", "n1", "gone"), reason.Invalid},
		"a move between strangers":       {move("control", "gone", "n4"), reason.Invalid},
		"a move of an unknown group":     {move("fax.0", "n1", "n4"), reason.NotFound},
		"a move checked on an older map": {outdated, reason.Unavailable},
		"a replacement by a co-member":   {replace("n1", "n4", true), reason.Invalid},
		"a replacement by itself":        {replace("n1", "n1", true), reason.Invalid},
		"removing a member":              {remove("n1"), reason.Invalid},
		"a reserved service":             {addService("authority", 1, "n1", "n2", "n3"), reason.Invalid},
		"a service on two nodes":         {addService("fax", 1, "n1", "n2"), reason.Invalid},
		"a node named twice":             {addService("fax", 1, "n1", "n2", "n1"), reason.Invalid},
		"too many partitions":            {addService("fax", 1<<31, "n1", "n2", "n3"), reason.TooLarge},
		"a service again, differently":   {addService("mail", 2, "n1", "n2", "n4"), reason.Invalid},
	} {
		if _, _, err := Decide(state, c.change, time.Time{}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
	}
}
