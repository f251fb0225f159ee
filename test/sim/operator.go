package sim

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const operatorKey = "the operator's secret"

// learn keeps the newest map that any node or client has seen.
func (w *world) learn(state *pb.ControlState) {
	if state.Map.Version > w.layout.Proto.Version {
		before := w.layout
		w.layout = mapOf(state)
		for _, g := range before.Groups {
			if f := w.groups[g.ID]; !slices.Equal(g.Members, w.layout.Group(g.ID).Members) {
				f.former = append(f.former, g.Members)
			}
		}
		for _, g := range w.layout.Groups[len(before.Groups):] {
			w.groups[g.ID] = &groupFacts{renewedAt: map[topology.GroupID]time.Duration{}}
			if w.resolving {
				w.startResolversOf(g)
			}
		}
		w.note("map changed", state.Map.Version)
	}
}

// changeMap makes one change at a time, so that each is chosen against the map that it changes.
func (w *world) changeMap(change *pb.ChangeControl) {
	w.changingMap = true
	w.launch(func() {
		w.persist(change, func() bool {
			// The map also changes when an added partition has started, which moves no member.
			try := &pb.ChangeControl{Change: change.Change, Secret: operatorKey, MapVersion: w.layout.Proto.Version}
			state, err := call(w, topology.Control, try)
			if expect(err, try); err == nil {
				w.learn(state)
			}
			return err == nil
		})
		w.persist("a map on every disk", func() bool {
			return w.unreplaced == nil || !slices.ContainsFunc(w.nodes, w.lacksMap)
		})
		w.changingMap, w.unreplaced = false, nil
	})
}

func (w *world) lacksMap(n *node) bool {
	return !n.gone && n.state.Map.Version < w.layout.Proto.Version
}

func (w *world) move(g *topology.Group, from, to topology.NodeID) {
	w.note("moving", g.Name, from, to)
	w.changeMap(&pb.ChangeControl{Change: &pb.ChangeControl_MoveReplica{
		MoveReplica: &apiv1.MoveReplicaRequest{Group: g.Name, From: nodeName(from), To: nodeName(to)},
	}})
}

// moveReplica now and then moves a group that is still busy with an earlier move, or a repair.
func (w *world) moveReplica() {
	g, to := oneOf(w.random, w.layout.Groups...), oneOf(w.random, w.nodes...)
	_, _, whole := w.standing(g)
	if g.Founders != nil && !whole {
		return // The Cluster API moves no group that has no leader, and this one may never have had one.
	}
	if !w.changingMap && !to.gone && !slices.Contains(g.Members, to.id) && (whole || w.chance(0.3)) {
		w.move(g, oneOf(w.random, g.Members...), to.id)
	}
}

// loseNode ends a node for good, and has the operator replace it.
func (w *world) loseNode() {
	lost := w.victim
	fits := func(to *node) bool {
		return to != lost && !to.gone && !slices.ContainsFunc(w.layout.Groups, func(g *topology.Group) bool {
			return slices.Contains(g.Members, lost.id) && slices.Contains(g.Members, to.id)
		})
	}
	// The others may have to be vouched for, which is honest only of disks that were never touched.
	unsettled := func(g *topology.Group) bool {
		_, _, whole := w.standing(g)
		return !whole || w.groups[g.ID].impaired
	}
	at := slices.IndexFunc(w.nodes, fits)
	if at < 0 || w.changingMap || slices.ContainsFunc(w.layout.Groups, unsettled) || !w.impair(lost) {
		return
	}
	w.note("node lost for good", lost.id)
	lost.crash(true)
	lost.gone, lost.media, w.unreplaced = true, w.blankMedia(), lost
	w.changeMap(&pb.ChangeControl{Change: &pb.ChangeControl_ReplaceNode{
		ReplaceNode: &apiv1.ReplaceNodeRequest{From: nodeName(lost.id), To: nodeName(w.nodes[at].id), Dead: true},
	}})
}

// vouch is an honest operator's: it is given only for a disk that was never touched.
func (w *world) vouch() {
	for _, n := range w.nodes {
		if !n.tampered {
			for _, g := range w.layout.Groups {
				n.vouchFor(g.ID)
			}
		}
	}
}

// freeControl lets the control group record the loss of a member that its restarted
// members would wait for. No disk has been touched since the group was last whole.
func (w *world) freeControl() {
	if w.unreplaced != nil {
		for _, id := range w.layout.Group(topology.Control).Members {
			w.node(id).vouchFor(topology.Control)
		}
	}
}

func (n *node) vouchFor(group topology.GroupID) {
	if n.status(group).Role == replica.RoleWaiting {
		var stopped []topology.NodeID
		for _, other := range n.w.nodes {
			if other.process == nil {
				stopped = append(stopped, other.id)
			}
		}
		_ = n.process.Vouch(group, stopped...) // It refuses for an empty replica, which then just waits on.
	}
}

// operatorsPatience is how long the operator lets a group try to recover by itself.
const operatorsPatience = 10 * time.Second

// giveUpLostEntries takes the advice of `status` in the one stall that the replicas must not end by themselves.
// The audit still requires every confirmed entry.
func (w *world) giveUpLostEntries() {
	for _, n := range w.nodes {
		if n.tampered && slices.ContainsFunc(w.layout.Groups, n.needsEmptying) {
			w.note("emptied a short disk", n.id)
			n.crash(true)
			n.media = w.blankMedia()
			n.start()
		}
	}
	w.after(operatorsPatience, w.giveUpLostEntries)
}

func (n *node) needsEmptying(g *topology.Group) bool {
	all := map[topology.NodeID]replica.Status{}
	for _, other := range n.w.nodes {
		all[other.id] = other.status(g.ID)
	}
	return replicatest.NeedsEmptying(n.id, g.Members, all)
}
