package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/load"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// maxLag, in log entries, is several seconds of a busy group. Nodes answer at slightly different moments,
	// so less may be noise.
	maxLag = 5_000
	// slowRevoke is far beyond a failover.
	slowRevoke = 10 * time.Second
)

// GetHealth implements apiv1.ClusterServer.
func (s *Server) GetHealth(ctx context.Context, _ *apiv1.GetHealthRequest) (*apiv1.Health, error) {
	if err := s.authorizeStatus(ctx); err != nil {
		return nil, err
	}
	m := s.config.Cache.Map()
	gauges := make([]*pb.Gauges, len(m.Groups))
	var asking sync.WaitGroup
	for i, g := range m.Groups {
		// A leader that does not answer shows as not measured.
		asking.Go(func() {
			gauges[i], _ = control.Ask(ctx, s.config.Host, g.ID, &pb.GetGauges{}, urgent(statusTimeout))
		})
	}
	var scrub *apiv1.ScrubHealth
	asking.Go(func() { scrub = s.ScrubRecord().Health(ctx) })
	c := s.inspect(ctx, m)
	asking.Wait()

	health := &apiv1.Health{
		ClusterId: m.Proto.ClusterId, MapVersion: m.Proto.Version, ClusterVersion: uint32(m.RecordedVersion()),
		Groups: c.groups, Observed: observedServices(s.config.Cache.State()),
		Suspensions:  s.config.Cache.State().Suspensions.GetStanding(),
		Fingerprints: s.config.Cache.State().Fingerprints,
		Repairs:      append(repair.Outlook(m, s.viewOf(m, c)), c.snapshotOutlook()...),
	}
	for _, n := range m.Proto.Nodes {
		if !n.Removed {
			n = proto.CloneOf(n)
			n.Url = s.config.URLOf(n)
			health.Nodes = append(health.Nodes, &apiv1.NodeHealth{Node: n, Status: c.nodes[n.Name]})
			health.Problems = append(health.Problems, c.nodeProblems(n.Name)...)
		}
	}
	health.Problems = slices.Concat(health.Problems, reportedProblems(health.Nodes), secretsProblems(m, health.Nodes),
		foreignKeysProblems(health), archiveProblems(health.Nodes))
	load.Describe(health, takeLoads(health.Nodes))
	ofControl := gauges[slices.Index(m.Groups, m.Group(topology.Control))]
	for i, g := range c.groups {
		if g.Kind != topology.KindControl {
			setGauges(g, gauges[i])
			noteOlderKey(g, gauges[i], ofControl)
		} else if slices.ContainsFunc(health.Nodes, archives) {
			health.RestorePoint, g.Archive, health.Scrub = gauges[i].GetRestorePoint(), gauges[i].GetArchive(), scrub
			health.Problems = slices.Concat(health.Problems, restoreProblems(health.RestorePoint),
				s.ScrubRecord().problems(scrub))
		}
		health.Problems = slices.Concat(health.Problems, c.groupProblems(g), gaugeProblems(g))
	}
	return health, nil
}

func takeLoads(nodes []*apiv1.NodeHealth) (all []*apiv1.Load) {
	for _, n := range nodes {
		if n.Status != nil {
			all, n.Status.Loads = append(all, n.Status.Loads...), nil
		}
	}
	return all
}

// noteOlderKey goes by the newest restore point. A group's sweep ends in its log, seconds before a point has it.
func noteOlderKey(g *apiv1.GroupHealth, own, ofControl *pb.Gauges) {
	if g.Archive != nil && ofControl.GetPointFrom()[g.Id] < own.GetSignedFrom() {
		g.Archive.NeedsOlderKey = true
	}
}

func archives(n *apiv1.NodeHealth) bool { return n.Status.GetArchives() }

// archiveProblems names the nodes that have missed `archive set`. They are no obstacle to a restart,
// since a rolling restart is how they get the archive.
func archiveProblems(nodes []*apiv1.NodeHealth) (problems []string) {
	if !slices.ContainsFunc(nodes, archives) {
		return nil
	}
	for _, n := range nodes {
		if n.Status != nil && !archives(n) {
			problems = append(problems, fmt.Sprintf("node %s runs without the archive, so a group that it leads can "+
				"neither write nor read it; give it its node.json and keys.json, and restart it", n.Node.Name))
		}
	}
	return problems
}

