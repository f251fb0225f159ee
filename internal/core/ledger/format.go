package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// formatVersion opens the meta record, and covers every other record:
//
//	L                    meta
//	Lstart               in a restored ledger, the sequence before its first
//	D bucket number      record of the directory
//	F run group          filters of a group of pages
//	H root               head
//	Q number             copy of young rows
//	R root lastSequence  chunk: consecutive rows of one root
//	T root               tallies
//	X run page           page of a run
//
// Numbers are eight big-endian bytes in keys, or one in those of the directory, and varints in values.
//
// A store without young rows has filedFormat, which releases before cluster version 8 can read.
const formatVersion, filedFormat = 3, 2

const (
	directoryPrefix = 'D'
	filtersPrefix   = 'F'
	headPrefix      = 'H'
	youngPrefix     = store.Young
	chunkPrefix     = store.Permanent
	talliesPrefix   = 'T'
	pagePrefix      = 'X'
)

var metaKey, startKey = []byte{'L'}, []byte("Lstart")

func rootKey(prefix byte, root ident.Root) []byte {
	return appendRootKey(make([]byte, 0, 1+len(root)), prefix, root)
}

func appendRootKey(b []byte, prefix byte, root ident.Root) []byte {
	return append(append(b, prefix), root...)
}

func appendChunkKey(b []byte, root ident.Root, lastSequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(b, chunkPrefix), root...), lastSequence)
}

func chunkKey(root ident.Root, lastSequence uint64) []byte {
	return appendChunkKey(make([]byte, 0, 9+len(root)), root, lastSequence)
}

func pageKey(run, page uint64) []byte { return runKey(pagePrefix, run, page) }

func filtersKey(run, group uint64) []byte { return runKey(filtersPrefix, run, group) }

func runKey(prefix byte, run, number uint64) []byte {
	key := append(make([]byte, 0, 17), prefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, run), number)
}

// mustHold reports damage that got past the store's checksums as the store would have.
func mustHold(ok bool, otherwise string) {
	if !ok {
		panic(&store.ReadError{Err: errors.New("the ledger is corrupt: " + otherwise)})
	}
}

func readNumbers(r *codec.Reader, numbers ...*uint64) {
	for _, n := range numbers {
		*n = r.Uvarint()
	}
}

// meta is the ledger's one record that belongs to no root.
type meta struct {
	hashKey       [16]byte
	rows, lastRun uint64
	// lastChained is the last sequence of the rows from version 1. In format 1 that is all of them.
	lastChained uint64
	// copies counts those of young rows, which follow the last sequence.
	copies uint64
	// replaced has the id and size of each run whose pages are still to be deleted.
	replaced []run
}

func appendMeta(b []byte, m *meta) []byte {
	formatAt := len(b)
	b = codec.AppendNumbers(append(append(b, filedFormat), m.hashKey[:]...), m.rows, m.lastRun, m.lastChained)
	if m.copies > 0 {
		b[formatAt] = formatVersion
		b = codec.AppendNumbers(b, m.copies)
	}
	for _, r := range m.replaced {
		b = codec.AppendNumbers(b, r.id, r.entries)
	}
	return b
}

func decodeMeta(value []byte) (m meta) {
	r := codec.Reader{Rest: value}
	// This is no ReadError, which would have the replica discard a sound store.
	version := r.Byte()
	if version > formatVersion {
		panic(fmt.Errorf("ledger: the store has format %d, and this program reads %d; run a newer rootfence",
			version, formatVersion))
	}
	copy(m.hashKey[:], r.Fixed(uint64(len(m.hashKey))))
	readNumbers(&r, &m.rows, &m.lastRun)
	m.lastChained = m.rows
	if version > 1 {
		m.lastChained = r.Uvarint()
	}
	if version > filedFormat {
		m.copies = r.Uvarint()
	}
	for len(r.Rest) > 0 {
		m.replaced = append(m.replaced, run{id: r.Uvarint(), entries: r.Uvarint()})
	}
	mustHold(!r.Failed && version > 0, "the meta record is malformed")
	return m
}

