package authority

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// partitions returns, for each service, the partition that owns the slot.
func (m *machine) partitions(services []string, slot ident.Slot) []uint32 {
	groups := make([]uint32, len(services))
	for i, service := range services {
		route := m.routes.Get(service).Partitions
		groups[i] = route[sort.Search(len(route), func(i int) bool { return route[i].LastSlot >= uint32(slot) })].Group
	}
	return groups
}

func (m *machine) adoptedPartitions(a *pb.Adoption) []uint32 {
	return m.partitions(a.Spec.Services, ident.CarrierFromKey(a.Carrier).Home())
}

// bornPartitions returns the partitions of a carrier whose home is this shard.
func (m *machine) bornPartitions(carrier ident.Carrier, birth *pb.RootRecord) []uint32 {
	scope := m.manifests.get(carrier.Birth, birth).at(carrier.Ordinal).scope
	return m.partitions(scope.names(nil, birth.Services), carrier.Home())
}

func feedKey(partition uint32) string { return string(binary.BigEndian.AppendUint32(nil, partition)) }

// feed returns a partition's feed, or nil if it has never had an item.
func (m *machine) feed(partition uint32) *pb.Feed { return m.feeds.Get(feedKey(partition)) }

func (m *machine) feedLength(partition uint32) uint64 {
	feed := m.feed(partition)
	return feed.GetOffset() + uint64(len(feed.GetItems()))
}

func (m *machine) enqueue(partitions []uint32, item *pb.FeedItem) {
	for _, partition := range partitions {
		feed := m.feed(partition)
		if feed == nil {
			feed = &pb.Feed{}
		}
		feed.Items = append(feed.Items, item)
		m.feeds.Put(feedKey(partition), feed)
	}
}

// dequeue forgets the items that a partition has applied.
func (m *machine) dequeue(partition uint32, applied uint64) {
	if feed := m.feed(partition); applied > feed.GetOffset() {
		feed.Offset, feed.Items = applied, slices.Clone(feed.Items[applied-feed.Offset:])
		m.feeds.Put(feedKey(partition), feed)
	}
}
