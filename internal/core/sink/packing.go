package sink

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Rows reach the archive in one way, whatever the reason: first as extents, and then as the pages of an index.
// Small roots share a pack, and a large one takes many.

// purpose says why rows are packed.
type purpose uint8

const (
	// unindexed is for a full sweep's copy.
	unindexed purpose = iota
	// lastRows is for an ended root. Its index also has the fingerprints that earlier moves left in the ledger.
	lastRows
	// oldRows is for a span of a root that stays.
	oldRows
)

// packed is what is in packs of one root so far. Only the leader knows it, so the next leader begins again.
type packed struct {
	extents []*pb.Extent
	rows    uint64
	// others has the carriers that were born elsewhere.
	others *pb.CarrierSet
	// plan has pages once all the rows have been scanned, if they need an index.
	plan    ledger.IndexPlan
	pages   []*pb.Location
	entries uint64

	// These are for a span.
	stamps, ordinals bounds
	answerKey        []byte
}

// bounds has the least and the greatest of some numbers, apart from 0.
type bounds struct{ first, last uint64 }

func (b *bounds) add(n uint64) {
	if n != 0 {
		b.first, b.last = min(cmp.Or(b.first, n), n), max(b.last, n)
	}
}

func (b *bounds) asRange() *pb.Range {
	if b.last == 0 {
		return nil
	}
	return &pb.Range{First: b.first, Last: b.last}
}

// packing is one root's part of a pack.
type packing struct {
	packed
	root ident.Root
	// place is the root's among those that are due.
	place   int
	source  *ledger.Rows
	purpose purpose
	// age is set for oldRows.
	age rowAge
	// hasMoved says that the root's first rows are in spans.
	hasMoved bool

	// The rest is set by scan. Each part becomes an extent.
	parts    []part
	newPages [][]byte
	whole    bool
}

type part struct {
	rows []byte
	last uint64
}

// newPacking goes on from what is packed, which a failed upload leaves as it was. It passes over the rows that have
// moved, also if they did so since the last pack. Every reader takes those from their spans.
func (a *archivist) newPacking(root ident.Root, place int, from packed, why purpose) *packing {
	moved := a.roots.Get(string(root)).GetMoved()
	from.extents, from.pages = slices.Clip(from.extents), slices.Clip(from.pages)
	from.plan.Through = max(from.plan.Through, moved.GetThrough())
	return &packing{
		packed: from, root: root, place: place, source: a.ledger.Root(root).Rows(),
		purpose: why, hasMoved: moved != nil,
	}
}

// othersOf returns the carriers that were born elsewhere, and have rows in the packing or in its root's spans.
func (a *archivist) othersOf(p *packing) *pb.CarrierSet {
	return a.roots.Get(string(p.root)).GetMoved().GetOthers().With(slices.Collect(p.others.All())...)
}

// scan reads what follows, and returns the room that it has left.
func (p *packing) scan(sizes archive.Sizes, room int) int {
	if p.whole = true; p.plan.Pages == 0 {
		if room = p.scanRows(sizes, room); p.whole {
			p.plan.Pages = p.indexPages(sizes)
		}
	}
	if p.plan.Pages == 0 {
		return room
	}
	p.source.IndexPages(p.plan, len(p.pages), func(page []byte, entries, read int) bool {
		p.newPages, p.entries = append(p.newPages, page), p.entries+uint64(entries)
		room -= max(len(page), read) // A span may share a run with all of its root's history, and checkpoints wait.
		return room > 0
	})
	p.whole = len(p.pages)+len(p.newPages) == p.plan.Pages
	if p.whole && p.purpose == oldRows && p.entries != p.rows {
		panic(fmt.Sprintf("sink: the index of %d rows of %s has %d entries", p.rows, p.root, p.entries))
	}
	return room
}

// indexPages returns 0 if the rows need no index.
func (p *packing) indexPages(sizes archive.Sizes) int {
	switch several := len(p.extents)+len(p.parts) > 1; {
	case p.purpose == lastRows && (several || p.hasMoved):
		return sizes.IndexPages(max(p.rows, p.source.Fingerprints()))
	case p.purpose == oldRows && several && p.stamps.last != 0:
		return sizes.IndexPages(p.rows)
	}
	return 0
}

func (p *packing) scanRows(sizes archive.Sizes, room int) int {
	var answers *archive.Answers
	if p.purpose == oldRows {
		answers = archive.NewAnswers(p.answerKey)
	}
	p.source.Scan(p.plan.Through, func(row *ledger.Row) bool {
		if p.purpose == oldRows && (!p.age.isDue(row, p.rows == 0) || len(p.extents) >= maxSpanExtents) {
			return false
		}
		if n := len(p.parts); n == 0 || len(p.parts[n-1].rows) >= sizes.Extent() {
			if p.whole = room > 0; !p.whole {
				return false
			}
			p.parts = append(p.parts, part{})
		}
		last := &p.parts[len(p.parts)-1]
		room += len(last.rows)
		if answers != nil && row.HasAnswer() {
			last.rows = ledger.AppendEncrypted(last.rows, p.root, row, answers.Encrypt(row.Sequence, row.Result))
		} else {
			last.rows = ledger.AppendArchived(last.rows, p.root, row)
		}
		room, last.last = room-len(last.rows), row.Sequence
		p.count(row)
		return true
	})
	return room
}

func (p *packing) count(row *ledger.Row) {
	p.rows, p.plan.Through = p.rows+1, row.Sequence
	p.stamps.add(uint64(row.TimelyStamp()))
	if row.Carrier.Birth == p.root {
		p.ordinals.add(uint64(row.Carrier.Ordinal))
	} else if !p.others.Has(row.Carrier) {
		p.others = p.others.With(row.Carrier)
	}
}

// scan fills one pack. It calls done with the packings that are in it, and how many of the due roots are dealt with.
func (a *archivist) scan(packings []*packing, due int, done func(packings []*packing, moved int)) {
	sizes := a.archiveConfig.Sizes
	a.leader.Offload(replica.Background, func() {
		room := sizes.Pack()
		for i, p := range packings {
			if room = p.scan(sizes, room); !p.whole {
				due, packings = p.place, packings[:i+1]
				return
			}
		}
	}, func() { done(packings, due) })
}

// pack uploads what has been scanned, and adds it to what the packings have packed.
func (a *archivist) pack(packings []*packing, done func(error)) {
	pack := &archive.Pack{}
	a.Upload(pack, func() {
		for _, p := range packings {
			if p.whole {
				pack.RestsOn(archive.ItemsOf(&pb.ArchivedRows{Extents: p.extents, IndexPages: p.pages}))
			}
			for _, part := range p.parts {
				index := pack.AddExtent(p.root, part.rows)
				p.extents = append(p.extents, &pb.Extent{Index: index, LastSequence: part.last})
			}
			for _, page := range p.newPages {
				p.pages = append(p.pages, pack.Add(page))
			}
		}
	}, func(err error) {
		if archive.IsLoss(err) { // The ledger still has the rows, so they are packed from the start.
			clear(a.begun)
			clear(a.copying)
			clear(a.moving)
		}
		done(err)
	})
}
