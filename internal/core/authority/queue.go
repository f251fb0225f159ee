package authority

import (
	"encoding/binary"
	"math"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// queue is a stored list whose items have consecutive positions. It is never scanned, since a scan would pass over
// all that has been deleted since the store's last compaction. Whoever changes it must store its span.
type queue struct {
	*pb.Span
	items *store.Table[[]byte]
	// name starts its keys.
	name string
}

func (q queue) len() uint64 { return q.Next - q.First }

func (q queue) key(position uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(q.name), position))
}

// firstKeys returns the keys of up to limit items.
func (q queue) firstKeys(limit uint64) []string {
	keys := make([]string, min(q.len(), limit))
	for i := range keys {
		keys[i] = q.key(q.First + uint64(i))
	}
	return keys
}

// mend makes the span fit the stored items. Release 0.3.0 could store a webhook's span as it was some entries
// after the checkpoint. Positions that have no item may be left.
func (q queue) mend() {
	has := func(position uint64) bool { return q.items.Has(q.key(position)) }
	if !has(q.First-1) && (q.len() == 0 || has(q.First) && has(q.Next-1)) {
		return
	}
	if keys := q.items.Keys(q.name, "", math.MaxInt)(); len(keys) > 0 {
		q.First, q.Next = binary.BigEndian.Uint64([]byte(keys[0])), binary.BigEndian.Uint64([]byte(keys[len(keys)-1]))+1
	}
}

func (q queue) front() []byte { return q.items.Get(q.key(q.First)) }

func (q queue) push(item []byte) {
	q.items.Put(q.key(q.Next), item)
	q.Next++
}

func (q queue) pop() {
	q.items.Delete(q.key(q.First))
	q.First++
}
