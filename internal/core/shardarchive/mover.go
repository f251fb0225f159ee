package shardarchive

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

// noteAgain is a root's part of a sweep. It also finds those that became final before the shard had an archive.
func (m *Mover) noteAgain(root ident.Root) {
	record := m.shard.Record(root)
	m.NoteRecord(root, record)
	if record.Archive != nil {
		return
	}
	m.NoteEntries(root, 0, m.Manifests.Data(root, record))
	for _, a := range record.Adopted {
		m.NoteAdoption(root, a)
	}
	if record.Final {
		m.Stream.Push(archive.Soon, root)
		m.Stream.OweOld(root, func() int64 { return m.Evidence.Get(string(root)).TimeMs })
	}
}

// isCopied reports that the archive has the last revision of a final epoch's certificate.
func (m *Mover) isCopied(root ident.Root) bool {
	record := m.shard.Record(root)
	return record.HasLeft() ||
		record.Archive != nil && int(record.ArchivedRevisions) == len(m.Revisions.Get(string(root)).GetRevisions())
}

// Apply carries out the leader's command.
func (m *Mover) Apply(e *pb.ArchiveEntry) {
	m.Stream.Apply(e, e.Start != 0 && m.shard.IsEmpty(), m.noteAgain)
	for _, a := range e.Roots {
		m.takeCopy(a)
	}
	m.Stream.Settle(m.isCopied)
	if e.AuditBlock != nil {
		m.Audit.DropBlock(e.AuditBlockNumber, e.AuditBlock)
	}
	for _, encoded := range e.Recalled {
		m.takeRecalled(decodeRecalled(encoded, &pb.ArchivedEpoch{}))
	}
	if e.RecallPiece != nil {
		m.takePiece(decodeRecalled(e.RecallPiece, &pb.RecallPiece{}))
	}
}

// HasKeys reports that a table is not empty.
func HasKeys[V any](table *store.Table[V]) (found bool) {
	table.Scan("", func(string, V) bool {
		found = true
		return false
	})
	return found
}

func decodeRecalled[M proto.Message](encoded []byte, into M) M {
	if err := store.Decode(encoded, into); err != nil {
		panic(fmt.Sprintf("shardarchive: a recalled epoch is unreadable: %v", err))
	}
	return into
}

// takeCopy records where an epoch is in the archive, and may drop it. A copy that lacks a revision is passed
// over, since that revision has queued the root again.
func (m *Mover) takeCopy(a *pb.ArchivedRoot) {
	root := ident.Root(a.Root)
	record := m.shard.Record(root)
	if record.HasLeft() {
		if a.Drop && record.IsRecalled() {
			m.bury(root, record)
		}
		return
	}
	if int(a.Revisions) != len(m.Revisions.Get(string(root)).GetRevisions()) {
		return
	}
	m.shard.KeepSurvivors(root, record)
	if m.shard.Version() >= topology.FifthVersion && m.mustFileOlder() {
		m.History.File(root, record, m.shard.Version()) // Its tombstone, here or after a restore, has no labels.
	}
	record.Archive, record.ArchivedRevisions = a.Epoch, a.Revisions
	m.shard.Save(root, record)
	m.NoteRecord(root, record)
	if !a.Drop {
		return
	}
	m.shard.Forget(root, record)
	m.Evidence.Delete(string(root))
	m.Revisions.Delete(string(root))
	m.Manifests.Erase(root)
	m.bury(root, record)
}

func (m *Mover) bury(root ident.Root, record *pb.RootRecord) {
	for _, named := range slices.Collect(m.childrenOf(root, record)) {
		m.Children.Delete(string(named.Key))
	}
	m.removeParts(root, record.RecalledPieces)
	tombstone := m.tombstoneOf(record)
	if m.shard.Version() >= topology.FourthVersion && root.Epoch() == 1 && m.shard.NewestEpoch(root.Name()) > 1 {
		tombstone.Issuer = record.Issuer // For creatorOf.
	}
	m.shard.Save(root, tombstone)
}

// childrenOf yields what the root's carriers have in the table of children.
func (m *Mover) childrenOf(root ident.Root, record *pb.RootRecord) iter.Seq[*pb.NamedChild] {
	return func(yield func(*pb.NamedChild) bool) {
		if len(record.Holdings) == 0 && record.RecalledPieces == 0 {
			return
		}
		m.Children.Scan(string(root), func(key string, child *pb.Child) bool {
			return strings.HasPrefix(key, string(root)) && yield(&pb.NamedChild{Key: []byte(key), Child: child})
		})
	}
}

// childrenWithin returns none if they take more than that many bytes.
func (m *Mover) childrenWithin(root ident.Root, record *pb.RootRecord, room int) (all []*pb.NamedChild, fit bool) {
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
func (m *Mover) takePiece(piece *pb.RecallPiece) {
	root := ident.Root(piece.Root)
	tombstone := m.shard.Record(root)
	if !tombstone.IsTombstone() || piece.Number != 0 && piece.Number != tombstone.RecalledPieces {
		return
	}
	if piece.Number == 0 {
		m.removeParts(root, tombstone.RecalledPieces)
	}
	for _, named := range piece.Children {
		m.Children.Put(string(named.Key), named.Child)
	}
	if piece.Last {
		encoded := append(m.removeParts(root, piece.Number), piece.Part...)
		m.takeRecalled(decodeRecalled(encoded, &pb.ArchivedEpoch{}))
		return
	}
	if tombstone.RecalledPieces == 0 {
		m.Stream.Push(archive.Later, root) // The rest may never come.
	}
	m.RecalledParts.Put(partKey(root, piece.Number), append([]byte{}, piece.Part...))
	tombstone.RecalledPieces = piece.Number + 1
	m.shard.Save(root, tombstone)
}

func partKey(root ident.Root, number uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(root), number))
}

// removeParts returns those of a recall's first pieces, joined.
func (m *Mover) removeParts(root ident.Root, pieces uint32) (joined []byte) {
	for number := range pieces {
		joined = append(joined, m.RecalledParts.Get(partKey(root, number))...)
		m.RecalledParts.Delete(partKey(root, number))
	}
	return joined
}

func (m *Mover) takeRecalled(epoch *pb.ArchivedEpoch) {
	root, record := ident.Root(epoch.Root), epoch.Record
	tombstone := m.shard.Record(root)
	if !tombstone.IsTombstone() {
		return
	}
	if !isOldTombstone(tombstone) {
		record.Unattended = tombstone.Unattended
	}
	record.Archive, record.Survivors = tombstone.Archive, tombstone.Survivors
	record.RevokeLogged = tombstone.RevokeLogged
	record.LaterRebinds, record.LateStops = tombstone.LaterRebinds, tombstone.LateStops
	record.Residence, record.RecalledManifest = pb.Residence_RESIDENCE_RECALLED, epoch.Manifest
	m.shard.Save(root, record)
	for _, named := range epoch.Children {
		m.Children.Put(string(named.Key), named.Child)
	}
	m.Stream.Push(archive.Later, root)
}
