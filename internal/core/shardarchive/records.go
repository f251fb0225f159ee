package shardarchive

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The kinds of note besides those of mirrored tables. The key of each is a root.
const (
	// NoteUnfinished has a RootRecord, NoteBorn an ordinal and the entries from it on, and NoteAdopted an Adoption.
	NoteUnfinished = 'U'
	NoteBorn       = 'B'
	NoteAdopted    = 'A'
	// NoteCopied has a tombstone.
	NoteCopied = 'C'
)

// The prefixes of a shard's tables that the archive reads from the store.
const (
	RootsPrefix    = 'r'
	EvidencePrefix = 'e'
)

// isOldTombstone reports that a version before the fifth made it, which left out the creator and Unattended.
func isOldTombstone(record *pb.RootRecord) bool {
	return record.IsTombstone() && record.Version < uint32(topology.FifthVersion)
}

// CheckHere refuses to go by a tombstone, and asks the leader to recall the epoch.
func (m *Mover) CheckHere(root ident.Root, record *pb.RootRecord) error {
	if !record.IsTombstone() {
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
func (m *Mover) tombstoneOf(record *pb.RootRecord) *pb.RootRecord {
	t := &pb.RootRecord{
		Cut: &pb.CutRecord{}, Final: true, Forced: record.Forced, Carriers: record.Carriers,
		Archive: record.Archive, Residence: pb.Residence_RESIDENCE_ARCHIVED,
		Observed: record.Observed, Loss: record.Loss, LaterRebinds: record.LaterRebinds,
	}
	if m.shard.Version() >= topology.FifthVersion {
		t.Issuer, t.Unattended, t.Version = record.Issuer, record.Unattended, uint32(topology.FifthVersion)
	}
	if m.shard.Version() >= topology.SixthVersion {
		t.Suspension = m.shard.BriefSuspensions(record)
	}
	if m.shard.Version() >= topology.SeventhVersion {
		t.KeptStops, t.LateStops = stopsOfAdopted(record), record.LateStops
		t.RevokeLogged = record.RevokeLogged ||
			record.Loss != nil && !record.Unattended && record.Cut.GetActor() != revocation.ByRestore
	}
	if s := record.Stop; s != nil {
		t.Stop = &pb.StopRecord{Root: s.Root, Carrier: s.Carrier, Name: s.Name, Part: s.Part}
	}
	if s := record.Survivors; s.GetRebound()+s.GetIndeterminate() > 0 {
		t.Survivors = &pb.Survivors{Rebound: s.Rebound, Indeterminate: s.Indeterminate}
	}
	for _, h := range record.Holdings {
		// Only a restore makes a tombstone of an epoch that is held, and it ends the holders without their evidence.
		if h.Abandoned || m.shard.Version() >= topology.FifthVersion && len(h.Holders) > 0 {
			t.Holdings = append(t.Holdings, &pb.Holding{Ordinal: h.Ordinal, Abandoned: true})
		}
	}
	return t
}

// stopsOfAdopted returns the stop that answers for each carrier that was rebound to the epoch. With those, a
// tombstone gives the same answer as the whole record, and a stop under a live birth root never needs the archive.
func stopsOfAdopted(record *pb.RootRecord) (kept []*pb.StopRef) {
	if record.IsTombstone() || len(record.Stops)+len(record.KeptStops) == 0 {
		return record.KeptStops
	}
	unanswered := map[ident.Carrier]bool{}
	for _, a := range record.Adopted {
		unanswered[ident.CarrierFromKey(a.Carrier)] = true
	}
	for _, stop := range slices.Concat(record.Stops, record.KeptStops) {
		var answered []ident.Carrier
		for c := range stop.Carriers.All() {
			if unanswered[c] && !stop.Partial {
				answered, unanswered[c] = append(answered, c), false
			}
		}
		if len(answered) > 0 {
			kept = append(kept, &pb.StopRef{Id: stop.Id, Carriers: pb.SetOf(answered...)})
		}
	}
	return kept
}

// laterRebinds returns the roots that the archive's copy may lack, since a carrier that another root holds can be
// rebound again after its birth root was copied. A carrier that is still held has its mark in the tombstone instead.
func laterRebinds(root ident.Root, record *pb.RootRecord) (rebinds []*pb.Subset) {
	rebound := map[string][]ident.Carrier{}
	for _, h := range record.Holdings {
		if h.Grants < 2 || len(h.Holders) > 0 {
			continue
		}
		for _, to := range h.ReboundTo {
			rebound[string(to)] = append(rebound[string(to)], ident.Carrier{Birth: root, Ordinal: h.Ordinal})
		}
	}
	for _, to := range slices.Sorted(maps.Keys(rebound)) {
		rebinds = append(rebinds, &pb.Subset{Root: []byte(to), Carriers: pb.SetOf(rebound[to]...)})
	}
	return rebinds
}

// NoteRecord says what a restore needs of a record, but for its adoptions.
func (m *Mover) NoteRecord(root ident.Root, record *pb.RootRecord) {
	switch stream := m.Stream; {
	case !stream.Started():
	case record.Archive != nil:
		note := m.tombstoneOf(record)
		if !record.HasLeft() && m.shard.Version() >= topology.SeventhVersion {
			note.LaterRebinds = laterRebinds(root, record)
		}
		stream.NoteMessage(NoteCopied, string(root), note)
	default:
		note := &pb.RootRecord{
			Services: record.Services, Labels: record.Labels, Issuer: record.Issuer, OtherIssuers: record.OtherIssuers,
			CreatedMs: record.CreatedMs, Layouts: record.Layouts, Cut: record.Cut, Loss: record.Loss,
			TtlMs: record.TtlMs, ScopedKeys: record.ScopedKeys,
			EndingsBefore: record.EndingsBefore, Observed: record.Observed, Stop: record.Stop,
			Sealed: record.Sealed, LastSeal: record.LastSeal, KeptStops: record.KeptStops,
		}
		// Later certificates name a seal by its manifest's digest, which covers how its carriers have ended.
		if record.Stop.IsSeal() && m.shard.Version() >= topology.SeventhVersion {
			note.Finished, note.Stopped = record.Finished, record.Stopped
		}
		stream.NoteMessage(NoteUnfinished, string(root), note)
	}
}

// NoteEntries says that the entries follow that many others in the root's manifest.
func (m *Mover) NoteEntries(root ident.Root, before int, entries []byte) {
	if m.Stream.Started() {
		var number [binary.MaxVarintLen32]byte
		m.Stream.Note(NoteBorn, string(root), binary.AppendUvarint(number[:0], uint64(before)), entries)
	}
}

// NoteAdoption says that the root has adopted a carrier.
func (m *Mover) NoteAdoption(root ident.Root, a *pb.Adoption) {
	m.Stream.NoteMessage(NoteAdopted, string(root), a)
}
