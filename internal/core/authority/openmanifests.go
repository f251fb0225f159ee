package authority

import (
	"hash/maphash"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// openManifests finds the manifest of a root that is not final. A spawn mostly waits for memory: the table,
// the manifest, the record and the index of names, each through the last. A Go map cannot be asked where a key
// would be, so this is a flat table, which lets a batch of spawns wait for each of those at the same time.
type openManifests struct {
	// slots is open-addressed, and at most half full. Its length is a power of two.
	slots []openSlot
	used  int
	// touched keeps the compiler from dropping the reads of warm.
	touched int
}

type openSlot struct {
	hash uint64
	of   *manifest
}

func hashRoot(root ident.Root) uint64 { return maphash.String(identitySeed, string(root)) }

func (t *openManifests) mask() uint64 { return uint64(len(t.slots) - 1) }

// find returns the place of the root, or of the free slot where it belongs.
func (t *openManifests) find(root ident.Root, hash uint64) uint64 {
	for at := hash & t.mask(); ; at = (at + 1) & t.mask() {
		if s := t.slots[at]; s.of == nil || s.hash == hash && s.of.root == root {
			return at
		}
	}
}

func (t *openManifests) get(root ident.Root) *manifest {
	if t.used == 0 {
		return nil
	}
	return t.slots[t.find(root, hashRoot(root))].of
}

func (t *openManifests) record(root ident.Root) *pb.RootRecord {
	if f := t.get(root); f != nil {
		return f.record
	}
	return nil
}

// add takes the manifest of a root that has none here.
func (t *openManifests) add(root ident.Root, f *manifest) {
	if t.used++; 2*t.used > len(t.slots) {
		old := t.slots
		t.slots = make([]openSlot, max(2*len(old), 16))
		for _, s := range old {
			if s.of != nil {
				t.slots[t.find(s.of.root, s.hash)] = s
			}
		}
	}
	f.root = ident.Root(strings.Clone(string(root)))
	hash := hashRoot(root)
	t.slots[t.find(root, hash)] = openSlot{hash, f}
}

// remove moves later slots into the gap, so that no search ends at it too soon.
func (t *openManifests) remove(root ident.Root) {
	if t.get(root) == nil {
		return
	}
	gap := t.find(root, hashRoot(root))
	for at := (gap + 1) & t.mask(); t.slots[at].of != nil; at = (at + 1) & t.mask() {
		if (at-t.slots[at].hash)&t.mask() >= (at-gap)&t.mask() {
			t.slots[gap], gap = t.slots[at], at
		}
	}
	t.slots[gap] = openSlot{}
	t.used--
}

// warmBatch is how many spawns are read ahead together.
const warmBatch = 32

// warmKey has the hashes of a spawn's root and of its first child's identity.
type warmKey struct{ root, identity uint64 }

func warmKeyOf(root, identity []byte) warmKey {
	return warmKey{maphash.Bytes(identitySeed, root), maphash.Bytes(identitySeed, identity)}
}

// warm reads what up to warmBatch spawns will need. No read in a loop depends on an earlier turn of it.
func (t *openManifests) warm(keys []warmKey) {
	if t.used == 0 {
		return
	}
	var room [warmBatch]*manifest
	found, sum := room[:len(keys)], 0
	for _, k := range keys {
		sum += int(t.slots[k.root&t.mask()].hash)
	}
	for i, k := range keys {
		for at := k.root & t.mask(); t.slots[at].of != nil && found[i] == nil; at = (at + 1) & t.mask() {
			if t.slots[at].hash == k.root {
				found[i] = t.slots[at].of
			}
		}
	}
	for _, f := range found {
		if f != nil {
			sum += len(f.data) + len(f.index) + f.frozen + len(f.root)
		}
	}
	for i, f := range found {
		if f != nil && f.record != nil && f.len() > 0 {
			sum += int(f.root[0]) + int(f.data[len(f.data)-1]) + int(f.offsets[f.len()-1]) +
				int(f.index[keys[i].identity&uint64(len(f.index)-1)])
			r := f.record
			sum += len(r.Services) + len(r.Holdings) + len(r.Layouts) + int(r.Version+r.Carriers)
		}
	}
	t.touched += sum
}
