package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A leader that hands over answers what it has taken, and refuses the rest, which then goes to its successor.
// A request that got neither would end as OUTCOME_UNKNOWN.

const (
	// Requests get quiesceTime to finish, or up to quiesceLimit while they may be waiting for the other members.
	quiesceTime, quiesceLimit = 50 * time.Millisecond, 3 * time.Second
	// quiesceCommits is how many commits a request may need: the one under way as it came, and its own.
	quiesceCommits = 2
	// patience is how long a leader that stops waits for a fit successor, before it takes a slow one.
	patience = 300 * time.Millisecond
	// lingerTime is how long a node that stops stays for the requests that are on their way to it.
	lingerTime = 150 * time.Millisecond
	// startTime is how long after a handover new work may wait for the successor's Role to start.
	startTime = 250 * time.Millisecond
)

// handover is the end of a leadership.
type handover struct {
	// successor is set from its beginning, which is at since.
	successor topology.NodeID
	since     Instant
	// commits counts the times that all which was proposed, up to awaited, has been applied.
	commits int
	awaited uint64
	// leavingSince is when the leader of a node that has resigned first found no fit successor.
	leavingSince Instant
}

// lastResort returns a voter that keeps up and stays, for a leader that stops and has found none that is fit.
// Otherwise it would take requests until its node's last moment. A voter that may not lead declines.
func (l *leadership) lastResort() topology.NodeID {
	r := l.r
	if !r.node.resigned.Load() {
		return 0
	}
	l.leavingSince = cmp.Or(l.leavingSince, r.now)
	if r.now-l.leavingSince < patience {
		return 0
	}
	var flawed topology.NodeID
	for _, id := range r.members.voters {
		switch {
		case id == r.node.self || r.peer(id).health&healthResigned != 0:
		case !r.keepsUp(r.peer(id), r.raft.progressOf(id)):
		case r.isMoreFlawed(r.peer(id)):
			flawed = cmp.Or(flawed, id)
		default:
			return id
		}
	}
	return flawed
}

// successorIsUnfit reports that hurrying to the successor would gain nothing, as when all the disks have stalled.
func (l *leadership) successorIsUnfit() bool {
	return l.successor != l.r.node.self && l.r.peer(l.successor).health&healthUnfit != 0
}

// handOver takes no more requests, and has step end the Role when those under way are done.
// A leader hands over to itself to raise the group's version.
func (l *leadership) handOver(successor topology.NodeID) {
	r := l.r
	r.logger.Info("handing the leadership over", "to", successor)
	l.handover = handover{successor: successor, since: r.now, awaited: l.lastIndex}
	if r.node.resigned.Load() {
		// A caller that is idle just now would otherwise send its next request to a node that has stopped.
		for _, caller := range r.node.calls.Callers() {
			r.node.calls.Tell(caller, r.id, r.location())
		}
	}
}

// finishBy returns when the Role must end. A long poll holds it for quiesceTime only.
func (l *leadership) finishBy() Instant {
	for l.commits < quiesceCommits && l.r.applied.index >= l.awaited {
		l.commits, l.awaited = l.commits+1, l.lastIndex
	}
	waitsForMembers := l.commits < quiesceCommits || len(l.confirming)+len(l.confirmed) > 0
	switch {
	case l.requests.Len() > 0 && waitsForMembers && (!l.r.diskHasStalled() || l.successorIsUnfit()):
		return l.since + quiesceLimit
	case l.requests.Len() > 0 || len(l.callbacks) > 0:
		return l.since + quiesceTime
	}
	return l.since
}

// takeOver is called when a leadership is handed to this replica.
func (r *replica) takeOver() {
	const roundTrips = 3 // The vote, the first entry, and the Role's first question.
	r.startBy = r.node.shell.Now() + startTime + roundTrips*r.roundTrip
}

// isStarting reports that new work should wait for the Role. Once it is false, it stays so.
func (l *leadership) isStarting() bool {
	r := l.r
	if r.startBy != 0 && (r.now >= r.startBy || !IsStarting(l.role)) {
		r.startBy = 0
	}
	return r.startBy != 0
}

// releaseEarly gives the Role the requests that have waited for it, or refuses them if it is ending.
func (l *leadership) releaseEarly() {
	early := l.early
	l.early = nil
	for _, q := range early {
		l.r.onRequest(q)
	}
}

// Resign has the node hand its leaderships over and seek no more, before it stops.
func (n *Node) Resign() {
	n.resigned.Store(true)
	for _, r := range n.sortedReplicas() {
		r.post(Internal, func() {
			r.now = n.shell.Now()
			r.followMapAsLeader()
		})
	}
}

// TimeToFinish returns the longest that a leadership has waited for its requests since the node resigned.
// A limit on the node's stop must not count that time.
func (n *Node) TimeToFinish() time.Duration { return time.Duration(n.timeToFinish.Load()) }

// noteFinishing is called while a handover waits for its requests.
func (l *leadership) noteFinishing() {
	n := l.r.node
	if waited := int64(l.r.now - l.since); n.resigned.Load() && waited > n.timeToFinish.Load() {
		n.timeToFinish.Store(waited)
	}
}

// linger is called when a leadership ends, and when a request is refused.
func (n *Node) linger() { n.lingerUntil.Store(int64(n.shell.Now() + lingerTime)) }

// Lingers reports that a node which has resigned should not stop yet: it leads a group that another member could
// lead, or requests may be on their way to it.
func (n *Node) Lingers() bool {
	return slices.ContainsFunc(n.Status(), func(s Status) bool {
		caughtUp := 0
		for _, p := range s.Progress {
			if p.CaughtUp {
				caughtUp++
			}
		}
		// Without this node, the others must still be a majority. A leader with no Progress is in mid-transfer.
		return s.Role == RoleLeader && (len(s.Progress) == 0 || caughtUp-1 > len(s.Voters)/2)
	}) || n.shell.Now() < Instant(n.lingerUntil.Load())
}
