package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// snapshotSender streams a leader's store to the members that its log can no longer catch up.
type snapshotSender struct {
	replica   *replica
	transfers []*outgoingSnapshot
}

type outgoingSnapshot struct {
	to   topology.NodeID
	run  uint64
	view store.Snapshot
	// chunk is the last one read. While the next is being read, the cursor belongs to that job.
	chunk          *chunk
	cursor         snapshotCursor
	reading, ended bool
	sent, answered Instant
	// size is that of the next chunk. timed says that the last one has gone into it.
	size  int
	timed bool
	// roundTrip is the time that the offer took, which a smaller chunk would not save.
	roundTrip time.Duration
	// resendAt is when the chunk is sent again. A transfer that was refused ends then.
	resendAt Instant
	stage    stage
	// through is the last entry of the snapshot, or of the appends that have followed it.
	through uint64
}

// stage is how far a transfer has come.
type stage uint8

const (
	sendingStore stage = iota
	// Once the store is installed, the sender is either sendingAppend or awaitingEntries for the next one.
	sendingAppend
	awaitingEntries
	refused
)

// noteAnswer fits the next chunk to the time that this one took.
func (s *outgoingSnapshot) noteAnswer(now Instant) {
	switch took := now - s.sent; {
	case s.timed:
	case s.chunk.sequence == 0:
		s.roundTrip = min(took, firstResend-chunkTime) // A longer time may be that of an offer that was lost.
	default:
		factor := min(float64(chunkTime)/float64(max(took-s.roundTrip, 1)), 4)
		s.size = max(int(factor*float64(len(s.chunk.content))), leastChunkBytes)
	}
	s.answered, s.timed = now, true
}

// snapshotCursor cuts a store into chunks.
type snapshotCursor struct {
	// unsent has been read from the store, and resume is the key after it, unless the store is exhausted.
	unsent, resume []byte
	exhausted      bool
}

// next returns at most twice the size. It splits a pair only to keep to that, since the receiver must copy the parts.
func (c *snapshotCursor) next(view store.Reader, size int) (pairs []byte, final bool) {
	if !c.exhausted && len(c.unsent) < size {
		var resume []byte
		view.Scan(c.resume, nil, func(key, value []byte) bool {
			if len(c.unsent) >= size {
				resume = slices.Clone(key)
				return false
			}
			c.unsent = codec.AppendBytes(codec.AppendBytes(c.unsent, key), value)
			return true
		})
		c.resume, c.exhausted = resume, resume == nil
	}
	pairs = c.unsent
	if len(pairs) > 2*size {
		c.unsent = pairs[size:]
		return pairs[:size], false
	}
	c.unsent = nil
	return pairs, c.exhausted
}

