package sim

import (
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

const (
	ms = time.Millisecond
	// forever is longer than any script.
	forever = time.Hour
	// timings is how many draws of delays each script runs under.
	timings = 8
)

// script is a story that random seeds are unlikely to tell. It only sets the scene:
// the history is judged as for any seed, and a step that the cluster refuses is skipped.
type script struct {
	name string
	// sinks are the first members of the one partition of each service, on nodes 1 to 5.
	// The first shard and the control group are on node 6, and the second shard on node 7.
	sinks []uint64
	story func(*world)
}

func (s script) plan() plan {
	tuning := replica.DefaultTuning()
	tuning.SegmentBytes, tuning.TwinBytes, tuning.ReserveBytes = 32<<10, 4<<10, 1<<20
	return plan{
		nodes: 7, control: []uint64{6}, shards: [][]uint64{{6}, {7}},
		services: []string{mail, payments}, partitions: map[string][][]uint64{mail: {{7}}, payments: {s.sinks}},
		lease: 3 * time.Second, manifestLimit: 40, ledgerMemory: 1 << 20, tuning: tuning, latency: ms / 2,
		syncTime: ms / 2,
	}
}

func runScripts(t *testing.T, scripts []script) { runScriptsOn(t, script.plan, scripts) }

func runScriptsOn(t *testing.T, plan func(script) plan, scripts []script) {
	runTimings(t, timings, plan, scripts)
}

func runTimings(t *testing.T, count uint64, plan func(script) plan, scripts []script) {
	for _, s := range scripts {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for timing := range count {
				var log io.Writer
				if os.Getenv("SIM_LOG") != "" {
					log = t.Output()
				}
				if failure := play(plan(s), rand.New(rand.NewPCG(timing, 0)), log, s.story).Failure; failure != nil {
					t.Fatalf("%v\nreplay it with: SIM_LOG=1 go test ./test/sim -run '%s'", failure, t.Name())
				}
			}
		})
	}
}

// paymentService is the payments partition, on which scripts play out.
func (w *world) paymentService() *topology.Group { return w.layout.Partitions(payments)[0] }

func (w *world) statusOf(id topology.NodeID) replica.Status {
	return w.node(id).status(w.paymentService().ID)
}

// rootIn creates a root in the first or the second shard.
func (w *world) rootIn(shard int) *history.Root {
	for {
		if name := w.name("root"); w.layout.Shard(ident.SlotOf(name)) == w.layout.Shards[shard] {
			return w.createRoot(name, 0, w.plan.services)
		}
	}
}

// agent returns a working carrier of a new root in the first shard.
func (w *world) agent() (*history.Root, *history.Carrier) {
	root := w.rootIn(0)
	carrier := w.child(root.Self, "agent")
	w.useEveryService(carrier)
	return root, carrier
}

// send starts one effect through a node, and lets it run beside the script.
func (w *world) send(through topology.NodeID, carrier *history.Carrier, service string, h habits) {
	w.launch(func() {
		w.entrance = w.node(through)
		w.after(0, func() { w.entrance = nil })
		w.attempt(w.history.Effect(carrier, service, w.name("key")), "pay", h)
	})
	w.sleep(time.Microsecond)
}

func (w *world) pay(through topology.NodeID, carrier *history.Carrier) {
	w.send(through, carrier, payments, habits{})
	w.sleep(20 * ms)
}

// dropDetours is for a story whose scene is that a call cannot get through a link. Other nodes would pass it on.
func (w *world) dropDetours() { w.network.dropsDetours = true }

// connect leaves, among nodes 1 to 5, only the links within each set.
func (w *world) connect(sets ...[]topology.NodeID) {
	w.network.heal()
	w.network.cut(forever, false, func(from, to topology.NodeID) bool {
		together := func(set []topology.NodeID) bool { return slices.Contains(set, from) && slices.Contains(set, to) }
		return from <= 5 && to <= 5 && !slices.ContainsFunc(sets, together)
	})
}

// delay holds what one node sends to some others, and then lets it through.
func (w *world) delay(d time.Duration, from topology.NodeID, to ...topology.NodeID) {
	w.network.cut(d, true, func(a, b topology.NodeID) bool { return a == from && slices.Contains(to, b) })
}

func nodes(ids ...topology.NodeID) []topology.NodeID { return ids }

// soon waits a few seconds for a condition, which a correct cluster may rightly never meet.
func (w *world) soon(holds func() bool) { w.await(ms/4, 3*time.Second, holds) }

func (w *world) leads(ids ...topology.NodeID) func() bool {
	return func() bool {
		return !w.groups[w.paymentService().ID].leader.dead &&
			slices.Contains(ids, w.groups[w.paymentService().ID].leader.node.id)
	}
}

func (w *world) joined(ids ...topology.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(ids, func(id topology.NodeID) bool {
			return slices.Contains([]string{"", replica.RoleOpening, replica.RoleWaiting}, w.statusOf(id).Role)
		})
	}
}

// restore restarts a node on the given disk.
func (w *world) restore(id topology.NodeID, old media) {
	n := w.node(id)
	n.crash(true)
	n.media = old
	n.start()
}

// begin starts a script of the restart rule: node 1 leads, and there is a carrier to pay with.
func (w *world) begin() *history.Carrier {
	_, carrier := w.agent()
	w.await(10*ms, timeout, w.leads(1))
	w.sleep(200 * ms)
	return carrier
}
