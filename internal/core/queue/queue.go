// Package queue keeps lists in a group's store.
package queue

import (
	"encoding/binary"
	"math"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Queue is a stored list whose items have consecutive positions. It is never scanned, since a scan would pass over
// all that has been deleted since the store's last compaction. Whoever changes it must store its span.
type Queue struct {
	*pb.Span
	Items *store.Table[[]byte]
	// Name starts its keys.
	Name string
}

// Len counts positions.
func (q Queue) Len() uint64 { return q.Next - q.First }

func (q Queue) key(position uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(q.Name), position))
}

// FirstKeys returns the keys of up to limit items.
func (q Queue) FirstKeys(limit uint64) []string {
	keys := make([]string, min(q.Len(), limit))
	for i := range keys {
		keys[i] = q.key(q.First + uint64(i))
	}
	return keys
}

// Mend makes the span fit the stored items. Release 0.3.0 could store a webhook's span as it was some entries
// after the checkpoint. Positions that have no item may be left.
func (q Queue) Mend() {
	has := func(position uint64) bool { return q.Items.Has(q.key(position)) }
	if !has(q.First-1) && (q.Len() == 0 || has(q.First) && has(q.Next-1)) {
		return
	}
	if keys := q.Items.Keys(q.Name, "", math.MaxInt)(); len(keys) > 0 {
		q.First, q.Next = binary.BigEndian.Uint64([]byte(keys[0])), binary.BigEndian.Uint64([]byte(keys[len(keys)-1]))+1
	}
}

// Front returns the first item.
func (q Queue) Front() []byte { return q.Items.Get(q.key(q.First)) }

// Push adds an item at the end.
func (q Queue) Push(item []byte) {
	q.Items.Put(q.key(q.Next), item)
	q.Next++
}

// Pop removes the first item.
func (q Queue) Pop() {
	q.Items.Delete(q.key(q.First))
	q.First++
}
