package authority

import (
	"fmt"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// mover applies the archive's commands, which copy, drop and recall epochs. No other job can reach its methods.
type mover struct{ *machine }

// noteAgain is a root's part of a sweep. It also finds those that became final before the shard had an archive.
func (m mover) noteAgain(root ident.Root) {
	record := m.root(root)
	noteRecord(m.stream, root, record)
	if record.Archive != nil {
		return
	}
	noteEntries(m.stream, root, 0, m.manifests.data(root, record))
	for _, a := range record.Adopted {
		m.stream.NoteMessage(noteAdopted, string(root), a)
	}
	if record.Final {
		m.stream.Push(archive.Soon, root)
		m.stream.OweOld(root, func() int64 { return m.evidence.Get(string(root)).TimeMs })
	}
}

// isCopied reports that the archive has the last revision of a final epoch's certificate.
func (m mover) isCopied(root ident.Root) bool {
	record := m.root(root)
	return hasLeft(record) ||
		record.Archive != nil && int(record.ArchivedRevisions) == len(m.revisions.Get(string(root)).GetRevisions())
}

func (m mover) applyArchive(e *pb.ArchiveEntry) {
	empty := m.neverHadARoot() && !m.blocks.Any() && len(m.observed.Services) == 0
	m.stream.Apply(e, empty, m.noteAgain)
	for _, a := range e.Roots {
		m.takeCopy(a)
	}
	m.stream.Settle(m.isCopied)
	if e.AuditBlock != nil {
		m.audit.DropBlock(e.AuditBlockNumber, e.AuditBlock)
	}
	for _, encoded := range e.Recalled {
		epoch := &pb.ArchivedEpoch{}
		if err := store.Decode(encoded, epoch); err != nil {
			panic(fmt.Sprintf("authority: a recalled epoch is unreadable: %v", err))
		}
		m.takeRecalled(epoch)
	}
}

// takeCopy records where an epoch is in the archive, and may drop it. A copy that lacks a revision is passed
// over, since that revision has queued the root again.
func (m mover) takeCopy(a *pb.ArchivedRoot) {
	root := ident.Root(a.Root)
	record := m.root(root)
	if hasLeft(record) {
		if a.Drop && !isTombstone(record) {
			m.bury(root, record)
		}
		return
	}
	if int(a.Revisions) != len(m.revisions.Get(string(root)).GetRevisions()) {
		return
	}
	if mustReadEvidence(record) {
		record.Survivors = m.findSurvivors(root, record, m.evidenceOf(root))
	}
	record.Archive, record.ArchivedRevisions = a.Epoch, a.Revisions
	m.save(root, record)
	noteRecord(m.stream, root, record)
	if !a.Drop {
		return
	}
	if record.Loss == nil {
		m.feeds.enqueue(record.Partitions, &pb.FeedItem{Final: a.Root})
	}
	m.evidence.Delete(string(root))
	m.revisions.Delete(string(root))
	m.manifests.erase(root)
	if m.newestEpoch(root.Name()) == 1 {
		m.counters.Delete(string(ident.NewRoot(root.Name(), 0)))
	}
	m.bury(root, record)
}

func (m mover) bury(root ident.Root, record *pb.RootRecord) {
	for _, named := range m.childrenOf(root, record) {
		m.children.Delete(string(named.Key))
	}
	tombstone := tombstoneOf(record)
	if m.version >= topology.FourthVersion && root.Epoch() == 1 && m.newestEpoch(root.Name()) > 1 {
		tombstone.Issuer = record.Issuer // For creatorOf.
	}
	m.save(root, tombstone)
}

// childrenOf returns what the root's carriers have in the table of children.
func (m mover) childrenOf(root ident.Root, record *pb.RootRecord) (children []*pb.NamedChild) {
	if len(record.Holdings) == 0 {
		return nil
	}
	m.children.Scan(string(root), func(key string, child *pb.Child) bool {
		ours := strings.HasPrefix(key, string(root))
		if ours {
			children = append(children, &pb.NamedChild{Key: []byte(key), Child: child})
		}
		return ours
	})
	return children
}

func (m mover) takeRecalled(epoch *pb.ArchivedEpoch) {
	root, record := ident.Root(epoch.Root), epoch.Record
	tombstone := m.root(root)
	if !isTombstone(tombstone) {
		return
	}
	record.Archive, record.Survivors = tombstone.Archive, tombstone.Survivors
	record.Residence, record.RecalledManifest = pb.Residence_RESIDENCE_RECALLED, epoch.Manifest
	m.save(root, record)
	for _, named := range epoch.Children {
		m.children.Put(string(named.Key), named.Child)
	}
	m.stream.Push(archive.Later, root)
}
