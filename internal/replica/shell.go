package replica

import (
	"log/slog"
	"math"
	"time"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Shell is the world around a node. If it runs actors in parallel, it must be safe for concurrent use.
type Shell interface {
	Network
	Now() Instant
	WallTime() time.Time
	// Random must not repeat itself from one start to the next, even on a disk that was rolled back.
	Random() uint64
	// Spawn makes an actor. Its events and its step never run at the same time.
	Spawn(name string, step func() (wake Instant)) Mailbox
	// Background runs a job that may block, later and beside the actors.
	Background(job func())
	// Compute is Background for a job that seldom waits for the disk.
	Compute(job func())
	// Block is called by an actor, and runs something that waits for the disk. The other actors go on meanwhile.
	Block(wait func())
	// Later runs a reply soon, after those before it. Replies that leave together can share a message.
	Later(reply func())
	// Fail reports that a write failed, or that the data needs a newer program. The node must be stopped.
	Fail(err error)
}

// Mailbox queues an actor's events.
type Mailbox interface {
	// Post never blocks and never runs the event itself. It reports false if the queue is full.
	Post(priority Priority, event func()) bool
	// Round is called by the actor, and is as in Leader.
	Round() bool
}

// Priority says how soon an event runs.
type Priority uint8

// The priorities.
const (
	// Internal events finish work that the node began, which bounds them. They are never refused.
	Internal Priority = iota
	// Quiet events share the queue of Internal ones, but need not wake the actor.
	Quiet
	// Consensus events are the messages between a group's replicas. They share that queue too, and may be refused.
	Consensus
	// Urgent, Normal and Background events are the calls of those classes. Each class runs after
	// the one before, and gets some time in every round.
	Urgent
	Normal
	Background
	// Gathered events are Normal ones that need not run before the node's next round.
	Gathered
	// GatheredUrgent events are the same for Urgent ones.
	GatheredUrgent
)

// LogActor is the name of the actor that writes the shared log.
const LogActor = "log"

// Never is the wake time of an actor that waits only for events.
const Never Instant = math.MaxInt64

// Config is what a node is made of.
type Config struct {
	Self   topology.NodeID
	Map    *topology.Map
	Shell  Shell
	Disk   disk.FS
	Volume store.Volume
	// Marks and Keepsakes may be nil.
	Marks     Marks
	Keepsakes Keepsakes
	// Archives says that the machines check a suspect group against an archive, so copied disks need no vouch.
	Archives bool
	// LogStepIsDisk is for a Shell whose Disk never blocks, and which plays a slow one by delaying the step of "log".
	LogStepIsDisk bool
	// Open has the state machine for each kind of group.
	Open map[string]Open
	// CanRun, if set, reports whether Open can make the group's machine.
	CanRun func(*topology.Group) bool
	// CanHold, if set, reports whether the node's settings let it be given the group.
	CanHold func(*topology.Group) bool
	Log     *slog.Logger
	Tuning  Tuning
	Peers   Peers
	// HighestVersion is the newest version that the machines know. Zero means topology.HighestVersion.
	HighestVersion topology.Version
}

// Tuning holds the sizes that a simulator shrinks, so that rare events become
// common. None of them changes a result.
type Tuning struct {
	// SegmentBytes is the size of a file of the log.
	SegmentBytes int64
	// TwinBytes bounds a batch that takes one wait for the disk, and not two. It is part of the disk's format.
	// A much larger batch takes longer to write twice than its mark takes to sync.
	TwinBytes int64
	// A replica checkpoints after about CheckpointBytes of entries, or about CheckpointAge.
	// It does so sooner, and keeps less than TailBytes, on a node with many busy groups.
	CheckpointBytes int
	CheckpointAge   time.Duration
	// TailBytes of each group's checkpointed entries stay in memory, for members that lag a little.
	TailBytes int
	// CatchUpBytes is how much more a whole node keeps, to spare absent members a snapshot.
	CatchUpBytes int
	// ChunkBytes is the size of a piece of a snapshot.
	ChunkBytes int
	// ReserveBytes is the free space that a node keeps for logs and compactions, besides what its Reservers ask for.
	ReserveBytes int64
}

// DefaultTuning returns the sizes for production.
func DefaultTuning() Tuning {
	return Tuning{
		SegmentBytes:    16 << 20,
		TwinBytes:       64 << 10,
		CheckpointBytes: 32 << 20,
		CheckpointAge:   30 * time.Second,
		TailBytes:       2 << 20,
		CatchUpBytes:    512 << 20,
		ChunkBytes:      8 << 20,
		ReserveBytes:    512 << 20,
	}
}

// nextMultiple aligns timers, so that a node's actors wake together and their frames share a write.
func nextMultiple(now Instant, period time.Duration) Instant { return (now/period + 1) * period }
