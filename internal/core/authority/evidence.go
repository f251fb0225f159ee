package authority

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// evidence is what has been gathered about one revoked root. The machine and its
// leader merge into it by the same rules. Its leaves and releases never change.
type evidence struct{ *pb.Evidence }

// evidenceOf returns a copy of the committed evidence that may be added to.
func (m *machine) evidenceOf(root ident.Root) evidence {
	stored := m.evidence.Get(string(root))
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

// addLeaf keeps the later of two leaves. After a fence permits only close, so that is the one with fewer.
func (e evidence) addLeaf(leaf *pb.PartitionLeaf) (news bool) {
	at, found := e.findLeaf(leaf.Partition)
	switch {
	case !found:
		e.Leaves = slices.Insert(e.Leaves, at, leaf)
	case len(leaf.Open) < len(e.Leaves[at].Open):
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

// drained reports that the carrier can no longer act under this root at any of its partitions.
func (e evidence) drained(carrier ident.Carrier, partitions []uint32) (drained, abandoned bool) {
	id := carrier.String()
	for _, partition := range partitions {
		leaf := e.leaf(partition)
		if leaf == nil || slices.ContainsFunc(leaf.Open, func(p *leafv1.OpenPermit) bool { return p.Carrier == id }) {
			return false, false
		}
		abandoned = abandoned || slices.Contains(leaf.Abandoned, id)
	}
	return true, abandoned
}

// complete reports that no leaf and no release is missing.
func (e evidence) complete(record *pb.RootRecord) bool {
	return !slices.ContainsFunc(record.Partitions, func(p uint32) bool { return !e.closed(p) }) &&
		len(e.Releases) == len(sharedOrdinals(record))+len(record.Adopted)
}

// progress commits what the leader has gathered, and returns the roots that became final.
func (m *machine) progress(p *pb.Progress, timeMs int64) []ident.Root {
	for partition, applied := range p.Applied {
		m.dequeue(partition, applied)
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
	var final []ident.Root
	for _, key := range p.Roots {
		root := ident.Root(key)
		record, e := m.root(root), gathered[root]
		if record.Final {
			continue
		}
		if m.version == topology.FirstVersion {
			m.releaseBorn(root, record, e)
		}
		if e.complete(record) {
			e.TimeMs, e.KeyId, e.CertificateFormat = timeMs, p.KeyId, p.CertificateFormat
			m.finish(root, record, e)
			final = append(final, root)
		}
		m.evidence.Put(string(root), e.Evidence)
	}
	return final
}

// releaseBorn releases the shared carriers that have drained and whose home is this shard.
// Only version 1 does so here. Since then the leader asks for them, as for adopted carriers.
func (m *machine) releaseBorn(root ident.Root, record *pb.RootRecord, e evidence) {
	for _, ordinal := range sharedOrdinals(record) {
		carrier := ident.Carrier{Birth: root, Ordinal: ordinal}
		if drained, abandoned := e.drained(carrier, m.bornPartitions(carrier, record)); drained {
			e.addRelease(m.release(carrier, root, abandoned, nil))
		}
	}
}

// finish acknowledges the revoke, unless a permit was abandoned.
func (m *machine) finish(root ident.Root, record *pb.RootRecord, e evidence) {
	want := len(sharedOrdinals(record)) + len(record.Adopted)
	if len(e.Releases) != want || len(e.Leaves) != len(record.Partitions) {
		panic(fmt.Sprintf("authority: %s ends with %d of %d releases and %d of %d leaves", root, len(e.Releases), want,
			len(e.Leaves), len(record.Partitions)))
	}
	for _, leaf := range e.Leaves {
		for _, id := range leaf.Abandoned {
			e.Forced = true
			// A root that listed the carrier without ever holding it must learn of this too.
			if carrier, err := ident.ParseCarrier(id); err == nil && carrier.Birth == root {
				m.editHolding(carrier, record).Abandoned = true
			}
		}
	}
	e.Final, record.Final, record.Forced = true, true, e.Forced
	m.recordSurvivors(root, record, e)
	m.save(root, record)
	m.pending.remove(root)
	m.reserveRoot(root, record, -1)
	m.manifests.retire(root)
	if e.CertificateFormat != 0 {
		m.addUnsigned(root, e.KeyId)
	}
	if !e.Forced {
		m.unacknowledged.remove(root)
	}
}
