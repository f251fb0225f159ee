package shardarchive

import (
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/rootindex"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Roots that became final before version 3 are filed a few at a time, from a while after an election. At version 5
// the leader then goes through all roots once, those in the archive too, files what the index lacks, and
// completes the old tombstones.
const (
	// FilingPause is the time between two steps.
	FilingPause = 10 * time.Millisecond
	filingAfter = 5 * time.Second
	// RootsPerRefiling leaves most of a leader's reads of the archive to requests.
	RootsPerRefiling = 16
)

// mustFileOlder reports that some roots from before version 3 may not be filed yet.
func (m *Mover) mustFileOlder() bool { return !m.History.Complete() && !m.shard.NeverHadARoot() }

// StartIndex comes before a shard's first root. Only a restored shard has other roots by then.
func (m *Mover) StartIndex() {
	m.History.SkipOlder()
	if m.shard.Version() >= topology.FifthVersion && !HasKeys(m.Roots) {
		m.History.Refile(&pb.Refile{Progress: &pb.Filing{Done: true}}, m.shard.Version())
	}
}

// Refile applies a step of the pass through all roots.
func (m *Mover) Refile(command *pb.Refile) {
	m.History.Refile(command, m.shard.Version())
	for _, r := range command.Roots {
		root := ident.Root(r.Root)
		if t := m.shard.Record(root); isOldTombstone(t) {
			t.Issuer, t.Unattended, t.Version = r.Record.Issuer, r.Record.Unattended, uint32(topology.FifthVersion)
			m.shard.Save(root, t)
			m.NoteRecord(root, t)
		}
	}
}

// keepFiling runs until the index is complete. The disk's reserve does not cover that, so it waits for room.
func (a *Archivist) keepFiling() {
	switch {
	case !a.mover.mustFileOlder() && a.mover.History.Refiled().Done:
	case a.leader.LowOnDisk() || a.leader.Suspect():
		a.role.After(filingAfter, a.keepFiling)
	case a.mover.mustFileOlder():
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_FileOlderRoots{FileOlderRoots: &pb.Empty{}}}
		a.role.Submit(entry, rootindex.RootsPerFiling, FilingPause, func() { a.role.After(FilingPause, a.keepFiling) })
	default:
		a.role.ReadPage(a.mover.Roots.Keys("", string(a.mover.History.Refiled().After), RootsPerRefiling), a.refile)
	}
}

// refile waits for an epoch that cannot be read, unless its loss has been accepted.
func (a *Archivist) refile(roots []ident.Root) {
	command := &pb.Refile{Progress: &pb.Filing{Done: len(roots) < RootsPerRefiling}}
	if len(roots) > 0 {
		command.Progress.After = []byte(roots[len(roots)-1])
	} else if a.mover.History.Refiled().After == nil {
		return // The shard's first root will say that none is older.
	}
	finish := archive.Gather(len(roots), func(err error) {
		if err != nil {
			a.role.After(filingAfter, a.keepFiling)
			return
		}
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_Refile{Refile: command}}
		a.role.Submit(entry, len(command.Roots), FilingPause, func() { a.role.After(FilingPause, a.keepFiling) })
	})
	take := func(root ident.Root, whole *pb.RootRecord) {
		command.Roots = append(command.Roots, &pb.RefiledRoot{Root: []byte(root), Record: &pb.RootRecord{
			Labels: whole.Labels, Issuer: whole.Issuer, OtherIssuers: whole.OtherIssuers, Unattended: whole.Unattended,
		}})
	}
	for _, root := range roots {
		record := a.mover.shard.Record(root)
		if !record.IsTombstone() {
			if record.GetFinal() && a.mover.History.Lacks(root, record, a.leader.Version()) {
				take(root, record)
			}
			finish(nil)
			continue
		}
		a.read(record, func(epoch *pb.ArchivedEpoch, err error) {
			if err == nil {
				take(root, epoch.Record)
			} else if archive.IsGivenUp(err) {
				err = nil
			}
			finish(err)
		})
	}
}
