package repair

import (
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// maxGap is the longest time between two roll calls. After a longer one, such as a pause of the node that makes them,
// nothing is known of the time between.
const maxGap = 30 * time.Second

// Attendance knows for how long each node has answered every roll call, or none. The zero value knows nothing.
type Attendance struct {
	last   time.Time
	spells map[topology.NodeID]spell
}

type spell struct {
	answers bool
	since   time.Time
}

// Note records a roll call of the map's nodes.
func (a *Attendance) Note(now time.Time, m *topology.Map, answered func(topology.NodeID) bool) {
	if a.spells == nil || now.Sub(a.last) > maxGap {
		a.spells = map[topology.NodeID]spell{}
	}
	a.last = now
	for _, id := range liveNodes(m) {
		if s, known := a.spells[id]; !known || s.answers != answered(id) {
			a.spells[id] = spell{answered(id), now}
		}
	}
}

func (a *Attendance) hasLasted(id topology.NodeID, answers bool, d time.Duration) bool {
	s, known := a.spells[id]
	return known && s.answers == answers && a.last.Sub(s.since) >= d
}

func (a *Attendance) isLost(m *topology.Map, id topology.NodeID) bool {
	return a.hasLasted(id, false, m.RepairAfter())
}

func (a *Attendance) isSteady(m *topology.Map, id topology.NodeID) bool {
	return a.hasLasted(id, true, m.RepairAfter())
}

func liveNodes(m *topology.Map) (ids []topology.NodeID) {
	for _, n := range m.Proto.Nodes {
		if !n.Removed {
			ids = append(ids, topology.NodeID(n.Id))
		}
	}
	return ids
}
