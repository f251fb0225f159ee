package field

import (
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// awaitLeader waits until the node leads every group.
func (s *site) awaitLeader(node string) {
	s.Helper()
	s.Until(node+" leads every group", func() bool {
		groups := s.health(node).GetGroups()
		isElsewhere := func(g *apiv1.GroupHealth) bool { return g.Leader != node }
		return groups != nil && !slices.ContainsFunc(groups, isElsewhere)
	})
}

func TestLeadersFollowTheZonesThatAnOperatorSets(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	s.nameZonesAfterNodes()
	set := func(zones, want string) {
		s.Until("set-leader-zones says: "+want, func() bool {
			_, output := s.rootfence(strings.Fields("node set-leader-zones " + zones)...)
			return strings.Contains(output, want)
		})
	}
	set("nowhere", `no node is in the leader zone "nowhere"`)
	set("authority-2 authority-1", "will run in authority-2, or else authority-1")
	s.awaitLeader("authority-2")
	s.Must(s.Cluster.Kill("authority-2"))
	s.awaitLeader("authority-1")
	set("--anywhere", "will be spread")
	s.Must(s.Cluster.Restart("authority-2"))
	s.awaitRecovery()
}
