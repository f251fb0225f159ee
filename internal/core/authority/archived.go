package authority

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// This file has what the rest of a shard must know of the archive. Epochs move in mover.go, as archivist.go decides.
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

// isRecalled reports that an epoch which has left is back, in whole or in part.
func isRecalled(record *pb.RootRecord) bool { return !isTombstone(record) || record.RecalledPieces > 0 }

// isOldTombstone reports that a version before the fifth made it, which left out the creator and Unattended.
func isOldTombstone(record *pb.RootRecord) bool {
	return isTombstone(record) && record.Version < uint32(topology.FifthVersion)
}

// checkHere refuses to go by a tombstone, and asks the leader to recall the epoch.
func (m *machine) checkHere(root ident.Root, record *pb.RootRecord) error {
	if !isTombstone(record) {
		return nil
	}
	if len(m.wanted) < maxWanted && !slices.Contains(m.wanted, root) {
		m.wanted = append(m.wanted, ident.Root(strings.Clone(string(root))))
	}
	if slices.Contains(m.givenUp, root) {
		return reason.Unavailable.Errorf("%s has ended, and was in an archive that is lost and has been given up; "+
			"use a new root id, since trying again helps only if an operator puts its objects back", root)
	}
	return reason.Unavailable.Errorf("%s is in the archive, which has not given it back yet; try again", root)
}

// tombstoneOf keeps the creator, the counts that a status has, and which carriers have an abandoned permit.
func (m *machine) tombstoneOf(record *pb.RootRecord) *pb.RootRecord {
	t := &pb.RootRecord{
		Cut: &pb.CutRecord{}, Final: true, Forced: record.Forced, Carriers: record.Carriers,
		Archive: record.Archive, Residence: pb.Residence_RESIDENCE_ARCHIVED,
		Observed: record.Observed, Loss: record.Loss,
	}
	if m.version >= topology.FifthVersion {
		t.Issuer, t.Unattended, t.Version = record.Issuer, record.Unattended, uint32(topology.FifthVersion)
	}
	if m.version >= topology.SixthVersion {
		t.Suspension = briefSuspensions(record)
	}
	if s := record.Survivors; s.GetRebound()+s.GetIndeterminate() > 0 {
		t.Survivors = &pb.Survivors{Rebound: s.Rebound, Indeterminate: s.Indeterminate}
	}
	for _, h := range record.Holdings {
		// Only a restore makes a tombstone of an epoch that is held, and it ends the holders without their evidence.
		if h.Abandoned || m.version >= topology.FifthVersion && len(h.Holders) > 0 {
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
	switch stream := m.stream; {
	case !stream.Started():
	case record.Archive != nil:
		stream.NoteMessage(noteCopied, string(root), m.tombstoneOf(record))
	default:
		stream.NoteMessage(noteUnfinished, string(root), &pb.RootRecord{
			Services: record.Services, Labels: record.Labels, Issuer: record.Issuer, OtherIssuers: record.OtherIssuers,
			CreatedMs: record.CreatedMs, Layouts: record.Layouts, Cut: record.Cut, Loss: record.Loss,
			TtlMs: record.TtlMs, ScopedKeys: record.ScopedKeys,
			EndingsBefore: record.EndingsBefore, Observed: record.Observed,
		})
	}
}

// noteEntries says that the entries follow that many others in the root's manifest.
func noteEntries(stream *archive.Stream, root ident.Root, before int, entries []byte) {
	if stream.Started() {
		var number [binary.MaxVarintLen32]byte
		stream.Note(noteBorn, string(root), binary.AppendUvarint(number[:0], uint64(before)), entries)
	}
}
