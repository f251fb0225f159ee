package main

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/dchest/siphash"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// index is what the designs are compared on. The rivals keep no tallies and
// cannot list a root's rows, so their figures are lower bounds.
type index interface {
	has(root ident.Root, row *ledger.Row) bool
	add(root ident.Root, row *ledger.Row)
	Checkpoint() store.Checkpoint
}

func openIndex(design string, state store.Reader) (index, error) {
	switch design {
	case "ledger", "segments":
		return product{ledger.Open(state, *limit<<20, []byte("experiment"))}, nil
	case "memory":
		return openInMemory(state), nil
	case "keys":
		return openKeyed(state), nil
	}
	return nil, fmt.Errorf("the design %q is unknown; use ledger, segments, memory or keys", design)
}

type product struct{ *ledger.Ledger }

func (p product) has(root ident.Root, row *ledger.Row) (found bool) {
	p.Root(root).Find(row.Carrier, row.Key, func(*ledger.Row) bool {
		found = true
		return false
	})
	return found
}

// warm does what a partition does before it applies a few effects.
func (p product) warm(effects []effect) {
	var lookups [ledger.WarmBatch]ledger.Lookup
	for i := range effects {
		lookups[i] = ledger.Lookup{Carrier: effects[i].row.Carrier, Key: effects[i].row.Key}
	}
	p.WarmFinds(lookups[:len(effects)])
}

func (p product) add(root ident.Root, row *ledger.Row) { p.Root(root).Append(row) }

// unsaved is a rival's writes since its last checkpoint, and those in flight.
type unsaved struct {
	state          store.Reader
	active, frozen map[string][]byte
	name           []byte
}

func (u *unsaved) get(key []byte) ([]byte, bool) {
	for _, writes := range []map[string][]byte{u.active, u.frozen} {
		if value, found := writes[string(key)]; found {
			return value, true
		}
	}
	return u.state.Get(key)
}

func (u *unsaved) Checkpoint() store.Checkpoint {
	u.frozen, u.active = u.active, make(map[string][]byte, len(u.active))
	return u
}

func (u *unsaved) Write(w store.Writer) {
	for key, value := range u.frozen {
		w.Set([]byte(key), value)
	}
}

func (u *unsaved) Done() { u.frozen = nil }

func (u *unsaved) nameOf(row *ledger.Row) []byte {
	u.name = append(row.Carrier.AppendKey(u.name[:0]), row.Key...)
	return u.name
}

func appendValue(b []byte, row *ledger.Row) []byte {
	return binary.AppendVarint(append(append(b, byte(row.Outcome)), row.PayloadDigest[:]...), row.TimeMs)
}

func hash(name []byte) uint64 { return siphash.Hash(1, 2, name) }

// inMemory appends rows to blocks in order of arrival, and maps every row's
// fingerprint to its block. A restart reads all the blocks.
type inMemory struct {
	unsaved
	blockOf map[uint64]uint32
	number  uint32
	block   []byte
}

func openInMemory(state store.Reader) *inMemory {
	m := &inMemory{unsaved: unsaved{state: state, active: map[string][]byte{}}, blockOf: map[uint64]uint32{}}
	state.Scan(nil, nil, func(_, block []byte) bool {
		for r := (codec.Reader{Rest: block}); len(r.Rest) > 0; r.Bytes() {
			m.blockOf[hash(r.Bytes())] = m.number
		}
		m.number++
		return true
	})
	return m
}

func blockKey(number uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{store.Permanent}, number)
}

func (m *inMemory) has(_ ident.Root, row *ledger.Row) bool {
	name := m.nameOf(row)
	number, found := m.blockOf[hash(name)]
	block := m.block
	if found && number != m.number {
		block, _ = m.get(blockKey(number))
	}
	return found && bytes.Contains(block, name)
}

func (m *inMemory) add(_ ident.Root, row *ledger.Row) {
	const blockBytes = 8 << 10
	name := m.nameOf(row)
	m.blockOf[hash(name)] = m.number
	var value [48]byte
	m.block = codec.AppendBytes(codec.AppendBytes(m.block, name), appendValue(value[:0], row))
	if len(m.block) > blockBytes {
		m.active[string(blockKey(m.number))] = m.block
		m.number, m.block = m.number+1, make([]byte, 0, blockBytes+512)
	}
}

// keyed stores each row under its carrier and key, behind one Bloom filter that
// is sized beforehand, at two bytes a row. A restart reads all the keys.
type keyed struct {
	unsaved
	filter []uint64
}

func openKeyed(state store.Reader) *keyed {
	k := &keyed{unsaved: unsaved{state: state, active: map[string][]byte{}}, filter: make([]uint64, *effects/4+1)}
	state.Scan(nil, nil, func(key, _ []byte) bool {
		word, bits := k.locate(key[1:])
		*word |= bits
		return true
	})
	return k
}

func (k *keyed) locate(name []byte) (word *uint64, bits uint64) {
	h := hash(name)
	for shift := 34; shift < 64; shift += 6 {
		bits |= 1 << (h >> shift & 63)
	}
	return &k.filter[h%uint64(len(k.filter))], bits
}

func (k *keyed) has(_ ident.Root, row *ledger.Row) bool {
	name := k.nameOf(row)
	if word, bits := k.locate(name); *word&bits != bits {
		return false
	}
	_, found := k.get(append([]byte{'k'}, name...))
	return found
}

func (k *keyed) add(_ ident.Root, row *ledger.Row) {
	name := k.nameOf(row)
	word, bits := k.locate(name)
	*word |= bits
	k.active["k"+string(name)] = appendValue(make([]byte, 0, 48), row)
}
