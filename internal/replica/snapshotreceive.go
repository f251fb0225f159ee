package replica

import (
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// snapshotReceiver writes a snapshot into a store of its own, and has the replica swap the stores when it is whole.
type snapshotReceiver struct {
	replica *replica
	current *incomingSnapshot
	// storing is set while a job has the incoming store.
	storing bool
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
	in.partial = writePairs(w, pairs)
	if len(in.partial) == 0 {
		in.partial = nil // Or it would keep the memory of all that went before.
	}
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

// tick gives up a snapshot whose sender has fallen silent.
func (receiver *snapshotReceiver) tick() {
	r := receiver.replica
	if in := receiver.current; in != nil && !receiver.storing && r.now-in.heard > 2*transferTimeout {
		receiver.current = nil
		receiver.inBackground(r.stores.discardIncoming, receiver.storeChunk)
	}
}

func (receiver *snapshotReceiver) ack(to topology.NodeID, a chunkAck) {
	r := receiver.replica
	if frame := r.beginFrame(frameChunkAck, to, 0); frame != nil {
		r.node.send(to, LaneSnapshots, codec.AppendNumbers(frame, a.transfer, a.next, uint64(a.verdict)))
	}
}

func (receiver *snapshotReceiver) onChunk(from topology.NodeID, e envelope, c *chunk) {
	r := receiver.replica
	if !r.admit(from, e) || r.raft == nil {
		return
	}
	if r.log.has(c.of) {
		receiver.ack(from, chunkAck{transfer: c.transfer, verdict: verdictInstalled})
		return
	}
	if receiver.current == nil || receiver.current.transfer != c.transfer {
		if c.sequence != 0 || from != r.leader {
			receiver.ack(from, chunkAck{transfer: c.transfer, verdict: verdictRefused})
			return
		}
		receiver.current = &incomingSnapshot{from: from, transfer: c.transfer}
	}
	in := receiver.current
	in.heard = r.now
	if c.sequence == in.next {
		in.queued = c
	}
	if receiver.storing || in.queued == nil {
		receiver.ack(from, chunkAck{c.transfer, in.next, verdictMore})
	}
	receiver.storeChunk()
}

func (receiver *snapshotReceiver) inBackground(job func() error, done func()) {
	receiver.storing = true
	receiver.replica.background(job, func() {
		receiver.storing = false
		done()
	})
}

func (receiver *snapshotReceiver) storeChunk() {
	r := receiver.replica
	in := receiver.current
	if receiver.storing || in == nil || in.queued == nil {
		return
	}
	c := in.queued
	in.queued, in.next = nil, in.next+1
	receiver.ack(in.from, chunkAck{in.transfer, in.next, verdictMore})
	fill := func(w store.Writer) { in.write(w, c.pairs) }
	receiver.inBackground(func() error { return r.stores.receive(c.sequence == 0, fill) }, func() {
		switch {
		case !c.final || receiver.current != in:
			receiver.storeChunk()
		case len(in.partial) > 0:
			r.logger.Warn("a snapshot ends inside a value; refusing it", "from", in.from)
			receiver.ack(in.from, chunkAck{transfer: in.transfer, verdict: verdictRefused})
		default:
			receiver.install(in, c.of)
		}
	})
}

// install is safe whoever leads by now: a checkpoint is committed, so a log that
// lacks its entry has nothing that is, or ever will be, committed after it.
func (receiver *snapshotReceiver) install(in *incomingSnapshot, of position) {
	r := receiver.replica
	installed := func() { receiver.ack(in.from, chunkAck{transfer: in.transfer, verdict: verdictInstalled}) }
	r.advance()
	if r.log.has(of) {
		installed()
		return
	}
	r.reopen(r.stores.install, func() {
		r.logger.Info("installed a snapshot", "from", in.from, "index", of.index)
		r.startRaft()
		installed()
	})
}
