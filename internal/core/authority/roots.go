package authority

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func (m *machine) newestEpoch(name string) uint32 {
	newest := uint32(m.counters.Get(string(ident.NewRoot(name, 0))).GetValue())
	if newest == 0 && m.root(ident.NewRoot(name, 1)) != nil {
		return 1 // An only epoch loses its counter when it is archived.
	}
	return newest
}

func (m *machine) neverHadARoot() bool { return m.counters.Get(liveRootsKey) == nil }

func (m *machine) countLive(change int) {
	m.counters.Put(liveRootsKey, &pb.Counter{Value: m.counters.Get(liveRootsKey).GetValue() + uint64(change)})
}

// resolve finds an epoch, or the newest for epoch 0.
func (m *machine) resolve(ref *apiv1.RootEpoch) (ident.Root, *pb.RootRecord, error) {
	epoch := ref.GetEpoch()
	if epoch == 0 {
		epoch = m.newestEpoch(ref.GetRoot())
	}
	root := ident.NewRoot(ref.GetRoot(), epoch)
	if record := m.peek(root); record != nil {
		return root, record, nil
	}
	return "", nil, m.unknown(root)
}

func (m *machine) unknown(root ident.Root) error {
	if newest := m.newestEpoch(root.Name()); newest != 0 {
		return reason.NotFound.Errorf("root %q has no epoch %d; its newest is %d", root.Name(), root.Epoch(), newest)
	}
	return reason.NotFound.Errorf("there is no root %q; check the spelling", root.Name())
}

// planAuthorize returns the epoch or a refusal, and reports whether the request changes anything.
// A call names one epoch, however late it comes, so a retry can never revive a root.
func (m *machine) planAuthorize(a *pb.Authorize) (_ result, writes bool) {
	root := ident.NewRoot(a.Root, a.AfterEpoch+1)
	existing := m.root(root)
	var err error
	switch {
	case existing != nil:
		err = m.checkRepeat(a, root, existing)
	case a.AfterEpoch > 0:
		err = m.checkPrevious(a)
	default:
		err = m.blocks.Check(a.Root, a.Labels, m.version)
	}
	if err != nil {
		return result{refusal: err}, false
	}
	granted := result{epoch: &apiv1.RootEpoch{Root: a.Root, Epoch: root.Epoch()}}
	return granted, existing == nil || m.isNewIssuer(a, existing)
}

func (m *machine) checkRepeat(a *pb.Authorize, root ident.Root, existing *pb.RootRecord) error {
	if err := m.mayUse(a, root, existing); err != nil {
		return err
	}
	if existing.Cut != nil {
		return reason.Revoked.Errorf(
			"epoch %d of root %q is revoked; its newest epoch is %d, and Reauthorize starts the next",
			root.Epoch(), a.Root, m.newestEpoch(a.Root))
	}
	if !selector.MatchesAt(m.version, existing.Labels, a.CallersLabels) {
		return reason.Forbidden.Errorf("epoch %d of root %q is live, and lacks this identity's labels %s; "+
			"revoke it, and start the next", root.Epoch(), a.Root, selector.Spell(a.CallersLabels))
	}
	// A request with no labels of its own has only its identity's, if any.
	sameLabels := maps.Equal(a.Labels, a.CallersLabels) || maps.Equal(a.Labels, existing.Labels)
	if a.AfterEpoch == 0 && (!slices.Equal(a.Services, existing.Services) || !sameLabels) {
		return reason.KeyReused.Errorf("root %q exists with other services or labels; choose a new id", a.Root)
	}
	if a.TtlMs != 0 && a.TtlMs != existing.TtlMs {
		return reason.KeyReused.Errorf("root %q exists with another ttlMs, or none; choose a new id", a.Root)
	}
	return nil
}

func (m *machine) checkPrevious(a *pb.Authorize) error {
	before := ident.NewRoot(a.Root, a.AfterEpoch)
	previous := m.root(before)
	if previous == nil {
		return m.unknown(before)
	}
	if err := m.mayUse(a, before, previous); err != nil {
		return err
	}
	if previous.Stop != nil {
		return errIsStop(before)
	}
	if previous.Cut == nil {
		return reason.Invalid.Errorf("epoch %d of root %q is live; revoke it first", a.AfterEpoch, a.Root)
	}
	labels := relabelled(previous.Labels, a.CallersLabels, m.version)
	return cmp.Or(
		m.blocks.Check(a.Root, previous.Labels, m.version),
		m.blocks.Check(a.Root, labels, m.version),
		limits.Count("labels", len(labels), max(limits.LabelsPerRoot, len(previous.Labels))),
	)
}

