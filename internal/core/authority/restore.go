package authority

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/blocks"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/core/outbox"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// lostPerCheckpoint bounds the manifests that a restore has in memory twice.
const lostPerCheckpoint = 4096

// unfinished is what the notes say of an epoch whose certificate is not in the archive.
type unfinished struct {
	record   *pb.RootRecord
	manifest []byte
	carriers uint64
}

// notedStop is a stop whose record and manifest are in the notes.
type notedStop struct {
	id ident.Root
	*unfinished
}

// restoredStops lets the stops under a lost root go on answering for their carriers. Of the shared carriers that
// were born there, only a named one's other roots are known, and the root's own note has those that were named later.
// For the rest, only the root's forced revoke is safe.
func restoredStops(root ident.Root, stops []notedStop) (refs []*pb.StopRef) {
	for _, stop := range stops {
		if of := stop.record.Stop; of.Others != nil {
			refs = append(refs, &pb.StopRef{Id: []byte(stop.id), Carriers: pb.SetOf(of.Named()), Others: of.Others})
		}
		var members []ident.Carrier
		for _, ordinal := range stop.record.Stop.Ordinals {
			members = append(members, ident.Carrier{Birth: root, Ordinal: ordinal})
		}
		for _, a := range stop.record.Adopted {
			if carrier := ident.CarrierFromKey(a.Carrier); carrier.Birth != root {
				members = append(members, carrier)
			}
		}
		refs = append(refs, &pb.StopRef{Id: []byte(stop.id), Carriers: pb.SetOf(members...)})
	}
	return refs
}

// past gathers a shard's notes.
type past struct {
	archive.Seeder
	unfinished map[ident.Root]*unfinished
	// newest has the root ids with more than one epoch, and forced the tombstones whose revoke was forced.
	newest map[string]uint32
	forced map[ident.Root]bool
	// stops has each root's stops, oldest first, as far as the notes have their manifests.
	stops map[ident.Root][]notedStop
	// observed goes only into the certificates, since the new generation begins with no service in observe mode.
	observed observedMarks
}

// Restore fills the empty store of a new generation's shard. Every epoch has ended in it. One whose certificate
// is in the archive is a tombstone. Any other is forced, and the key will sign its incomplete certificate.
func Restore(db store.DB, layout *topology.Map, group *topology.Group, from *archive.Past, keyID string) error {
	p := &past{
		Seeder: archive.Seeder{DB: db}, unfinished: map[ident.Root]*unfinished{},
		newest: map[string]uint32{}, forced: map[ident.Root]bool{}, stops: map[ident.Root][]notedStop{},
		observed: observedMarks{ObservedMarks: &pb.ObservedMarks{}},
	}
	if err := from.EachNote(p.take); err != nil {
		return err
	}
	if err := p.Flush(); err != nil {
		return err
	}
	m := openMachine(Config{SigningKeyID: keyID}, group, db)
	m.version = topology.ThirdVersion
	for _, service := range layout.Proto.Services {
		m.routes.Put(service.Name, routeOf(layout, service.Name))
	}
	if err := from.EachLaterNote(m.takeLaterBlock); err != nil {
		return err
	}
	m.outbox.Inherit(from.Webhooks)
	for name, epoch := range p.newest {
		m.counters.Put(string(ident.NewRoot(name, 0)), &pb.Counter{Value: uint64(epoch)})
	}
	for root := range p.forced {
		m.unacknowledged.add(root)
	}
	for i, root := range slices.Sorted(maps.Keys(p.unfinished)) {
		u := p.unfinished[root]
		if u.record.Loss == nil {
			u.record.Observed = p.observed.during(u.record)
		}
		if layout.ClusterVersion() >= topology.SeventhVersion && u.record.Loss == nil {
			u.record.KeptStops = append(u.record.KeptStops, restoredStops(root, p.stops[root])...)
		}
		m.lose(root, u, from, layout.ClusterVersion())
		delete(p.unfinished, root)
		if (i+1)%lostPerCheckpoint == 0 {
			if err := archive.Save(db, m.Checkpoint()); err != nil {
				return err
			}
			m.trim()
		}
	}
	m.note(from.RestoredMs, restoreActor, "restore", group.Name, fmt.Sprintf("from cluster %s, known until %s",
		from.Loss.Cluster, formatTime(from.Loss.KnownUntilMs)))
	m.stream.Start(layout.Proto.Generation, false)
	return archive.Save(db, m.Checkpoint())
}

