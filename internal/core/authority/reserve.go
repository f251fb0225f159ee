package authority

import (
	"maps"
	"math/bits"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A revoke must never be refused for lack of disk space, so its space is set aside while its root grows. Each root
// that is not final has a share of the reserve, which depends only on its record and its manifest.

// reserveKey names these sizes. To change one, change the key too: a shard then adds up its roots anew.
const reserveKey = "1"

// What a revoke stores, in bytes, besides names and labels.
const (
	// cutBytes covers the cut, its audit event, its keys in the index and the certificate's signature.
	cutBytes     = 512
	leafBytes    = 512
	tallyBytes   = 8
	releaseBytes = 64
	fenceBytes   = 192
)

// A compaction needs room for a second copy of what it rewrites, which is a small part of a large store. The log
// needs none, since it has a bound of its own. These are for a shard, and for one shard's fences at a partition.
const (
	spareEvidenceBytes = 128 << 20
	spareFenceBytes    = 2 << 20
)

func withSpare(bytes, spare int64) int64 { return bytes + min(bytes, spare) }

// Reserve implements replica.Reserver.
func (m *machine) Reserve() int64 { return withSpare(m.reserve.EvidenceBytes, spareEvidenceBytes) }

// openReserve adds up the roots if the store has no total, as one of version 1 has not.
func (m *machine) openReserve() {
	m.reserve = &pb.Reserve{FenceBytes: map[uint32]int64{}}
	if stored := m.reserves.Get(reserveKey); stored != nil {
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
	size := cutBytes + 4*len(root) + bornBytes(root, record, m.manifests.get(root, record))
	for name, value := range record.Labels {
		size += len(name) + len(value)
	}
	m.reserve.EvidenceBytes += int64(sign * size)
	m.reserveFences(root, m.partitions(record.Services, root.Slot(), record.Layouts), sign)
	for _, a := range record.Adopted {
		m.reserveAdoption(root, a, sign)
	}
}

// bornBytes is the evidence of the carriers that were born under the root, if each acts at all of its services.
func bornBytes(root ident.Root, record *pb.RootRecord, f *manifest) int {
	tally := tallyBytes
	if record.Version < uint32(topology.SecondVersion) {
		tally += len(root) + tallyOverhead // Each carrier's rows of version 1 have a digest of their own.
	}
	return f.tallies*tally + bits.OnesCount64(uint64(f.reach))*(leafBytes+2*len(root))
}

// reserveAdoption also covers the release, which both roots of the carrier store.
func (m *machine) reserveAdoption(root ident.Root, a *pb.Adoption, sign int) {
	partitions := m.adoptedPartitions(a)
	size := len(partitions)*(leafBytes+len(a.Carrier)) + 4*(releaseBytes+len(a.Carrier)+len(root))
	m.reserve.EvidenceBytes += int64(sign * size)
	m.reserveFences(root, partitions, sign)
}

func (m *machine) reserveFences(root ident.Root, partitions []uint32, sign int) {
	for _, partition := range partitions {
		m.reserve.FenceBytes[partition] += int64(sign * (fenceBytes + len(root)))
	}
}
