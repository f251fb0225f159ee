package authority

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// evidence is what has been gathered about one revoked root. The machine and its
// leader merge into it by the same rules. Its leaves and releases never change.
type evidence struct{ *pb.Evidence }

// evidenceOf returns a copy of the committed evidence that may be added to.
func (m *machine) evidenceOf(root ident.Root) evidence {
	var stored *pb.Evidence
	// Looking for a key that the store lacks is a large part of a cut's cost.
	if record := m.root(root); record.HasEvidence || record.Version == 0 {
		stored = m.evidence.Get(string(root))
	}
	return evidence{
		&pb.Evidence{Leaves: slices.Clone(stored.GetLeaves()), Releases: slices.Clone(stored.GetReleases())},
	}
}

func (e evidence) findLeaf(partition uint32) (int, bool) {
	return slices.BinarySearchFunc(e.Leaves, partition,
		func(l *pb.PartitionLeaf, p uint32) int { return cmp.Compare(l.Partition, p) })
}

func (e evidence) leaf(partition uint32) *pb.PartitionLeaf {
	if at, found := e.findLeaf(partition); found {
		return e.Leaves[at]
	}
	return nil
}

func (e evidence) closed(partition uint32) bool {
	leaf := e.leaf(partition)
	return leaf != nil && len(leaf.Open) == 0
}

// hasLastLeaf reports that the partition's leaf is the one for the final certificate.
func (e evidence) hasLastLeaf(partition uint32) bool {
	leaf := e.leaf(partition)
	return leaf != nil && isLast(leaf)
}

func isLast(leaf *pb.PartitionLeaf) bool { return len(leaf.Open) == 0 && !leaf.Interim }

// supersedes compares two leaves of a partition. After a fence no permit opens, so the later has fewer open permits.
func supersedes(leaf, known *pb.PartitionLeaf) bool {
	return len(leaf.Open) < len(known.Open) || len(leaf.Open) == len(known.Open) && known.Interim && !leaf.Interim
}

// addLeaf keeps the later of two leaves.
func (e evidence) addLeaf(leaf *pb.PartitionLeaf) (news bool) {
	at, found := e.findLeaf(leaf.Partition)
	switch {
	case !found:
		e.Leaves = slices.Insert(e.Leaves, at, leaf)
	case supersedes(leaf, e.Leaves[at]):
		e.Leaves[at] = leaf
	default:
		return false
	}
	return true
}

func (e evidence) findRelease(carrier []byte) (int, bool) {
	return slices.BinarySearchFunc(e.Releases, carrier,
		func(r *pb.Release, key []byte) int { return bytes.Compare(r.Carrier, key) })
}

func (e evidence) released(carrier []byte) bool {
	_, found := e.findRelease(carrier)
	return found
}

func (e evidence) addRelease(release *pb.Release) {
	if at, found := e.findRelease(release.Carrier); !found {
		e.Releases = slices.Insert(e.Releases, at, release)
	}
}

// drainedAt reports that the partition has a leaf in which the carrier has no open permit.
func (e evidence) drainedAt(carrier ident.Carrier, partition uint32) (drained, abandoned bool) {
	leaf := e.leaf(partition)
	if leaf == nil || len(leaf.Open)+len(leaf.Abandoned) == 0 {
		return leaf != nil, false
	}
	id := carrier.String()
	open := slices.ContainsFunc(leaf.Open, func(p *leafv1.OpenPermit) bool { return p.Carrier == id })
	return !open, slices.Contains(leaf.Abandoned, id)
}

// drained reports that the carrier can no longer act under this root at any of the partitions.
func (e evidence) drained(carrier ident.Carrier, partitions []uint32) (drained, abandoned bool) {
	for _, partition := range partitions {
		drainedHere, abandonedHere := e.drainedAt(carrier, partition)
		if !drainedHere {
			return false, false
		}
		abandoned = abandoned || abandonedHere
	}
	return true, abandoned
}

