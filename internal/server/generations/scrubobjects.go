package generations

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// holdings says which objects an archive must have, and reads each. Unlike a Check it keeps nothing for each root,
// since it runs inside a node: a pack's name is its hash, and a batch is signed.
type holdings struct {
	folder folder
	trust  *certificate.Trust
	// newest is the cluster's own restore point, and givenUp has the objects whose loss an operator has accepted.
	newest  *archive.Point
	givenUp []string
	// earlier has the point that each restore began from. It is nil for a generation that has none, or has lost it.
	earlier map[uint32]*archive.Point
}

// packID names a pack of a known group.
type packID struct {
	generation uint32
	name       uint64
}

func (a packID) compare(b packID) int {
	return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.name, b.name))
}

func packOf(o *pb.ScrubObject) (_ packID, isPack bool) {
	_, isPack = o.GetItem().(*pb.ScrubObject_Pack)
	return packID{o.GetGeneration(), o.GetPack()}, isPack
}

// refresh fails during a move, since the new place is then expected to lack packs.
func (h *holdings) refresh() error {
	p, err := h.folder.points().Find(h.trust, true, func(*archive.Point) error { return nil })
	if err == nil {
		err = h.folder.checkMove(p)
	}
	if err != nil {
		return err
	}
	accepted, err := readGivenUp(h.folder.store, h.folder.generation, p.Keys)
	if h.newest, h.givenUp = p, nil; accepted != nil {
		h.givenUp = accepted.Objects
		return nil
	}
	return err
}

// generations returns those that the cluster descends from, and its own, in order.
func (h *holdings) generations() (all []uint32) {
	for _, restored := range h.newest.Map.Restored {
		all = append(all, restored.Generation)
	}
	return append(all, h.folder.generation)
}

// point believes an earlier generation's own keys, since decay forges nothing, and the cluster may distrust one.
func (h *holdings) point(generation uint32) (*archive.Point, error) {
	all := h.generations()
	at := slices.Index(all, generation)
	if p, known := h.earlier[generation]; known || at < 0 {
		return p, nil
	} else if at == len(all)-1 {
		return h.newest, nil
	}
	if h.isGivenUp(archive.GenerationFolder(generation)) {
		return nil, nil
	}
	next, err := folder{h.folder.store, all[at+1]}.record()
	if err != nil {
		return nil, err
	}
	var p *archive.Point
	if next.From != nil && next.From.Point != 0 {
		if p, err = (folder{h.folder.store, generation}).points().Open(next.From.Point, nil); err != nil {
			return nil, err
		}
	}
	h.earlier[generation] = p
	return p, nil
}

func (h *holdings) isGivenUp(name string) bool {
	_, found := slices.BinarySearch(h.givenUp, name)
	return found
}

// groupsOf returns those that have a stream, in order. The point may be nil.
func groupsOf(p *archive.Point) (groups []uint32) {
	if p != nil {
		for _, at := range p.Positions {
			groups = append(groups, at.Group)
		}
	}
	slices.Sort(groups)
	return groups
}

// batchesOf returns the first and the last of a group's batches whose content may be nowhere else.
func batchesOf(p *archive.Point, group uint32) (first, last uint64) {
	info := p.Position(topology.GroupID(group)).GetLast()
	return max(info.GetWholeFrom(), info.GetLackedThrough()+1), info.GetNumber()
}

// notesAtOnce is how many notes are read between two prunings of an inventory.
const notesAtOnce = 4096

// scanNotes reads what a restore would of a group. It shows keep every location, and remembers the accepted ones.
func (h *holdings) scanNotes(group uint32, keep func(*pb.Location) bool) (*inventory, error) {
	id, items, count := topology.GroupID(group), newInventory(), 0
	if id == topology.Control { // It has no stream, and the point itself names its audit log's pages.
		for i, at := range h.newest.ControlEvents {
			if at.Length > 0 && keep(at) {
				items.blocks[itemKey{number: fmt.Sprint(i)}] = at
			}
		}
		return items, nil
	}
	err := h.newest.Past(id, 0).EachNote(func(note archive.Note) error {
		if count++; count%notesAtOnce == 0 {
			items.keepOnly(keep)
		}
		return items.take(h.newest.Layout.Group(id), note)
	})
	items.keepOnly(keep)
	return items, err
}

// packs returns all that a group's notes name, in order, and as many as it has read beside an error.
// A later note may have replaced the one that names a pack.
func (h *holdings) packs(group uint32) ([]packID, error) {
	named := map[packID]bool{}
	_, err := h.scanNotes(group, func(at *pb.Location) bool {
		named[packID{at.Generation, at.Pack}] = true
		return false
	})
	return slices.SortedFunc(maps.Keys(named), packID.compare), err
}

// stillNeeded leaves out the findings about objects whose content the groups have since uploaded again.
func (h *holdings) stillNeeded(findings []*pb.ScrubFinding) []*pb.ScrubFinding {
	suspects := map[uint32]map[packID]bool{}
	for _, f := range findings {
		if pack, isPack := packOf(f.Object); isPack {
			if suspects[f.Object.Group] == nil {
				suspects[f.Object.Group] = map[packID]bool{}
			}
			suspects[f.Object.Group][pack] = true
		}
	}
	for group, packs := range suspects {
		items, err := h.scanNotes(group, func(at *pb.Location) bool { return packs[packID{at.Generation, at.Pack}] })
		if err == nil { // In doubt, each stays.
			clear(packs)
			items.keepOnly(func(at *pb.Location) bool {
				packs[packID{at.Generation, at.Pack}] = true
				return true
			})
		}
	}
	return slices.DeleteFunc(findings, func(f *pb.ScrubFinding) bool {
		if pack, isPack := packOf(f.Object); isPack {
			return !suspects[f.Object.Group][pack]
		}
		first, _ := batchesOf(h.newest, f.Object.Group)
		return f.Object.Generation == h.folder.generation && f.Object.GetBatch() < first
	})
}

// read returns an error unless the object is whole, or has been given up.
func (h *holdings) read(o *pb.ScrubObject) error {
	group := topology.GroupID(o.Group)
	if pack, isPack := packOf(o); isPack {
		g := h.newest.Layout.Group(group)
		if g == nil {
			return errors.New("the restore point lacks a group that an earlier one had")
		}
		at := &pb.Location{Generation: pack.generation, Pack: pack.name}
		if h.isGivenUp(archive.PackName(g.Name, at)) {
			return nil
		}
		return archive.CheckPack(h.folder.store, g.Name, at)
	}
	p, err := h.point(o.Generation)
	if err != nil {
		return fmt.Errorf("the restore point of generation %d: %w", o.Generation, err)
	}
	if o.Item == nil || p.Position(group) == nil {
		return nil
	}
	past := p.Past(group, 0)
	past.Store = &wholeObject{Store: past.Store}
	batch, err := past.Open(o.GetBatch())
	if err != nil {
		return err
	}
	return batch.CheckContent()
}

// wholeObject serves the parts of one object from one read, since a store charges for each.
type wholeObject struct {
	archive.Store
	data []byte
}

func (w *wholeObject) Get(name string, offset, length int64) (_ []byte, err error) {
	if w.data == nil {
		if w.data, err = w.Store.Get(name, 0, archive.MaxObject); err != nil {
			return nil, err
		}
	}
	size := int64(len(w.data))
	return w.data[min(offset, size):min(offset+length, size)], nil
}