// describeSnapshot offers only a checkpoint that names the present members.
func (r *replica) describeSnapshot() (*raftpb.Snapshot, error) {
	if !slices.Equal(r.saved.members.all(), r.members.all()) {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return r.saved.describe(), nil
}

func (sender *snapshotSender) begin(to topology.NodeID) {
	r := sender.replica
	for _, s := range sender.transfers {
		s.ended = s.ended || s.to == to
	}
	r.peer(to).snapshot = r.saved.index
	s := &outgoingSnapshot{
		to: to, run: r.peer(to).run, view: r.stores.main.Snapshot(), answered: r.now, size: firstChunkBytes,
	}
	sender.transfers = append(sender.transfers, s)
	sender.readChunk(s, &chunk{transfer: r.node.nonce()})
}

func (sender *snapshotSender) readChunk(s *outgoingSnapshot, c *chunk) {
	r := sender.replica
	s.reading = true
	if c.sequence == 1 {
		r.logger.Info("sending a snapshot", "to", s.to, "index", s.chunk.of.index)
	}
	size := sender.chunkSize(s)
	r.background(func() error {
		saved, err := readCheckpoint(s.view)
		if c.of = saved.position; c.sequence > 0 {
			var final bool
			if c.content, final = s.cursor.next(s.view, size); final {
				c.holds = lastPairs
			}
		}
		return err
	}, func() {
		s.reading, s.through = false, max(s.through, c.of.index)
		sender.sendNew(s, c)
	})
}

func (sender *snapshotSender) chunkSize(s *outgoingSnapshot) int {
	n := sender.replica.node
	return min(s.size, n.within(n.config.Tuning.ChunkBytes, chunksPart))
}

func (sender *snapshotSender) sendNew(s *outgoingSnapshot, c *chunk) {
	s.chunk, s.sent, s.timed = c, sender.replica.node.shell.Now(), false
	sender.sendChunk(s)
}

// sendNext follows a chunk that was taken. Entries go first, since only the store can wait without taking memory.
func (sender *snapshotSender) sendNext(s *outgoingSnapshot) {
	switch entries := sender.nextAppend(s); {
	case entries != nil:
		sender.forward(s, entries)
	case s.stage == sendingStore:
		sender.readChunk(s, &chunk{transfer: s.chunk.transfer, sequence: s.chunk.sequence + 1})
	case !sender.mayForward(s):
		sender.end(s, raft.SnapshotFinish) // Raft finds that the member needs another.
	case sender.replica.now > s.resendAt:
		// The member's answer to the last append may have been lost, or it may have dropped its appends.
		sender.forward(s, nil)
	default:
		s.stage = awaitingEntries
	}
}

// onInstalled leaves the member to raft, unless it has appends to replay first.
func (sender *snapshotSender) onInstalled(s *outgoingSnapshot) {
	if s.chunk.holds != lastPairs || s.through == s.chunk.of.index || !sender.mayForward(s) {
		sender.end(s, raft.SnapshotFinish)
	} else {
		s.stage = awaitingEntries
	}
}

func (sender *snapshotSender) sendChunk(s *outgoingSnapshot) {
	r := sender.replica
	now := r.node.shell.Now()
	s.resendAt = now + min(firstResend+now-s.sent, lastResend)
	if frame := r.beginFrame(frames.Chunk, s.to, len(s.chunk.content)); frame != nil && !s.ended {
		r.node.send(s.to, LaneSnapshots, s.chunk.appendTo(frame))
	}
}

func (sender *snapshotSender) onAck(from topology.NodeID, e envelope, a chunkAck) {
	r := sender.replica
	at := slices.IndexFunc(sender.transfers, func(s *outgoingSnapshot) bool {
		return !s.ended && s.chunk != nil && s.chunk.transfer == a.transfer
	})
	if !r.admit(from, e) || at < 0 {
		return
	}
	s := sender.transfers[at]
	s.noteAnswer(r.node.shell.Now())
	switch {
	case a.verdict == verdictInstalled && s.chunk.holds != anAppend:
		sender.onInstalled(s)
	case s.stage == refused:
	case a.verdict == verdictRefused:
		s.stage, s.resendAt = refused, s.answered+offerPause
	case a.next == s.chunk.sequence+1 && s.chunk.holds != lastPairs && !s.reading:
		sender.sendNext(s)
	}
}

func (sender *snapshotSender) end(s *outgoingSnapshot, outcome raft.SnapshotStatus) {
	s.ended = true
	sender.replica.raft.ReportSnapshot(uint64(s.to), outcome)
}

func (sender *snapshotSender) cancel() {
	for _, s := range sender.transfers {
		s.ended = true
	}
}

func (sender *snapshotSender) tick() {
	r := sender.replica
	for _, s := range sender.transfers {
		switch {
		case s.ended || s.reading:
		case r.raft.progressOf(s.to).State != tracker.StateSnapshot:
			s.ended = true
		case r.peer(s.to).run != s.run || r.now-s.answered > transferTimeout ||
			s.stage == refused && r.now > s.resendAt:
			sender.end(s, raft.SnapshotFailure)
		case s.stage == awaitingEntries:
			sender.sendNext(s)
		case r.now > s.resendAt:
			sender.sendChunk(s)
		}
	}
	sender.transfers = slices.DeleteFunc(sender.transfers, func(s *outgoingSnapshot) bool {
		if s.ended && !s.reading {
			r.background(s.view.Close, func() {})
		}
		return s.ended && !s.reading
	})
}

// closeViews is for when no job is running.
func (sender *snapshotSender) closeViews() (err error) {
	for _, s := range sender.transfers {
		err = errors.Join(err, s.view.Close())
	}
	sender.transfers = nil
	return err
}
