package authority

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A revoke must never be refused for lack of disk space, so its space is set aside while its root grows. Each root
// that is not final has a share of the reserve, which depends only on its record and its manifest.

// reserveKey names these sizes. To change one, change the key too: a shard then adds up its roots anew.
// A store that has the older key was last written by an older program, whatever else it has.
const reserveKey, olderReserveKey = "2", "1"

// What a revoke stores, in bytes, besides names and labels.
const (
	// cutBytes covers the cut, its audit event, its keys in the index and the certificate's signature.
	cutBytes     = 512
	leafBytes    = 512
	tallyBytes   = 8
	releaseBytes = 64
	fenceBytes   = 192
	// eventBytes covers the events of a revoke that is first stuck, for a webhook that accepts none.
	eventBytes = 1024
)

// A compaction needs room for a second copy of what it rewrites, which is a small part of a large store. The log
// needs none, since it has a bound of its own. These are for a shard, and for one shard's fences at a partition.
const (
	spareEvidenceBytes = 128 << 20
	spareFenceBytes    = 2 << 20
)

func withSpare(bytes, spare int64) int64 { return bytes + min(bytes, spare) }

// Reserve implements replica.Reserver.
func (m *machine) Reserve() int64 {
	events := int64(eventBytes * m.outbox.Webhooks() * m.unacknowledged.sorted.Len())
	return withSpare(m.reserve.EvidenceBytes+events, spareEvidenceBytes)
}

// openReserve adds up the roots if the store has no total by these sizes.
func (m *machine) openReserve() {
	m.reserve = &pb.Reserve{FenceBytes: map[uint32]int64{}}
	if m.reserves.Get(olderReserveKey) != nil {
		m.reserves.Delete(olderReserveKey)
	} else if stored := m.reserves.Get(reserveKey); stored != nil {
		m.reserve.EvidenceBytes = stored.EvidenceBytes
		maps.Copy(m.reserve.FenceBytes, stored.FenceBytes)
		return
	}
	for _, root := range m.unacknowledged.all() {
		if record := m.root(root); !record.Final {
			m.reserveRoot(root, record, +1)
		}
		m.roots.Trim()
	}
}

// reserveRoot adds a root's whole share, or with the sign -1 takes it away.
func (m *machine) reserveRoot(root ident.Root, record *pb.RootRecord, sign int) {
	size := cutBytes + 4*len(root) + bornBytes(root, record, m.manifests.Get(root, record))
	for name, value := range record.Labels {
		size += len(name) + len(value)
	}
	m.reserve.EvidenceBytes += int64(sign * size)
	m.reserveFences(root, m.partitions(record.Services, root.Slot(), record.Layouts), sign)
	m.reserveLeaves(root, m.adoptedReach(root, record), sign)
	for i := range record.Adopted {
		m.reserve.EvidenceBytes += int64(sign * adoptedBytes(root, record.Adopted, i))
	}
}

// bornBytes is the evidence of the carriers that were born under the root, if each acts at all of its services.
func bornBytes(root ident.Root, record *pb.RootRecord, f *manifest.Manifest) int {
	tally := tallyBytes
	if record.Version < uint32(topology.SecondVersion) {
		tally += len(root) + manifest.TallyOverhead // Each carrier's rows of version 1 have a digest of their own.
	}
	return f.Tallies()*tally + bits.OnesCount64(uint64(f.Reach()))*(leafBytes+2*len(root))
}

// adoptedBytes is the evidence of an adopted carrier: its tallies, and the release that both its roots store.
// A leaf names another birth root once for each run of its carriers.
func adoptedBytes(root ident.Root, adopted []*pb.Adoption, i int) int {
	if i == len(adopted) {
		return 0
	}
	a, tally := adopted[i], tallyBytes
	carrierAt := func(i int) ident.Carrier { return ident.CarrierFromKey(adopted[i].Carrier) }
	if i == 0 || !certificate.SharesCounts(carrierAt(i-1), carrierAt(i)) {
		tally += len(a.Carrier) + manifest.TallyOverhead
	}
	return len(a.Spec.Services)*tally + 4*(releaseBytes+len(a.Carrier)+len(root))
}

// insertAdoption adds a carrier to a root's record, and what that needs to the reserve.
func (m *machine) insertAdoption(root ident.Root, record *pb.RootRecord, a *pb.Adoption) {
	f, reached := m.manifests.Get(root, record), m.adoptedReach(root, record)
	if slices.Equal(a.Spec.Services, record.Services) {
		a.Spec.Services = record.Services // A list of its own would be most of the adoption's memory.
	}
	at, _ := findAdoption(record, a.Carrier)
	before := adoptedBytes(root, record.Adopted, at)
	record.Adopted = slices.Insert(record.Adopted, at, a)
	after := adoptedBytes(root, record.Adopted, at) + adoptedBytes(root, record.Adopted, at+1)
	m.reserve.EvidenceBytes += int64(after - before)
	added := slices.DeleteFunc(m.adoptedPartitions(a), func(p uint32) bool { return slices.Contains(reached, p) })
	m.reserveLeaves(root, added, +1)
	f.Adopt(a)
	f.AdoptedReach = append(reached, added...)
}

// adoptedReach returns the partitions of the carriers that a root which is not final has adopted, each once.
func (m *machine) adoptedReach(root ident.Root, record *pb.RootRecord) []uint32 {
	f := m.manifests.Get(root, record)
	if f.AdoptedReach == nil {
		for _, a := range record.Adopted {
			f.AdoptedReach = append(f.AdoptedReach, m.adoptedPartitions(a)...)
		}
		slices.Sort(f.AdoptedReach)
		f.AdoptedReach = slices.Clone(slices.Compact(f.AdoptedReach))
	}
	return f.AdoptedReach
}

// reserveLeaves is for partitions that adopted carriers reach. A root has one leaf and one fence at each.
func (m *machine) reserveLeaves(root ident.Root, partitions []uint32, sign int) {
	m.reserve.EvidenceBytes += int64(sign * len(partitions) * (leafBytes + 2*len(root)))
	m.reserveFences(root, partitions, sign)
}

func (m *machine) reserveFences(root ident.Root, partitions []uint32, sign int) {
	for _, partition := range partitions {
		m.reserve.FenceBytes[partition] += int64(sign * (fenceBytes + len(root)))
	}
}
