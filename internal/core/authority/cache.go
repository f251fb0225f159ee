package authority

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// What each replica of a shard caches, in bytes. A table keeps up to twice its capacity.
const (
	cachedRootBytes   = 32 << 20
	cachedRecordBytes = 2 << 20
	// cachedSmallBytes is for each table of counters, routes or ids.
	cachedSmallBytes = 4 << 20
)

// DefaultCacheBytes is about what all the caches of one replica add up to.
const DefaultCacheBytes = 160 << 20

// fitCaches shrinks them all alike, to Config.CacheBytes.
func (m *machine) fitCaches() {
	by := int(1 + (DefaultCacheBytes-1)/cmp.Or(m.config.CacheBytes, DefaultCacheBytes))
	m.manifests.Shrink(by)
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
	size += 4 * (countEnded(record) + len(record.Stop.GetOrdinals()) + len(record.Sealed.GetListed()))
	for name, value := range record.Labels {
		size += itemBytes + len(name) + len(value)
	}
	return size + sharedBytes*len(record.Holdings) + (sharedBytes+itemBytes*len(record.Services))*len(record.Adopted)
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