func restoreProblems(p *apiv1.RestorePointHealth) []string {
	why := cmp.Or(p.GetFailure(), "the next is being written")
	switch age := time.Duration(p.GetAgeMs()) * time.Millisecond; {
	case p == nil:
		return []string{"the control group has not said whether the archive has a restore point"}
	case p.Number == 0:
		return []string{"the archive has no restore point that is whole, so the cluster could not be restored: " + why}
	case age > archive.MaxLoss:
		return []string{fmt.Sprintf("the newest restore point is %s old: %s", age.Round(time.Second), why)}
	case len(p.Stale) > 0:
		return []string{"the newest restore point lacks the recent history of " + strings.Join(p.Stale, ", ")}
	}
	return nil
}

// reportedProblems lists each once, since several nodes may report the same peer.
func reportedProblems(nodes []*apiv1.NodeHealth) (problems []string) {
	for _, n := range nodes {
		problems = append(problems, n.Status.GetProblems()...)
	}
	slices.Sort(problems)
	return slices.Compact(problems)
}

// cluster is what the nodes said of themselves at about one moment.
type cluster struct {
	// nodes has those that answered, by name.
	nodes map[string]*apiv1.NodeStatus
	// hidden has those that answered only other nodes, each with the node that asked.
	hidden map[string]string
	// groups is in the order of the map's.
	groups []*apiv1.GroupHealth
	// m is the map that they were asked about.
	m *topology.Map
}

// assemble moves the replicas from their nodes to their groups.
func assemble(m *topology.Map, statuses []*apiv1.NodeStatus) *cluster {
	c := &cluster{nodes: map[string]*apiv1.NodeStatus{}, m: m}
	replicas := map[uint32][]*apiv1.ReplicaStatus{}
	for _, status := range statuses {
		c.nodes[status.Name] = status
		for _, r := range status.Replicas {
			replicas[r.Group] = append(replicas[r.Group], r)
		}
		status.Replicas = nil
	}
	for _, g := range m.Groups {
		health := &apiv1.GroupHealth{
			Id: uint32(g.ID), Name: g.Name, Kind: g.Kind, Service: g.Service,
			Members: names(m, g.Members), Replicas: replicas[uint32(g.ID)], Starting: g.Founders != nil,
			Standbys: names(m, m.Group(g.Log()).KnownStandbys),
		}
		if g.SharesLog() {
			health.Log = m.Group(g.Log()).Name
		}
		slices.SortFunc(health.Replicas, func(a, b *apiv1.ReplicaStatus) int { return strings.Compare(a.Node, b.Node) })
		if leader := leaderOf(health); leader != nil {
			health.Leader = leader.Node
			health.Moving = len(leader.Learners) > 0 || !slices.Equal(leader.Voters, health.Members)
			for _, r := range health.Replicas {
				r.Lag = leader.Commit - min(r.Applied, leader.Commit)
			}
		}
		c.groups = append(c.groups, health)
	}
	return c
}

// leaderOf takes the claim with the highest term, since a leader that was cut off may not know that it is deposed.
func leaderOf(g *apiv1.GroupHealth) (leader *apiv1.ReplicaStatus) {
	for _, r := range g.Replicas {
		if r.Role == replica.RoleLeader && r.Term >= leader.GetTerm() {
			leader = r
		}
	}
	return leader
}

func replicaOn(g *apiv1.GroupHealth, node string) *apiv1.ReplicaStatus {
	if at := slices.IndexFunc(g.Replicas, func(r *apiv1.ReplicaStatus) bool { return r.Node == node }); at >= 0 {
		return g.Replicas[at]
	}
	return nil
}

func (c *cluster) nodeProblems(name string) []string {
	switch status := c.nodes[name]; {
	case c.unfit(name) != "":
		return []string{fmt.Sprintf("node %s %s", name, c.unfit(name))}
	case status.LowOnDisk:
		return []string{fmt.Sprintf("node %s is low on disk, so its groups refuse new effects and spawns", name)}
	case !status.KeysCurrent:
		return []string{fmt.Sprintf("node %s has not heard from the control group lately, so it refuses API keys",
			name)}
	}
	return nil
}

