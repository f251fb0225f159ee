package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// nodes is what a, b, c and the empty d say of a healthy cluster, whose one shard a leads.
type nodes map[string]*apiv1.NodeStatus

func (n nodes) replica(node string) *apiv1.ReplicaStatus { return n[node].Replicas[0] }

func clusterWhere(t *testing.T, trouble func(nodes)) *cluster {
	_, last := topology.Range(0, 1)
	p := &apiv1.ClusterMap{
		Groups: []*apiv1.Group{{
			Id: 2, Name: "shard", Kind: topology.KindAuthority, LastSlot: uint32(last), Members: []uint64{1, 2, 3},
			FormerMembers: []uint64{4},
		}},
	}
	said := nodes{}
	for i, name := range []string{"a", "b", "c", "d"} {
		p.Nodes = append(p.Nodes, &apiv1.Node{Id: uint64(i + 1), Name: name})
		said[name] = &apiv1.NodeStatus{Name: name, Authority: true}
		if name != "d" {
			said[name].Replicas = []*apiv1.ReplicaStatus{{
				Group: 2, Node: name, Role: replica.RoleFollower, Term: 2, Applied: 9000, Commit: 9000,
				Ready: true, Voters: []string{"a", "b", "c"},
			}}
		}
	}
	m, err := topology.New(p)
	if err != nil {
		t.Fatal(err)
	}
	said.replica("a").Role = replica.RoleLeader
	trouble(said)
	var statuses []*apiv1.NodeStatus
	for _, status := range said {
		statuses = append(statuses, status)
	}
	return assemble(m, statuses)
}

func TestRestartObstacles(t *testing.T) {
	for _, c := range []struct {
		restart, want string
		trouble       func(nodes)
	}{
		{"a", "", func(nodes) {}},
		{"b", "", func(n nodes) { delete(n, "b") }},
		{"d", "", func(n nodes) { delete(n, "b") }},
		{"b", "shard on c does not answer", func(n nodes) { delete(n, "c") }},
		{"b", "shard on c is stopping", func(n nodes) { n["c"].Stopping = true }},
		{"c", "", func(n nodes) { n["c"].DiskStalled = true }},
		{"b", "shard on c has a stalled disk", func(n nodes) { n["c"].DiskStalled = true }},
		{"a", "shard on c cannot reach b", func(n nodes) { n["c"].Unreachable = []string{"b", "d"} }},
		{"b", "", func(n nodes) { delete(n, "b"); n["c"].Unreachable = []string{"b"} }},
		{"b", "shard on c has not started", func(n nodes) { n["c"].Replicas = nil }},
		{"b", "shard on c has not caught up", func(n nodes) { n.replica("c").Ready = false }},
		{"b", "shard on c waits to hear from a", func(n nodes) { n.replica("c").WaitingFor = []string{"a"} }},
		{"b", "shard on c is 8999 entries behind", func(n nodes) { n.replica("c").Applied = 1 }},
		{"b", "shard has no leader", func(n nodes) { n.replica("a").Role = replica.RoleCandidate }},
		{"d", "shard is moving to a, b, c", func(n nodes) { n.replica("a").Voters = []string{"a", "b", "c", "d"} }},
		{"b", "", func(n nodes) {
			deposed := n.replica("c")
			deposed.Role, deposed.Term, deposed.Learners = replica.RoleLeader, 1, []string{"d"}
		}},
	} {
		if got := strings.Join(clusterWhere(t, c.trouble).restartObstacles(c.restart), "; "); got != c.want {
			t.Errorf("restarting %s: got %q, want %q", c.restart, got, c.want)
		}
	}
}

