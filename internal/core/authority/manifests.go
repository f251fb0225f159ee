package authority

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// manifests keeps in memory the manifests of roots that are not final, reading
// each at its first use. A checkpoint stores only what a manifest has gained,
// under the root and the offset.
type manifests struct {
	state  store.Reader
	prefix byte
	open   openManifests
	// final has those of final roots that were read back.
	final    rootCache[*manifest]
	sketches rootCache[*sketch]
	// grown has roots with entries that no checkpoint has, and retired those that turned final since the last.
	grown   []piece
	retired []ident.Root
	// erased has those that the next checkpoint deletes.
	erased map[ident.Root]bool
}

func newManifests(state store.Reader, prefix byte) *manifests {
	ms := &manifests{state: state, prefix: prefix}
	ms.final.capacity, ms.sketches.capacity = cachedManifestBytes, cachedSketchBytes
	return ms
}

func (ms *manifests) key(root ident.Root, offset uint32) []byte {
	return binary.BigEndian.AppendUint32(append([]byte{ms.prefix}, root...), offset)
}

func (ms *manifests) create(root ident.Root) { ms.open.add(root, &manifest{}) }

func (ms *manifests) get(root ident.Root, record *pb.RootRecord) *manifest {
	if f := ms.open.get(root); f != nil {
		return f
	}
	if f := ms.final.get(root); f != nil {
		return f
	}
	if isTombstone(record) {
		panic(fmt.Sprintf("authority: the manifest of %s is in the archive", root))
	}
	f := &manifest{}
	f.addAll(root, ms.read(root, record))
	ms.keep(root, record, f)
	return f
}

// keep takes a manifest that was read from the store.
func (ms *manifests) keep(root ident.Root, record *pb.RootRecord, f *manifest) {
	f.frozen = len(f.data)
	for _, a := range record.Adopted {
		f.weight += adoptionWeight(a)
	}
	if !record.Final {
		f.record = record
		ms.open.add(root, f)
		return
	}
	ms.final.put(root, f)
}

// fetch appends a fetch that gives keep what the store has of the manifest, unless that is in memory.
func (ms *manifests) fetch(fetches []store.Fetch, root ident.Root, keep func(*manifest)) []store.Fetch {
	if ms.open.get(root) != nil || ms.final.get(root) != nil {
		return fetches
	}
	f := &manifest{}
	return append(fetches, store.Fetch{Read: func() { f.addAll(root, ms.stored(root)) }, Keep: func() { keep(f) }})
}

// data returns a manifest's entries, which must not be changed. It builds no index for those of a final root.
func (ms *manifests) data(root ident.Root, record *pb.RootRecord) (data []byte) {
	if !record.Final || ms.open.get(root) != nil || ms.final.get(root) != nil {
		return slices.Clip(ms.get(root, record).data)
	}
	return ms.read(root, record)
}

func (ms *manifests) read(root ident.Root, record *pb.RootRecord) []byte {
	if hasLeft(record) {
		return record.RecalledManifest
	}
	return ms.stored(root)
}

func (ms *manifests) stored(root ident.Root) (data []byte) {
	ms.state.Scan(ms.key(root, 0), ms.key(root, 1<<32-1), func(_, piece []byte) bool {
		data = append(data, piece...)
		return true
	})
	return data
}

func (ms *manifests) add(root ident.Root, f *manifest, e entry) uint32 {
	if f.frozen == len(f.data) {
		ms.grown = append(ms.grown, piece{root: f.root, of: f, offset: f.frozen})
	}
	return f.add(root, e)
}

// retire lets a final root's manifest leave memory once it is stored.
func (ms *manifests) retire(root ident.Root) { ms.retired = append(ms.retired, root) }

// erase deletes the manifest of a final root.
func (ms *manifests) erase(root ident.Root) {
	if ms.erased == nil {
		ms.erased = map[ident.Root]bool{}
	}
	ms.erased[root] = true
}

type manifestCheckpoint struct {
	erased  map[ident.Root]bool
	of      *manifests
	pieces  []piece
	retired []ident.Root
}

// piece is what a manifest has gained, from an offset on.
type piece struct {
	root   ident.Root
	of     *manifest
	offset int
	data   []byte
}

func (ms *manifests) checkpoint() store.Checkpoint {
	c := &manifestCheckpoint{of: ms, pieces: ms.grown, retired: ms.retired, erased: ms.erased}
	for i := range c.pieces {
		p := &c.pieces[i]
		p.data, p.of.frozen = p.of.data[p.offset:], len(p.of.data)
	}
	ms.grown, ms.retired, ms.erased = nil, nil, nil
	return c
}

func (c *manifestCheckpoint) Write(w store.Writer) {
	slices.SortFunc(c.pieces, func(a, b piece) int { return cmp.Compare(a.root, b.root) })
	for _, p := range c.pieces {
		if !c.erased[p.root] {
			w.Set(c.of.key(p.root, uint32(p.offset)), p.data)
		}
	}
	for _, root := range slices.Sorted(maps.Keys(c.erased)) {
		c.of.state.Scan(c.of.key(root, 0), c.of.key(root, 1<<32-1), func(key, _ []byte) bool {
			w.Delete(key)
			return true
		})
	}
}

func (c *manifestCheckpoint) Done() {
	for _, root := range c.retired {
		c.of.open.remove(root)
	}
}
