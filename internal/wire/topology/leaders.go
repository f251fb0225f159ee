package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
)

// ZoneRank returns the place of the node's zone among the map's leader zones. All other zones share the last.
func (m *Map) ZoneRank(node NodeID) int {
	if rank := slices.Index(m.Proto.LeaderZones, m.Node(node).GetZone()); rank >= 0 {
		return rank
	}
	return len(m.Proto.LeaderZones)
}

// Succession returns the group's members in the order in which they should lead. Do not change it.
func (m *Map) Succession(g *Group) []NodeID {
	if len(m.Proto.LeaderZones) == 0 {
		return g.Members
	}
	return slices.SortedStableFunc(slices.Values(g.Members), func(a, b NodeID) int {
		return cmp.Compare(m.ZoneRank(a), m.ZoneRank(b))
	})
}

// CheckLeaderZones refuses a zone that is named twice, or that none of the nodes is in.
func CheckLeaderZones(zones []string, nodes []*apiv1.Node) error {
	var known []string
	for _, n := range nodes {
		if !n.Removed && n.Zone != "" && !slices.Contains(known, n.Zone) {
			known = append(known, n.Zone)
		}
	}
	for i, zone := range zones {
		if !slices.Contains(known, zone) {
			return fmt.Errorf("no node is in the leader zone %.80q; choose among %.400s",
				zone, strings.Join(known, ", "))
		}
		if slices.Contains(zones[:i], zone) {
			return fmt.Errorf("the leader zone %q is named twice; name each once", zone)
		}
	}
	return nil
}