func TestChecksOfAMove(t *testing.T) {
	for name, c := range map[string]struct {
		dead    bool
		want    error
		trouble func(nodes)
	}{
		"healthy":                   {false, nil, func(nodes) {}},
		"the target is silent":      {false, reason.Unavailable, func(n nodes) { delete(n, "d") }},
		"the target lacks the keys": {false, reason.Invalid, func(n nodes) { n["d"].Authority = false }},
		"the target is low on disk": {false, reason.Unavailable, func(n nodes) { n["d"].LowOnDisk = true }},
		"the target is stopping":    {false, reason.Unavailable, func(n nodes) { n["d"].Stopping = true }},
		"the source is stopping":    {false, reason.Unavailable, func(n nodes) { n["b"].Stopping = true }},
		"the source's disk stalls":  {false, nil, func(n nodes) { n["b"].DiskStalled = true }},
		"a third's disk stalls":     {false, reason.Unavailable, func(n nodes) { n["c"].DiskStalled = true }},
		"the source is silent":      {false, reason.Unavailable, func(n nodes) { delete(n, "b") }},
		"a third is silent":         {false, reason.Unavailable, func(n nodes) { delete(n, "c") }},
		"an earlier move is running": {
			false, reason.Unavailable, func(n nodes) { n.replica("a").Learners = []string{"c"} },
		},
		"dead": {true, nil, func(n nodes) { delete(n, "b") }},
		"dead in mid-move": {
			true, nil, func(n nodes) { delete(n, "b"); n.replica("a").Learners = []string{"b"} },
		},
		"dead, but it answers": {true, reason.Invalid, func(nodes) {}},
		"dead, with no leader": {
			true, reason.Unavailable, func(n nodes) { delete(n, "b"); n.replica("a").Role = replica.RoleCandidate },
		},
	} {
		if err := clusterWhere(
			t,
			c.trouble,
		).checkMove(
			"b",
			"d",
			c.dead,
			func(*apiv1.GroupHealth) bool { return true },
		); !errors.Is(
			err,
			c.want,
		) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	stillVoting := clusterWhere(t, func(n nodes) { n.replica("a").Voters = []string{"a", "b", "d"} })
	if err := stillVoting.checkRemove("d", 0); !errors.Is(err, reason.Unavailable) {
		t.Errorf("removing a voter gave %v", err)
	}
}

func TestAFormerMemberStaysUntilItsGroupHasLetItGo(t *testing.T) {
	const sixth, seventh = topology.SixthVersion, topology.SeventhVersion
	noLeader := func(n nodes) { delete(n, "a"); delete(n, "b") }
	for name, c := range map[string]struct {
		version       topology.Version
		marked, stays bool
		trouble       func(nodes)
	}{
		"a leader's word":          {sixth, false, false, func(n nodes) { delete(n, "b") }},
		"what may be an old disk":  {sixth, false, true, noLeader},
		"only an empty replica":    {sixth, false, true, func(n nodes) { noLeader(n); n.replica("c").Voters = nil }},
		"a move that has finished": {seventh, false, false, noLeader},
		"a move with no leader":    {seventh, true, true, noLeader},
		"a checkpoint to come":     {seventh, true, true, func(n nodes) { n.replica("c").MembersSaved = false }},
		"every checkpoint":         {seventh, true, false, func(nodes) {}},
	} {
		inspected := clusterWhere(t, func(n nodes) {
			for _, member := range []string{"a", "b", "c"} {
				n.replica(member).MembersSaved = true
			}
			c.trouble(n)
		})
		if inspected.m.Proto.ClusterVersion = uint32(c.version); c.marked {
			inspected.m.Groups[0].Leaving = []topology.NodeID{4}
		}
		if err := inspected.checkRemove("d", 0); errors.Is(err, reason.Unavailable) != c.stays {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestAPartitionInAnElectionHasSomethingToLose(t *testing.T) {
	moveB := func(silent ...string) error {
		c := clusterWhere(t, func(n nodes) {
			for _, name := range silent {
				delete(n, name)
			}
		})
		c.groups[0].Kind = topology.KindSink
		return c.checkGroupsOutlast("b")
	}
	if err := moveB("a"); !errors.Is(err, reason.Unavailable) {
		t.Errorf("while b and c elect a leader: %v", err)
	}
	if err := errors.Join(moveB(), moveB("a", "b"), moveB("a", "c")); err != nil {
		t.Errorf("where the partition does not need b, or has stopped: %v", err)
	}
}

func TestMergingPagesGivesEachEventOnceInOrder(t *testing.T) {
	logs := [][]int64{{1, 2, 3, 4, 5, 6, 20}, {}, {0, 7, 8, 9, 10}, {11}}
	groups := []*topology.Group{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	for pageSize := 1; pageSize < 9; pageSize++ {
		var got []int64
		read := map[uint32]uint64{}
		for more := true; more; {
			var pages []*pb.AuditPage
			for i, log := range logs {
				rest := log[read[uint32(i+1)]:]
				page := &pb.AuditPage{More: len(rest) > pageSize}
				for _, at := range rest[:min(pageSize, len(rest))] {
					page.Events = append(page.Events, &apiv1.AuditEvent{TimeMs: at})
				}
				pages = append(pages, page)
			}
			var events []*apiv1.AuditEvent
			events, more = merge(groups, pages, read)
			for _, e := range events {
				got = append(got, e.TimeMs)
			}
		}
		if want := slices.Sorted(slices.Values(slices.Concat(logs...))); !slices.Equal(got, want) {
			t.Errorf("with pages of %d: got %v", pageSize, got)
		}
	}
	if _, err := parseCursor("not a token"); !errors.Is(err, reason.Invalid) {
		t.Errorf("a malformed token gave %v", err)
	}
}
