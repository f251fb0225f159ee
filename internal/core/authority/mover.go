package authority

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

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
	m.noteRecord(root, record)
	if record.Archive != nil {
		return
	}
	noteEntries(m.stream, root, 0, m.manifests.Data(root, record))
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
	if e.Start != 0 && m.version >= topology.FifthVersion {
		// A block that was lifted has left its record, and its events.
		empty = empty && m.audit.IsEmpty() && !hasKeys(m.blocks.Table)
	}
	m.stream.Apply(e, empty, m.noteAgain)
	for _, a := range e.Roots {
		m.takeCopy(a)
	}
	m.stream.Settle(m.isCopied)
	if e.AuditBlock != nil {
		m.audit.DropBlock(e.AuditBlockNumber, e.AuditBlock)
	}
	for _, encoded := range e.Recalled {
		m.takeRecalled(decodeRecalled(encoded, &pb.ArchivedEpoch{}))
	}
	if e.RecallPiece != nil {
		m.takePiece(decodeRecalled(e.RecallPiece, &pb.RecallPiece{}))
	}
}

func hasKeys[V any](table *store.Table[V]) (found bool) {
	table.Scan("", func(string, V) bool {
		found = true
		return false
	})
	return found
}

func decodeRecalled[M proto.Message](encoded []byte, into M) M {
	if err := store.Decode(encoded, into); err != nil {
		panic(fmt.Sprintf("authority: a recalled epoch is unreadable: %v", err))
	}
	return into
}

// takeCopy records where an epoch is in the archive, and may drop it. A copy that lacks a revision is passed
// over, since that revision has queued the root again.
func (m mover) takeCopy(a *pb.ArchivedRoot) {
	root := ident.Root(a.Root)
	record := m.root(root)
	if hasLeft(record) {
		if a.Drop && isRecalled(record) {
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
	if m.version >= topology.FifthVersion && m.mustFileOlder() {
		m.history.File(root, record, m.version) // Its tombstone, here or after a restore, has no labels.
	}
	record.Archive, record.ArchivedRevisions = a.Epoch, a.Revisions
	m.save(root, record)
	m.noteRecord(root, record)
	if !a.Drop {
		return
	}
	if record.Loss == nil {
		m.feeds.enqueue(record.Partitions, &pb.FeedItem{Final: a.Root})
	}
	m.evidence.Delete(string(root))
	m.revisions.Delete(string(root))
	m.manifests.Erase(root)
	if m.newestEpoch(root.Name()) == 1 {
		m.counters.Delete(string(ident.NewRoot(root.Name(), 0)))
	}
	m.bury(root, record)
}

func (m mover) bury(root ident.Root, record *pb.RootRecord) {
	for _, named := range slices.Collect(m.childrenOf(root, record)) {
		m.children.Delete(string(named.Key))
	}
	m.removeParts(root, record.RecalledPieces)
	tombstone := m.tombstoneOf(record)
	if m.version >= topology.FourthVersion && root.Epoch() == 1 && m.newestEpoch(root.Name()) > 1 {
		tombstone.Issuer = record.Issuer // For creatorOf.
	}
	m.save(root, tombstone)
}

// childrenOf yields what the root's carriers have in the table of children.
func (m mover) childrenOf(root ident.Root, record *pb.RootRecord) iter.Seq[*pb.NamedChild] {
	return func(yield func(*pb.NamedChild) bool) {
		if len(record.Holdings) == 0 && record.RecalledPieces == 0 {
			return
		}
		m.children.Scan(string(root), func(key string, child *pb.Child) bool {
			return strings.HasPrefix(key, string(root)) && yield(&pb.NamedChild{Key: []byte(key), Child: child})
		})
	}
}

// childrenWithin returns none if they take more than that many bytes.
func (m mover) childrenWithin(root ident.Root, record *pb.RootRecord, room int) (all []*pb.NamedChild, fit bool) {
	for named := range m.childrenOf(root, record) {
		if room -= proto.Size(named); room < 0 {
			return nil, false
		}
		all = append(all, named)
	}
	return all, true
}

// takePiece leaves a tombstone as it is to requests, until the last piece has come. A piece is passed over if
// the ones before it have been buried.
func (m mover) takePiece(piece *pb.RecallPiece) {
	root := ident.Root(piece.Root)
	tombstone := m.root(root)
	if !isTombstone(tombstone) || piece.Number != 0 && piece.Number != tombstone.RecalledPieces {
		return
	}
	if piece.Number == 0 {
		m.removeParts(root, tombstone.RecalledPieces)
	}
	for _, named := range piece.Children {
		m.children.Put(string(named.Key), named.Child)
	}
	if piece.Last {
		encoded := append(m.removeParts(root, piece.Number), piece.Part...)
		m.takeRecalled(decodeRecalled(encoded, &pb.ArchivedEpoch{}))
		return
	}
	if tombstone.RecalledPieces == 0 {
		m.stream.Push(archive.Later, root) // The rest may never come.
	}
	m.recalledParts.Put(partKey(root, piece.Number), append([]byte{}, piece.Part...))
	tombstone.RecalledPieces = piece.Number + 1
	m.save(root, tombstone)
}

func partKey(root ident.Root, number uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(root), number))
}

// removeParts returns those of a recall's first pieces, joined.
func (m mover) removeParts(root ident.Root, pieces uint32) (joined []byte) {
	for number := range pieces {
		joined = append(joined, m.recalledParts.Get(partKey(root, number))...)
		m.recalledParts.Delete(partKey(root, number))
	}
	return joined
}

func (m mover) takeRecalled(epoch *pb.ArchivedEpoch) {
	root, record := ident.Root(epoch.Root), epoch.Record
	tombstone := m.root(root)
	if !isTombstone(tombstone) {
		return
	}
	if !isOldTombstone(tombstone) {
		record.Unattended = tombstone.Unattended
	}
	record.Archive, record.Survivors = tombstone.Archive, tombstone.Survivors
	record.Residence, record.RecalledManifest = pb.Residence_RESIDENCE_RECALLED, epoch.Manifest
	m.save(root, record)
	for _, named := range epoch.Children {
		m.children.Put(string(named.Key), named.Child)
	}
	m.stream.Push(archive.Later, root)
}
