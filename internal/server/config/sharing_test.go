package config_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// sharing has six services that the stock program runs.
func sharing(machines, partitions int) config.Description {
	d := described(machines)
	d.Services = nil
	for i := range 6 {
		d.Services = append(d.Services, config.ServiceDescription{
			Name: fmt.Sprint("s", i), External: true, Handler: "http", Listener: true, Partitions: partitions,
		})
	}
	return d
}

func TestEachMachineHasTwoProcessesAndEachTrioTheSameSlots(t *testing.T) {
	for _, machines := range []int{3, 4, 5, 6, 9, 12} {
		plan := must.Get(config.Generate(sharing(machines, 0)))
		onMachine := map[string]int{}
		for _, n := range plan.Nodes {
			onMachine[n.Host]++
		}
		if len(plan.Nodes) != 2*machines || spread(onMachine) != 0 {
			t.Errorf("%d machines have these nodes: %v", machines, onMachine)
		}
		m, leaders := must.Get(topology.New(plan.Map)), map[topology.NodeID]int{}
		for slot := 0; slot <= int(ident.LastSlot); slot += 97 {
			first, last := m.PartitionIn(0, "s0", ident.Slot(slot)), m.PartitionIn(0, "s5", ident.Slot(slot))
			if !slices.Equal(first.Members, last.Members) {
				t.Fatalf("on %d machines, slot %d is on %v and on %v", machines, slot, first.Members, last.Members)
			}
		}
		for _, g := range m.Partitions("s0") {
			leaders[g.Members[0]]++
			zones := map[string]bool{}
			for _, id := range g.Members {
				zones[m.Node(id).Zone] = true
			}
			if len(zones) != config.Replicas {
				t.Errorf("on %d machines, %s is in the zones %v", machines, g.Name, zones)
			}
		}
		if len(leaders) != machines || machines%config.Replicas == 0 && spread(leaders) != 0 {
			t.Errorf("on %d machines, a service has the leaders %v", machines, leaders)
		}
	}
}

func TestALoneServiceHasMorePartitions(t *testing.T) {
	for services, want := range map[int]int{1: 6, 2: 3, 6: 3} {
		d := sharing(3, 0)
		d.Services = d.Services[:services]
		m := must.Get(topology.New(must.Get(config.Generate(d)).Map))
		if got := len(m.Partitions("s0")); got != want {
			t.Errorf("one of %d services has %d partitions, want %d", services, got, want)
		}
	}
}

func TestFewPartitionsStillSpreadTheirLeaders(t *testing.T) {
	for _, partitions := range []int{1, 2, 4} {
		all := map[uint64]int{}
		m := must.Get(topology.New(must.Get(config.Generate(sharing(6, partitions))).Map))
		for _, service := range m.Proto.Services {
			own := map[topology.NodeID]bool{}
			for _, g := range m.Partitions(service.Name) {
				own[g.Members[0]] = true
				all[uint64(g.Members[0])]++
			}
			if len(own) != partitions {
				t.Errorf("the %d partitions of %s have the leaders %v", partitions, service.Name, own)
			}
		}
		if len(all) != 6 || spread(all) != 0 {
			t.Errorf("with %d partitions the leaders are %v", partitions, all)
		}
	}
}

func TestWhichServicesKeepNodesAndKeysOfTheirOwn(t *testing.T) {
	d := described(4)
	d.Services = []config.ServiceDescription{
		{Name: "admits", External: true},
		{Name: "pay", Handler: "payments"},
		{Name: "asks", Handler: "payments", Isolated: true},
		{Name: "counts", External: true, Nodes: 3},
		{Name: "atomic", Handler: "inventory", Nodes: 6},
		{Name: "serves", External: true, Listener: true},
		{Name: "pinned", External: true},
	}
	d.Machines[3].Runs = []string{"admits", "pay"}
	dir, plan := written(t, d)
	for _, s := range d.Services[2:] {
		if node := plan.Node(s.Name + "-0"); node == nil || len(node.Services) != 1 {
			t.Errorf("%s has the node %v", s.Name, node)
		}
	}
	keys := must.Get(config.Load(config.SettingsPath(dir, "sink-3"))).Keys
	for _, held := range []map[string]config.SecretList{keys.Tokens, keys.Signing} {
		if owners := slices.Sorted(maps.Keys(held)); !slices.Equal(owners, []string{"admits", "pay"}) {
			t.Errorf("a shared sink has the keys of %v, and %s must not be among them", owners, certificate.Authority)
		}
	}
	if partitions := must.Get(topology.New(plan.Map)).Partitions("atomic"); len(partitions) != 1 {
		t.Errorf("code that may share state among roots has %d partitions", len(partitions))
	}
}

func TestEachServiceKeepsItsOwnPortsWhenNodesComeAndMove(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	must.Do(t, config.WriteClusterFile(dir, plan.ClusterFile(dir)))
	node := must.Get(plan.AddLike(dir, "newcomer", "sink-0", config.Site{}))
	grown := proto.CloneOf(plan.Map)
	node.Entry.Id = uint64(len(grown.Nodes) + 1)
	grown.Nodes = append(grown.Nodes, node.Entry)
	must.Do(t, plan.Follow(dir, grown, node))
	must.Do(t, plan.SaveRelocation(dir, must.Get(plan.Relocate(dir, "sink-1", config.Site{Port: 9000})), grown))

	file, urls := must.Get(client.ReadClusterFile(config.ClusterFilePath(dir))), map[string]bool{}
	for _, entry := range file.Nodes[3:] {
		urls[entry.URL], urls[entry.ProxyURL] = true, true
		services := must.Get(config.Load(entry.Config)).Services
		s := services[slices.IndexFunc(services, func(s config.Service) bool { return entry.Hosts(s.Name) })]
		if entry.URL != "https://"+s.ClientListen || entry.ProxyURL != "https://"+s.Listen {
			t.Errorf("cluster.json has %+v, and node.json %+v", entry, s)
		}
	}
	if len(urls) != 4*6*2 || len(file.Processes()) != 7 || len(file.Processes()[6].Services) != 6 {
		t.Errorf("there are %d URLs, and the processes %v", len(urls), file.Processes())
	}
}
