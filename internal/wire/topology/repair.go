package topology

import (
	"cmp"
	"time"
)

// DefaultRepairAfter outlasts most reboots, and still has copying begin within five minutes of a loss.
const DefaultRepairAfter = 3 * time.Minute

// Repairs reports whether the cluster moves replicas by itself. Under a map from before the fifth version, the
// replicas report no standbys and give no passes, and repair needs both.
func (m *Map) Repairs() bool { return m.RecordedVersion() >= FifthVersion && !m.Proto.Repair.GetOff() }

// RepairAfter returns how long a node must be silent before its replicas move, or must answer before it gets a share.
func (m *Map) RepairAfter() time.Duration {
	return cmp.Or(time.Duration(m.Proto.Repair.GetAfterMs())*time.Millisecond, DefaultRepairAfter)
}

// HasFreeZone reports whether a node is in a zone where it may take a member's place. That is a zone with no other
// member. Five members may also keep two in a zone, if the one that leaves was such a second.
func (m *Map) HasFreeZone(g *Group, from, to NodeID) bool {
	beside := func(node NodeID) (others int) {
		for _, id := range g.Members {
			if id != from && m.Node(id).GetZone() == m.Node(node).GetZone() {
				others++
			}
		}
		return others
	}
	others := beside(to)
	return others == 0 || others <= beside(from) && 2*(others+1) < len(g.Members)
}