func (c *cluster) groupProblems(g *apiv1.GroupHealth) []string {
	var problems []string
	// A member that the asking node cannot reach may well lead.
	isHidden := func(member string) bool { return c.hidden[member] != "" }
	if g.Leader != "" || !slices.ContainsFunc(g.Members, isHidden) {
		problems = unsettled(g)
	}
	for _, member := range g.Members {
		if c.unfit(member) == "" {
			problems = append(problems, c.memberProblems(g, member)...)
		}
	}
	return problems
}

// unsettled says why the group cannot take a change of members.
func unsettled(g *apiv1.GroupHealth) []string {
	switch {
	case g.Leader == "":
		return []string{fmt.Sprintf("%s has no leader", g.Name)}
	case g.Moving:
		return []string{fmt.Sprintf("%s is moving to %s", g.Name, strings.Join(g.Members, ", "))}
	}
	return nil
}

// memberProblems says why the group cannot count on the member.
func (c *cluster) memberProblems(g *apiv1.GroupHealth, member string) []string {
	var problem string
	switch r := replicaOn(g, member); {
	case c.unfit(member) != "":
		problem = c.unfit(member)
	case c.brokenLinks(member, g.Members) != "":
		problem = c.brokenLinks(member, g.Members)
	case r == nil:
		problem = "has not started"
	case len(r.WaitingFor) > 0:
		problem = "waits to hear from " + strings.Join(r.WaitingFor, ", ")
	case !r.Ready:
		problem = "has not caught up"
	case r.Lag > maxLag:
		problem = fmt.Sprintf("is %d entries behind", r.Lag)
	default:
		return nil
	}
	return []string{fmt.Sprintf("%s on %s %s", g.Name, member, problem)}
}

func setGauges(g *apiv1.GroupHealth, from *pb.Gauges) {
	if from == nil {
		return
	}
	g.Measured, g.ViewCurrent, g.ViewAgeMs, g.LedgerRows = true, from.ViewCurrent, from.ViewAgeMs, from.LedgerRows
	g.OpenPermits, g.OverduePermits, g.OldestPermitMs = from.OpenPermits, from.OverduePermits, from.OldestPermitMs
	g.LiveRoots, g.PendingRevokes, g.OldestPendingMs = from.LiveRoots, from.PendingRevokes, from.OldestPendingMs
	g.Archive, g.NearlyFullRoots, g.FullestRoot = from.Archive, from.NearlyFullRoots, from.FullestRoot
	g.SigningKeysNeeded, g.SigningKeysKnown = from.SigningKeysNeeded, from.SigningKeysKnown
}

func gaugeProblems(g *apiv1.GroupHealth) (problems []string) {
	if !g.Measured && g.Leader != "" && g.Kind != topology.KindControl {
		problems = append(problems, fmt.Sprintf("%s is led by %s, which does not serve it yet", g.Name, g.Leader))
	}
	if g.Archive.GetSuspect() {
		return append(problems, fmt.Sprintf(
			"%s waits for the archive to show that its disks were not rolled back: %s; "+
				"bring the store back, or see `rootfence node vouch --help`", g.Name, g.Archive.Failure))
	}
	if g.Measured && g.Kind == topology.KindSink && !g.ViewCurrent {
		problems = append(problems, fmt.Sprintf("%s has no current view of the authority, so it refuses effects",
			g.Name))
	}
	if a := g.Archive; max(a.GetLagMs(), a.GetFailingMs()) > uint64(archive.MaxLoss.Milliseconds()) {
		problems = append(problems, fmt.Sprintf("%s cannot archive, so its history stays on its disks: %s",
			g.Name, cmp.Or(a.Failure, "the store is too slow")))
	}
	if g.OverduePermits > 0 {
		problems = append(problems, fmt.Sprintf("%s has %d overdue permits, which would hold up a revoke",
			g.Name, g.OverduePermits))
	}
	if oldest := time.Duration(g.OldestPendingMs) * time.Millisecond; oldest > slowRevoke {
		problems = append(problems, fmt.Sprintf("%s has %d pending revokes, the oldest for %s",
			g.Name, g.PendingRevokes, oldest.Round(time.Second)))
	}
	return problems
}
