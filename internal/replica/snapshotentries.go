package replica

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// More entries can pass during a snapshot than a leader's memory holds. So the leader sends them between the chunks,
// as Raft's own appends, and the receiver keeps those in a store of their own. Once the snapshot is installed, it
// gives them to raft in order, while the leader sends more. To raft they are only messages that took long to arrive:
// nothing is acknowledged before it is in the log. The transfer ends when the member reaches what the leader still has.

// mayForward reports that the receiver can take entries, and that the leader still has the next ones.
func (sender *snapshotSender) mayForward(s *outgoingSnapshot) bool {
	r := sender.replica
	return r.version >= topology.SixthVersion && s.through >= r.log.base()
}

// nextAppend returns the committed entries that are next, if they are worth a chunk.
func (sender *snapshotSender) nextAppend(s *outgoingSnapshot) []*raftpb.Entry {
	r, size := sender.replica, sender.chunkSize(s)
	if !sender.mayForward(s) || s.through >= r.applied.index {
		return nil
	}
	entries, err := r.log.Entries(s.through+1, r.applied.index+1, uint64(size))
	must(err)
	if s.through+uint64(len(entries)) == r.applied.index && totalWeight(entries) < size/2 {
		return nil
	}
	return entries
}

func (sender *snapshotSender) forward(s *outgoingSnapshot, entries []*raftpb.Entry) {
	r := sender.replica
	if s.stage == awaitingEntries {
		s.stage = sendingAppend
	}
	previous := r.log.at(s.through)
	s.through += uint64(len(entries))
	r.peer(s.to).snapshot = s.through
	m := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(r.term), LogTerm: &previous.term, Index: &previous.index,
		Commit: new(s.through), Entries: entries,
	}
	sender.sendNew(s, &chunk{
		transfer: s.chunk.transfer, sequence: s.chunk.sequence + 1, of: s.chunk.of, holds: anAppend,
		content: appendMessage(make([]byte, 0, messageSize(m)), m),
	})
}

// forwardedTo returns the last entry that a transfer under way has brought the member, or 0.
func (sender *snapshotSender) forwardedTo(id topology.NodeID) uint64 {
	for _, s := range sender.transfers {
		if s.to == id && !s.ended {
			return s.through
		}
	}
	return 0
}

// keptAppends is a queue of the appends that have come with a snapshot.
type keptAppends struct {
	// These count the appends that were written, given to raft, and deleted.
	stored, replayed, dropped uint64
	// through is the last entry of the snapshot or of those replayed, and 0 until the snapshot is installed.
	through uint64
}

func appendKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte{0, 'a'}, number) }

// push returns the change to the store that adds an append, and drops those that were replayed.
func (k *keptAppends) push(message []byte) func(store.Writer) {
	before := *k
	k.stored, k.dropped = k.stored+1, k.replayed
	return func(w store.Writer) {
		if before.dropped < before.replayed {
			w.DeleteRange(appendKey(before.dropped), appendKey(before.replayed))
		}
		w.Set(appendKey(before.stored), message)
	}
}

func (receiver *snapshotReceiver) isReplaying() bool {
	in := receiver.current
	return in != nil && in.isInstalled() && in.kept.replayed < in.kept.stored
}

// replay gives raft the next append once the last is written and mostly applied, so that few are in memory at once.
func (receiver *snapshotReceiver) replay() {
	r, in := receiver.replica, receiver.current
	if !receiver.isReplaying() || receiver.storing || !receiver.followsSender() ||
		r.writes > 0 || r.unapplied.bytes >= applyBytes || r.checkpointsLag() {
		return
	}
	var m *raftpb.Message
	key := appendKey(in.kept.replayed)
	receiver.inBackground(func() error {
		db, err := r.stores.openKept()
		if err != nil {
			return err
		}
		value, _ := db.Get(key)
		reader := &codec.Reader{Rest: value}
		if m = readMessage(reader, in.from, r.node.self); reader.Failed || m.GetType() != raftpb.MsgApp {
			return &store.ReadError{Err: errors.New("the entries that came with a snapshot are damaged")}
		}
		return nil
	}, func() {
		if receiver.current == in && receiver.followsSender() && !r.appendForks(in.from, m) {
			in.kept.replayed, in.kept.through = in.kept.replayed+1, m.GetCommit()
			r.raft.feed(m)
		}
		receiver.storeChunk()
	})
}

// followsSender reports that the appends are still those of a live leader. An old one's must not hold off an election,
// nor cross from one of its runs to the next.
func (receiver *snapshotReceiver) followsSender() bool {
	r, in := receiver.replica, receiver.current
	return r.liveLeader() == in.from && r.term == in.term && r.peer(in.from).run == in.run
}
