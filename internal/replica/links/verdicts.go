package links

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// reportAfter is how long a link must have been degraded before an operator is told.
const reportAfter = 5 * time.Second

// Farthest returns the longest present round trip to any member of this node's groups.
func (m *Monitor) Farthest() time.Duration { return time.Duration(m.farthest.Load()) }

// RoundTrip returns the longest present round trip to those of the nodes that answer.
func (m *Monitor) RoundTrip(nodes []topology.NodeID) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.longest(nodes, m.host.Now())
}

func (m *Monitor) longest(nodes []topology.NodeID, now instant) (longest time.Duration) {
	for _, id := range nodes {
		// The first sample alone shows nothing, since it has waited for the connections.
		if l := m.links[id]; l.answers(now) && len(l.samples) > 1 {
			longest = max(longest, l.present())
		}
	}
	return min(longest, maxRoundTrip)
}

// toMajority returns how long a member takes to hear from a majority, or never.
func toMajority(from topology.NodeID, voters []topology.NodeID, to func(topology.NodeID) time.Duration) time.Duration {
	times := make([]time.Duration, len(voters))
	for i, id := range voters {
		if id != from {
			times[i] = to(id)
		}
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func provenOf(l *link) time.Duration { return l.proven }

func (m *Monitor) ownToMajority(voters []topology.NodeID, of func(*link) time.Duration) time.Duration {
	now := m.host.Now()
	return toMajority(m.self, voters, func(id topology.NodeID) time.Duration {
		if l := m.links[id]; l.answers(now) {
			return of(l)
		}
		return never
	})
}

// IsBetterPlaced reports that another of the voters reaches a majority of them much sooner than this node does.
// A node that reaches no majority gets no verdict, since an election replaces it anyway.
func (m *Monitor) IsBetterPlaced(other topology.NodeID, voters []topology.NodeID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	own, l := m.ownToMajority(voters, provenOf), m.links[other]
	if own == never || !l.answers(m.host.Now()) {
		return false
	}
	return isMuchSlower(own, toMajority(other, voters, l.onwardTo))
}

// IsCutFromMajority reports that this node reaches no majority of the voters, though a voter that it reaches does.
func (m *Monitor) IsCutFromMajority(voters []topology.NodeID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	hasMajority := func(other topology.NodeID) bool {
		l := m.links[other]
		return l.answers(m.host.Now()) && toMajority(other, voters, l.onwardTo) != never
	}
	return len(voters) > 0 && m.ownToMajority(voters, provenOf) == never && slices.ContainsFunc(voters, hasMajority)
}

// HasDegraded reports that this node reaches a majority much later than it used to, which distance cannot explain.
func (m *Monitor) HasDegraded(voters []topology.NodeID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return isMuchSlower(m.ownToMajority(voters, provenOf), m.ownToMajority(voters, (*link).usual))
}

// Degraded is a link that is slow or loses packets.
type Degraded struct {
	To topology.NodeID
	// RoundTrip is what it often takes now, and Usual the least that it used to.
	RoundTrip, Usual time.Duration
}

// Degraded returns the links that have been much slower than usual for some seconds, in order.
func (m *Monitor) Degraded() (all []Degraded) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.host.Now()
	for _, id := range m.peers {
		if l := m.links[id]; l.answers(now) && l.degradedSince != 0 && now-l.degradedSince >= reportAfter {
			all = append(all, Degraded{id, l.proven, l.usual()})
		}
	}
	return all
}
