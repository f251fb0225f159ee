package authority

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	trimEvery       = time.Second
	releasesPerCall = 1024
)

// revoke is what the leader has gathered for one root, committed or not.
type revoke struct {
	root ident.Root
	evidence
	// asked is set for each adopted carrier whose home shard has been asked to release it.
	asked []bool
	// queued: it is in role.changed. finishing: its last evidence has been proposed.
	queued, finishing bool
	// uncommitted: it holds something that no entry has.
	uncommitted bool
}

// resume takes up the feeds and revokes that earlier leaders left.
func (r *role) resume() {
	var partitions []uint32
	r.feeds.Scan("", func(key string, _ *pb.Feed) bool {
		partitions = append(partitions, binary.BigEndian.Uint32([]byte(key)))
		return true
	})
	for _, partition := range partitions {
		r.link(partition)
	}
	var roots []ident.Root
	r.pending.Scan("", func(key string, _ []byte) bool {
		roots = append(roots, ident.Root(key))
		return true
	})
	slices.SortStableFunc(roots, func(a, b ident.Root) int { return cmp.Compare(r.root(a).Cut.Index, r.root(b).Cut.Index) })
	for _, root := range roots {
		r.begin(root)
	}
}

func (r *role) takeCut(c *pb.Cut, reply replica.Reply) {
	r.propose(&pb.ShardEntry{Command: &pb.ShardEntry_Cut{Cut: c}}, func(result any) {
		if err, refused := result.(error); refused {
			reply(nil, err)
			return
		}
		for _, root := range result.([]ident.Root) {
			r.begin(root)
		}
		roots := make([]ident.Root, len(c.Roots))
		for i, key := range c.Roots {
			roots[i] = ident.Root(key)
		}
		r.await(roots, c.WaitMs, reply)
	})
}

func (r *role) begin(root ident.Root) {
	record := r.root(root)
	v := &revoke{root: root, evidence: r.evidenceOf(root), asked: make([]bool, len(record.Adopted))}
	r.revokes[root] = v
	for _, partition := range record.Partitions {
		l := r.link(partition)
		l.wanted = append(l.wanted, root)
	}
	r.touch(v)
}

func (r *role) touch(v *revoke) {
	v.uncommitted = true
	if !v.queued {
		v.queued, r.changed = true, append(r.changed, v)
	}
}

func (r *role) gather(leaves []*pb.PartitionLeaf) {
	for _, leaf := range leaves {
		if v := r.revokes[ident.Root(leaf.Root)]; v != nil && v.addLeaf(leaf) {
			r.touch(v)
		}
	}
}

// advance asks for the releases that have become due, and commits the revokes that are complete.
func (r *role) advance(now replica.Instant) {
	progress := r.newProgress()
	for _, v := range r.changed {
		v.queued = false
		record := r.root(v.root)
		r.queueReleases(v, record)
		if v.finishing || !v.complete(record) {
			continue
		}
		v.finishing = true
		progress.add(v)
	}
	r.changed = nil
	if now >= r.trimAt {
		r.trimAt, progress.Applied = now+trimEvery, map[uint32]uint64{}
		for _, l := range r.linkOrder {
			if l.applied > r.feed(l.partition).GetOffset() {
				progress.Applied[l.partition] = l.applied
			}
		}
	}
	if len(progress.Roots) > 0 || len(progress.Applied) > 0 {
		progress.propose(nil)
	}
}

// home asks one shard to release adopted carriers, one call at a time.
type home struct {
	shard   topology.GroupID
	waiting []*pb.RootRelease
	calling bool
	retryAt replica.Instant
}

// queueReleases waits for each carrier to drain: released any sooner, it could
// be certified as stopped by another root while it still acts under this one.
func (r *role) queueReleases(v *revoke, record *pb.RootRecord) {
	for i, adoption := range record.Adopted {
		if v.asked[i] || v.released(adoption.Carrier) {
			continue
		}
		carrier := ident.CarrierFromKey(adoption.Carrier)
		drained, abandoned := v.drained(carrier, r.adoptedPartitions(adoption))
		if !drained {
			continue
		}
		v.asked[i] = true
		h := r.home(r.leader.Map().Shard(carrier.Home()).ID)
		h.waiting = append(h.waiting, &pb.RootRelease{Root: []byte(v.root), Release: &pb.Release{Carrier: adoption.Carrier, Abandoned: abandoned}})
	}
}

func (r *role) home(shard topology.GroupID) *home {
	if at := slices.IndexFunc(r.homes, func(h *home) bool { return h.shard == shard }); at >= 0 {
		return r.homes[at]
	}
	r.homes = append(r.homes, &home{shard: shard})
	return r.homes[len(r.homes)-1]
}

// askHomes makes the calls that are due, and returns when the next one is.
func (r *role) askHomes(now replica.Instant) replica.Instant {
	wake := now + time.Second
	for _, h := range r.homes {
		switch {
		case h.calling || len(h.waiting) == 0:
		case now < h.retryAt:
			wake = min(wake, h.retryAt)
		default:
			r.askHome(h, now)
		}
	}
	return wake
}

func (r *role) askHome(h *home, now replica.Instant) {
	n := min(len(h.waiting), releasesPerCall)
	h.calling = true
	options := replica.CallOptions{Timeout: callTimeout, Urgent: true}
	r.leader.Call(h.shard, &pb.Releases{Releases: h.waiting[:n:n]}, options, func(reply proto.Message, err error) {
		if h.calling = false; err != nil {
			h.retryAt = now + retryDelay
			return
		}
		h.waiting = h.waiting[n:]
		for _, answer := range reply.(*pb.Releases).Releases {
			if v := r.revokes[ident.Root(answer.Root)]; v != nil {
				v.addRelease(answer.Release)
				r.touch(v)
			}
		}
	})
}
