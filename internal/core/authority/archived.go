package authority

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// This file is the machine's side of the archive. The leader's is in archivist.go.
//
// A final epoch is copied once its certificate is signed. It leaves the shard when it is due, no outcome is left to
// amend, and every carrier that was born under it has ended. Its tombstone is enough for all that a revoke needs.
// Whatever else meets the tombstone is refused as UNAVAILABLE, until the leader has recalled the epoch.

// The kinds of note besides those of mirrored tables. The key of each is a root.
const (
	// noteUnfinished has a RootRecord, noteBorn an ordinal and the entries from it on, and noteAdopted an Adoption.
	noteUnfinished = 'U'
	noteBorn       = 'B'
	noteAdopted    = 'A'
	// noteCopied has a tombstone.
	noteCopied = 'C'
)

const (
	rootsPrefix    = 'r'
	blocksPrefix   = 'b'
	evidencePrefix = 'e'
	marksPrefix    = 'V'
	// maxWanted bounds the epochs that wait to be recalled.
	maxWanted = 256
)

func isTombstone(record *pb.RootRecord) bool {
	return record.GetResidence() == pb.Residence_RESIDENCE_ARCHIVED
}

// hasLeft reports that the evidence is only in the archive, and that nothing about the epoch changes any more.
func hasLeft(record *pb.RootRecord) bool {
	return record.GetResidence() != pb.Residence_RESIDENCE_LOCAL
}

// checkHere refuses to go by a tombstone, and asks the leader to recall the epoch.
func (m *machine) checkHere(root ident.Root, record *pb.RootRecord) error {
	if !isTombstone(record) {
		return nil
	}
	if len(m.wanted) < maxWanted && !slices.Contains(m.wanted, root) {
		m.wanted = append(m.wanted, ident.Root(strings.Clone(string(root))))
	}
	return reason.Unavailable.Errorf("%s is in the archive, which has not given it back yet; try again", root)
}

// tombstoneOf keeps the counts that a status has, and which carriers have an abandoned permit.
func tombstoneOf(record *pb.RootRecord) *pb.RootRecord {
	t := &pb.RootRecord{
		Cut: &pb.CutRecord{}, Final: true, Forced: record.Forced, Carriers: record.Carriers,
		Archive: record.Archive, Residence: pb.Residence_RESIDENCE_ARCHIVED,
		Observed: record.Observed, Loss: record.Loss,
	}
	if s := record.Survivors; s.GetRebound()+s.GetIndeterminate() > 0 {
		t.Survivors = &pb.Survivors{Rebound: s.Rebound, Indeterminate: s.Indeterminate}
	}
	for _, h := range record.Holdings {
		if h.Abandoned {
			t.Holdings = append(t.Holdings, &pb.Holding{Ordinal: h.Ordinal, Abandoned: true})
		}
	}
	return t
}

// briefRevocation is what a tombstone says of its revoke.
func briefRevocation(root ident.Root, record *pb.RootRecord, state string) *apiv1.Revocation {
	return &apiv1.Revocation{
		Root: root.Name(), Epoch: root.Epoch(), State: state, Acknowledged: !record.Forced, Forced: record.Forced,
		Carriers: record.Carriers, Rebound: record.Survivors.GetRebound(),
		Indeterminate: record.Survivors.GetIndeterminate(), Brief: true,
		Observed: record.Observed, Incomplete: record.Loss != nil,
	}
}

// releaseOfEnded answers the release of a carrier whose birth root has left, or returns nil. Another root's
// revoke may wait for it, so it cannot need the archive. Every root has let the carrier go by then.
func (m *machine) releaseOfEnded(carrier ident.Carrier) *pb.Release {
	birth := m.root(carrier.Birth)
	if !hasLeft(birth) {
		return nil
	}
	return &pb.Release{Carrier: carrier.Key(), Abandoned: holdingOf(birth, carrier.Ordinal).GetAbandoned()}
}

// noteRecord says what a restore needs of a record, but for its adoptions.
func (m *machine) noteRecord(root ident.Root, record *pb.RootRecord) {
	switch {
	case !m.stream.Started():
	case record.Archive != nil:
		m.stream.NoteMessage(noteCopied, string(root), tombstoneOf(record))
	default:
		m.stream.NoteMessage(noteUnfinished, string(root), &pb.RootRecord{
			Services: record.Services, Labels: record.Labels, Issuer: record.Issuer, OtherIssuers: record.OtherIssuers,
			CreatedMs: record.CreatedMs, Layouts: record.Layouts, Cut: record.Cut, Loss: record.Loss,
			TtlMs: record.TtlMs, ScopedKeys: record.ScopedKeys,
			EndingsBefore: record.EndingsBefore, Observed: record.Observed,
		})
	}
}

// noteBorn says that the entries follow that many others in the root's manifest.
func (m *machine) noteBorn(root ident.Root, before int, entries []byte) {
	if m.stream.Started() {
		var number [binary.MaxVarintLen32]byte
		m.stream.Note(noteBorn, string(root), binary.AppendUvarint(number[:0], uint64(before)), entries)
	}
}

// noteAgain is a root's part of a sweep. It also finds those that became final before the shard had an archive.
func (m *machine) noteAgain(root ident.Root) {
	record := m.root(root)
	m.noteRecord(root, record)
	if record.Archive != nil {
		return
	}
	m.noteBorn(root, 0, m.manifests.data(root, record))
	for _, a := range record.Adopted {
		m.stream.NoteMessage(noteAdopted, string(root), a)
	}
	if record.Final {
		m.stream.Push(archive.Soon, root)
		m.stream.OweOld(root, func() int64 { return m.evidence.Get(string(root)).TimeMs })
	}
}

// isCopied reports that the archive has the last revision of a final epoch's certificate.
func (m *machine) isCopied(root ident.Root) bool {
	record := m.root(root)
	return hasLeft(record) ||
		record.Archive != nil && int(record.ArchivedRevisions) == len(m.revisions.Get(string(root)).GetRevisions())
}

func (m *machine) applyArchive(e *pb.ArchiveEntry) {
	empty := m.counters.Get(liveRootsKey) == nil && len(m.blocks.standing) == 0 && len(m.observed.Services) == 0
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
func (m *machine) takeCopy(a *pb.ArchivedRoot) {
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
	m.noteRecord(root, record)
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

func (m *machine) bury(root ident.Root, record *pb.RootRecord) {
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
func (m *machine) childrenOf(root ident.Root, record *pb.RootRecord) (children []*pb.NamedChild) {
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

func (m *machine) takeRecalled(epoch *pb.ArchivedEpoch) {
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
