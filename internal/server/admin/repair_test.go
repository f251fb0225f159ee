package admin

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestRepairUsesOnlyANodeThatHasAllThatAReplicaNeeds(t *testing.T) {
	type status = apiv1.NodeStatus
	m := replicatest.Map(1, 2, 1)
	m.Node(1).Name, m.Node(2).Name = "member", "spare"
	for lack, edit := range map[string]func(spare *status){
		"nothing":          func(*status) {},
		"the code":         func(n *status) { n.Services = nil },
		"the credential":   func(n *status) { n.UnusableServices = n.Services },
		"the newest keys":  func(n *status) { n.SecretsRevision-- },
		"the archive":      func(n *status) { n.Archives = false },
		"a lease":          func(n *status) { n.KeysCurrent = false },
		"free space":       func(n *status) { n.LowOnDisk = true },
		"a working disk":   func(n *status) { n.DiskStalled = true },
		"open files":       func(n *status) { n.OpenFilesLimit-- },
		"the will to stay": func(n *status) { n.Stopping = true },
	} {
		var statuses []*status
		for _, n := range m.Proto.Nodes {
			statuses = append(statuses, &status{
				Id: n.Id, Name: n.Name, Services: []string{"mail"}, SecretsRevision: 2, Archives: true,
				KeysCurrent: true, OpenFilesLimit: minOpenFiles,
			})
		}
		edit(statuses[1])
		partition := &topology.Group{Kind: topology.KindSink, Service: "mail"}
		accepts := assemble(m, statuses).forRepair(m, nil, certifiedFor(m, "mail")).Accepts(2, partition)
		if accepts != (lack == "nothing") {
			t.Errorf("a node that lacks %s accepts a replica: %t", lack, accepts)
		}
	}
}

func certifiedFor(m *topology.Map, owner string) access.Peers {
	return access.Peers{
		Map: func() *topology.Map { return m }, Certified: func(topology.NodeID) []string { return []string{owner} },
	}
}

func TestANodeCannotMakeItselfAStandby(t *testing.T) {
	m := replicatest.Map(1, 2, 1)
	m.Node(1).Name, m.Node(2).Name = "member", "spare"
	claimsAll := assemble(m, []*apiv1.NodeStatus{{
		Id: 2, Name: "spare", Authority: true, Services: []string{"mail"},
		KeysCurrent: true, OpenFilesLimit: minOpenFiles,
	}})
	groups := map[string]*topology.Group{
		topology.KindAuthority: {Kind: topology.KindControl}, "mail": {Kind: topology.KindSink, Service: "mail"},
	}
	for certified := range groups {
		view := claimsAll.forRepair(m, nil, certifiedFor(m, certified))
		for owner, g := range groups {
			if accepts := view.Accepts(2, g); accepts != (owner == certified) {
				t.Errorf("a node of %s accepts a replica of %s: %t", certified, owner, accepts)
			}
		}
	}
}
