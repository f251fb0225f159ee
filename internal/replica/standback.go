package replica

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica/links"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A replica that would lead much worse than another *stands back*: it hands over, and comes last among the successors.
// Every handicap is found by a comparison with the other members, so one that all share moves no leader.

// A replica stands back for firstStandBack after its handicap was last found. That time doubles with each relapse
// within lastStandBack, so a fault that comes and goes moves the leadership ever more seldom.
const firstStandBack, lastStandBack = 10 * time.Second, 10 * time.Minute

// handicap is a reason to stand back.
type handicap struct {
	level   slog.Level
	message string
}

var (
	farFromMajority = handicap{slog.LevelInfo, "another member reaches a majority much sooner, and so should lead"}
	starved         = handicap{slog.LevelWarn, "this machine is short of processor time, so this member will not lead"}
	diskStalls      = handicap{slog.LevelWarn, "this leader's disk has stalled, and another member's has not"}
	cannotServe     = handicap{slog.LevelWarn, "this leader cannot serve, and another member can"}
)

// standing is how this replica compares with the other voters.
type standing struct {
	// roundTrip is the longest to any of them. Every wait for an answer allows for it.
	roundTrip time.Duration
	// Until backUntil it leads only if no other member can. That is backFor after a handicap was last found.
	backUntil Instant
	backFor   time.Duration
	// handicap is the last that was found.
	handicap handicap
}

// DegradedLink is a link that is slow or loses packets.
type DegradedLink = links.Degraded

// DegradedLinks returns the node's links that have been much slower than usual for some seconds.
func (n *Node) DegradedLinks() []DegradedLink { return n.links.Degraded() }

// Starvation describes a node that waits much longer for a processor than the other members of a group do.
type Starvation = links.Starvation

// Starvation returns false unless the node has been starved for some seconds.
func (n *Node) Starvation() (Starvation, bool) { return n.links.Starvation() }

// NoteWait says how long the machine has just kept a thread waiting for a processor. A Shell that can measure this
// does so some dozens of times a second.
func (n *Node) NoteWait(wait time.Duration) { n.links.NoteWait(wait) }

func (r *replica) standsBack() bool { return r.now < r.backUntil }

// compareWithVoters finds the handicaps that a follower can see too. A leader finds the others in chooseSuccessor.
func (r *replica) compareWithVoters() {
	voters := r.members.voters
	r.roundTrip = r.node.links.RoundTrip(voters)
	switch {
	case slices.ContainsFunc(voters, r.isBetterPlaced):
		r.standBack(farFromMajority)
	case r.node.links.IsStarvedAmong(voters):
		r.standBack(starved)
	}
}

func (r *replica) standBack(why handicap, details ...any) {
	if !r.standsBack() {
		if r.backFor == 0 || r.now-r.backUntil > lastStandBack {
			r.backFor = firstStandBack
		} else {
			r.backFor = min(2*r.backFor, lastStandBack)
		}
	}
	if !r.standsBack() || why != r.handicap {
		r.logger.Log(context.Background(), why.level, why.message, details...)
	}
	r.handicap, r.backUntil = why, r.now+r.backFor
}

// isBetterPlaced lets mere distance count only where the operator has not preferred this node's zone.
func (r *replica) isBetterPlaced(other topology.NodeID) bool {
	n, voters := r.node, r.members.voters
	return n.links.IsBetterPlaced(other, voters) &&
		(n.Map().ZoneRank(other) <= n.Map().ZoneRank(n.self) || n.links.HasDegraded(voters))
}
