package sink

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A root's oldest rows move to the archive while it lives, one span of sequences at a time. This file is the machine's
// side of that, and mover.go the leader's. See model/move.pml and journal/moving-live-rows.md.
//
// Invariants:
//   - No decision takes a moved row from the ledger, whether or not this replica has deleted it yet.
//   - A moved row's key either has a stamp within those of its span, or keeps its fingerprint in the ledger. Any other
//     key is known to have no moved row, and never waits for the archive.
//   - Apply sees only the moved rows that the entry brings. It refuses an operation that was looked up before a later
//     move, and the leader then looks again.
//   - Closing a permit needs no moved row, so no root's revoke waits for the archive.

const (
	spansPrefix = 'm'
	// cachedSpans bounds the spans in memory, of all roots.
	cachedSpans = 16 << 10
	spanBytes   = 128
	// allRows stands for the last sequence of an archived root.
	allRows = math.MaxUint64
)

func openSpans(state store.Reader) *store.Table[*pb.RowSpans] {
	weigh := func(s *pb.RowSpans) int { return spanBytes * len(s.Spans) }
	return store.NewTable[pb.RowSpans](state, spansPrefix, cachedSpans*spanBytes).Weighed(weigh)
}

// spansOf returns a root's, oldest first.
func (m *machine) spansOf(root ident.Root) []*pb.RowSpan {
	defer m.spans.Trim()
	return m.spans.Get(string(root)).GetSpans()
}

// spanKey is where the table of places has a span's extents.
func spanKey(generation uint32, root ident.Root, through uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(placeKey(generation, root)), through))
}

// movedAfter returns where the span is that follows a sequence, or has later ones. There must be one.
func (m *machine) movedAfter(generation uint32, root ident.Root, sequence uint64) (rows *pb.ArchivedRows) {
	m.places.Scan(spanKey(generation, root, sequence), func(key string, found *pb.ArchivedRows) bool {
		if key <= spanKey(generation, root, allRows) {
			rows = found
		}
		return false
	})
	if rows == nil {
		panic(fmt.Sprintf("sink: %s has moved rows after %d, and no span has them", root, sequence))
	}
	return rows
}

func (m *machine) applyMove(move *pb.MovedRows) {
	root, span, generation := ident.Root(move.Root), move.Span, m.stream.Generation()
	if m.isArchived(root) {
		return // It left whole during the upload.
	}
	m.editRoot(root).Moved = move.Total
	m.spans.Put(string(root), &pb.RowSpans{Spans: append(slices.Clip(m.spansOf(root)), span)})
	m.ledger.Root(root).Move(span.Through)

	m.places.Put(spanKey(generation, root, span.Through), move.Rows)
	place := m.places.Get(placeKey(generation, root))
	m.putPlace(root, cmp.Or(place.GetFirstBatch(), m.stream.Open()), place.GetExtents())
}

// putPlace says where a restore finds the rows that the ledger still has: in a full sweep's copy, and in the stream.
func (m *machine) putPlace(root ident.Root, firstBatch uint64, copied []*pb.Extent) {
	moved := m.roots.Get(string(root)).GetMoved().GetThrough()
	copied = slices.DeleteFunc(slices.Clone(copied), func(e *pb.Extent) bool { return e.LastSequence <= moved })
	place := &pb.ArchivedRows{FirstBatch: firstBatch, Extents: copied, MovedThrough: moved}
	m.places.Put(placeKey(m.stream.Generation(), root), place)
}

// movesOf returns a number that each move under one of the carrier's roots raises. It is 0 before the first.
func (m *machine) movesOf(s carrierRoots) uint64 {
	total := s.birthMoved
	for _, root := range s.granted {
		total += m.roots.Get(string(viewRoot(root))).GetMoved().GetThrough()
	}
	return total
}

// needsPast is false for an operation that its own open permit decides. The key of such a permit has no lasting row.
func (m *machine) needsPast(op *Op) bool {
	switch open := m.permits.find(op.Carrier, op.Key); {
	case open == nil || op.Kind == Amend:
		return true
	case op.Kind == Settle:
		return open.attempt != op.Attempt
	default:
		return !sameHolder(open.admit().Holder, op.Holder, m.past.version) || open.admit().digest() != op.digest()
	}
}

func covers(stamps *pb.Range, key []byte) bool {
	return stamps != nil && stamps.Has(uint64(ledger.StampOf(key)))
}

// findUnder is RootLedger.Find for a root that may have rows in the archive. It takes those from m.findings.
// If the archive may have some, and the findings do not say, it adds the question to m.lacking.
func (m *machine) findUnder(s carrierRoots, root ident.Root, key []byte, visit func(*ledger.Row) bool) {
	var record *pb.SinkRoot
	if m.stream.Started() && (root != s.carrier.Birth || s.birthFenced || s.birthMoved != 0) {
		record = m.roots.Get(string(root)).SinkRoot
	}
	switch moved := record.GetMoved(); {
	case record.GetArchived() && s.ended:
		m.findArchived(question{root: root, key: string(key), through: allRows}, nil, visit)
	case record.GetArchived(): // It would have stayed for a row of a carrier that runs on.
	case moved == nil:
		m.ledger.Root(root).Find(s.carrier, key, visit)
	default:
		var matches []uint64
		more := true
		m.ledger.Root(root).Find(s.carrier, key, func(row *ledger.Row) bool {
			if row.Sequence <= moved.Through {
				matches = append(matches, row.Sequence)
			} else {
				more = visit(row)
			}
			return more
		})
		if more && (len(matches) > 0 || covers(moved.Stamps, key)) {
			m.findArchived(question{root: root, key: string(key), through: moved.Through}, matches, visit)
		}
	}
}

func (m *machine) findArchived(q question, matches []uint64, visit func(*ledger.Row) bool) {
	at := slices.IndexFunc(m.findings, func(f finding) bool { return f.question == q })
	if at < 0 {
		m.lacking = append(m.lacking, openQuestion{q, matches})
		return
	}
	for _, row := range m.findings[at].rows {
		if !visit(&row) {
			return
		}
	}
}
