package field

import (
	"bytes"
	"cmp"
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/dev/drill/fault"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
)

const (
	// outage is how long a sink stays paused or cut off.
	outage = 20 * time.Second
	// rest is an agent's pause between effects, which leaves a small machine some room.
	rest = 50 * time.Millisecond
	// longLease keeps views current, so that only a fence can refuse.
	longLease = time.Minute
)

// TestMain runs three clusters at a time on any machine. They mostly wait.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "3"); err != nil {
		panic(err)
	}
	m.Run()
}

// site is a fleet whose network can be cut.
type site struct {
	*fleet.Fleet
	proxy *fault.Proxy
}

// start runs the test in parallel. The default is one shard, and one partition each of tickets and mail.
func start(t *testing.T, spec local.Spec) *site {
	t.Parallel()
	proxy, err := fault.StartProxy()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { proxy.Close() })
	spec.PeerProxy, spec.Shards, spec.Partitions = proxy.Address(), cmp.Or(spec.Shards, 1), cmp.Or(spec.Partitions, 1)
	spec.Isolate = !spec.Colocate // The faults are aimed at one service's nodes.
	if spec.Services == nil {
		spec.Services = fleet.StandIns(fleet.Services...)
	}
	return &site{fleet.Start(t, spec), proxy}
}

// startWithHooks is start for a build whose disks obey setDisk.
func startWithHooks(t *testing.T, spec local.Spec) *site {
	spec.Binary = localtest.Binary(t, "-tags=faults")
	return start(t, spec)
}

// cutOff leaves the nodes able to reach only each other. Clients still reach every node.
func (s *site) cutOff(nodes ...string) {
	s.proxy.Route(func(a, b string) bool { return slices.Contains(nodes, a) == slices.Contains(nodes, b) })
}

func (s *site) heal() { s.proxy.Route(nil) }

func without(nodes []string, left ...string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return slices.Contains(left, n) })
}

func (s *site) node(name string) client.ClusterNode {
	nodes := s.Cluster.File.Nodes
	return nodes[slices.IndexFunc(nodes, func(n client.ClusterNode) bool { return n.Name == name })]
}

// What setDisk can make of a disk.
const (
	soundDisk   = `{}`
	stalledDisk = `{"slow_disk_ms": 3600000}`
	fullDisk    = `{"disk_full": true}`
	failingDisk = `{"fail_syncs": true}`
)

func (s *site) setDisk(state string, nodes ...string) {
	s.Helper()
	for _, name := range nodes {
		s.Must(atomicfile.Write(filepath.Join(s.node(name).DataDir, "faults.json"), []byte(state), 0o600))
	}
}

// health returns the cluster as one node sees it, or nil if it cannot say now.
func (s *site) health(witness string) *apiv1.Health {
	health, _ := s.Client.Cluster(client.Options{Once: true, Node: witness}).GetHealth(s.Ctx, &apiv1.GetHealthRequest{})
	return health
}

// leader waits until one of the candidates leads the group, and returns it.
func (s *site) leader(group string, candidates []string) (leader string) {
	s.Helper()
	s.Until(group+" is led by one of "+strings.Join(candidates, ", "), func() bool {
		return slices.ContainsFunc(s.health(candidates[0]).GetGroups(), func(g *apiv1.GroupHealth) bool {
			leader = g.Leader
			return g.Name == group && slices.Contains(candidates, leader)
		})
	})
	return leader
}

// problems returns what rootfence status would list at the witness.
func (s *site) problems(witness string) string {
	return strings.Join(s.health(witness).GetProblems(), "\n")
}

func (s *site) awaitProblem(witness, words string) {
	s.Helper()
	s.Until(witness+" reports: "+words, func() bool { return strings.Contains(s.problems(witness), words) })
}

// awaitRecovery waits until there is no problem, and each group is led by the member that the map prefers.
func (s *site) awaitRecovery() {
	s.Helper()
	s.Must(s.Cluster.WaitReady(s.Ctx))
	layout, preferred := s.Client.Map(), map[uint32]string{}
	for _, g := range layout.Groups {
		preferred[g.Id] = layout.Nodes[slices.IndexFunc(layout.Nodes, func(n *apiv1.Node) bool {
			return n.Id == g.Members[0]
		})].Name
	}
	s.Until("the cluster is healthy and its leaders are spread out", func() bool {
		s.Must(s.Cluster.Crashes())
		health := s.health(s.Nodes("authority")[0])
		misplaced := func(g *apiv1.GroupHealth) bool { return g.Leader != preferred[g.Id] }
		return health != nil && len(health.Problems) == 0 && !slices.ContainsFunc(health.Groups, misplaced)
	})
}

// rootfence runs a command against the cluster, and returns its exit status and all that it printed.
func (s *site) rootfence(args ...string) (status int, output string) {
	s.Helper()
	var printed bytes.Buffer
	command := exec.CommandContext(s.Ctx, s.Cluster.File.Nodes[0].Argv[0], append(args, "--cluster", s.Cluster.Path)...)
	command.Stdout, command.Stderr = &printed, &printed
	if err := command.Run(); command.ProcessState == nil {
		s.Fatal(err)
	}
	return command.ProcessState.ExitCode(), printed.String()
}

func (s *site) check(ok bool, format string, args ...any) {
	s.Helper()
	if !ok {
		s.Fatalf(format, args...)
	}
}

func (s *site) revocation(root string) *apiv1.Revocation {
	s.Helper()
	revocation, err := s.Client.GetRevocation(s.Ctx, fleet.First(root))
	s.Must(err)
	return revocation
}

// spawn asks for one child that may call the services.
func (s *site) spawn(parent *apiv1.SpawnedCarrier, name string, services ...string) (*apiv1.SpawnedCarrier, error) {
	reply, err := s.Client.Spawn(s.Ctx, spawnRequest(parent, name, services...))
	if err != nil {
		return nil, err
	}
	return reply.Carriers[0], nil
}

func spawnRequest(parent *apiv1.SpawnedCarrier, name string, services ...string) *apiv1.SpawnRequest {
	return &apiv1.SpawnRequest{
		Token: parent.Token, Carriers: []*apiv1.CarrierSpec{{Name: name, Kind: "job", Services: services}},
	}
}

func (s *site) child(parent *apiv1.SpawnedCarrier, name string, services ...string) *apiv1.SpawnedCarrier {
	s.Helper()
	child, err := s.spawn(parent, name, services...)
	s.Must(err)
	return child
}
