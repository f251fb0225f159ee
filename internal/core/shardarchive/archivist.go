package shardarchive

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// The leader reads copiesPerStep epochs from its store, and then leaves copyPause to all else.
	copiesPerStep = 4
	copyPause     = 500 * time.Microsecond
	// archiveDelay is how long the archive's commands wait for an entry that is made anyway.
	archiveDelay = 20 * time.Millisecond
	// An epoch stays if its children under other roots take more than maxChildrenBytes. A recall reads them at once.
	maxChildrenBytes = 256 << 20
)

// Leader is what an Archivist needs of the rest of a shard's leader.
type Leader interface {
	// After runs a function after a delay, unless the leadership has ended.
	After(delay time.Duration, run func())
	// Submit commits a command about that many items, in an entry that it may wait maxDelay for.
	Submit(entry *pb.ShardEntry, items int, maxDelay time.Duration, applied func())
	// Detail describes an epoch, with its manifest and its evidence.
	Detail(root ident.Root) *pb.RootDetail
	// ReadPage runs a job that lists roots, and calls then once their records are in memory.
	ReadPage(keys func() []string, then func([]ident.Root))
}

// Archivist copies final epochs to the archive, and answers from there.
type Archivist struct {
	*archive.Worker
	mover  *Mover
	config *archive.Config
	leader replica.Leader
	role   Leader
	// recalls has what waits for each epoch that is being recalled.
	recalls map[ident.Root][]func()
	// needed counts the waiting requests that need each epoch. One may be back long before the others.
	needed map[ident.Root]int
	// asked has the epochs in the copy that is under way whose partitions have been asked for amendments.
	asked map[ident.Root]bool
	// unrevised has a few of the epochs whose copy waits for a revision, until they are named to the node.
	unrevised []ident.Root
}

// Lead returns a new leader's Archivist. The config is nil in a cluster with no archive.
func (m *Mover) Lead(config *archive.Config, group *topology.Group, leader replica.Leader, role Leader) *Archivist {
	a := &Archivist{
		mover: m, config: config, leader: leader, role: role,
		recalls: map[ident.Root][]func(){}, needed: map[ident.Root]int{},
	}
	a.Worker = archive.NewWorker(config, archive.Host{
		Leader: leader, Group: group, State: m.Stored, Stream: m.Stream, Move: a.move,
		RootsPrefix: RootsPrefix, AgainPrefix: EvidencePrefix,
		CopiesOf: func(root ident.Root, _ uint32) []*pb.Location {
			return []*pb.Location{archive.Stored[pb.RootRecord](m.Stored, RootsPrefix, string(root)).Archive}
		},
		Propose: func(e *pb.ArchiveEntry, applied func()) {
			entry := &pb.ShardEntry{Command: &pb.ShardEntry_Archive{Archive: e}}
			role.Submit(entry, len(e.Roots)+len(e.Sweep)+len(e.Again), archiveDelay, applied)
		},
	})
	role.After(filingAfter, a.keepFiling)
	return a
}

// Step recalls the epochs that requests have met, does what is due, and returns when it wants to run again.
func (a *Archivist) Step(now replica.Instant) replica.Instant {
	for _, root := range a.mover.wanted {
		a.recall(root, func() {})
	}
	a.mover.wanted = nil
	return a.Worker.Step(now)
}

// copying is one pack that is being gathered.
type copying struct {
	entry *pb.ArchiveEntry
	// items has the content of each of the entry's roots, or nil for one that is in the archive already.
	items []*pb.ArchivedEpoch
	bytes int
}

func (a *Archivist) move(from archive.Queue, roots []ident.Root, done func(*pb.ArchiveEntry, int, error)) {
	c, moved := &copying{entry: &pb.ArchiveEntry{}}, 0
	a.asked = map[ident.Root]bool{}
	var gather func()
	gather = func() {
		for range copiesPerStep {
			if moved == len(roots) || c.bytes >= archive.PackBytes {
				a.holdAmended(c, func() { a.upload(c, moved, done) })
				return
			}
			a.consider(c, roots[moved], from)
			moved++
		}
		a.role.After(copyPause, gather)
	}
	gather()
}

