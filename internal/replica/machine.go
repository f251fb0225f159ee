package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica/calls"
	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Open makes a group's state machine from its last checkpoint. It is called
// at every start, and again whenever a snapshot has replaced the store.
type Open func(group *topology.Group, state store.Reader) Machine

// Machine is a replicated state machine. It, its Role and every callback that
// they hand out run on one goroutine, and none of them may block or use clocks,
// randomness or map order.
type Machine interface {
	// Apply runs one committed entry. What it does depends on the entries alone.
	// Its result goes to the proposer's callback, if this replica proposed it.
	Apply(entry Entry) any
	// Checkpoint freezes the changes since the last checkpoint, which is Done by now.
	Checkpoint() store.Checkpoint
	// Lead is called when this replica leads and has applied its whole log.
	// From then on, every entry that is applied is one that the Role proposed.
	Lead(leader Leader) Role
}

// Entry is a committed proposal. Data never changes, so parts of it may be kept.
type Entry struct {
	Index, Term uint64
	// Version is the group's version at this entry. Apply follows the rules of that version for good.
	Version topology.Version
	Data    []byte
	// Awaited reports that Apply's result has a reader, so a follower can skip building it.
	Awaited bool
}

// Role is what a machine does, and remembers, only while it leads.
//
// When the leadership ends, the Role is dropped without notice: none of its
// callbacks runs again, and each request that it has not answered fails with
// OUTCOME_UNKNOWN.
type Role interface {
	// Request takes a call. It, or a later callback, calls reply at most once.
	// Neither side changes a request or a reply after handing it over.
	Request(request proto.Message, reply Reply)
	// Step runs once after each round of requests and callbacks, which is where
	// a Role batches. It returns the time by which it wants to run again.
	Step() (wake Instant)
}

// Starter is a Role that must refuse new work until it has heard from other groups.
// After a handover, requests of the class Normal wait for that briefly, so that a planned move refuses none.
type Starter interface {
	IsStarting() bool
}

// IsStarting is false for a Role that is no Starter.
func IsStarting(role Role) bool {
	starter, ok := role.(Starter)
	return ok && starter.IsStarting()
}

// Reply answers a request with a message, or with an error that has a reason. It may first give parts of the answer.
type Reply = calls.Reply

// Instant is a time on a node's own clock, which never goes back and runs
// through suspension. It means nothing on another node, or after a restart.
type Instant = time.Duration

// Leader is what a Role may do. No callback runs before the method has returned.
type Leader interface {
	// Now reads the clock afresh.
	Now() Instant
	// Arrived is when the request that the Role is taking reached this node. At other times it is Now.
	Arrived() Instant
	// WallTime may be wrong and may jump. It is only for people to read.
	WallTime() time.Time
	// Map returns the node's newest cluster map.
	Map() *topology.Map
	// Version is the Entry.Version of all that this Role proposes. It is at least topology.LowestVersion.
	Version() topology.Version
	// LowOnDisk reports that a member is short of space or memory, so new work should be
	// refused to keep room for fences and evidence.
	LowOnDisk() bool
	// NearReserve reports that a member will soon be low on disk if the Machines reserve more.
	NearReserve() bool
	// StoreIsBehind reports that a checkpoint is due while the last is still being written, or that a member which
	// answers lacks a checkpoint's worth of entries. They all stay in memory, so large ones that can wait should.
	StoreIsBehind() bool
	// Suspect reports that most members have restarted together, so their disks may be old copies. It ends for the
	// whole group with ClearSuspicion or an operator's vouch, and stays ended for as long as one member has the log.
	Suspect() bool
	// ClearSuspicion says that something outside the group has shown its history to be current.
	ClearSuspicion()

	// Propose appends data, which is not empty, and takes ownership of it.
	// Proposals are applied in order. The callback, which may be nil, gets Apply's
	// result once a majority has synced the entry.
	Propose(data []byte, applied func(result any))
	// Hurry has the proposals just made commit on whichever majority is first, at the price of a sync on
	// every member. It is for those that a revoke waits for.
	Hurry()
	// Round reports whether this step is part of one of the node's rounds. If not, the Role has a step in the next.
	// What a node's groups propose in one round shares each message and sync, so work that can wait should.
	Round() bool
	// CheckpointSoon has this replica store what it has applied, without waiting for that to be due.
	CheckpointSoon()
	// Read calls back once a majority has confirmed this leadership after the
	// call, and all that was committed at the call is applied.
	Read(ready func())
	// Offload runs a job on another goroutine, and then done on this one. The job may compute and read the
	// store, and shares with the Role only what neither changes. It reads what the Role could read now,
	// since later checkpoints wait for it: so it must not wait for anything but the disk.
	//
	// An Urgent job starts at once. A few Normal and a few Background ones run at a time, in order.
	// The Role bounds how many it has under way.
	Offload(priority Priority, job, done func())
	// Call sends a request to the leader of a group, which may be this one, and
	// calls back exactly once. It follows redirects until the timeout. UNAVAILABLE
	// means that no leader took the request; a lost answer is OUTCOME_UNKNOWN.
	Call(to topology.GroupID, request proto.Message, options CallOptions, done Reply)
}

// CallOptions says how a call travels.
type CallOptions = calls.Options

// Caller reaches any group's leader from outside the groups, as Leader.Call
// does. It is safe for concurrent use.
type Caller interface {
	// Call never blocks. The callback runs once, on any goroutine, and must not
	// block. A full queue gives OVERLOADED.
	Call(to topology.GroupID, request proto.Message, options CallOptions, done Reply)
	// Map returns the node's newest cluster map.
	Map() *topology.Map
	// LeaderOf returns the node believed to lead the group, or 0.
	LeaderOf(group topology.GroupID) topology.NodeID
}

// Network carries frames between nodes. It may drop, delay, repeat or reorder
// them, but never alters one or mistakes its sender.
type Network interface {
	// Send never blocks, and takes ownership of the frame. It is safe for concurrent use.
	Send(to topology.NodeID, lane Lane, frame []byte)
}

// Lane is a class of traffic. No lane waits for another.
type Lane = frames.Lane

// The lanes.
const (
	LaneRaft      = frames.LaneRaft
	LaneUrgent    = frames.LaneUrgent
	LaneCalls     = frames.LaneCalls
	LaneSnapshots = frames.LaneSnapshots
	Lanes         = frames.Lanes
)

// MaxFrame is the largest frame, in bytes.
const MaxFrame = frames.MaxSize