func appendHead(b []byte, h *head) []byte {
	b = codec.AppendNumbers(b, h.indexed.rows, h.indexed.sequence, h.folded.rows, h.folded.sequence, h.tallies)
	for _, r := range h.runs {
		b = codec.AppendNumbers(b, r.id, r.entries, r.after, r.inputs, r.writtenPages)
	}
	if h.moved == 0 && h.firstTimely() == len(h.runs) {
		return b
	}
	// The rest is from version 6, and begins with what is no run's id.
	b = codec.AppendNumbers(b, 0, h.moved, h.dropped)
	for _, r := range h.runs {
		b = codec.AppendNumbers(b, r.last, r.newestStamp)
	}
	return b
}

func decodeHead(value []byte) (h head) {
	r := codec.Reader{Rest: value}
	readNumbers(&r, &h.indexed.rows, &h.indexed.sequence, &h.folded.rows, &h.folded.sequence, &h.tallies)
	var indexed uint64
	for len(r.Rest) > 0 && r.Rest[0] != 0 {
		next := run{last: h.indexed.sequence}
		readNumbers(&r, &next.id, &next.entries, &next.after, &next.inputs, &next.writtenPages)
		mustHold(next.inputs <= uint64(len(h.runs)) && next.entries <= h.indexed.rows, "a run is malformed")
		if next.finished() {
			indexed += next.entries
		}
		h.runs = append(h.runs, next)
	}
	if len(r.Rest) > 0 {
		readNumbers(&r, new(uint64), &h.moved, &h.dropped)
		for i := range h.runs {
			readNumbers(&r, &h.runs[i].last, &h.runs[i].newestStamp)
		}
	}
	mustHold(!r.Failed && len(r.Rest) == 0 && indexed+h.dropped == h.indexed.rows, "a root's head is malformed")
	return h
}

func appendPage(b []byte, page []entry, after uint64) []byte {
	var previous fingerprint
	for _, e := range page {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.fingerprint-previous)), e.sequence-after)
		previous = e.fingerprint
	}
	return b
}

func decodePage(page []entry, value []byte, after uint64) []entry {
	const commonEntryBytes = 6
	page = slices.Grow(page, len(value)/commonEntryBytes)
	for e := range pageEntries(value, after) {
		page = append(page, e)
	}
	return page
}

// pageEntries yields them in the order of their fingerprints.
func pageEntries(value []byte, after uint64) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		r := codec.Reader{Rest: value}
		for f := fingerprint(0); len(r.Rest) > 0; {
			f += fingerprint(r.Uvarint())
			e := entry{fingerprint: f, sequence: after + r.Uvarint()}
			if mustHold(!r.Failed, "a page of the index is malformed"); !yield(e) {
				return
			}
		}
	}
}

// appendCarrier leaves out the birth root when the row is filed under it, as it nearly always is.
func appendCarrier(b []byte, root ident.Root, c ident.Carrier) []byte {
	if c.Birth == root {
		return binary.AppendUvarint(b, uint64(c.Ordinal)<<1)
	}
	return codec.AppendBytes(binary.AppendUvarint(b, uint64(c.Ordinal)<<1|1), c.Birth)
}

func readCarrier(r *codec.Reader, root ident.Root, c *ident.Carrier) {
	n := r.Uvarint()
	c.Ordinal = uint32(n >> 1)
	if n&1 == 0 {
		c.Birth = root
	} else if birth := r.Bytes(); string(birth) != string(c.Birth) {
		c.Birth = ident.Root(birth)
	}
}

// origin is what a row's sequence and time are counted from: the row before it in its chunk.
type origin struct {
	sequence uint64
	timeMs   int64
}

func originOf(row *Row) origin { return origin{row.Sequence, row.TimeMs} }

// A row opens with its outcome, shifted past these flags.
const (
	hasResult = 1 << iota
	hasAttempt
	flagBits = iota

	// hasBasis lies past the outcome, where rows of version 1 have nothing.
	hasBasis = 1 << (flagBits + 8)
)

