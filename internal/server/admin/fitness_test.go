package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// machine is one of the authority's three nodes, and its Network.
type machine struct {
	*Server
	peers             map[topology.NodeID]*machine
	stalled, stopping bool
	cutFrom           topology.NodeID
	// delay is how long its frames take.
	delay time.Duration
	// met has the nodes that have sent it a frame.
	met sync.Map
}

type machineHost struct {
	Host
	m *machine
}

func (h machineHost) Map() *topology.Map     { return h.m.config.Cache.Map() }
func (machineHost) Status() []replica.Status { return nil }

func (machineHost) DegradedLinks() []replica.DegradedLink { return nil }

func (machineHost) Starvation() (replica.Starvation, bool) { return replica.Starvation{}, false }

func (h machineHost) TryDisk(synced func()) {
	if !h.m.stalled {
		synced()
	}
}

func (m *machine) Send(to topology.NodeID, _ replica.Lane, frame []byte) {
	if peer := m.peers[to]; peer != nil && to != m.cutFrom {
		peer.met.Store(m.config.Self, true)
		if m.delay > 0 {
			time.AfterFunc(m.delay, func() { peer.Receive(m.config.Self, frame) })
		} else {
			peer.Receive(m.config.Self, frame)
		}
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

func TestANodeThatMissesAnInspectionIsNotTakenForStopped(t *testing.T) {
	for _, comesBack := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			machines := authorityMachines(t)
			asking := machines[1]
			asking.cutFrom = 3
			c := asking.inspect(t.Context(), asking.config.Cache.Map())
			if comesBack {
				asking.cutFrom = 0
			}
			hasNoCalls := func(c *cluster) error { return c.checkHasNoCalls("authority-2") }
			if err := asking.onceSureOfSilence(t.Context(), "authority-2", hasNoCalls)(c); (err != nil) != comesBack {
				t.Errorf("the node answers again: %t, and the check says %v", comesBack, err)
			}
		})
	}
}

func TestANodeThatOnlyOthersReachIsNotTakenForDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := authorityMachines(t)
		machines[1].cutFrom = 3
		c := machines[1].inspect(t.Context(), machines[1].config.Cache.Map())
		const want = "node authority-2 runs, but does not answer authority-0"
		replaced := c.checkMove("authority-2", "authority-1", true, func(*apiv1.GroupHealth) bool { return false })
		for _, said := range []any{c.nodeProblems("authority-2"), replaced, c.checkRemove("authority-2", 0)} {
			if !strings.Contains(fmt.Sprint(said), want) {
				t.Errorf("it says %v", said)
			}
		}
		if problems := c.groupProblems(c.groups[0]); slices.Contains(problems, "control has no leader") {
			t.Errorf("it cannot know %q", problems)
		}

		machines = authorityMachines(t)
		machines[1].cutFrom, machines[2].cutFrom = 3, 3
		began := time.Now()
		if c = machines[1].inspect(t.Context(), machines[1].config.Cache.Map()); time.Since(began) > statusTimeout {
			t.Errorf("a silent node costs %v", time.Since(began))
		}
		if said := c.nodeProblems("authority-2"); !slices.Equal(said, []string{"node authority-2 does not answer"}) {
			t.Errorf("of a node that nobody reaches, it says %q", said)
		}
	})
}

func TestANodeThatOthersReachSlowlyIsNotTakenForDead(t *testing.T) {
	for _, runs := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			machines := authorityMachines(t)
			asking := machines[1]
			if asking.cutFrom, machines[3].delay = 3, examinationTime*3/4; !runs {
				machines[2].cutFrom = 3
			}
			remove := func(c *cluster) error { return c.checkRemove("authority-2", 0) }
			c := asking.inspect(t.Context(), asking.config.Cache.Map())
			c.groups = nil // Only the node's silence is in question.
			if err := asking.onceSureOfSilence(t.Context(), "authority-2", remove)(c); (err != nil) != runs {
				t.Errorf("the node runs: %t, and the check says %v", runs, err)
			}
		})
	}
}

func TestADeadNodeIsReplacedThoughANewPartitionWaitsForIt(t *testing.T) {
	up := &apiv1.NodeStatus{Services: []string{"mail"}}
	c := &cluster{nodes: map[string]*apiv1.NodeStatus{"a": up, "b": up, "new": up}}
	for _, test := range []struct {
		starting, allowed bool
		replicas          []*apiv1.ReplicaStatus
	}{
		{true, true, []*apiv1.ReplicaStatus{{Node: "a"}, {Node: "b"}}},
		{true, false, []*apiv1.ReplicaStatus{{Node: "a"}}},
		{false, false, []*apiv1.ReplicaStatus{{Node: "a"}, {Node: "b"}}},
	} {
		c.groups = []*apiv1.GroupHealth{{
			Name: "mail.1", Kind: topology.KindSink, Service: "mail", Members: []string{"a", "b", "dead"},
			Starting: test.starting, Replicas: test.replicas,
		}}
		err := c.checkMove("dead", "new", true, func(*apiv1.GroupHealth) bool { return true })
		if (err == nil) != test.allowed {
			t.Errorf("with %v, it gives %v", c.groups[0], err)
		}
	}
}

// countingHost answers no call.
type countingHost struct {
	machineHost
	calls *int
}

func (h countingHost) Call(topology.GroupID, proto.Message, replica.CallOptions, replica.Reply) {
	*h.calls++
}

// Once a caller has hung up, every node seems silent, and some checks pass for a silent node.
func TestAChangeIsNotProposedAfterItsCallerHasHungUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, proposals := authorityMachines(t)[1], 0
		asked.config.Host = countingHost{machineHost{m: asked}, &proposals}
		ctx, hangUp := context.WithCancel(t.Context())
		hangUp()
		if _, _, err := asked.commit(ctx, &pb.ChangeControl{}); !errors.Is(err, context.Canceled) || proposals > 0 {
			t.Errorf("%d changes were proposed, and the call got %v", proposals, err)
		}
	})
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
