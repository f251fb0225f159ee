package authority

import (
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/rootindex"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Roots that became final before version 3 are filed a few at a time, from a while after an election. At version 5
// the leader then goes through all roots once, those in the archive too, files what the index lacks, and
// completes the old tombstones.
const (
	filingPause = 10 * time.Millisecond
	filingAfter = 5 * time.Second
	// rootsPerRefiling leaves most of a leader's reads of the archive to requests.
	rootsPerRefiling = 16
)

// mustFileOlder reports that some roots from before version 3 may not be filed yet.
func (m *machine) mustFileOlder() bool { return !m.history.Complete() && !m.neverHadARoot() }

// startIndex comes before a shard's first root. Only a restored shard has other roots by then.
func (m *machine) startIndex() {
	m.history.SkipOlder()
	if m.version >= topology.FifthVersion && !hasKeys(m.roots) {
		m.history.Refile(&pb.Refile{Progress: &pb.Filing{Done: true}}, m.version)
	}
}

func (m *machine) applyRefile(command *pb.Refile) {
	m.history.Refile(command, m.version)
	for _, r := range command.Roots {
		root := ident.Root(r.Root)
		if t := m.root(root); isOldTombstone(t) {
			t.Issuer, t.Unattended, t.Version = r.Record.Issuer, r.Record.Unattended, uint32(topology.FifthVersion)
			m.save(root, t)
			m.noteRecord(root, t)
		}
	}
}

// keepFiling runs until the index is complete. The disk's reserve does not cover that, so it waits for room.
func (r *leadership) keepFiling() {
	switch {
	case !r.mustFileOlder() && r.history.Refiled().Done:
	case r.leader.LowOnDisk() || r.leader.Suspect():
		r.after(filingAfter, r.keepFiling)
	case r.mustFileOlder():
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_FileOlderRoots{FileOlderRoots: &pb.Empty{}}}
		r.submit(entry, rootindex.RootsPerFiling, filingPause, func(result) { r.after(filingPause, r.keepFiling) })
	default:
		r.readPage(r.roots.Keys("", string(r.history.Refiled().After), rootsPerRefiling), r.refile)
	}
}

// readPage runs a job that lists roots, and calls then once their records are in memory.
func (r *leadership) readPage(keys func() []string, then func([]ident.Root)) {
	var roots []ident.Root
	r.leader.Offload(replica.Background, func() {
		for _, key := range keys() {
			roots = append(roots, ident.Root(key))
		}
	}, func() { r.readAhead(replica.Background, r.fetchRecords(roots...), func() { then(roots) }) })
}

// refile waits for an epoch that cannot be read, unless its loss has been accepted.
func (r *leadership) refile(roots []ident.Root) {
	command := &pb.Refile{Progress: &pb.Filing{Done: len(roots) < rootsPerRefiling}}
	if len(roots) > 0 {
		command.Progress.After = []byte(roots[len(roots)-1])
	} else if r.history.Refiled().After == nil {
		return // The shard's first root will say that none is older.
	}
	finish := archive.Gather(len(roots), func(err error) {
		if err != nil {
			r.after(filingAfter, r.keepFiling)
			return
		}
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_Refile{Refile: command}}
		r.submit(entry, len(command.Roots), filingPause, func(result) { r.after(filingPause, r.keepFiling) })
	})
	take := func(root ident.Root, whole *pb.RootRecord) {
		command.Roots = append(command.Roots, &pb.RefiledRoot{Root: []byte(root), Record: &pb.RootRecord{
			Labels: whole.Labels, Issuer: whole.Issuer, OtherIssuers: whole.OtherIssuers, Unattended: whole.Unattended,
		}})
	}
	for _, root := range roots {
		record := r.root(root)
		if !isTombstone(record) {
			if record.GetFinal() && r.history.Lacks(root, record, r.leader.Version()) {
				take(root, record)
			}
			finish(nil)
			continue
		}
		r.archivist.read(record, func(epoch *pb.ArchivedEpoch, err error) {
			if err == nil {
				take(root, epoch.Record)
			} else if archive.IsGivenUp(err) {
				err = nil
			}
			finish(err)
		})
	}
}