const restoreActor = revocation.ByRestore

var errMalformedNote = errors.New("a note of a root is malformed")

// takeLaterBlock keeps a block that reached the archive only in another shard's stream. Without it, ListBlocks
// would show a block that this shard does not enforce.
func (m *machine) takeLaterBlock(note archive.Note) error {
	if note.Kind != blocks.Prefix {
		return nil
	}
	block := &pb.BlockRecord{}
	if proto.Unmarshal(note.Value, block) != nil || len(block.Labels) == 0 {
		return errors.New("a note of a block is malformed")
	}
	m.blocks.Keep(block)
	return nil
}

func (p *past) take(note archive.Note) error {
	if note.Kind == marksPrefix {
		return proto.Unmarshal(note.Value, p.observed.ObservedMarks)
	}
	if note.Kind < 'A' || note.Kind > 'Z' || note.Kind == signalsPrefix || outbox.Owns(note) {
		return p.Write(note)
	}
	if !archive.IsRoot(note.Key) {
		return errMalformedNote
	}
	root := ident.Root(note.Key)
	if root.Epoch() > 1 {
		p.newest[root.Name()] = max(p.newest[root.Name()], root.Epoch())
	}
	u, record := p.unfinished[root], &pb.RootRecord{}
	switch note.Kind {
	case shardarchive.NoteCopied:
		delete(p.unfinished, root)
		delete(p.stops, root)
		if err := proto.Unmarshal(note.Value, record); err != nil {
			return err
		}
		if record.Forced {
			p.forced[root] = true
		}
		return p.Write(archive.Note{Kind: shardarchive.RootsPrefix, Key: note.Key, Value: note.Value})
	case shardarchive.NoteUnfinished:
		err := proto.Unmarshal(note.Value, record)
		if u == nil {
			u = &unfinished{}
			if stop := record.Stop; stop != nil && !stop.IsSeal() && !stop.Partial {
				p.stops[ident.Root(stop.Root)] = append(p.stops[ident.Root(stop.Root)], notedStop{root, u})
			}
		}
		u.dropSealed(root, record.Sealed)
		record.Adopted, u.record, p.unfinished[root] = u.record.GetAdopted(), record, u
		return err
	case shardarchive.NoteBorn:
		return u.addBorn(note.Value)
	case shardarchive.NoteAdopted:
		return u.addAdopted(note.Value)
	}
	return fmt.Errorf("a note has the kind %q, which is newer than this program", note.Kind)
}

// addBorn passes over entries that follow some which it lacks, as it does those of a root that it
// does not know. They are from before the sweep that notes the whole manifest.
func (u *unfinished) addBorn(value []byte) error {
	ordinal, size := binary.Uvarint(value)
	if size <= 0 {
		return errMalformedNote
	}
	for data := value[size:]; u != nil && ordinal <= u.carriers && len(data) > 0; ordinal++ {
		var e manifest.Entry
		e, data = manifest.NextEntry(data)
		if ordinal == u.carriers {
			u.manifest, u.carriers = append(u.manifest, e.Encoded...), u.carriers+1
		}
	}
	return nil
}

