package ledger

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/rootfence/rootfence/ident"
)

// fingerprint is a keyed hash of a carrier and a key. Runs store it, so it is part of the format.
type fingerprint uint64

// fingerprintBits keeps false matches to one lookup in a thousand at a billion rows under one root.
const fingerprintBits = 40

// tag is the low bits, but never 0.
func (f fingerprint) tag() uint32 { return max(uint32(f), 1) }

// hasher is not safe for concurrent use. Each goroutine makes its own.
type hasher struct {
	k0, k1, mask uint64
	input        []byte
}

func newHasher(key [16]byte, mask uint64) hasher {
	return hasher{k0: binary.LittleEndian.Uint64(key[:]), k1: binary.LittleEndian.Uint64(key[8:]), mask: mask}
}

func (h *hasher) sum(carrier ident.Carrier, key []byte) fingerprint {
	return h.hash(h.spell(carrier, key))
}

// spell returns the input of the hash, which is valid until the next call.
func (h *hasher) spell(carrier ident.Carrier, key []byte) []byte {
	h.input = appendInput(h.input[:0], carrier, key)
	return h.input
}

func appendInput(b []byte, carrier ident.Carrier, key []byte) []byte {
	return append(carrier.AppendKey(b), key...)
}

func (h *hasher) hash(input []byte) fingerprint {
	return fingerprint(siphash.Hash(h.k0, h.k1, input) & h.mask)
}

// filter is a blocked Bloom filter of one page: a lookup reads one cache line,
// and about one in a thousand passes falsely. Filters are stored, so this is part of the format.
type filter []filterBlock

type filterBlock [8]uint64

const (
	filterBlockBytes      = 64
	entriesPerFilterBlock = 32
)

func filterBytes(entries int) int64 { return int64(entries/entriesPerFilterBlock+1) * filterBlockBytes }

func newFilter(page []entry) filter {
	f := make(filter, filterBytes(len(page))/filterBlockBytes)
	for _, e := range page {
		block, bits := f.locate(e.fingerprint)
		for i := range block {
			block[i] |= 1 << (bits & 63)
			bits >>= 6
		}
	}
	return f
}

func (f filter) size() int64 { return int64(len(f)) * filterBlockBytes }

func (f filter) mayHave(value fingerprint) bool {
	block, bits := f.locate(value)
	all := uint64(1)
	for i := range block {
		all &= block[i] >> (bits & 63)
		bits >>= 6
	}
	return all != 0
}

// locate mixes first, because the fingerprints of a page share their high bits.
func (f filter) locate(value fingerprint) (block *filterBlock, bits uint64) {
	const odd = 0x9e3779b97f4a7c15
	x := uint64(value) * odd
	x = (x ^ x>>32) * odd
	return &f[(x>>48)*uint64(len(f))>>16], x ^ x>>29
}
