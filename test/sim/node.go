package sim

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// node is a machine: what outlives its processes.
type node struct {
	w  *world
	id topology.NodeID
	media
	backups []media
	// keepsakes is lost with the power.
	keepsakes replicatest.Keepsakes
	// process is nil while the node is down.
	process *process
	// gone: it never comes back. tampered: its disk has been damaged or replaced at some time.
	gone, tampered bool

	wallOffset              time.Duration
	stalledUntil, syncDelay time.Duration
	// storeChangesLeft, if positive, counts down to a change of the volume that fails.
	storeChangesLeft int
}

// media is all that a node keeps on disk.
type media struct {
	log    *disk.Memory
	volume *store.Memory
	state  *pb.ControlState
	marks  replicatest.Marks
}

func (w *world) blankMedia() media {
	return media{log: disk.NewMemory(), volume: store.NewMemory(), state: w.initial}
}

func (m media) clone() media { return media{m.log.Clone(), m.volume.Clone(), m.state, m.marks.Clone()} }

func (n *node) start() {
	if n.process != nil || n.gone {
		return
	}
	w := n.w
	w.note("start", n.id)
	p := &process{
		w: w, node: n, machines: map[topology.GroupID]*spy{},
		drift: time.Duration(w.random.IntN(2*maxDrift+1) - maxDrift),
	}
	p.clockOffset = w.between(time.Millisecond, 1000*time.Hour) - p.clock()
	n.process, n.log.FailSyncs, n.storeChangesLeft = p, false, 0
	archived := w.archiveFor(p)
	p.archives, p.knownKeys = archived != nil, w.addedKeys
	var err error
	p.Node, err = replica.Start(replica.Config{
		Self: n.id, Map: mapOf(n.state), Shell: p, Disk: n.log, Volume: failingVolume{n.volume, n},
		Open: p.spyOn(w.machinesWith(archived)), Log: slog.New(logHandler{node: n}), Tuning: w.plan.tuning,
		LogStepIsDisk:  true,
		Peers:          access.Peers{Map: func() *topology.Map { return p.Map() }, Certified: w.certified},
		HighestVersion: highestVersion, Marks: &n.marks, Keepsakes: &n.keepsakes, Archives: p.archives,
	})
	must(err)
	p.followControl()
}

// highestVersion is one more than the program's, so that a run can raise it.
const highestVersion = topology.HighestVersion + 1

// certified lets every node host everything, since clients enter at any. Only members may speak as replicas.
func (w *world) certified(topology.NodeID) []string {
	return append([]string{topology.KindAuthority}, w.plan.allServices()...)
}

// crash ends the process. Without a loss of power, its unsynced writes stay in the kernel.
func (n *node) crash(losePower bool) {
	if n.process != nil {
		n.process.dead, n.process = true, nil
	}
	if losePower {
		n.log.Crash(n.w.random)
		n.marks.Disk().Crash(n.w.random)
		n.keepsakes = ""
	} else if n.w.stormy {
		n.w.network.closePort(n.id)
	}
}

func (n *node) crashBriefly() {
	n.crash(n.w.chance(0.7))
	n.w.after(n.w.faultLength(), n.start)
}

// status returns the zero Status if the node is down, or has no such replica.
func (n *node) status(group topology.GroupID) replica.Status {
	if n.process != nil {
		all := n.process.Status()
		if at := slices.IndexFunc(all, func(s replica.Status) bool { return s.Group == group }); at >= 0 {
			return all[at]
		}
	}
	return replica.Status{}
}

func mapOf(state *pb.ControlState) *topology.Map {
	m, err := topology.New(state.Map)
	must(err)
	return m
}

// followControl polls the control group, as control.Cache does.
func (p *process) followControl() {
	watch := &pb.WatchControl{Version: p.node.state.Version, WaitMs: 2000}
	options := replica.CallOptions{Timeout: 3 * time.Second, Urgent: true}
	replica.Call(p, topology.Control, watch, options, func(state *pb.ControlState, err error) {
		delay := p.w.between(time.Millisecond, 200*time.Millisecond)
		p.w.after(delay, func() {
			p.run(true, func() {
				if err == nil {
					p.adopt(state)
				}
				p.followControl()
			})
		})
	})
}

func (p *process) adopt(state *pb.ControlState) {
	if state.Version > p.node.state.Version {
		p.w.learn(state)
		p.node.state = state
		p.SetMap(mapOf(state))
	}
}

// gossip stands in for the probes with which nodes pass on a newer map.
func (w *world) gossip() {
	for _, to := range w.nodes {
		from := oneOf(w.random, w.nodes...)
		if p := to.process; p != nil && from.process != nil && w.network.open(from.id, to.id) {
			state := from.state
			p.run(true, func() { p.adopt(state) })
		}
	}
}

var errStoreWrite = errors.New("the volume failed")

// failingVolume lets a crash fall between two changes that one job makes.
type failingVolume struct {
	*store.Memory
	node *node
}

func (v failingVolume) change(do func() error) error {
	if v.node.storeChangesLeft == 1 {
		return errStoreWrite
	}
	v.node.storeChangesLeft = max(0, v.node.storeChangesLeft-1)
	return do()
}

func (v failingVolume) Remove(name string) error {
	return v.change(func() error { return v.Memory.Remove(name) })
}

func (v failingVolume) Rename(from, to string) error {
	return v.change(func() error { return v.Memory.Rename(from, to) })
}
