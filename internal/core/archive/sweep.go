package archive

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A sweep notes again all that a restore needs, a few keys at a time, so that a restore can begin at a recent batch.
const (
	keysPerSweepEntry = 64
	// valueBytesPerSweepEntry ends an entry early.
	valueBytesPerSweepEntry = 256 << 10
	sweepPause              = 10 * time.Millisecond
	// A sweep begins when the changes since the last are this many times its size, and minChangedBytes more.
	changesPerSweep = 8
	minChangedBytes = 64 << 20
)

// sweeper is how far this leader has come in a sweep. The next leader begins again.
type sweeper struct {
	// from is the batch that was open at the last checkpoint before the sweep, or 0 if none is under way.
	// A key that the store lacked then has been noted since.
	from uint64
	// after is the last key listed.
	after []byte
	// unsealed says that a sweep has ended since the last batch.
	unsealed bool
}

func (w *Worker) sweepKeys() {
	s := w.host.Stream.state
	dueAt := changesPerSweep*s.SweptBytes + cmp.Or(w.config.SweepBytes, minChangedBytes)
	if w.sweeper.from == 0 && s.RestoreFrom != 0 && s.ChangedBytes < dueAt {
		w.end(&w.sweep, w.config.period(), nil)
		return
	}
	next, state, entry := w.sweeper, w.host.State, &pb.ArchiveEntry{}
	prefixes := slices.AppendSeq([]byte{w.host.RootsPrefix}, maps.Keys(w.host.Stream.mirrored))
	slices.Sort(prefixes)
	w.host.Leader.Offload(replica.Background, func() {
		if next.from == 0 {
			stored := storedState(state)
			if stored.Generation == 0 {
				return // Some changes from before the stream's start are not yet in the store.
			}
			next.from, next.after = stored.Sealed+1, nil
		}
		size := 0
		hasRoom := func() bool { return len(entry.Sweep) < keysPerSweepEntry && size < valueBytesPerSweepEntry }
		for _, prefix := range prefixes {
			from := max(string([]byte{prefix}), string(next.after)+"\x00")
			state.Scan([]byte(from), []byte{prefix + 1}, func(key, value []byte) bool {
				next.after, size = bytes.Clone(key), size+len(value)
				entry.Sweep = append(entry.Sweep, next.after)
				return hasRoom()
			})
			if !hasRoom() {
				return
			}
		}
		entry.SweptFrom = next.from
	}, func() {
		if next.from == 0 {
			w.end(&w.sweep, w.config.period(), nil)
			return
		}
		w.Propose(entry, func() {
			w.sweeper = next
			if entry.SweptFrom != 0 {
				w.sweeper = sweeper{unsealed: true}
			}
			w.end(&w.sweep, sweepPause, nil)
		})
	})
}