// dropSealed keeps the manifest in step with a record that is about to replace the one before it.
func (u *unfinished) dropSealed(root ident.Root, sealed *pb.Sealed) {
	if sealed.Len() == u.record.GetSealed().Len() {
		return
	}
	before := manifest.Numbered(u.manifest, u.record.GetSealed())
	u.manifest, u.carriers = nil, 0
	for ordinal, e := range before {
		if !sealed.Has(ident.Carrier{Birth: root, Ordinal: ordinal}) {
			u.manifest, u.carriers = append(u.manifest, e.Encoded...), u.carriers+1
		}
	}
}

func (u *unfinished) addAdopted(value []byte) error {
	adoption := &pb.Adoption{}
	if err := proto.Unmarshal(value, adoption); err != nil || u == nil {
		return err
	}
	if at, listed := findAdoption(u.record, adoption.Carrier); !listed {
		u.record.Adopted = slices.Insert(u.record.Adopted, at, adoption)
	}
	return nil
}

// lose ends an epoch without evidence, and files it as a cluster of that version would.
func (m *machine) lose(root ident.Root, u *unfinished, from *archive.Past, version topology.Version) {
	record, cut := u.record, u.record.Cut
	m.manifests.Create(root)
	f := m.manifests.Get(root, record)
	if record.Sealed != nil {
		m.manifests.Drop(root, record, m.sealedNames)
	}
	for data := u.manifest; len(data) > 0; {
		var e manifest.Entry
		e, data = manifest.NextEntry(data)
		m.manifests.Add(root, f, e)
	}
	record.Cut = nil
	record.Carriers = uint32(f.Len() + len(record.Adopted))
	// The map of an archive without restore points may lack a service that was added in the last moments.
	if m.hasRoutes(record.Services) {
		_, record.Partitions = m.extent(root, record)
	}
	record.Cut = cmp.Or(cut,
		&pb.CutRecord{Actor: restoreActor, Reason: "its cluster was lost", TimeMs: from.RestoredMs})
	record.Cut.Packed, record.Loss = true, cmp.Or(record.Loss, from.Loss)
	record.Final, record.Forced, record.HasEvidence, record.Version = true, true, true, uint32(m.version)
	record.Survivors = &pb.Survivors{Indeterminate: record.Carriers}
	for e := range entriesOf(root, record, u.manifest) {
		if len(record.Survivors.First) == namedSurvivors {
			break
		}
		record.Survivors.First = append(record.Survivors.First, &apiv1.Survivor{
			Carrier: e.Carrier.String(), Name: string(codec.BytesOf(e.Name)),
			Bucket: string(certificate.Indeterminate), Why: certificate.WhyIncomplete,
		})
	}
	record.Unattended = revocation.IsUnattended(record.Cut.Actor) ||
		version >= topology.SeventhVersion && record.Cut.Actor == restoreActor
	m.save(root, record)
	m.evidence.Put(string(root), &pb.Evidence{
		Final: true, Forced: true, TimeMs: from.RestoredMs, KeyId: m.config.SigningKeyID,
		CertificateFormat: certificateFormatAt(version),
	})
	m.announce(root, record, 0, from.RestoredMs)
	m.addUnsigned(root, m.config.SigningKeyID)
	m.unacknowledged.add(root)
	m.history.File(root, record, version)
	m.manifests.Retire(root)
}

// incomplete is what the certificate of a lost epoch says of the loss. It is nil for any other.
func incomplete(loss *pb.Loss) *certificate.Incomplete {
	if loss == nil {
		return nil
	}
	return &certificate.Incomplete{Cluster: loss.Cluster, KnownUntil: formatTime(loss.KnownUntilMs)}
}

// CopyOf returns where a note says that an epoch is in the archive, or nil if it is another note.
func CopyOf(note archive.Note) (*pb.Location, error) {
	if note.Kind != shardarchive.NoteCopied {
		return nil, nil
	}
	record := &pb.RootRecord{}
	if proto.Unmarshal(note.Value, record) != nil || record.Archive == nil || !archive.IsRoot(note.Key) {
		return nil, errMalformedNote
	}
	return record.Archive, nil
}
