package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// FirstRepairingSeed is the lowest seed in whose run the cluster moves replicas by itself.
const FirstRepairingSeed = 8_700_000_000

// drawRepair makes repair so impatient that most of the nodes which it gives up soon return.
func drawRepair(p *plan, random *rand.Rand) {
	p.repairAfter = oneOf(random, 100*time.Millisecond, 400*time.Millisecond, time.Second)
	p.nodes = max(p.nodes, len(p.control)+1)
	if random.IntN(3) == 0 {
		p.shareLogs(p.partitions[p.services[0]])
	}
}

func (p *plan) prepareForRepair(m *apiv1.ClusterMap) {
	m.Repair = &apiv1.RepairSettings{AfterMs: uint32(p.repairAfter.Milliseconds())}
	for _, n := range m.Nodes {
		n.Zone = n.Name
	}
}

// causeLongOutages keeps one node after another away for long enough that its groups can move on without it.
func (w *world) causeLongOutages() {
	for w.stormy {
		victim, length := w.chooseVictim(), w.between(time.Second, 4*time.Second)
		w.note("fault: long outage", victim.id)
		if w.chance(0.4) {
			victim.crash(w.chance(0.5))
			w.after(length, victim.start)
		} else {
			w.network.cut(length, w.chance(0.4), func(from, to topology.NodeID) bool {
				return from == victim.id || to == victim.id
			})
		}
		w.sleep(w.between(length/2, 2*length))
	}
}

// repairWhile does what the node that leads the control group does, and then turns repair off.
// Meanwhile the operator changes nothing.
func (w *world) repairWhile(goesOn func() bool) {
	w.changingMap = true
	w.launch(func() {
		var attendance repair.Attendance
		for ; goesOn(); w.sleep(w.between(20*time.Millisecond, 100*time.Millisecond)) {
			leader := w.groups[topology.Control].leader
			if leader.dead {
				continue
			}
			m := leader.Map()
			view := w.viewFrom(leader.node, m)
			attendance.Note(time.Time{}.Add(w.now), m, view.Answers)
			if request := repair.Plan(m, view, &attendance); request != nil {
				w.makeMoves(request)
			}
		}
		off := &apiv1.SetRepairRequest{Repair: &apiv1.RepairSettings{Off: true}}
		w.changeMap(&pb.ChangeControl{Change: &pb.ChangeControl_SetRepair{SetRepair: off}})
	})
}

func (w *world) makeMoves(request *pb.Repair) {
	state, err := call(w, topology.Control, request)
	if expect(err, request); err == nil {
		w.learn(state)
		for _, move := range request.Moves {
			w.note("moved by itself: "+move.Kind.String(), move)
		}
	}
}

func (w *world) viewFrom(asker *node, m *topology.Map) repair.View {
	answers := func(id topology.NodeID) bool {
		p := w.node(id).process
		return p != nil && p.resumeAt <= w.now && w.network.open(asker.id, id) && w.network.open(id, asker.id)
	}
	view := repair.View{
		Answers: answers, Accepts: func(id topology.NodeID, _ *topology.Group) bool { return answers(id) },
		SavedMap: func(id topology.NodeID) uint64 {
			if !answers(id) {
				return 0
			}
			return w.node(id).state.Map.Version
		},
		Groups: map[topology.GroupID]repair.Standing{},
	}
	for _, g := range m.Groups {
		ready := slices.DeleteFunc(slices.Clone(g.Members), func(id topology.NodeID) bool {
			return !answers(id) || !w.node(id).status(g.ID).Ready
		})
		var term uint64
		for _, n := range w.nodes {
			if s := n.status(g.ID); answers(n.id) && s.Role == replica.RoleLeader && s.Term > term {
				term, view.Groups[g.ID] = s.Term, repair.Standing{
					Voters: s.Voters, Learners: s.Learners, Ready: ready,
					Settled: len(ready) == len(g.Members) && w.isSettled(m, g),
				}
			}
		}
	}
	return view
}

func (w *world) isSettled(m *topology.Map, g *topology.Group) bool {
	return !slices.ContainsFunc(g.Members, func(id topology.NodeID) bool {
		s := w.node(id).status(g.ID)
		return w.node(id).state.Map.Version < m.Proto.Version || !s.MembersSaved || len(s.Learners) > 0 ||
			!slices.Equal(s.Voters, slices.Sorted(slices.Values(g.Members)))
	})
}
