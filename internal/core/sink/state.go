package sink

import (
	"slices"

	"github.com/rootfence/rootfence/internal/replica/store"
)

// stagedState is an atomic service's state. It holds one effect's writes back
// until the service has accepted the effect.
type stagedState struct {
	table  *store.Table[[]byte]
	writes []write
}

type write struct {
	key   string
	value []byte
}

func (s *stagedState) Get(key string) []byte {
	for _, w := range slices.Backward(s.writes) {
		if w.key == key {
			return w.value
		}
	}
	return s.table.Get(key)
}

func (s *stagedState) Set(key string, value []byte) { s.writes = append(s.writes, write{key, value}) }

func (s *stagedState) keep() {
	for _, w := range s.writes {
		if w.value == nil {
			s.table.Delete(w.key)
		} else {
			s.table.Put(w.key, w.value)
		}
	}
	s.discard()
}

func (s *stagedState) discard() { s.writes = s.writes[:0] }
