package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/replica/recovery"
)

const (
	// A follower applies its entries once they have applyBytes, or the first has waited for applyAfter.
	applyBytes = 48 << 10
	applyAfter = 25 * time.Millisecond
)

// unapplied has committed entries. Nobody waits for a follower's, and a round's few effects find every table cold.
// So a follower applies several rounds at a time, and after its acknowledgement has left.
type unapplied struct {
	batches []*raftpb.Message
	bytes   int
	since   Instant
	// pressing says that one changes the members or the version.
	pressing bool
}

func (u *unapplied) add(m *raftpb.Message, now Instant) {
	if len(u.batches) == 0 {
		u.since = now
	}
	u.batches, u.bytes = append(u.batches, m), u.bytes+messageSize(m)
	u.pressing = u.pressing ||
		slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal })
}

// exceeds reports that it has that many times what is due.
func (u *unapplied) exceeds(times int, now Instant) bool {
	return len(u.batches) > 0 && (u.bytes >= times*applyBytes || now-u.since >= time.Duration(times)*applyAfter)
}

// applyIfDue reports whether it has applied anything.
func (r *replica) applyIfDue() bool {
	u := &r.unapplied
	due := r.state != raft.StateFollower || u.pressing || u.exceeds(2, r.now) || r.writes == 0 && u.exceeds(1, r.now)
	if len(u.batches) == 0 || !due || r.lacksTenantFor(u.batches) {
		return false
	}
	batches := u.batches
	*u = unapplied{}
	for _, m := range batches {
		r.apply(m.Entries)
		r.raft.feed(m.Responses[0])
	}
	clear(batches)
	u.batches = batches[:0]
	return true
}

func (r *replica) apply(entries []*raftpb.Entry) {
	for _, e := range entries {
		if r.recovery.Run == recovery.Halted {
			return
		}
		if err := r.applyEntry(e); err != nil {
			r.halt(err)
			return
		}
		r.applied = positionOf(e)
		r.addUnsaved(weight(e))
		r.beatIfLate()
	}
}

func (r *replica) applyEntry(e *raftpb.Entry) error {
	entry := Entry{Index: e.GetIndex(), Term: e.GetTerm(), Version: r.version, Data: e.Data}
	switch kind := e.GetType(); {
	case kind == raftpb.EntryConfChange:
		r.applyChange(e)
	case kind == entryVersion:
		return r.applyVersion(e)
	case kind == entryReign:
		r.reigns = withReign(r.reigns, e)
	case kind != raftpb.EntryNormal:
		return r.unknownEntry(e)
	case len(e.Data) == 0:
	case r.leadership != nil:
		r.leadership.apply(entry)
	default:
		r.machine.Apply(entry)
	}
	return nil
}
