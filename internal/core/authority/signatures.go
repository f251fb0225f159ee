package authority

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A final certificate is rendered from its evidence on each request. Until its signature is stored, only the
// key that its evidence names can give its bytes. The Authority API sends the signatures of the certificates that it
// serves, and then signs those that nobody has asked for, so no revoke waits for this.

const (
	signingKey = "signing"
	// These bound the work of one request, since revokes wait while it is done.
	unsignedPerPage = 256
	evidencePerScan = 32
)

// signatures is a shard's tables of stored and missing signatures, by root.
type signatures struct {
	revisions *store.Table[*pb.Revisions]
	// unsigned has the id of the key that must sign.
	unsigned *store.Table[[]byte]
	signing  *store.Table[*pb.SigningRecord]
}

func openSignatures(state store.Reader) signatures {
	return signatures{
		revisions: openRecords[pb.Revisions](state, 'G', cachedRecordBytes),
		unsigned:  store.NewBytesTable(state, 'U', cachedSmallBytes).Weighed(func(id []byte) int { return len(id) }),
		signing:   store.NewTable[pb.SigningRecord](state, 'S', 1),
	}
}

func (s *signatures) editSigning() *pb.SigningRecord {
	record := s.signing.Get(signingKey)
	if record == nil {
		record = &pb.SigningRecord{}
	}
	if record.Unsigned == nil {
		record.Unsigned = map[string]uint64{}
	}
	s.signing.Put(signingKey, record)
	return record
}

func (s *signatures) addUnsigned(root ident.Root, keyID string) {
	s.unsigned.Put(string(root), []byte(keyID))
	s.editSigning().Unsigned[keyID]++
}

func (s *signatures) removeUnsigned(root ident.Root) {
	keyID := string(s.unsigned.Get(string(root)))
	if keyID == "" {
		return
	}
	s.unsigned.Delete(string(root))
	counts := s.editSigning().Unsigned
	counts[keyID]--
	if counts[keyID] == 0 {
		delete(counts, keyID)
	}
}

// keysNeeded returns the keys that some final certificate still needs. The list is whole only if known is true.
func (s *signatures) keysNeeded() (ids []string, known bool) {
	record := s.signing.Get(signingKey)
	return slices.Sorted(maps.Keys(record.GetUnsigned())), record.GetScanned()
}

// storeRevisions keeps the first revision that comes for each number, so the bytes of none ever change.
// It returns the roots that its scan found.
func (m *machine) storeRevisions(command *pb.StoreRevisions, timeMs int64) (found []ident.Root) {
	for _, r := range command.Revisions {
		root := ident.Root(r.Root)
		record, stored := m.root(root), m.revisions.Get(string(root)).GetRevisions()
		if !record.GetFinal() || record.HasLeft() || int(r.Number) != len(stored) {
			continue
		}
		if stored = append(slices.Clip(stored), r.Revision); m.version >= topology.FifthVersion {
			stored = revisions.WithLastUnknowns(stored)
		}
		m.revisions.Put(string(root), &pb.Revisions{Revisions: stored})
		m.stream.Push(archive.Soon, root)
		if r.Number == 0 {
			m.removeUnsigned(root)
		} else {
			amended := m.evidenceOf(root)
			amended.Leaves = revisions.AmendedLeaves(amended.Leaves, stored)
			record.Survivors = m.findSurvivors(root, record, amended)
			m.save(root, record)
			m.announce(root, record, r.Number, timeMs)
			m.stream.Owe(root, timeMs)
		}
	}
	if command.Scan {
		return m.scanForUnsigned()
	}
	return nil
}

// scanForUnsigned looks at the next few roots for certificates that version 1 made final, and so did not list.
func (m *machine) scanForUnsigned() (found []ident.Root) {
	signing := m.editSigning()
	if signing.Scanned {
		return nil
	}
	scanned := 0
	m.evidence.Scan(string(signing.ScannedTo), func(root string, e *pb.Evidence) bool {
		if e.Final && m.revisions.Get(root) == nil && m.unsigned.Get(root) == nil {
			m.addUnsigned(ident.Root(root), e.KeyId)
			found = append(found, ident.Root(root))
		}
		signing.ScannedTo = []byte(root)
		scanned++
		return scanned < evidencePerScan
	})
	signing.Scanned = scanned < evidencePerScan
	return found
}

func (r *notary) takeRevisions(request *pb.StoreRevisions, reply replica.Answer[*pb.Empty]) {
	wellFormed := func(v *pb.RootRevision) bool {
		amendments := v.Revision.GetAmendments()
		return len(v.Root) > 0 && ident.RootLen(v.Root) == len(v.Root) &&
			len(v.Revision.GetSignature()) == ed25519.SignatureSize && (v.Number == 0) == (len(amendments) == 0) &&
			all(amendments, func(a *pb.PartitionAmendments) bool { return a.Signed != nil && a.Unknown != nil })
	}
	if !all(request.Revisions, wellFormed) {
		reply(nil, reason.Invalid.Errorf("shard %s got a malformed signature; check the nodes' versions", r.group.Name))
		return
	}
	r.proposeRevisions(&pb.StoreRevisions{Revisions: request.Revisions}, func() { reply(&pb.Empty{}, nil) })
}

func (r *notary) proposeRevisions(command *pb.StoreRevisions, then func()) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_StoreRevisions{StoreRevisions: command}}
	r.submit(entry, len(command.Revisions), adoptionDelay, func(res result) {
		for _, root := range res.unsigned {
			r.watch(root)
		}
		then()
	})
}

// notary has signatures stored, and says which are missing.
type notary struct {
	*loop
	submitter
	unsigned *store.Table[[]byte]
	signing  *store.Table[*pb.SigningRecord]
	// queue has every unsigned certificate, and some that have been signed since. It is loaded
	// at its first use. Scanning the table each time would sort all its recent writes.
	queue  []watched
	loaded bool
}

type watched struct {
	root  ident.Root
	since replica.Instant
}

func (r *notary) watch(root ident.Root) {
	if r.loaded {
		r.queue = append(r.queue, watched{root, r.leader.Now()})
	}
}

func (r *notary) listUnsigned(request *pb.ListUnsigned, reply replica.Answer[*pb.UnsignedPage]) {
	now, missing := r.leader.Now(), time.Duration(request.MissingMs)*time.Millisecond
	if !r.loaded {
		r.loaded = true
		// These are due at once. If each new leader waited, none might lead for long enough.
		r.unsigned.Scan("", func(root string, _ []byte) bool {
			r.queue = append(r.queue, watched{ident.Root(root), now - missing})
			return true
		})
	}
	due := 0
	for due < min(len(r.queue), unsignedPerPage) && r.queue[due].since+missing <= now {
		due++
	}
	page, taken := &pb.UnsignedPage{More: due == unsignedPerPage}, r.queue[:due]
	r.queue = r.queue[due:]
	for _, item := range taken {
		if keyID := r.unsigned.Get(string(item.root)); keyID != nil {
			page.Certificates = append(page.Certificates, &pb.Unsigned{Root: []byte(item.root), KeyId: string(keyID)})
			r.watch(item.root)
		}
	}
	// The disk's reserve does not cover the signatures of a long history.
	if page.More || r.signing.Get(signingKey).GetScanned() || r.leader.LowOnDisk() {
		reply(page, nil)
		return
	}
	page.More = true
	r.proposeRevisions(&pb.StoreRevisions{Scan: true}, func() { reply(page, nil) })
}
