package access_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

const (
	authorityNode topology.NodeID = iota + 1
	mailNode
	payNode
	formerMailNode
	spareMailNode
	unlistedAuthorityNode
)

const control, shard, mail, pay = 1, 2, 3, 4

func peers() access.Peers {
	group := func(id uint32, kind, service string, member topology.NodeID) *apiv1.Group {
		return &apiv1.Group{
			Id: id, Kind: kind, Service: service, LastSlot: uint32(ident.LastSlot), Members: []uint64{uint64(member)},
		}
	}
	p := &apiv1.ClusterMap{
		Nodes:    []*apiv1.Node{{Id: 1}, {Id: 2, Name: "mail-0"}, {Id: 3, Name: "pay-0"}, {Id: 4}, {Id: 5}},
		Services: []*apiv1.Service{{Name: "mail"}, {Name: "pay"}},
		Groups: []*apiv1.Group{
			group(
				control,
				topology.KindControl,
				"",
				authorityNode,
			),
			group(shard, topology.KindAuthority, "", authorityNode),
			group(mail, topology.KindSink, "mail", mailNode),
			group(pay, topology.KindSink, "pay", payNode),
		},
	}
	p.Groups[2].FormerMembers = []uint64{uint64(formerMailNode)}
	m := must.Get(topology.New(p))
	certified := map[topology.NodeID][]string{spareMailNode: {"mail"}, unlistedAuthorityNode: {topology.KindAuthority}}
	return access.Peers{
		Map:       func() *topology.Map { return m },
		Certified: func(id topology.NodeID) []string { return certified[id] },
	}
}

// It goes through every message that the program has, so that a new request is covered too.
func TestASinkMayAskOtherGroupsForAlmostNothing(t *testing.T) {
	rules := peers()
	for _, to := range []topology.GroupID{control, shard, pay} {
		var allowed []string
		for kind := range protoregistry.GlobalTypes.RangeMessages {
			if rules.CheckRequest(mailNode, to, kind.New().Interface()) == nil {
				allowed = append(allowed, string(kind.Descriptor().Name()))
			}
		}
		slices.Sort(allowed)
		// An empty Delivered has no leaf, and so says nothing.
		want := []string{"ChangeControl", "Delivered", "FindEdgesBehind", "GetGauges", "GetScrub", "WatchControl"}
		if !slices.Equal(allowed, want) {
			t.Errorf("a node of mail may send group %d these: %v", to, allowed)
		}
	}
}

func leavesOf(partitions ...uint32) *pb.Delivered {
	delivered := &pb.Delivered{}
	for _, partition := range partitions {
		delivered.Leaves = append(delivered.Leaves, &pb.PartitionLeaf{Partition: partition})
	}
	return delivered
}

func TestANodeSpeaksOnlyForWhatItHosts(t *testing.T) {
	event := func(action, target string) proto.Message {
		return &pb.RecordEvent{Event: &apiv1.AuditEvent{Action: action, Target: target}}
	}
	for _, c := range []struct {
		from    topology.NodeID
		to      topology.GroupID
		request protoreflect.ProtoMessage
		allowed bool
	}{
		{mailNode, shard, &pb.Renew{Partition: mail}, true},
		{mailNode, shard, &pb.Renew{Partition: pay}, false},
		{mailNode, shard, &pb.Renew{Partition: mail, Neighbors: []uint32{pay}}, false},
		{mailNode, shard, &pb.Renew{Partition: mail, Neighbors: []uint32{999}}, true},
		{mailNode, shard, leavesOf(mail), true},
		{mailNode, shard, leavesOf(mail, pay), false},
		{formerMailNode, shard, leavesOf(mail), true},
		{mailNode, control, event("vouch", "mail-0"), true},
		{mailNode, control, event("vouch", "pay-0"), false},
		{mailNode, control, event("revoke", "mail-0"), false},
		{mailNode, control, event("signal-missed", "corp"), false},
		{mailNode, control, &pb.ChangeControl{Secret: "a key"}, true},
		{mailNode, control, &pb.ChangeControl{Operator: &pb.VerifiedOperator{}}, false},
		{authorityNode, control, &pb.ChangeControl{Operator: &pb.VerifiedOperator{}}, true},
		{mailNode, control, &pb.ListAudit{}, false},
		{mailNode, shard, &pb.ListAudit{}, false},
		{mailNode, pay, &pb.ListAudit{}, false},
		{authorityNode, pay, &pb.ListAudit{}, true},
		{mailNode, mail, &pb.Ops{}, true},
		{mailNode, mail, &pb.Deliver{}, false},
		{spareMailNode, mail, &pb.Ops{}, true},
		{spareMailNode, pay, &pb.Ops{}, false},
		{authorityNode, mail, &pb.Deliver{}, true},
		{authorityNode, control, &pb.RaiseVersion{}, true},
		{unlistedAuthorityNode, shard, &pb.Cut{}, true},
		{authorityNode, 99, &pb.Cut{}, false},
	} {
		if err := peers().CheckRequest(c.from, c.to, c.request); (err == nil) != c.allowed {
			t.Errorf("node %d sends group %d the %T %v: %v", c.from, c.to, c.request, c.request, err)
		}
	}
}

func TestOnlyMembersAndFormerMembersSpeakAsReplicas(t *testing.T) {
	for node := authorityNode; node <= unlistedAuthorityNode; node++ {
		if got, want := peers().IsReplica(node, mail), node == mailNode || node == formerMailNode; got != want {
			t.Errorf("node %d may speak as a replica of mail: %t", node, got)
		}
	}
}

func TestAPartitionAnswersOnlyWithItsOwnLeaves(t *testing.T) {
	if err := peers().CheckReply(mail, leavesOf(mail)); err != nil {
		t.Error(err)
	}
	if peers().CheckReply(mail, leavesOf(mail, pay)) == nil {
		t.Error("mail answered with a leaf of pay")
	}
}

func TestAnIdentitysChangeAtASinkIsNotBlamedOnItsCertificate(t *testing.T) {
	err := peers().CheckRequest(mailNode, control, &pb.ChangeControl{Operator: &pb.VerifiedOperator{Name: "staff/ann"}})
	if err == nil || strings.Contains(err.Error(), "rotate tls") || !strings.Contains(err.Error(), "API key") {
		t.Errorf("got %v", err)
	}
}
