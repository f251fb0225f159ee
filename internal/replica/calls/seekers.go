package calls

import (
	"slices"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// seekers has the nodes that have asked this one for a group's leader in vain. If it then wins the election, they
// hear so at once, and not at their next question.
type seekers struct {
	mu      sync.Mutex
	byGroup map[topology.GroupID][]seeker
}

type seeker struct {
	way
	asked instant
}

func (s *seekers) add(group topology.GroupID, from way, now instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byGroup == nil {
		s.byGroup = map[topology.GroupID][]seeker{}
	}
	others := slices.DeleteFunc(s.byGroup[group], func(each seeker) bool { return each.node == from.node })
	s.byGroup[group] = append(others, seeker{from, now})
}

// take forgets the group's seekers, and returns those that have asked lately.
func (s *seekers) take(group topology.GroupID, now instant) (ways []way) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, each := range s.byGroup[group] {
		if now-each.asked <= routeLife {
			ways = append(ways, each.way)
		}
	}
	delete(s.byGroup, group)
	return ways
}