// relabelled returns a new epoch's labels: the former epoch's, with those that its caller's identity fixes.
func relabelled(former, fixed map[string]string, version topology.Version) map[string]string {
	if len(fixed) == 0 {
		return former
	}
	labels, isFixed := maps.Clone(fixed), map[string]bool{}
	for name := range fixed {
		isFixed[selector.CanonicalNameAt(version, name)] = true
	}
	for name, value := range former {
		if !isFixed[selector.CanonicalNameAt(version, name)] {
			labels[name] = value
		}
	}
	return labels
}

// authorize starts the epoch after AfterEpoch, or records another key that gets its token.
func (m *machine) authorize(a *pb.Authorize, timeMs int64) result {
	granted, writes := m.planAuthorize(a)
	if !writes {
		return granted
	}
	root := ident.NewRoot(a.Root, a.AfterEpoch+1)
	if existing := m.root(root); existing != nil {
		m.addIssuer(a, root, existing, timeMs, "got its token")
		return granted
	}
	record := &pb.RootRecord{Services: a.Services, Labels: a.Labels, Issuer: a.Actor, CreatedMs: timeMs}
	record.Layouts, record.TtlMs = a.Layouts, a.TtlMs
	record.ScopedKeys = m.version >= topology.ThirdVersion
	record.EndingsBefore = m.observed.Endings
	action := "create-root"
	if a.AfterEpoch > 0 {
		previous := m.root(ident.NewRoot(a.Root, a.AfterEpoch))
		record.Services, action = previous.Services, "reauthorize"
		record.Labels = relabelled(previous.Labels, a.CallersLabels, m.version)
		record.Layouts = previous.Layouts
		record.TtlMs = previous.TtlMs
		record.ScopedKeys = previous.ScopedKeys
		_, _ = m.creatorOf(root) // This recalls a tombstone that lacks the key, before a renewal needs it.
	}
	// Version 3 proposed such an entry for a root whose service a restore had lost.
	if !m.hasRoutes(record.Services) {
		return result{refusal: reason.Unavailable.Errorf(
			"shard %s has not heard of every service of the root %q; try again", m.group.Name, a.Root)}
	}
	if m.version > topology.FirstVersion {
		record.Version = uint32(m.version)
	}
	record.Services = m.shareServices(record.Services)
	if m.version >= topology.ThirdVersion && m.neverHadARoot() {
		m.mover.StartIndex()
	}
	m.manifests.Create(root)
	m.save(root, record)
	m.mover.NoteRecord(root, record)
	m.reserveRoot(root, record, +1)
	m.counters.Put(string(ident.NewRoot(a.Root, 0)), &pb.Counter{Value: uint64(root.Epoch())})
	m.unacknowledged.add(root)
	m.unacknowledged.file(root, record)
	m.countLive(+1)
	if record.TtlMs != 0 {
		m.setExpiry(root, a.ClockMs, record.TtlMs)
	}
	m.note(timeMs, a.Actor, action, root.String(), strings.Join(record.Services, ","))
	granted.began = true
	return granted
}

// planCut reports whether any of the epochs is live, or lacks a key's reason.
// It refuses them all if one is unknown.
func (m *machine) planCut(c *pb.Cut) (_ result, writes bool) {
	if err := m.unknownAmong(c.Roots); err != nil {
		return result{refusal: err}, false
	}
	return result{}, slices.ContainsFunc(c.Roots, func(key []byte) bool {
		record := m.peek(viewRoot(key))
		return record.Cut == nil || m.isUnattended(record)
	})
}

func (m *machine) unknownAmong(roots [][]byte) error {
	for _, key := range roots {
		if m.peek(viewRoot(key)) == nil {
			return m.unknown(ident.Root(key))
		}
	}
	return nil
}

// cut retires the epochs, and returns those that were live.
func (m *machine) cut(c *pb.Cut, entry replica.Entry, timeMs int64) result {
	if planned, writes := m.planCut(c); !writes {
		return planned
	}
	var fresh []ident.Root
	for _, key := range c.Roots {
		root := ident.Root(key)
		record := m.root(root)
		if record.Cut != nil {
			m.noteLateRevoke(root, record, c, timeMs)
			continue
		}
		m.expiries.remove(root)
		m.countLive(-1)
		m.retire(root, record, nil, c, entry, timeMs)
		fresh = append(fresh, root)
	}
	return result{cut: fresh}
}