func maxEncodedSize(row *Row) int {
	const numbers = 15
	return numbers*binary.MaxVarintLen64 + len(row.PayloadDigest) + len(row.Carrier.Birth) + len(row.Key) +
		len(row.Result) + len(row.Holder) + len(row.Operation) + len(row.ExternalRef) +
		len(row.Declaration) + len(row.SettledBy) + len(row.Note)
}

// A row's start is all of it that depends on the row before.
func appendRowStart(b []byte, flags uint64, at, from origin) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, flags), at.sequence-from.sequence)
	return binary.AppendVarint(b, at.timeMs-from.timeMs)
}

func readRowStart(r *codec.Reader, from origin) (flags uint64, at origin) {
	flags, at.sequence = r.Uvarint(), from.sequence+r.Uvarint()
	zigzag := r.Uvarint()
	at.timeMs = from.timeMs + (int64(zigzag>>1) ^ -int64(zigzag&1))
	return flags, at
}

func appendRow(b []byte, root ident.Root, row *Row, from origin) []byte {
	flags := uint64(row.Outcome) << flagBits
	if len(row.Result) > 0 {
		flags |= hasResult
	}
	if row.Attempt != 0 {
		flags |= hasAttempt
	}
	if len(row.Declaration)+len(row.SettledBy)+len(row.Note) > 0 || row.Amends != 0 {
		flags |= hasBasis
	}
	b = appendRowStart(b, flags, originOf(row), from)
	b = append(codec.AppendBytes(appendCarrier(b, root, row.Carrier), row.Key), row.PayloadDigest[:]...)
	if flags&hasResult != 0 {
		b = codec.AppendBytes(b, row.Result)
	}
	if flags&hasAttempt != 0 {
		b = codec.AppendBytes(binary.AppendUvarint(b, row.Attempt), row.Holder)
		b = codec.AppendBytes(codec.AppendBytes(b, row.Operation), row.ExternalRef)
	}
	if flags&hasBasis != 0 {
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, row.Declaration), row.SettledBy), row.Note)
		b = binary.AppendUvarint(b, row.Amends)
	}
	return b
}

// readRow sets every field. The row's slices point into the reader's buffer.
func readRow(r *codec.Reader, root ident.Root, row *Row, from origin) {
	flags, at := readRowStart(r, from)
	row.Outcome, row.Sequence, row.TimeMs = ident.Outcome(flags>>flagBits), at.sequence, at.timeMs
	readCarrier(r, root, &row.Carrier)
	row.Key = r.Bytes()
	copy(row.PayloadDigest[:], r.Fixed(uint64(len(row.PayloadDigest))))
	row.Result, row.Attempt, row.Holder, row.Operation, row.ExternalRef = nil, 0, nil, nil, nil
	if flags&hasResult != 0 {
		row.Result = r.Bytes()
	}
	if flags&hasAttempt != 0 {
		row.Attempt, row.Holder, row.Operation, row.ExternalRef = r.Uvarint(), r.Bytes(), r.Bytes(), r.Bytes()
		r.Failed = r.Failed || row.Attempt == 0
	}
	row.Declaration, row.SettledBy, row.Note, row.Amends = nil, nil, nil, 0
	if flags&hasBasis != 0 {
		row.Declaration, row.SettledBy, row.Note, row.Amends = r.Bytes(), r.Bytes(), r.Bytes(), r.Uvarint()
	}
	r.Failed = r.Failed || flags >= 2*hasBasis
}

// scanChunk decodes into row, and visits those with a sequence above after.
func scanChunk(chunk []byte, root ident.Root, after uint64, row *Row, visit func(*Row) bool) bool {
	r := codec.Reader{Rest: chunk}
	for previous := (origin{}); len(r.Rest) > 0; {
		readRow(&r, root, row, previous)
		mustHold(!r.Failed && row.Sequence > previous.sequence, "a row is malformed")
		previous = originOf(row)
		if row.Sequence > after && !visit(row) {
			return false
		}
	}
	return true
}
