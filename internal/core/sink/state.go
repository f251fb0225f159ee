package sink

import (
	"encoding/binary"
	"slices"

	"github.com/rootfence/rootfence/internal/replica/store"
)

// writes has the last value of each key that an entry writes. Nil deletes the key.
type writes map[string][]byte

// draftState is the state that the service sees while one entry is made. It implements service.State.
type draftState struct {
	applied *store.Values
	// earlier has the writes of the entries that may not be applied yet, oldest first.
	earlier []writes
	writes  writes
	// keys has those of writes, in a repeatable order, and bytes is at least their encoded size.
	keys  []string
	bytes int
	// limited says that the writes must fit in an entry.
	limited bool
	// staged has one effect's writes, until the service has accepted it.
	staged []write
}

type write struct {
	key   string
	value []byte
}

func (w write) size() int { return 2*binary.MaxVarintLen32 + len(w.key) + len(w.value) }

func newDraftState(applied *store.Values) *draftState {
	return &draftState{applied: applied, writes: writes{}}
}

// reset forgets the writes, and keeps the memory.
func (s *draftState) reset() {
	clear(s.writes)
	s.keys, s.bytes = s.keys[:0], 0
}

func (s *draftState) Get(key string) []byte {
	for _, w := range slices.Backward(s.staged) {
		if w.key == key {
			return w.value
		}
	}
	if value, written := s.writes[key]; written {
		return value
	}
	for _, earlier := range slices.Backward(s.earlier) {
		if value, written := earlier[key]; written {
			return value
		}
	}
	return s.applied.Get(key)
}

func (s *draftState) Set(key string, value []byte) { s.staged = append(s.staged, write{key, value}) }

func (s *draftState) stagedBytes() (total int) {
	for _, w := range s.staged {
		total += w.size()
	}
	return total
}

func (s *draftState) keep() {
	for _, w := range s.staged {
		if old, written := s.writes[w.key]; written {
			s.bytes += len(w.value) - len(old)
		} else {
			s.keys, s.bytes = append(s.keys, w.key), s.bytes+w.size()
		}
		s.writes[w.key] = w.value
	}
	s.discard()
}

func (s *draftState) discard() { s.staged = s.staged[:0] }

func (s *draftState) appendWrites(b []byte) []byte {
	for _, key := range s.keys {
		b = store.AppendWrite(b, key, s.writes[key])
	}
	return b
}
