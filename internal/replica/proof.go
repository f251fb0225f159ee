package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Raft takes entries with equal terms and indexes for equal, which holds only within one cluster. So a replica on a
// directory that names none has the leader send it an entry again that it has committed, its *sample*, and compares
// the two. Until then it acknowledges nothing new. That takes nothing from the leader which release 0.4.0 lacks.

// deferTime is several elections' time.
const deferTime = 3 * time.Second

// proof is a replica's part in showing that its node's directory is this cluster's.
type proof struct {
	pending bool
	// sample is the last committed command, and data its content. Without one, it is the last committed entry.
	sample position
	data   []byte
	// digests are those of the last commands that the log had at the start (digests.go).
	digests []digest
	// needsStore says that the store may hold commands, and that no record of one is left. Only a snapshot will do,
	// and sample is the checkpoint that it must reach.
	needsStore bool
	// joined is when the replica began to take part.
	joined Instant
	// alone says that it has committed entries which the others, a majority, all lack, or that it is contradicted.
	// It then never leads.
	alone bool
	// unchecked says that a voter with a log would follow it and compare nothing. It then never leads either.
	unchecked bool
}

// ForeignError says that a group's leader has another entry than this node has at the same term and index.
type ForeignError struct {
	Group, Leader string
	Index         uint64
}

func (e *ForeignError) Error() string {
	return fmt.Sprintf("%s leads %s with another entry %d than this node has, so one of the two has another cluster's "+
		"data directory; give that node its own, or a new one, and erase nothing", e.Leader, e.Group, e.Index)
}

// beginProof is called when the log has been replayed.
func (r *replica) beginProof(records []record) {
	r.chooseSample(records)
	r.proof.digests = lastDigests(records)
	if r.proof.needsStore = r.proof.data == nil && r.saved.index > 1; r.proof.needsStore {
		r.proof.sample = r.saved.position
	}
}

// chooseSample looks among the records too, since an idle group has no entry after its checkpoint.
func (r *replica) chooseSample(records []record) {
	r.proof.sample, r.proof.data = r.log.at(r.commit), nil
	for _, rec := range slices.Backward(records) {
		for _, e := range slices.Backward(rec.entries) {
			at := positionOf(e)
			if isCommand(e) && at.index <= r.commit && r.log.has(at) {
				r.proof.sample, r.proof.data = at, e.Data
				return
			}
		}
	}
}

// prove ends the doubt about this replica. The last one's has the node claim its directory.
func (r *replica) prove() {
	if r.proof.pending && r.node.unproven.Add(-1) == 0 {
		r.node.claim()
	}
	r.proof = proof{}
}

// canSkip reports that the replica has no use for a snapshot. A leader that offers one in place of the sample has
// nothing left to compare, so an unproven replica takes it even if its own log has that term and index.
func (r *replica) canSkip(of position) bool {
	return r.log.has(of) && (!r.proof.pending || of.index < r.proof.sample.index)
}

// weighAnswers is called as the replica joins. best is the best log that a member has reported.
// It reports that a leader takes the replica to have the sample, and so would never send it.
func (r *replica) weighAnswers(best position) (withheld bool) {
	if !r.proof.pending {
		return false
	}
	whole := 0
	for _, p := range r.restart.peers {
		if a := p.report; a != nil {
			withheld = withheld || a.matched > 0 && (a.matched >= r.proof.sample.index || r.proof.needsStore)
			if a.last.index > 0 && slices.Contains(r.members.voters, p.id) {
				whole++
				r.proof.unchecked = r.proof.unchecked || !a.unproven
			}
		}
	}
	r.proof.joined, r.proof.alone = r.node.shell.Now(), 2*whole > len(r.members.voters) && best.less(r.committed)
	if r.proof.alone {
		r.logger.Error("this disk names no cluster, and has committed entries that no other member has; " +
			"give the node its own data directory, or if this is that, vouch for it")
	} else if r.proof.alone = r.isContradicted(); r.proof.alone {
		r.logger.Error("this disk names no cluster, and another member has other entries in the same places; " +
			"give each node its own data directory and restart this one, or if this is that, vouch for it")
	}
	return withheld
}

// defers reports that the replica leaves the leading to the others. They may be unable to elect one, since they too
// may be unproven, or wait for this one's last entries.
func (r *replica) defers() bool {
	return r.proof.pending && len(r.members.voters) > 1 && (r.expectsLeader() || r.proof.alone || r.proof.unchecked)
}

func (r *replica) expectsLeader() bool {
	return r.node.shell.Now() < max(r.proof.joined, r.leaderHeard)+deferTime
}

// doubted reports that the replica would campaign, if an operator vouched for its disk.
func (r *replica) doubted() bool {
	return r.proof.alone || r.proof.unchecked && !r.expectsLeader() && r.votes() && !r.restart.underFloor(r.log.last())
}

// tickProof takes a leader for proven once a majority has acknowledged its log.
func (r *replica) tickProof() {
	if r.proof.pending && r.state == raft.StateLeader && r.log.at(r.commit).term == r.term {
		r.prove()
	}
}

// checkSample reports whether raft may have an append. If not, the append has been answered or dropped.
func (r *replica) checkSample(from topology.NodeID, m *raftpb.Message) bool {
	p := &r.proof
	if !p.pending {
		return true
	}
	previous, end := position{m.GetLogTerm(), m.GetIndex()}, m.GetIndex()+uint64(len(m.Entries))
	switch {
	case p.needsStore && m.GetCommit() >= p.sample.index:
		// A leader that has not committed so far might be unable to make that snapshot without this replica.
		r.sendMessage(askFrom(m, 1))
		return false
	case previous.index >= p.sample.index && p.data == nil:
		if r.log.has(previous) {
			r.prove()
		}
		return true
	case previous.index >= p.sample.index:
		r.sendMessage(askFrom(m, p.sample.index))
		return false
	case end < p.sample.index:
		if end <= m.GetCommit() {
			r.sendMessage(passOver(m, end))
		}
		return false
	}
	switch e := m.Entries[p.sample.index-previous.index-1]; {
	case e.GetTerm() == p.sample.term && (p.data == nil || bytes.Equal(e.Data, p.data)):
		r.prove()
		return true
	case e.GetTerm() != p.sample.term && p.sample.index < r.log.base():
		r.chooseSample(nil) // A snapshot may have replaced that record's entry.
	default:
		r.halt(&ForeignError{Group: r.group().Name, Leader: r.node.Map().NodeName(from), Index: p.sample.index})
	}
	return false
}
