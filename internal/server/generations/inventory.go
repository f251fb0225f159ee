package generations

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// rowsKey names the rows of one root at one partition, or one span of them.
type rowsKey struct {
	sink.RowsName
	partition string
}

// itemKey names an item that a group's notes may name many times.
type itemKey struct {
	group string
	root  ident.Root
	// number is set for an audit block.
	number string
}

// inventory has what the newest notes say is in packs.
type inventory struct {
	mu     sync.Mutex
	epochs map[itemKey]*pb.Location
	blocks map[itemKey]*pb.Location
	rows   map[rowsKey]*pb.ArchivedRows
}

func newInventory() *inventory {
	return &inventory{
		epochs: map[itemKey]*pb.Location{}, blocks: map[itemKey]*pb.Location{}, rows: map[rowsKey]*pb.ArchivedRows{},
	}
}

// take remembers the item that a note names, if it names one.
func (v *inventory) take(g *topology.Group, note archive.Note) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	block, err := audit.BlockOf(note)
	if block != nil {
		v.blocks[itemKey{group: g.Name, number: string(note.Key)}] = block
		return err
	}
	if g.Kind == topology.KindAuthority {
		at, err := authority.CopyOf(note)
		if at != nil {
			v.epochs[itemKey{group: g.Name, root: ident.Root(note.Key)}] = at
		}
		return err
	}
	name, rows, err := sink.RowsOf(note)
	if rows.GetPacked() || len(rows.GetExtents()) > 0 || rows.GetMovedThrough() > 0 {
		v.rows[rowsKey{name, g.Name}] = rows
	}
	return err
}

// spans returns the keys of each root's spans, in order, by the key of the root's other rows.
func (v *inventory) spans() map[rowsKey][]rowsKey {
	byRoot := map[rowsKey][]rowsKey{}
	for key := range v.rows {
		if root := key; key.Span != 0 {
			root.Span = 0
			byRoot[root] = append(byRoot[root], key)
		}
	}
	for _, keys := range byRoot {
		slices.SortFunc(keys, func(a, b rowsKey) int { return cmp.Compare(a.Span, b.Span) })
	}
	return byRoot
}

// packs returns the names of the packs that have the items, by their folder.
func (v *inventory) packs() map[string]map[string]bool {
	folders := map[string]map[string]bool{}
	add := func(group string, at *pb.Location) {
		folder, name := path.Split(archive.PackName(group, at))
		if folders[folder] == nil {
			folders[folder] = map[string]bool{}
		}
		folders[folder][name] = true
	}
	for _, items := range []map[itemKey]*pb.Location{v.epochs, v.blocks} {
		for key, at := range items {
			add(key.group, at)
		}
	}
	for key, rows := range v.rows {
		for _, at := range archive.ItemsOf(rows) {
			add(key.partition, at)
		}
	}
	return folders
}

// missingPacks returns the errors of those that the store lacks, by their names.
func (v *inventory) missingPacks(store archive.Store) (map[string]error, error) {
	missing := map[string]error{}
	var looks errgroup.Group
	looks.SetLimit(copiesAtOnce)
	for folder, names := range v.packs() {
		looks.Go(func() error {
			listed, err := store.List(path.Clean(folder))
			for name := range names {
				if _, found := slices.BinarySearch(listed, name); err != nil || found {
					continue
				}
				if _, err = store.Get(folder+name, 0, 1); errors.Is(err, archive.ErrMissing) {
					v.mu.Lock()
					missing[folder+name], err = err, nil
					v.mu.Unlock()
				}
			}
			return err
		})
	}
	return missing, looks.Wait()
}

// missing returns the packs that the store lacks, and each group's first such batch of those that only have rows.
func (v *inventory) missing(p *archive.Point) (missing []string, _ error) {
	packs, err := v.missingPacks(p.Store)
	if err != nil {
		return nil, err
	}
	for _, err := range packs {
		missing = append(missing, err.Error())
	}
	var looks errgroup.Group
	looks.SetLimit(copiesAtOnce)
	for _, g := range p.Layout.Groups {
		looks.Go(func() error {
			err := p.HasOlderRows(g)
			if !errors.Is(err, archive.ErrMissing) {
				return err
			}
			v.mu.Lock()
			defer v.mu.Unlock()
			missing = append(missing, err.Error())
			return nil
		})
	}
	err = looks.Wait()
	slices.Sort(missing)
	return missing, err
}

// keepOnly forgets the items that have no part in a pack which keep accepts. It shows keep every part.
func (v *inventory) keepOnly(keep func(*pb.Location) bool) {
	lacks := func(_ itemKey, at *pb.Location) bool { return !keep(at) }
	maps.DeleteFunc(v.epochs, lacks)
	maps.DeleteFunc(v.blocks, lacks)
	maps.DeleteFunc(v.rows, func(_ rowsKey, rows *pb.ArchivedRows) bool {
		kept := false
		for _, at := range archive.ItemsOf(rows) {
			kept = keep(at) || kept
		}
		return !kept
	})
}
