package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	chunkResend     = time.Second
	transferTimeout = 10 * time.Second
)

// A snapshot is the keys of the leader's store, in chunks. The receiver asks for
// the next chunk as it begins to write one, into a store of its own. Raft never
// sees the snapshot there: the replica swaps the stores and starts raft again.
type transfers struct {
	sending   []*outgoingSnapshot
	receiving *incomingSnapshot
	// storing is set while a job has the incoming store.
	storing bool
}

type chunk struct {
	transfer, sequence uint64
	// of is the checkpoint that the snapshot holds.
	of    position
	final bool
	// pairs is the next part of one sequence: keys and values in turn, each with its length.
	// It may begin or end inside a pair, since a value can be larger than a frame.
	pairs []byte
}

func (c *chunk) appendTo(b []byte) []byte {
	return append(codec.AppendNumbers(b, c.transfer, c.sequence, c.of.term, c.of.index, number(c.final)), c.pairs...)
}

func readChunk(r *codec.Reader) *chunk {
	c := &chunk{transfer: r.Uvarint(), sequence: r.Uvarint(), of: readPosition(r), final: readBool(r)}
	c.pairs, r.Rest = slices.Clip(r.Rest), nil
	return c
}

// writePairs writes the whole pairs, and returns what follows them.
func writePairs(w store.Writer, pairs []byte) (rest []byte) {
	for r := (codec.Reader{Rest: pairs}); ; pairs = r.Rest {
		key, value := r.Bytes(), r.Bytes()
		if r.Failed {
			return pairs
		}
		w.Set(key, value)
	}
}

type chunkAck struct {
	transfer, next uint64
	verdict        verdict
}

type verdict uint64

const (
	verdictRefused verdict = iota
	verdictMore
	verdictInstalled
)

func readChunkAck(r *codec.Reader) chunkAck {
	return chunkAck{r.Uvarint(), r.Uvarint(), verdict(r.Uvarint())}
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
	if pairs = c.unsent; len(pairs) > 2*size {
		c.unsent = pairs[size:]
		return pairs[:size], false
	}
	c.unsent = nil
	return pairs, c.exhausted
}

type incomingSnapshot struct {
	from           topology.NodeID
	transfer, next uint64
	queued         *chunk
	heard          Instant
	// partial is the beginning of a pair. It belongs to the job that has the incoming store.
	partial []byte
}

func (in *incomingSnapshot) write(w store.Writer, pairs []byte) {
	if len(in.partial) > 0 {
		pairs = append(in.partial, pairs...)
	}
	if in.partial = writePairs(w, pairs); len(in.partial) == 0 {
		in.partial = nil // Or it would keep the memory of all that went before.
	}
}

