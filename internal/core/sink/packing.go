package sink

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Rows reach the archive in one way, whatever the reason: first as extents, and then as the pages of an index.
// Small roots share a pack, and a large one takes many.

// packed is what is in packs of one root so far. Only the leader knows it, so the next leader begins again.
type packed struct {
	extents []*pb.Extent
	rows    uint64
	// plan has pages once all the rows have been scanned, if they need an index.
	plan  ledger.IndexPlan
	pages []*pb.Location
}

// packing is one root's part of a pack.
type packing struct {
	packed
	root ident.Root
	// place is the root's among those that are due.
	place  int
	source *ledger.Rows
	// indexes says that keys will be looked up in these rows.
	indexes bool

	// The rest is set by scan. Each part becomes an extent, and others are the carriers that were born elsewhere.
	parts    []part
	newPages [][]byte
	others   map[ident.Carrier]bool
	whole    bool
}

type part struct {
	rows []byte
	last uint64
}

// newPacking goes on from what is packed, which a failed upload leaves as it was.
func (a *archivist) newPacking(root ident.Root, place int, from packed) *packing {
	from.extents, from.pages = slices.Clip(from.extents), slices.Clip(from.pages)
	return &packing{packed: from, root: root, place: place, source: a.ledger.Root(root).Rows()}
}

// scan reads what follows, and returns the room that it has left.
func (p *packing) scan(sizes archive.Sizes, room int) int {
	if p.whole = true; p.plan.Pages == 0 {
		room = p.scanRows(sizes, room)
	}
	if !p.whole || !p.indexes || len(p.extents)+len(p.parts) <= 1 {
		return room
	}
	p.plan.Pages = sizes.IndexPages(p.rows)
	p.source.IndexPages(p.plan, len(p.pages), func(page []byte, _ int) bool {
		p.newPages, room = append(p.newPages, page), room-len(page)
		return room > 0
	})
	p.whole = len(p.pages)+len(p.newPages) == p.plan.Pages
	return room
}

func (p *packing) scanRows(sizes archive.Sizes, room int) int {
	p.others = map[ident.Carrier]bool{}
	p.source.Scan(p.plan.Through, func(row *ledger.Row) bool {
		if n := len(p.parts); n == 0 || len(p.parts[n-1].rows) >= sizes.Extent() {
			if p.whole = room > 0; !p.whole {
				return false
			}
			p.parts = append(p.parts, part{})
		}
		last := &p.parts[len(p.parts)-1]
		room += len(last.rows)
		last.rows, last.last = ledger.AppendArchived(last.rows, p.root, row), row.Sequence
		room -= len(last.rows)
		p.rows, p.plan.Through = p.rows+1, row.Sequence
		if row.Carrier.Birth != p.root {
			p.others[row.Carrier] = true
		}
		return true
	})
	return room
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
		}
		done(err)
	})
}
