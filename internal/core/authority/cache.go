package authority

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// What each replica of a shard caches, in bytes. A table keeps up to twice its capacity.
const (
	cachedRootBytes     = 32 << 20
	cachedRecordBytes   = 2 << 20
	cachedManifestBytes = 8 << 20
	cachedSketchBytes   = 16 << 20
	// cachedSmallBytes is for each table of counters, routes or ids.
	cachedSmallBytes = 4 << 20
)

// rootCache keeps what was lately used of final roots. It has two generations, and drops the older
// when the newer holds its capacity.
type rootCache[V interface{ size() int }] struct {
	capacity, bytes int
	recent, older   map[ident.Root]V
}

func (c *rootCache[V]) get(root ident.Root) V {
	value, found := c.recent[root]
	if !found {
		if value, found = c.older[root]; found {
			c.put(root, value)
		}
	}
	return value
}

func (c *rootCache[V]) put(root ident.Root, value V) {
	size := len(root) + value.size()
	if c.recent == nil || c.bytes+size > c.capacity {
		c.older, c.recent, c.bytes = c.recent, map[ident.Root]V{}, 0
	}
	c.recent[ident.Root(strings.Clone(string(root)))], c.bytes = value, c.bytes+size
}

// DefaultCacheBytes is about what all the caches of one replica add up to.
const DefaultCacheBytes = 160 << 20

// fitCaches shrinks them all alike, to Config.CacheBytes.
func (m *machine) fitCaches() {
	by := int(1 + (DefaultCacheBytes-1)/cmp.Or(m.config.CacheBytes, DefaultCacheBytes))
	m.manifests.final.capacity /= by
	m.manifests.sketches.capacity /= by
	for _, t := range m.tables() {
		if cache, ok := t.(interface{ Shrink(by int) }); ok {
			cache.Shrink(by)
		}
	}
}

// openRecords returns a table of values that may be large.
func openRecords[M any, V interface {
	*M
	proto.Message
}](state store.Reader, prefix byte, capacity int) *store.Table[V] {
	// Decoded, a message takes about twice its encoded size.
	weigh := func(value V) int { return 2 * proto.Size(value) }
	return store.NewTable[M, V](state, prefix, capacity).Weighed(weigh)
}

// weighRoot runs at each change of a record, so it takes a typical size for each shared carrier.
func weighRoot(record *pb.RootRecord) int {
	const recordBytes, itemBytes, sharedBytes = 384, 32, 512
	size := recordBytes + len(record.Cut.GetReason()) + proto.Size(record.Survivors) + len(record.RecalledManifest)
	size += itemBytes * (len(record.Services) + len(record.Partitions) + len(record.OtherIssuers))
	for name, value := range record.Labels {
		size += itemBytes + len(name) + len(value)
	}
	return size + sharedBytes*len(record.Holdings) + (sharedBytes+itemBytes*len(record.Services))*len(record.Adopted)
}

// size is the memory that a manifest takes.
func (f *manifest) size() int {
	const manifestBytes = 256
	return manifestBytes + cap(f.data) + 4*(cap(f.offsets)+len(f.index))
}

// shareServices returns the same list in memory that other roots use too, and that a spawn so finds in the
// processor's cache.
func (m *machine) shareServices(services []string) []string {
	const maxLists = 1024
	key := strings.Join(services, "\x00")
	if m.serviceLists[key] == nil {
		if len(m.serviceLists)%maxLists == 0 {
			m.serviceLists = map[string][]string{}
		}
		m.serviceLists[key] = slices.Clip(services)
	}
	return m.serviceLists[key]
}