// retire cuts a root or a stop: it freezes the manifest, and fences its carriers. Only is nil for a root.
func (m *machine) retire(
	root ident.Root, record *pb.RootRecord, only *pb.Subset, c *pb.Cut, entry replica.Entry, timeMs int64,
) {
	digest := m.manifestDigest(root, record)
	record.Carriers, record.Partitions = m.extent(root, record)
	record.Cut = &pb.CutRecord{
		Actor:          c.Actor,
		Reason:         c.Reason,
		TimeMs:         timeMs,
		Index:          entry.Index,
		Term:           entry.Term,
		ManifestDigest: digest[:],
		Packed:         m.version > topology.FirstVersion,
	}
	m.save(root, record)
	m.mover.NoteRecord(root, record)
	m.pending.add(root)
	fence := &pb.Fence{Root: codec.BytesOf(string(root)), ManifestDigest: digest[:]}
	m.feeds.enqueue(record.Partitions, &pb.FeedItem{Fence: fence, Only: only})
	if !record.Stop.IsSeal() { // A seal is routine, and no incident.
		m.note(timeMs, c.Actor, "revoke", root.String(), c.Reason)
	}
}

// manifestDigest is what the fences and leaves of a cut name.
func (m *machine) manifestDigest(root ident.Root, record *pb.RootRecord) [32]byte {
	return sealsOf(record.LastSeal, record.Sealed, record.Services).Bind(m.listedDigest(root, record))
}

// listedDigest covers the carriers that are not sealed, and how they have ended.
func (m *machine) listedDigest(root ident.Root, record *pb.RootRecord) [32]byte {
	if record.Stop == nil && record.Finished == nil && record.Stopped == nil {
		return m.rootDigest(root, record)
	}
	listed := certified(entriesOf(root, record, m.manifests.Get(root, record).Data()))
	endings := endingsOf(listed, record.Finished, record.Stopped)
	if record.Stop == nil {
		return endings.Bind(m.rootDigest(root, record))
	}
	behind, named := viewRoot(record.Stop.Root), record.Stop.Named()
	digest := certificate.StopManifestDigest(root, behind, named, listed)
	return endings.Bind(manifestLayouts(behind, record.Layouts, record.Adopted).Bind(digest))
}

func (m *machine) rootDigest(root ident.Root, record *pb.RootRecord) [32]byte {
	born, shared := m.manifests.Get(root, record).CertifiedData(), sharedOrdinals(record)
	if m.version == topology.FirstVersion {
		return certificate.ManifestDigest(root, entries(root, record.Services, born, nil, shared, record.Adopted))
	}
	adopted := certified(entries(root, nil, nil, nil, nil, record.Adopted))
	packed := certificate.PackedManifest{
		Root: root, Services: record.Services, Born: born, Shared: shared, Adopted: adopted,
	}
	return manifestLayouts(root, record.Layouts, record.Adopted).Bind(packed.Digest())
}

// extent returns the size of a root's manifest, and the partitions that it reaches, ascending.
func (m *machine) extent(root ident.Root, record *pb.RootRecord) (carriers uint32, partitions []uint32) {
	if record.Cut != nil {
		return record.Carriers, record.Partitions
	}
	born := m.manifests.Get(root, record)
	home := rootBehind(root, record.Stop).Slot()
	partitions = m.partitions(born.Reach().Names(nil, record.Services), home, record.Layouts)
	partitions = append(partitions, m.adoptedReach(root, record)...)
	slices.Sort(partitions)
	return uint32(born.Len() + len(record.Adopted)), slices.Clone(slices.Compact(partitions))
}

// pin stores the set of epochs that a request id means, unless it has one.
func (m *machine) pin(p *pb.Pin) result {
	stored := m.pins.Get(p.RequestId)
	switch {
	case stored != nil && !p.Repeats(stored):
		return result{refusal: reason.KeyReused.Errorf(
			"the request id %q was used for other roots, or by another key; choose a new one",
			strings.Split(p.RequestId, "\n")[0])}
	case stored != nil:
		return result{pin: stored}
	case len(p.Roots) > 0:
		m.pins.Put(p.RequestId, p)
	}
	return result{pin: p}
}
