package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// checkpointFormat 1 lacks the group's version.
	checkpointFormat = 2
	// reignsFormat is that of a checkpoint with reigns, which only the seventh version and later ones make.
	reignsFormat = 3
	// maxUnsavedBytes of entries may be applied during one checkpoint, before the replica pushes back.
	maxUnsavedBytes = 256 << 20
	// snapshotHoldFactor raises Tuning.CatchUpBytes for a member that is catching up.
	// Cutting off the entries that follow its snapshot would only start another.
	snapshotHoldFactor = 4
	// minSnapshotHold may follow a member's snapshot even if the node has no room, since a log may never be idle.
	// It is for each tenant, since each makes such entries.
	minSnapshotHold = 4 << 10
	// maxLogSegments of the shared log may follow a group's oldest unsaved entry before the group checkpoints.
	// A start reads the whole log, so this bounds its time, whatever the other groups' rate was.
	maxLogSegments = 24
	// However many groups a node has, together they keep about unsavedShares times Tuning.CheckpointBytes unsaved,
	// and tailShares times Tuning.TailBytes. So many thin groups take no more memory than a few thick ones.
	// Fewer shares cost more CPU: see journal/ledger-memory.md.
	unsavedShares = 5
	tailShares    = 8
	// A member that has been silent for answersWithin holds up no entry.
	answersWithin = 500 * time.Millisecond
)

var checkpointKey = []byte{0, 'c'}

// checkpoint says which entry a store's content belongs to. An empty store has the position zero.
type checkpoint struct {
	position
	reigns  []reign
	members membership
	version topology.Version
}

func (c checkpoint) writeTo(w store.Writer) {
	b := codec.AppendNumbers(nil, checkpointFormat)
	if len(c.reigns) > 0 {
		b = appendReigns(codec.AppendNumbers(nil, reignsFormat), c.reigns)
	}
	b = codec.AppendNumbers(b, uint64(c.version), c.term, c.index, c.members.mapVersion)
	w.Set(checkpointKey, appendNodes(appendNodes(b, c.members.voters), c.members.learners))
}

func readCheckpoint(state store.Reader) (checkpoint, error) {
	value, found := state.Get(checkpointKey)
	if !found {
		return checkpoint{version: topology.FirstVersion}, nil
	}
	return decodeCheckpoint(value)
}

func decodeCheckpoint(value []byte) (checkpoint, error) {
	r := &codec.Reader{Rest: value}
	c := checkpoint{version: topology.FirstVersion}
	switch format := r.Uvarint(); format {
	case 1:
	case checkpointFormat:
		c.version = topology.Version(r.Uvarint())
	case reignsFormat:
		c.reigns, c.version = readReigns(r), topology.Version(r.Uvarint())
	default:
		return checkpoint{}, fmt.Errorf("it has format %d and this program reads up to %d; "+
			"run the program that wrote it",
			format, reignsFormat)
	}
	c.position = readPosition(r)
	c.members = membership{mapVersion: r.Uvarint(), voters: readNodes(r), learners: readNodes(r)}
	if r.Failed {
		return checkpoint{}, &store.ReadError{Err: errors.New("the checkpoint's description is cut short")}
	}
	return c, nil
}

func (c checkpoint) describe() *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Index: new(c.index), Term: new(c.term), ConfState: c.members.confState()},
	}
}

// checkpointing is the state of a replica's checkpoints.
type checkpointing struct {
	saved  checkpoint
	saving bool
	// unsavedBytes were applied since the last checkpoint began.
	unsavedBytes int
	// membersChanged asks for a checkpoint at once, since snapshots and leaving replicas wait for it.
	membersChanged bool
	dueBytes       int
	dueAt          Instant
	// dueIndex is an entry that keeps too much of the shared log, until it is saved.
	dueIndex uint64
	// held is this replica's part of Node.heldBytes.
	held int
	// reserved is its part of Node.reservedBytes.
	reserved int64
}

// planCheckpoint draws the next limits, so that replicas do not all checkpoint at once.
func (r *replica) planCheckpoint() {
	tuning := r.node.config.Tuning
	share := 0.75 + float64(r.node.shell.Random()%512)/1024
	r.dueBytes = int(share * float64(r.node.withinShare(tuning.CheckpointBytes, 8)))
	r.dueAt = r.node.shell.Now() + time.Duration(share*float64(tuning.CheckpointAge))
}

func (r *replica) checkpointsLag() bool {
	return r.saving && r.unsavedBytes > r.node.withinShare(maxUnsavedBytes, 2)
}

func (l *leadership) StoreIsBehind() bool {
	r := l.r
	behind := r.saving && r.unsavedBytes >= r.dueBytes
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		if !behind && r.now-p.heard < answersWithin && r.log.base() <= progress.Match {
			behind = totalWeight(r.log.between(progress.Match, r.applied.index)) >= r.dueBytes
		}
	})
	return behind
}