func (e evidence) allClosed(partitions []uint32) bool {
	return e.PackedLeaves != nil || len(e.Leaves) == len(partitions) && all(e.Leaves, isLast)
}

// hasMoreThan reports that e would add something to the other.
func (e evidence) hasMoreThan(other evidence) bool {
	return !all(e.Releases, func(r *pb.Release) bool { return other.released(r.Carrier) }) ||
		!all(e.Leaves, func(leaf *pb.PartitionLeaf) bool {
			known := other.leaf(leaf.Partition)
			return known != nil && !supersedes(leaf, known)
		})
}

// pack returns the leaves as one string of bytes, which no replica need decode, or nil if any has something
// that the shard must know of. A dozen leaves are otherwise fifty objects in each replica's memory.
func (e evidence) pack() []byte {
	signed := &pb.SignedLeaves{Leaves: make([][]byte, len(e.Leaves))}
	for i, leaf := range e.Leaves {
		if leaf.Unknown == nil || explainsNoConfirmation(leaf) {
			return nil
		}
		signed.Leaves[i] = leaf.Signed
	}
	return store.Encode(signed)
}

// SignedLeaves returns the leaves in the evidence, ascending by partition. They share its memory.
func SignedLeaves(e *pb.Evidence) ([]*leafv1.SignedLeaf, error) {
	var all pb.SignedLeaves
	if err := all.UnmarshalVTUnsafe(e.GetPackedLeaves()); err != nil {
		return nil, err
	}
	for _, leaf := range e.GetLeaves() {
		all.Leaves = append(all.Leaves, leaf.Signed)
	}
	leaves := make([]*leafv1.SignedLeaf, len(all.Leaves))
	for i, encoded := range all.Leaves {
		leaves[i] = new(leafv1.SignedLeaf)
		if err := leaves[i].UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
	}
	return leaves, nil
}

func (e evidence) hasAbandoned() bool {
	return slices.ContainsFunc(e.Leaves, func(leaf *pb.PartitionLeaf) bool { return len(leaf.Abandoned) > 0 })
}

func (e evidence) hasInterim() bool {
	return slices.ContainsFunc(e.Leaves, (*pb.PartitionLeaf).GetInterim)
}

func (e evidence) allReleased(record *pb.RootRecord) bool {
	return len(e.Releases) == len(sharedOrdinals(record))+len(record.Adopted)
}

// progress commits what the leader has gathered.
func (m *machine) progress(p *pb.Progress, timeMs int64) {
	for partition, applied := range p.Applied {
		m.feeds.dequeue(partition, applied)
	}
	gathered := make(map[ident.Root]evidence, len(p.Roots))
	for _, key := range p.Roots {
		gathered[ident.Root(key)] = m.evidenceOf(ident.Root(key))
	}
	for _, leaf := range p.Leaves {
		gathered[ident.Root(leaf.Root)].addLeaf(leaf)
	}
	for _, r := range p.Releases {
		gathered[ident.Root(r.Root)].addRelease(r.Release)
	}
	packed := make(map[ident.Root][]byte, len(p.Packed))
	for _, all := range p.Packed {
		packed[ident.Root(all.Root)] = all.Leaves
	}
	for _, key := range p.Roots {
		root := ident.Root(key)
		record, e := m.root(root), gathered[root]
		if record.Final {
			continue
		}
		if m.version == topology.FirstVersion {
			m.releaseBorn(root, record, e)
		} else {
			e.addAnsweredReleases(root, record)
		}
		if leaves := packed[root]; leaves != nil && e.allReleased(record) {
			e.Leaves, e.PackedLeaves = nil, leaves
		}
		awaitsWhole, _ := m.completion(record.Stop)
		if e.allClosed(record.Partitions) && e.allReleased(record) && !awaitsWhole {
			e.TimeMs, e.KeyId, e.CertificateFormat = timeMs, p.KeyId, p.CertificateFormat
			m.finish(root, record, e)
		}
		if m.version >= topology.ThirdVersion && !e.Final && len(e.Leaves)+len(e.Releases) == 0 {
			continue
		}
		m.evidence.Put(string(root), e.Evidence)
		if record.Version != 0 && !record.HasEvidence {
			record.HasEvidence = true
			m.save(root, record)
		}
	}
	for _, key := range p.Drained {
		m.acknowledge(ident.Root(key), gathered[ident.Root(key)])
	}
	for _, key := range p.Slow {
		m.markSlow(ident.Root(key))
	}
}

