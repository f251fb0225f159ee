package authority

import (
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// archivedShard is the shardarchive.Shard of a machine.
type archivedShard struct{ m *machine }

func (s archivedShard) Version() topology.Version                   { return s.m.version }
func (s archivedShard) Record(root ident.Root) *pb.RootRecord       { return s.m.root(root) }
func (s archivedShard) Save(root ident.Root, record *pb.RootRecord) { s.m.save(root, record) }
func (s archivedShard) NewestEpoch(name string) uint32              { return s.m.newestEpoch(name) }
func (s archivedShard) NeverHadARoot() bool                         { return s.m.neverHadARoot() }

func (s archivedShard) IsEmpty() bool {
	m := s.m
	// A block that was lifted has left its record, and its events.
	return m.neverHadARoot() && !m.blocks.Any() && len(m.observed.Services) == 0 &&
		(m.version < topology.FifthVersion || m.audit.IsEmpty() && !shardarchive.HasKeys(m.blocks.Table))
}

func (s archivedShard) KeepSurvivors(root ident.Root, record *pb.RootRecord) {
	if mustReadEvidence(record) {
		record.Survivors = s.m.findSurvivors(root, record, s.m.evidenceOf(root))
	}
}

func (archivedShard) BriefSuspensions(record *pb.RootRecord) *pb.SuspensionRecord {
	return briefSuspensions(record)
}

func (s archivedShard) Forget(root ident.Root, record *pb.RootRecord) {
	if record.Loss == nil {
		s.m.feeds.enqueue(record.Partitions, &pb.FeedItem{Final: []byte(root)})
	}
	if s.m.newestEpoch(root.Name()) == 1 {
		s.m.counters.Delete(string(ident.NewRoot(root.Name(), 0)))
	}
}

// archivingLeader is the shardarchive.Leader of a role.
type archivingLeader struct{ r *role }

func (l archivingLeader) After(delay time.Duration, run func()) { l.r.after(delay, run) }

func (l archivingLeader) Submit(entry *pb.ShardEntry, items int, maxDelay time.Duration, applied func()) {
	l.r.submit(entry, items, maxDelay, func(result) { applied() })
}

func (l archivingLeader) Detail(root ident.Root) *pb.RootDetail {
	return l.r.reporter.rootDetail(root, &pb.Inspect{Manifest: true, Evidence: true})
}

func (l archivingLeader) ReadPage(keys func() []string, then func([]ident.Root)) {
	l.r.readPage(l.r, keys, then)
}

// briefRevocation is what a tombstone says of its revoke.
func briefRevocation(root ident.Root, record *pb.RootRecord, state string) *apiv1.Revocation {
	return &apiv1.Revocation{
		Root: root.Name(), Epoch: root.Epoch(), State: state, Forced: record.Forced,
		Acknowledged: state == "acknowledged", Drained: state == revocation.Drained,
		Carriers: record.Carriers, Rebound: record.Survivors.GetRebound(),
		Indeterminate: record.Survivors.GetIndeterminate(), Brief: true,
		Observed: record.Observed, Incomplete: record.Loss != nil, Stop: describeStop(record.Stop),
	}
}

// releaseOfEnded answers the release of a carrier whose birth root has left, or returns nil. Another root's
// revoke may wait for it, so it cannot need the archive. Every root has let the carrier go by then.
func (m *machine) releaseOfEnded(carrier ident.Carrier) *pb.Release {
	birth := m.root(carrier.Birth)
	if !birth.HasLeft() {
		return nil
	}
	return &pb.Release{Carrier: carrier.Key(), Abandoned: holdingOf(birth, carrier.Ordinal).GetAbandoned()}
}
