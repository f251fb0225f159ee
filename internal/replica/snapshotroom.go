package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// LacksRoomAdvice says, after a replica's name, what Status.LacksRoom means.
const LacksRoomAdvice = "has no room for a snapshot beside the store that it replaces; " +
	"free some space, or stop the node and empty its data directory"

const (
	// maxIntake snapshots come to a node at once, so that they share its link and its memory with few others.
	maxIntake = 4
	// roomRetry is the time after which a snapshot that did not fit is tried again, in case the store has shrunk.
	roomRetry = 10 * time.Minute
)

// snapshotFloor is the free space that no snapshot may take. One may take a part of the reserve, since the store that
// it replaces gives that back.
func (n *Node) snapshotFloor() int64 { return n.config.Tuning.ReserveBytes / 4 }

// SnapshotRoom returns the size of the largest snapshot that the node could take. It is safe for concurrent use.
func (n *Node) SnapshotRoom() int64 { return n.writer.free.Load() - n.snapshotFloor() }

// shortage holds the next snapshot off until the disk has the free space that it needs at least, or until retryAt.
type shortage struct {
	of      position
	needs   int64
	retryAt Instant
}

// intake has the groups for which a node is taking a snapshot. It is safe for concurrent use.
type intake struct {
	mu     sync.Mutex
	groups []topology.GroupID
	// replacing is the one whose snapshot is written beside an old store, or 0. So only one store is there twice.
	replacing topology.GroupID
}

func (in *intake) enter(group topology.GroupID, replaces bool) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if slices.Contains(in.groups, group) {
		return true
	}
	if len(in.groups) >= maxIntake || replaces && in.replacing != 0 {
		return false
	}
	if in.groups = append(in.groups, group); replaces {
		in.replacing = group
	}
	return true
}

func (in *intake) leave(group topology.GroupID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.groups = slices.DeleteFunc(in.groups, func(g topology.GroupID) bool { return g == group })
	if in.replacing == group {
		in.replacing = 0
	}
}
