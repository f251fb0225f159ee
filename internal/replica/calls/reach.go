package calls

import (
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A node that is watched gets an echo request every watchEvery, and is out of reach after it has missed
// maxMissedEchoes of them. They are counted and not timed, so that a pause of this node proves nothing.
const (
	watchEvery      = 500 * time.Millisecond
	maxMissedEchoes = 4
)

// watchlist has the nodes that Reaches has been asked about.
type watchlist struct {
	mu    sync.Mutex
	nodes map[topology.NodeID]watched
}

type watched struct {
	nextEcho   instant
	unanswered int
}

// Reaches reports whether most of the nodes answer this one, directly or by a detour. It keeps asking them for as long
// as it is called, and says yes until they have been silent for about two seconds.
func (n *Router) Reaches(nodes []topology.NodeID) bool {
	now, answering := n.host.Now(), 0
	for _, id := range nodes {
		answers, isDue := n.watchlist.check(id, now)
		if answers {
			answering++
		}
		if isDue {
			n.detours.ask(id, frames.LaneUrgent, frames.New(frames.EchoRequest, 0, 0))
		}
	}
	return 2*answering > len(nodes)
}

func (l *watchlist) check(id topology.NodeID, now instant) (answers, isDue bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.nodes[id]
	if isDue = now >= w.nextEcho; isDue {
		w = watched{now + watchEvery, w.unanswered + 1}
		l.nodes[id] = w
	}
	return w.unanswered <= maxMissedEchoes, isDue
}

func (l *watchlist) heard(id topology.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w, found := l.nodes[id]; found {
		l.nodes[id] = watched{nextEcho: w.nextEcho}
	}
}
