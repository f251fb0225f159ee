package links

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A node's *wait* is how long its machine keeps a thread from running once the thread's sleep has ended. The kernel
// measures it, so neither the node's own queues nor its collections are in it. A leader therefore waits no longer than
// a follower on the same machine, and a node that has handed over can still show whether its machine has recovered.

const (
	// Waits are averaged over periods of waitPeriod, so a stall of any length spoils one period.
	waitPeriod = 500 * time.Millisecond
	// A node is judged by its last waitPeriods, and the waitOutliers at each end are passed over.
	waitPeriods, waitOutliers = 8, 2
	// waitMargin keeps differences from counting that no caller would notice.
	waitMargin = time.Millisecond
	// waitID stands in a pong in place of a node's id, before the sender's wait. Release 0.7.0 passes over it.
	waitID topology.NodeID = 0
)

// waitMeter has this node's waits.
type waitMeter struct {
	// sum and count are of the period that ends at periodEnd.
	sum       time.Duration
	count     int
	periodEnd instant
	// means has the last periods, the newest last.
	means []time.Duration
	// proven and trusted are the least and the most that the wait is taken for. They are 0 until it is known.
	proven, trusted time.Duration
}

// NoteWait takes one sample of the node's wait. A node that has none is never starved, and makes no other seem so.
func (m *Monitor) NoteWait(wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w, now := &m.waits, m.host.Now()
	if w.sum, w.count = w.sum+wait, w.count+1; now < w.periodEnd {
		return
	}
	if len(w.means) == waitPeriods {
		w.means = slices.Delete(w.means, 0, 1)
	}
	w.means = append(w.means, max(w.sum/time.Duration(w.count), time.Microsecond))
	w.sum, w.count, w.periodEnd = 0, 0, now+waitPeriod
	if len(w.means) == waitPeriods {
		sorted := slices.Sorted(slices.Values(w.means))
		w.proven, w.trusted = sorted[waitOutliers], sorted[waitPeriods-1-waitOutliers]
	}
}

// IsStarvedAmong reports that a majority of the voters wait much less for a processor than this node does.
// So a load or a shortage that all share starves nobody.
func (m *Monitor) IsStarvedAmong(voters []topology.NodeID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.shorterWaits(voters)) > len(voters)/2
}

// shorterWaits returns the waits of those nodes that would serve much sooner than this one.
func (m *Monitor) shorterWaits(nodes []topology.NodeID) (waits []time.Duration) {
	now, current := m.host.Now(), m.host.Map()
	for _, id := range nodes {
		l := m.links[id]
		if !l.answers(now) || l.wait == 0 {
			continue
		}
		margin := waitMargin
		if current.ZoneRank(id) > current.ZoneRank(m.self) {
			// The operator has said that the callers are here, so each call would have that much farther to go.
			margin += l.usual() / wakeUps
		}
		if m.waits.proven > 2*l.wait+margin {
			waits = append(waits, l.wait)
		}
	}
	return waits
}

// Starvation describes a node that is starved in one of its groups.
type Starvation struct {
	// Wait is how long its threads usually wait for a processor, and Others how long a majority's do at most.
	Wait, Others time.Duration
}

// Starvation returns false unless this node is starved.
func (m *Monitor) Starvation() (Starvation, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range m.host.Map().Groups {
		if waits := m.shorterWaits(g.Members); len(waits) > len(g.Members)/2 && slices.Contains(g.Members, m.self) {
			return Starvation{m.waits.proven, slices.Max(waits)}, true
		}
	}
	return Starvation{}, false
}
