package admin

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// machine is one of the authority's three nodes, and its Network.
type machine struct {
	*Server
	peers             map[topology.NodeID]*machine
	stalled, stopping bool
	cutFrom           topology.NodeID
}

type machineHost struct {
	Host
	m *machine
}

func (h machineHost) Map() *topology.Map     { return h.m.config.Cache.Map() }
func (machineHost) Unclaimed() bool          { return false }
func (machineHost) Status() []replica.Status { return nil }

func (h machineHost) TryDisk(synced func()) {
	if !h.m.stalled {
		synced()
	}
}

func (m *machine) Send(to topology.NodeID, _ replica.Lane, frame []byte) {
	if peer := m.peers[to]; peer != nil && to != m.cutFrom {
		peer.Receive(m.config.Self, frame)
	}
}

func authorityMachines(t *testing.T) map[topology.NodeID]*machine {
	machines, first := map[topology.NodeID]*machine{}, idleServer(t).config
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := topology.NodeID(1); id <= 3; id++ {
		m, config := &machine{peers: machines}, first
		config.Self, config.Host, config.Network, config.Authority = id, machineHost{m: m}, m, true
		config.Cache = must.Get(control.NewCache(first.Cache.State(), t.TempDir(), topology.HighestVersion))
		config.Peers = access.Peers{Map: config.Cache.Map, Certified: first.Peers.Certified}
		config.Problems, config.Stopping = func() []string { return nil }, func() bool { return m.stopping }
		m.Server, machines[id] = New(config), m
		running.Go(func() { m.answerQuestions(t.Context()) })
	}
	return machines
}

func TestAnInspectionTriesEachDiskAndLink(t *testing.T) {
	for want, trouble := range map[string]func(*machine){
		"control on authority-2 has not started":          func(*machine) {},
		"control on authority-2 is stopping":              func(m *machine) { m.stopping = true },
		"control on authority-2 has a stalled disk":       func(m *machine) { m.stalled = true },
		"control on authority-2 cannot reach authority-1": func(m *machine) { m.cutFrom = 2 },
	} {
		synctest.Test(t, func(t *testing.T) {
			machines := authorityMachines(t)
			trouble(machines[3])
			c := machines[1].inspect(t.Context(), machines[1].config.Cache.Map())
			if obstacles := c.restartObstacles("authority-0"); !slices.Contains(obstacles, want) {
				t.Errorf("%q is not among %q", want, obstacles)
			}
		})
	}
}

// The wiped node's map has no address that is still good, so it asks nobody.
func TestAnAuthorityNodeWithoutALeaseOffersItsState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := authorityMachines(t)
		newer := proto.CloneOf(machines[1].config.Cache.State())
		newer.Version++
		must.Do(t, machines[1].config.Cache.Adopt(newer))
		machines[1].gossip()
		if got := machines[3].config.Cache.State().Version; got != newer.Version {
			t.Errorf("the wiped node has version %d of the state, and not %d", got, newer.Version)
		}
	})
}