// consider decides whether an epoch is copied, dropped, looked at again later, or left until its next revision.
func (a *Archivist) consider(c *copying, root ident.Root, from archive.Queue) {
	record, waited := a.mover.shard.Record(root), from == archive.Later
	if record.HasLeft() {
		switch {
		case !waited || !record.IsRecalled():
		case a.recalls[root] != nil || a.needed[root] > 0:
			c.entry.Deferred = append(c.entry.Deferred, []byte(root))
		default:
			c.entry.Roots = append(c.entry.Roots, &pb.ArchivedRoot{Root: []byte(root), Drop: true})
			c.items = append(c.items, nil)
		}
		return
	}
	stored := uint32(len(a.mover.Revisions.Get(string(root)).GetRevisions()))
	held := slices.ContainsFunc(record.Holdings, func(h *pb.Holding) bool { return len(h.Holders) > 0 })
	// A stop's leaves and amendments are made from its root's rows.
	hasStops := slices.ContainsFunc(record.Stops, func(stop *pb.StopRef) bool {
		return !a.mover.shard.Record(ident.Root(stop.Id)).HasLeft()
	})
	copied := record.ArchivedRevisions == stored && from != archive.Again
	if stored == 0 {
		return
	}
	if held && copied {
		c.entry.Deferred = append(c.entry.Deferred, []byte(root))
		return
	}
	detail := a.role.Detail(root)
	amendable := len(revisions.AmendmentRequests(detail)) > 0
	drop := !held && !hasStops && !amendable && waited
	if !drop && !amendable {
		c.entry.Deferred = append(c.entry.Deferred, []byte(root))
	}
	// Only tokens of this generation ask for the children, so a copy that is only for a restore needs none.
	var children []*pb.NamedChild
	if drop {
		room := cmp.Or(a.config.ChildrenBytes, maxChildrenBytes)
		children, drop = a.mover.childrenWithin(root, record, room)
	}
	if copied && !drop {
		return
	}
	m := a.leader.Map().Proto
	item := &pb.ArchivedEpoch{
		Root: []byte(root), Record: proto.CloneOf(record), Manifest: detail.Manifest,
		Children: children, Detail: detail,
	}
	detail.Manifest, detail.Cluster, detail.Generation = nil, m.ClusterId, m.Generation
	c.entry.Roots = append(c.entry.Roots, &pb.ArchivedRoot{Root: item.Root, Revisions: stored, Drop: drop})
	c.items, c.bytes = append(c.items, item), c.bytes+proto.Size(item)
}

func (a *Archivist) upload(c *copying, moved int, done func(*pb.ArchiveEntry, int, error)) {
	number, block := a.mover.Audit.NextBlock(a.leader.WallTime(), a.Due)
	if moved == 0 && block == nil {
		done(nil, 0, nil)
		return
	}
	pack := &archive.Pack{}
	a.Upload(pack, func() {
		for i, item := range c.items {
			if item != nil {
				c.entry.Roots[i].Epoch = pack.Add(store.Encode(item))
			}
		}
		if block != nil {
			c.entry.AuditBlock, c.entry.AuditBlockNumber = pack.Add(store.Encode(block)), number
		}
	}, func(err error) { done(c.entry, moved, err) })
}

// ReadEpoch reads what a shard has archived of an epoch.
func ReadEpoch(f archive.Folder, at *pb.Location) (*pb.ArchivedEpoch, error) {
	epoch := &pb.ArchivedEpoch{}
	if err := f.ReadMessage(at, epoch); err != nil {
		return nil, err
	}
	return completeEpoch(epoch)
}

func completeEpoch(epoch *pb.ArchivedEpoch) (*pb.ArchivedEpoch, error) {
	if epoch.Record == nil || epoch.Detail.GetRoot() == nil || !archive.IsRoot(epoch.Root) {
		return nil, archive.ErrDamaged
	}
	epoch.Detail.Manifest, epoch.Detail.Revisions = epoch.Manifest, revisions.WithLastUnknowns(epoch.Detail.Revisions)
	return epoch, nil
}

// read calls done with an epoch that has left the shard.
func (a *Archivist) read(record *pb.RootRecord, done func(*pb.ArchivedEpoch, error)) {
	epoch := &pb.ArchivedEpoch{}
	a.ReadMessage(record.Archive, epoch, func(err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(completeEpoch(epoch))
		}
	})
}

// Inspect answers from the archive for an epoch that has left.
func (a *Archivist) Inspect(record *pb.RootRecord, request *pb.Inspect, reply replica.Answer[*pb.RootDetail]) {
	a.read(record, func(epoch *pb.ArchivedEpoch, err error) {
		d := epoch.GetDetail()
		if d != nil && !request.Manifest {
			d.Manifest, d.Shared, d.Adopted = nil, nil, nil
		}
		if d != nil && !request.Evidence {
			d.Evidence, d.Revisions = nil, nil
		}
		reply(d, err)
	})
}

// CompletePage reads the epochs that a page has only in brief, and leaves out those that do not match after all.
func (a *Archivist) CompletePage(
	page *pb.RootPage, filter *apiv1.ListRootsRequest, matches func(*pb.RootRecord) bool, reply replica.Reply,
) {
	finish := archive.Gather(len(page.Roots), func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		page.Roots = slices.DeleteFunc(page.Roots, func(root *apiv1.Root) bool { return root == nil })
		reply(page, nil)
	})
	for i, listed := range page.Roots {
		if !listed.Revocation.Brief {
			finish(nil)
			continue
		}
		root := ident.NewRoot(listed.Root, listed.Epoch)
		a.read(a.mover.shard.Record(root), func(epoch *pb.ArchivedEpoch, err error) {
			switch page.Roots[i] = nil; {
			case archive.IsGivenUp(err): // It stays brief, and only the index still knows its labels.
				wanted := &pb.RootRecord{Labels: filter.GetLabels(), Issuer: filter.GetIssuer()}
				if err = nil; !a.mover.History.Lacks(root, wanted, a.leader.Version()) {
					page.Roots[i], listed.CreatedAt = listed, ""
				}
			case err == nil && matches(epoch.Record):
				page.Roots[i] = epoch.Detail.Root
			}
			finish(err)
		})
	}
}
