package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const (
	authorityKind = "authority"
	replicas      = 3
)

func losesDisk(kind workload.Kind) bool { return kind == workload.Wipe || kind == workload.Rollback }

// Supported returns why the faults cannot be carried out on a local cluster of the program, or nil.
func Supported(faults []workload.Fault, program string) error {
	var problems []error
	for _, f := range faults {
		everyCopy := f.Target == workload.Product || f.Target == workload.Machine ||
			(f.Target == workload.Authority || f.Target == workload.Host) && f.Count >= replicas
		if losesDisk(f.Kind) && everyCopy {
			problems = append(problems,
				fmt.Errorf(
					"a %s of the target %s would take every copy of some data, which no promise covers; "+
						"aim it at fewer processes", f.Kind, f.Target))
		}
		if f.Kind.NeedsHooks() && !hasHooks(program) {
			problems = append(problems,
				fmt.Errorf(
					"the fault %s needs hooks that this build leaves out; build with: "+
						"go build -tags faults ./cmd/rootfence", f.Kind))
		}
	}
	return errors.Join(problems...)
}

// candidates returns the nodes that the fault's target stands for. Every node is on this machine.
func (in *Injector) candidates(f workload.Fault) []*node {
	return slices.DeleteFunc(slices.Clone(in.nodes), func(n *node) bool {
		switch {
		case f.Target == workload.Authority:
			return n.Role != authorityKind
		case f.Target == workload.Edge:
			return !n.isEdge()
		case f.Service != nil:
			return !n.Hosts(in.Record.Services[*f.Service].Name)
		case f.Target == workload.Sink || f.Target == workload.Ledger:
			return len(in.hostedBy(n)) == 0
		}
		return false
	})
}

// hosts returns the nodes that would share a machine, the busiest host first: the first node of the
// authority with the first of each set of sinks and of edges, and so on. Their names end in the same number.
func (in *Injector) hosts() [][]*node {
	byNumber := map[string][]*node{}
	for _, n := range in.nodes {
		number := n.Name[strings.LastIndexByte(n.Name, '-')+1:]
		byNumber[number] = append(byNumber[number], n)
	}
	load := func(host []*node) (sum float64) {
		for _, n := range host {
			sum += n.load
		}
		return sum
	}
	return slices.SortedFunc(maps.Values(byNumber), func(a, b []*node) int {
		return cmp.Or(len(b)-len(a), cmp.Compare(load(b), load(a)), cmp.Compare(a[0].Name, b[0].Name))
	})
}

func (in *Injector) hostedBy(n *node) (services []int) {
	for i, service := range in.Record.Services {
		if n.Hosts(service.Name) {
			services = append(services, i)
		}
	}
	return services
}

// choose returns the fault's victims, busiest first. It leaves every group one good disk.
func (in *Injector) choose(f workload.Fault, leaders map[uint32]*node) (victims []*node) {
	candidates := in.candidates(f)
	if f.Target == workload.Product || f.Target == workload.Machine {
		return candidates
	}
	if f.Target == workload.Host {
		return slices.Concat(in.hosts()[:f.Count]...)
	}
	groups, shardsLed := in.Client.Map().Groups, map[*node]int{}
	for _, group := range groups {
		if f.Target == workload.Authority && group.Kind == authorityKind {
			shardsLed[leaders[group.Id]]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b *node) int {
		return cmp.Or(shardsLed[b]-shardsLed[a], cmp.Compare(b.load, a.load))
	})
	if f.Target == workload.Edge {
		candidates = inTurn(candidates, f, in.Workload.Faults)
	}
	for _, n := range candidates {
		more := append(slices.Clip(victims), n)
		noCopyLeft := func(group *apiv1.Group) bool { return membersAmong(group, more) == len(group.Members) }
		if len(victims) < f.Count && (!losesDisk(f.Kind) || !slices.ContainsFunc(groups, noCopyLeft)) {
			victims = more
		}
	}
	return victims
}

// inTurn puts last the edges that the earlier faults have hit. Their callers have left, and do not come back.
func inTurn(edges []*node, f workload.Fault, all []workload.Fault) []*node {
	next := 0
	for _, other := range all {
		if other.Target == workload.Edge && other.At < f.At && len(edges) > 0 {
			next = (next + other.Count) % len(edges)
		}
	}
	return slices.Concat(edges[next:], edges[:next])
}

func membersAmong(group *apiv1.Group, nodes []*node) (n int) {
	for _, candidate := range nodes {
		if slices.Contains(group.Members, candidate.id) {
			n++
		}
	}
	return n
}

// leaders asks every node which groups it leads. One that does not answer in time leads none.
func (in *Injector) leaders(ctx context.Context) map[uint32]*node {
	var mu sync.Mutex
	var asking sync.WaitGroup
	leaders := map[uint32]*node{}
	for _, n := range slices.DeleteFunc(slices.Clone(in.nodes), (*node).isEdge) {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, lookAhead*2/3)
			defer cancel()
			answer, _ := in.Client.Cluster(client.Options{Once: true, Node: n.Name}).GetMap(ctx, &apiv1.GetMapRequest{})
			mu.Lock()
			defer mu.Unlock()
			for group, leader := range answer.GetLeaders() {
				if leader == n.id {
					leaders[group] = n
				}
			}
		})
	}
	asking.Wait()
	return leaders
}

// ledBy returns the partitions that the victims lead.
func (in *Injector) ledBy(victims []*node, leaders map[uint32]*node) (led []record.SlotRange) {
	for _, group := range in.Client.Map().Groups {
		service := slices.IndexFunc(in.Record.Services, func(s record.Service) bool { return s.Name == group.Service })
		if service >= 0 && slices.Contains(victims, leaders[group.Id]) {
			led = append(led, record.SlotRange{
				Service: service, First: ident.Slot(group.FirstSlot), Last: ident.Slot(group.LastSlot),
			})
			if group.Added {
				led[len(led)-1].Added = record.PartitionNumber(group.Name)
			}
		}
	}
	return led
}
