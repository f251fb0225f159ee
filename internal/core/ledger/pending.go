package ledger

import (
	"encoding/binary"
	"sort"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// generation is the rows appended between two checkpoints. They lie in large
// blocks that the garbage collector need not scan, and are linked in two ways.
// A nil generation is empty.
type generation struct {
	number uint64
	blocks
	// ends has how much of each block is in use.
	ends []int
	// newest leads to the last row with each fingerprint, under any root.
	newest *splitSlots
	// roots are those with a row here.
	roots []*RootLedger
	// hot are those of them with at least tuning.hotRows.
	hot []*RootLedger
	// storedTags has the tail, before these rows, of each root that the directory lacks.
	storedTags map[*RootLedger][]byte
	// skips has every rowsPerSkip-th row of each root, so that a scan need not follow all the links.
	skips map[*RootLedger][]skip
}

// blocks only grows, and a record in it never changes. So a copy of the slice can be read on another goroutine.
type blocks [][]byte

const rowsPerSkip = 64

type skip struct {
	at       place
	sequence uint64
}

// place is a block's number, from 1, and an offset in it. Zero is nowhere.
type place uint64

func placeOf(block, offset int) place { return place(block+1)<<32 | place(offset) }

// A record is a header, with numbers at these offsets, and then the row. A twin
// has the same fingerprint. The root is a position in the generation's list.
const (
	previousOfRootAt = 0
	previousTwinAt   = 8
	rootAt           = 16
	lengthAt         = 20
	recordHeader     = 24
)

const (
	cacheLine       = 64
	firstBlockBytes = 1 << 10
	maxBlockBytes   = 256 << 10
)

// span is one root's rows in one generation.
type span struct {
	generation uint64
	last       place
	rows       uint64
	owner      uint32
	// listed says that the directory has the rows before these.
	listed bool
	// end is the number of rows that the root had after the last of these.
	end uint64
}

func newGeneration(number uint64, table *splitSlots) *generation {
	if table == nil {
		table = newSplitSlots(0)
	}
	return &generation{
		number: number, newest: table, storedTags: map[*RootLedger][]byte{}, skips: map[*RootLedger][]skip{},
	}
}

var emptySpan span

// spanOf returns a span that the caller must not change.
func (g *generation) spanOf(rl *RootLedger) *span {
	if g == nil || rl.spans[g.number%2].generation != g.number {
		return &emptySpan
	}
	return &rl.spans[g.number%2]
}

// add returns the number of rows that the root now has in this generation.
func (g *generation) add(rl *RootLedger, f fingerprint, row *Row) uint64 {
	block := g.blockWithRoom(recordHeader + maxEncodedSize(row))
	start := g.ends[block]
	at := placeOf(block, start)
	s := &rl.spans[g.number%2]
	if s.generation != g.number {
		*s = span{generation: g.number, owner: uint32(len(g.roots)), listed: rl.listed}
		if !rl.listed && rl.tail.rows > 0 {
			g.storedTags[rl] = rl.tail.tags()
		}
		rl.listed = true
		g.roots = append(g.roots, rl)
	}
	previous := s.last
	s.last, s.end = at, rl.rows
	s.rows++
	if s.rows%rowsPerSkip == 0 {
		g.skips[rl] = append(g.skips[rl], skip{at, row.Sequence})
	}

	record := appendRow(g.blocks[block][start:start+recordHeader], rl.root, row, origin{})
	g.ends[block] += len(record)
	binary.LittleEndian.PutUint64(record[previousOfRootAt:], uint64(previous))
	binary.LittleEndian.PutUint64(record[previousTwinAt:], uint64(g.newest.of(f).swap(uint64(f), at)))
	binary.LittleEndian.PutUint32(record[rootAt:], s.owner)
	binary.LittleEndian.PutUint32(record[lengthAt:], uint32(len(record)))
	return s.rows
}

func (g *generation) blockWithRoom(n int) (number int) {
	size := firstBlockBytes
	if last := len(g.blocks) - 1; last >= 0 {
		if len(g.blocks[last])-g.ends[last] >= n {
			return last
		}
		size = min(2*len(g.blocks[last]), maxBlockBytes)
	}
	g.blocks, g.ends = append(g.blocks, make([]byte, max(size, n))), append(g.ends, 0)
	return len(g.blocks) - 1
}

func (b blocks) record(at place) []byte { return b[at>>32-1][uint32(at):] }

func (b blocks) link(at place, offset int) place {
	return place(binary.LittleEndian.Uint64(b.record(at)[offset:]))
}

func (b blocks) read(at place, root ident.Root, row *Row) {
	readRow(&codec.Reader{Rest: b.record(at)[recordHeader:]}, root, row, origin{})
}

// find returns whether to go on.
func (g *generation) find(rl *RootLedger, q *query, visit func(*Row) bool) bool {
	s := g.spanOf(rl)
	if s.rows == 0 {
		return true
	}
	for at := g.newest.of(q.fingerprint).get(uint64(q.fingerprint)); at != 0; at = g.link(at, previousTwinAt) {
		if binary.LittleEndian.Uint32(g.record(at)[rootAt:]) == s.owner {
			row := new(Row)
			g.read(at, rl.root, row)
			if q.matches(row) && !visit(row) {
				return false
			}
		}
	}
	return true
}

// pendingRows is one root's rows in one generation, as they stood.
type pendingRows struct {
	blocks
	span  span
	skips []skip
}

func (g *generation) rowsOf(rl *RootLedger) pendingRows {
	if s := g.spanOf(rl); s.rows > 0 {
		return pendingRows{g.blocks, *s, g.skips[rl]}
	}
	return pendingRows{}
}

func (p *pendingRows) scan(root ident.Root, after uint64, visit func(*Row) bool) bool {
	if p.span.rows == 0 {
		return true
	}
	skips, row := p.skips, new(Row)
	for i := sort.Search(len(skips), func(i int) bool { return skips[i].sequence > after }); i <= len(skips); i++ {
		at, rows := p.span.last, p.span.rows%rowsPerSkip
		if i < len(skips) {
			at, rows = skips[i].at, rowsPerSkip
		}
		var places [rowsPerSkip]place
		for n := rows; n > 0; n-- {
			places[n-1], at = at, p.link(at, previousOfRootAt)
		}
		for _, at := range places[:rows] {
			p.read(at, root, row)
			if row.Sequence > after && !visit(row) {
				return false
			}
		}
	}
	return true
}

// byRoot lists the rows of each root in turn. It reads the blocks in order,
// because following the links would wait for memory at every row.
func (g *generation) byRoot() []place {
	next := make([]uint64, len(g.roots))
	var rows uint64
	for i, rl := range g.roots {
		next[i] = rows
		rows += g.spanOf(rl).rows
	}
	places := make([]place, rows)
	for number, block := range g.blocks {
		block = block[:g.ends[number]]
		for offset := 0; offset < len(block); offset += int(binary.LittleEndian.Uint32(block[offset+lengthAt:])) {
			owner := binary.LittleEndian.Uint32(block[offset+rootAt:])
			places[next[owner]] = placeOf(number, offset)
			next[owner]++
		}
	}
	return places
}

// prefetch reads from some records, so that the processor fetches them all at
// once. The caller must keep the result, or the reads are compiled away.
func (g *generation) prefetch(places []place) (noise byte) {
	for _, at := range places {
		record := g.record(at)
		noise += record[0] + record[min(cacheLine, len(record)-1)] + record[min(2*cacheLine, len(record)-1)]
	}
	return noise
}