// addAnsweredReleases adds those of the carriers that were born under the root. So their
// releases and the evidence that needs them can share one entry.
func (e evidence) addAnsweredReleases(root ident.Root, record *pb.RootRecord) {
	for _, h := range record.Holdings {
		if answer := answerFor(h, root, ownRevoke); answer != nil && h.Grants > 0 {
			e.addRelease(answer)
		}
	}
}

// acknowledge records the acknowledgement of a drained root, ahead of the leaves of the partitions that confirmed
// their fences. Those have no survivor to add.
func (m *machine) acknowledge(root ident.Root, e evidence) {
	record := m.root(root)
	if record.Final || e.hasAbandoned() || !e.allReleased(record) {
		return
	}
	record.Acknowledged, record.Survivors = true, m.findSurvivors(root, record, e)
	m.save(root, record)
}

// releaseBorn releases the shared carriers that have drained and whose home is this shard.
// Only version 1 does so here. Since then a release is a command of its own.
func (m *machine) releaseBorn(root ident.Root, record *pb.RootRecord, e evidence) {
	for _, ordinal := range sharedOrdinals(record) {
		carrier := ident.Carrier{Birth: root, Ordinal: ordinal}
		if drained, abandoned := e.drained(carrier, m.bornPartitions(carrier, record)); drained {
			asked := &pb.Release{Carrier: carrier.Key(), Abandoned: abandoned}
			e.addRelease(m.release(&pb.RootRelease{Root: []byte(root), Release: asked}, liveRoots{}))
		}
	}
}

// finish makes the evidence final. That acknowledges the revoke, unless a permit was abandoned.
func (m *machine) finish(root ident.Root, record *pb.RootRecord, e evidence) {
	want := len(sharedOrdinals(record)) + len(record.Adopted)
	if len(e.Releases) != want || !e.allClosed(record.Partitions) {
		panic(fmt.Sprintf("authority: %s ends with %d of %d releases and %d of %d leaves", root, len(e.Releases), want,
			len(e.Leaves), len(record.Partitions)))
	}
	for _, leaf := range e.Leaves {
		for _, id := range leaf.Abandoned {
			e.Forced = true
			// A root that listed the carrier without ever holding it must learn of this too.
			if carrier, err := ident.ParseCarrier(id); err == nil && carrier.Birth == rootBehind(root, record.Stop) {
				m.editHolding(carrier, m.root(carrier.Birth)).Abandoned = true
			}
		}
	}
	if _, wholeIsForced := m.completion(record.Stop); wholeIsForced {
		e.Forced = true // The abandoned call may be that of a descendant which this stop missed.
	}
	record.Observed = m.observed.during(record)
	e.Final, record.Final, record.Forced = true, true, e.Forced
	if record.Acknowledged && e.Forced {
		panic(fmt.Sprintf("authority: %s was acknowledged, and has an abandoned permit", root))
	}
	m.recordSurvivors(root, record, e)
	m.save(root, record)
	m.pending.remove(root)
	m.announce(root, record, 0, e.TimeMs)
	m.stream.Owe(root, e.TimeMs)
	m.history.File(root, record, m.version)
	m.reserveRoot(root, record, -1)
	m.manifests.Retire(root)
	if e.CertificateFormat != 0 {
		m.addUnsigned(root, e.KeyId)
	}
	if !e.Forced {
		m.unacknowledged.remove(root, record)
	}
	if record.Stop != nil {
		m.endStop(root, record, e)
	}
}
