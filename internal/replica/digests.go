package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

// If all the members are unproven, one must lead, and it may have only a snapshot to send (proof.go). So before that
// they compare their last commands. In one cluster, a term and an index name one entry, committed or not.

const maxDigests = 32

// digest stands for the command at a position.
type digest struct {
	at  position
	sum uint64
}

func lastDigests(records []record) (digests []digest) {
	for _, rec := range slices.Backward(records) {
		for _, e := range slices.Backward(rec.entries) {
			if len(digests) == maxDigests {
				return digests
			}
			if isCommand(e) {
				sum := sha256.Sum256(e.Data)
				digests = append(digests, digest{positionOf(e), binary.BigEndian.Uint64(sum[:])})
			}
		}
	}
	return digests
}

func isCommand(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 }

// compareDigests reports whether two logs have a command at one position, and whether any such two differ.
func compareDigests(ours, theirs []digest) (overlap, differ bool) {
	for _, a := range ours {
		for _, b := range theirs {
			if a.at == b.at {
				overlap, differ = true, differ || a.sum != b.sum
			}
		}
	}
	return overlap, differ
}

// isContradicted reports that a voter has another history than this replica, and that no majority shows this one's.
func (r *replica) isContradicted() bool {
	alike, contradicted := 1, false
	for _, p := range r.restart.peers {
		if p.report == nil || !slices.Contains(r.members.voters, p.id) {
			continue
		}
		switch overlap, differ := compareDigests(r.proof.digests, p.report.digests); {
		case differ:
			contradicted = true
		case overlap:
			alike++
		}
	}
	return contradicted && 2*alike <= len(r.members.voters)
}

func appendDigests(b []byte, digests []digest) []byte {
	b = codec.AppendNumbers(b, uint64(len(digests)))
	for _, d := range digests {
		b = codec.AppendNumbers(b, d.at.term, d.at.index, d.sum)
	}
	return b
}

func readDigests(r *codec.Reader) (digests []digest) {
	for left := r.Uvarint(); left > 0 && !r.Failed; left-- {
		digests = append(digests, digest{readPosition(r), r.Uvarint()})
	}
	return digests
}
