package authorityapi

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// chunk is some items of one shard, with the place of each in the whole list.
type chunk[T any] struct {
	shard  *topology.Group
	items  []T
	places []int
}

// eachChunk splits the items by shard, at most size to a chunk, and does all chunks at once.
// One failure stops no other. It returns the least settled error.
func eachChunk[T any](m *topology.Map, items []T, slotOf func(T) ident.Slot, size int, do func(chunk[T]) error) error {
	var chunks []*chunk[T]
	filling := map[*topology.Group]*chunk[T]{}
	for place, item := range items {
		shard := m.Shard(slotOf(item))
		c := filling[shard]
		if c == nil || len(c.items) == size {
			c = &chunk[T]{shard: shard}
			filling[shard], chunks = c, append(chunks, c)
		}
		c.items, c.places = append(c.items, item), append(c.places, place)
	}
	return relay.LeastSettled(relay.Concurrently(len(chunks), func(i int) error { return do(*chunks[i]) }))
}
