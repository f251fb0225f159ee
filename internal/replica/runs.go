package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// runs keeps one life of a replica, from a start to its end, apart from all its others and from its peers' others.
// A frame counts only between two runs that have greeted each other, so nothing sent before a
// restart is heard after it.
type runs struct {
	own   uint64
	peers []*peer // ascending by id
	nonce func() uint64
}

// peer is what a replica knows of another, in this run.
type peer struct {
	id topology.NodeID
	// run is 0 until a greeting echoes nonce. The nonce changes whenever run does,
	// so a run that is adopted was alive after the one before it.
	run, nonce uint64
	// previousRun is the one that was adopted before run.
	previousRun uint64
	// echo is the peer's own nonce.
	echo   uint64
	report *report
	// namedEarlier are the members that its earlier runs' logs named in this round. It may have forgotten one.
	namedEarlier []topology.NodeID
	// left is the farewell of its present run, or of the one before. returned is this replica's, as it gave it back.
	left, returned *farewell
	// olderUntil is how long it is taken to run a release that needs adoption, since it last answered so.
	olderUntil Instant
	// needsPoll asks for a poll at the next tick, because a frame showed that the two do not know each other's runs.
	needsPoll bool

	// heard is when it was last heard, and heardAt in which tick.
	heard     Instant
	heardAt   uint64
	health    health
	nextProbe uint64
	// appendedAt is when this leader last made an append for it.
	appendedAt Instant
	// fitSince is when it began to keep up with this leader, or 0.
	fitSince Instant
	// fitterSince is when it began to have fewer flaws than this leader, or 0.
	fitterSince Instant
	// snapshot is the index of the last one that this replica began to send it, or of the entries sent with that.
	snapshot uint64
}

// nonce is never 0, which means none.
func (n *Node) nonce() uint64 { return n.shell.Random() | 1 }

func (rs *runs) peer(id topology.NodeID) *peer {
	at, found := slices.BinarySearchFunc(rs.peers, id, func(p *peer, id topology.NodeID) int {
		return cmp.Compare(p.id, id)
	})
	if !found {
		rs.peers = slices.Insert(rs.peers, at, &peer{id: id, nonce: rs.nonce()})
	}
	return rs.peers[at]
}

// greet adopts the sender's run if the greeting is fresh, and reports whether it was.
func (rs *runs) greet(p *peer, g greeting) (fresh bool) {
	p.echo = g.nonce
	if g.echo != p.nonce {
		return false
	}
	if g.run != p.run {
		if !p.isStopping() {
			p.left = nil // It was for the run that has now ended.
		}
		if p.report != nil && p.report.last.index > 0 {
			p.namedEarlier = sortedSet(slices.Concat(p.namedEarlier, p.report.members))
		}
		p.previousRun = p.run
		p.run, p.nonce, p.fitSince = g.run, rs.nonce(), 0
	}
	return true
}

func (r *replica) peer(id topology.NodeID) *peer { return r.restart.peer(id) }

// beginFrame begins a frame between two runs. It returns nil if the peer's run is unknown.
func (r *replica) beginFrame(kind frames.Kind, to topology.NodeID, bodySize int) []byte {
	p := r.peer(to)
	if p.run == 0 {
		p.needsPoll = true
		return nil
	}
	h := r.health()
	if p.snapshot != 0 && r.state == raft.StateLeader && r.raft.progressOf(to).Match < r.log.base() {
		h |= healthOutran
	}
	return envelope{r.restart.own, p.run, h}.appendTo(frames.New(kind, r.id, bodySize))
}

// isBetweenPresentRuns also has the peer polled if the frame is not.
func (r *replica) isBetweenPresentRuns(from topology.NodeID, e envelope) bool {
	p := r.peer(from)
	if e.fromRun != p.run || e.toRun != r.restart.own {
		p.needsPoll = true
		return false
	}
	return true
}

// admit reports whether a frame passed between the present runs, and then counts its sender as heard.
func (r *replica) admit(from topology.NodeID, e envelope) bool {
	if !r.isBetweenPresentRuns(from, e) {
		return false
	}
	p := r.peer(from)
	p.heard, p.heardAt, p.health = r.now, r.ticks, e.health
	return true
}
