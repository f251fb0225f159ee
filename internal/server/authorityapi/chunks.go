package authorityapi

import (
	"sync/atomic"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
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

// A shard gets so many of one call's chunks at a time. With more, the last ones would use up their retries behind the
// call's own first ones. A shard puts off a cut only briefly, so more cuts would also outrun a slow machine's fences.
const suspensionsAtOnce, cutsAtOnce = 4, 2

// turns has a call's chunks wait for their shards. It is nil for a call so small that none need wait.
type turns map[*topology.Group]*shardTurns

type shardTurns struct {
	places chan struct{}
	// silence is the error of a chunk that the shard did not confirm.
	silence atomic.Pointer[error]
}

func newTurns(m *topology.Map, roots, chunksAtOnce int) turns {
	if roots <= chunksAtOnce*rootsPerChunk {
		return nil
	}
	t := turns{}
	for _, shard := range m.Shards {
		t[shard] = &shardTurns{places: make(chan struct{}, chunksAtOnce)}
	}
	return t
}

// take sends a chunk in its turn. Once the shard has failed to confirm one, the chunks that wait get that error.
func (t turns) take(shard *topology.Group, send func() error) error {
	if t == nil {
		return send()
	}
	s := t[shard]
	s.places <- struct{}{}
	defer func() { <-s.places }()
	if silence := s.silence.Load(); silence != nil {
		return *silence
	}
	err := send()
	if why := reason.Of(err); why.Temporary() || why.Uncertain() {
		s.silence.Store(&err)
	}
	return err
}