// describeSnapshot offers only a checkpoint that names the present members.
func (r *replica) describeSnapshot() (*raftpb.Snapshot, error) {
	if !slices.Equal(r.saved.members.all(), r.members.all()) {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return r.saved.describe(), nil
}

func (r *replica) beginTransfer(to topology.NodeID) {
	for _, s := range r.sending {
		s.ended = s.ended || s.to == to
	}
	r.logger.Info("sending a snapshot", "to", to, "index", r.saved.index)
	s := &outgoingSnapshot{to: to, run: r.peer(to).run, view: r.stores.main.Snapshot(), answered: r.now}
	r.sending = append(r.sending, s)
	r.readChunk(s, &chunk{transfer: r.node.nonce()})
}

func (r *replica) readChunk(s *outgoingSnapshot, c *chunk) {
	s.reading = true
	size := r.node.config.Tuning.ChunkBytes
	r.background(func() error {
		saved, err := readCheckpoint(s.view)
		c.of = saved.position
		c.pairs, c.final = s.cursor.next(s.view, size)
		return err
	}, func() {
		s.reading, s.chunk = false, c
		r.sendChunk(s)
	})
}

func (r *replica) sendChunk(s *outgoingSnapshot) {
	s.sent = r.now
	if frame := r.seal(frameChunk, s.to, len(s.chunk.pairs)); frame != nil && !s.ended {
		r.node.send(s.to, LaneSnapshots, s.chunk.appendTo(frame))
	}
}

func (r *replica) onChunkAck(from topology.NodeID, e envelope, a chunkAck) {
	at := slices.IndexFunc(r.sending, func(s *outgoingSnapshot) bool {
		return !s.ended && s.chunk != nil && s.chunk.transfer == a.transfer
	})
	if !r.admit(from, e) || at < 0 {
		return
	}
	s := r.sending[at]
	switch s.answered = r.now; {
	case a.verdict == verdictInstalled:
		r.endTransfer(s, raft.SnapshotFinish)
	case a.verdict == verdictRefused:
		r.endTransfer(s, raft.SnapshotFailure)
	case a.next == s.chunk.sequence+1 && !s.chunk.final && !s.reading:
		r.readChunk(s, &chunk{transfer: a.transfer, sequence: a.next})
	}
}

func (r *replica) endTransfer(s *outgoingSnapshot, outcome raft.SnapshotStatus) {
	s.ended = true
	r.raft.ReportSnapshot(uint64(s.to), outcome)
}

func (r *replica) cancelTransfers() {
	for _, s := range r.sending {
		s.ended = true
	}
}

func (r *replica) tickTransfers() {
	for _, s := range r.sending {
		switch {
		case s.ended || s.reading:
		case r.progressOf(s.to).State != tracker.StateSnapshot:
			s.ended = true
		case r.peer(s.to).run != s.run || r.now-s.answered > transferTimeout:
			r.endTransfer(s, raft.SnapshotFailure)
		case r.now-s.sent > chunkResend:
			r.sendChunk(s)
		}
	}
	r.sending = slices.DeleteFunc(r.sending, func(s *outgoingSnapshot) bool {
		if s.ended && !s.reading {
			r.background(s.view.Close, func() {})
		}
		return s.ended && !s.reading
	})
	if in := r.receiving; in != nil && !r.storing && r.now-in.heard > 2*transferTimeout {
		r.receiving = nil
		r.storeIncoming(r.stores.discardIncoming, r.storeChunk)
	}
}

// closeViews is for when no job is running.
func (r *replica) closeViews() (err error) {
	for _, s := range r.sending {
		err = errors.Join(err, s.view.Close())
	}
	r.sending = nil
	return err
}

func (r *replica) ackChunk(to topology.NodeID, a chunkAck) {
	if frame := r.seal(frameChunkAck, to, 0); frame != nil {
		r.node.send(to, LaneSnapshots, codec.AppendNumbers(frame, a.transfer, a.next, uint64(a.verdict)))
	}
}

func (r *replica) onChunk(from topology.NodeID, e envelope, c *chunk) {
	if !r.admit(from, e) || r.raft == nil {
		return
	}
	if r.log.has(c.of) {
		r.ackChunk(from, chunkAck{transfer: c.transfer, verdict: verdictInstalled})
		return
	}
	if r.receiving == nil || r.receiving.transfer != c.transfer {
		if c.sequence != 0 || from != r.leader {
			r.ackChunk(from, chunkAck{transfer: c.transfer, verdict: verdictRefused})
			return
		}
		r.receiving = &incomingSnapshot{from: from, transfer: c.transfer}
	}
	in := r.receiving
	if in.heard = r.now; c.sequence == in.next {
		in.queued = c
	}
	if r.storing || in.queued == nil {
		r.ackChunk(from, chunkAck{c.transfer, in.next, verdictMore})
	}
	r.storeChunk()
}

func (r *replica) storeIncoming(job func() error, done func()) {
	r.storing = true
	r.background(job, func() {
		r.storing = false
		done()
	})
}

func (r *replica) storeChunk() {
	in := r.receiving
	if r.storing || in == nil || in.queued == nil {
		return
	}
	c := in.queued
	in.queued, in.next = nil, in.next+1
	r.ackChunk(in.from, chunkAck{in.transfer, in.next, verdictMore})
	fill := func(w store.Writer) { in.write(w, c.pairs) }
	r.storeIncoming(func() error { return r.stores.receive(c.sequence == 0, fill) }, func() {
		switch {
		case !c.final || r.receiving != in:
			r.storeChunk()
		case len(in.partial) > 0:
			r.logger.Warn("a snapshot ends inside a value; refusing it", "from", in.from)
			r.ackChunk(in.from, chunkAck{transfer: in.transfer, verdict: verdictRefused})
		default:
			r.install(in, c.of)
		}
	})
}

// install is safe whoever leads by now: a checkpoint is committed, so a log that
// lacks its entry has nothing that is, or ever will be, committed after it.
func (r *replica) install(in *incomingSnapshot, of position) {
	installed := func() { r.ackChunk(in.from, chunkAck{transfer: in.transfer, verdict: verdictInstalled}) }
	if r.advance(); r.log.has(of) {
		installed()
		return
	}
	r.reopen(r.stores.install, func() {
		r.logger.Info("installed a snapshot", "from", in.from, "index", of.index)
		r.startRaft()
		installed()
	})
}