func (r *replica) addUnsaved(bytes int) {
	r.unsavedBytes += bytes
	r.node.unsavedBytes.Add(int64(bytes))
}

// crowdsNode reports that the node has too much unsaved, and this replica at least its share of that.
// The first to notice brings the sum down for all, so a node's checkpoints come one after another.
func (r *replica) crowdsNode() bool {
	all := int(r.node.unsavedBytes.Load())
	return all >= unsavedShares*r.node.config.Tuning.CheckpointBytes && r.unsavedBytes*r.node.groupCount() >= all
}

func (n *Node) groupCount() int { return len(*n.replicas.Load()) }

// askForCheckpoints tells the groups that keep too much of the log.
func (w *writer) askForCheckpoints() {
	for _, r := range w.node.sortedReplicas() {
		if f := w.groups[r.id]; f != nil && len(f.spans) > 0 && f.spans[0].segment+maxLogSegments < w.segment {
			index := f.spans[0].through
			r.post(Quiet, func() { r.dueIndex = index })
		}
	}
}

func (r *replica) checkpointIfDue() {
	keepsLog := r.saved.index < r.dueIndex && r.dueIndex <= r.applied.index
	due := keepsLog || r.membersChanged || r.unsavedBytes >= r.dueBytes || r.crowdsNode() || r.now >= r.dueAt
	if !due || r.saving || r.applied == r.saved.position {
		return
	}
	next, changes, db := checkpoint{r.applied, r.reigns, r.members, r.version}, r.machine.Checkpoint(), r.stores.main
	r.saving, r.membersChanged = true, false
	r.addUnsaved(-r.unsavedBytes)
	r.planCheckpoint()
	write := func() error {
		return db.Commit(func(w store.Writer) {
			changes.Write(w)
			next.writeTo(w)
		})
	}
	done := func() {
		r.saved, r.saving = next, false
		changes.Done()
		r.node.writer.release(r.id, next.index)
		r.compact()
	}
	r.offloads.after(func() { r.background(write, done) })
}

// tickCheckpoints looks after a replica that has had nothing to checkpoint for a long time.
func (r *replica) tickCheckpoints() {
	if r.now < r.dueAt || r.saving || r.applied != r.saved.position {
		return
	}
	r.planCheckpoint()
	if r.raft != nil {
		r.compact()
	}
	if r.incomplete() {
		return // What lies beyond the damage stays on disk until a peer has replaced it.
	}
	// Entries that cannot be applied yet would keep every later segment of the shared log.
	if stuck := r.log.between(r.saved.index, r.log.last().index); len(stuck) > 0 {
		r.write(r.record(stuck), nil, nil)
	}
	// The log must record what was committed too, so that the replica notices if it loses the store.
	if r.committed.less(r.applied) {
		r.write(r.record(nil), nil, nil)
	}
	r.node.writer.release(r.id, r.saved.index)
}

// compact drops checkpointed entries from memory, except for a short tail and what lagging members need.
func (r *replica) compact() {
	entries := r.log.between(r.log.base(), r.saved.index)
	r.holdBytes(0)
	tuning := r.node.config.Tuning
	catchUpBytes := r.node.within(tuning.CatchUpBytes, 2*snapshotHoldFactor)
	spare := func(factor int) int { return factor*catchUpBytes - int(r.node.heldBytes.Load()) }
	keepAfter, held := r.saved.index, 0
	tailBytes := tuning.TailBytes * tailShares / max(r.node.groupCount(), tailShares)
	for i, tail := len(entries)-1, 0; i >= 0; i-- {
		tail += weight(entries[i])
		if tail > tailBytes {
			break
		}
		keepAfter--
	}
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		has, factor := progress.Match, 1
		if progress.State != tracker.StateReplicate {
			has = max(progress.Next-1, progress.PendingSnapshot, r.sender.forwardedTo(p.id))
		}
		if r.now-p.heard < transferTimeout {
			factor = snapshotHoldFactor
		}
		room := spare(factor)
		if has != 0 && has == p.snapshot {
			room = max(room, minSnapshotHold*r.machineCount())
		}
		if r.log.base() <= has && has < keepAfter {
			if needed := totalWeight(entries[has-r.log.base():]); needed <= room {
				keepAfter, held = has, needed
			}
		}
	})
	r.holdBytes(held)
	if keepAfter > r.log.base() {
		must(r.log.Compact(keepAfter))
	}
}

func (r *replica) holdBytes(held int) {
	r.node.heldBytes.Add(int64(held - r.held))
	r.held = held
}

// eachFollower visits the other members in order, if this replica leads.
func (r *replica) eachFollower(visit func(*peer, tracker.Progress)) {
	if r.state != raft.StateLeader {
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if topology.NodeID(id) != r.node.self {
			visit(r.peer(topology.NodeID(id)), progress)
		}
	})
}
