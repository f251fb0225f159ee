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
	// A release without an answer is asked for again after a pause that doubles between these.
	firstReleasePause = 2 * time.Millisecond
	lastReleasePause  = 250 * time.Millisecond
)

// revoke is what the leader has gathered for one root, committed or not.
type revoke struct {
	root ident.Root
	evidence
	shared []sharedCarrier
	// queued: it is in role.changed. finishing: its last evidence has been proposed.
	queued, finishing bool
	// uncommitted: it holds something that no entry has.
	uncommitted bool
}

// sharedCarrier is a carrier that a revoked root must release: one that it adopted, or that was rebound from it.
type sharedCarrier struct {
	ident.Carrier
	partitions []uint32
	// asked is set once it has drained, and its home shard is being asked.
	asked bool
}

func (m *machine) sharedCarriers(root ident.Root, record *pb.RootRecord) []sharedCarrier {
	var shared []sharedCarrier
	for _, ordinal := range sharedOrdinals(record) {
		carrier := ident.Carrier{Birth: root, Ordinal: ordinal}
		shared = append(shared, sharedCarrier{Carrier: carrier, partitions: m.bornPartitions(carrier, record)})
	}
	for _, a := range record.Adopted {
		carrier := ident.CarrierFromKey(a.Carrier)
		shared = append(shared, sharedCarrier{Carrier: carrier, partitions: m.adoptedPartitions(a)})
	}
	return shared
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
	roots := r.pending.all()
	slices.SortStableFunc(roots, func(a, b ident.Root) int {
		return cmp.Compare(r.root(a).Cut.Index, r.root(b).Cut.Index)
	})
	for _, root := range roots {
		r.begin(root)
	}
}

func (r *role) takeCut(c *pb.Cut, reply replica.Reply) {
	done := func(result any) {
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
	}
	decide(r, func() (any, bool) { return r.planCut(c) }, done, func() {
		r.propose(&pb.ShardEntry{Command: &pb.ShardEntry_Cut{Cut: c}}, done)
	})
}

func (r *role) begin(root ident.Root) {
	record := r.root(root)
	v := &revoke{root: root, evidence: r.evidenceOf(root), shared: r.sharedCarriers(root, record)}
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
		r.queueReleases(v)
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

// home asks one shard, which may be this one, to release carriers, one call at a time.
type home struct {
	shard   topology.GroupID
	waiting []dueRelease
	calling bool
	retryAt replica.Instant
}

type dueRelease struct {
	request *pb.RootRelease
	// pause is how long to wait before asking again, if there is no answer yet.
	pause time.Duration
}

// drainedRelease returns the request to release the carrier, or nil until it has drained. Released any
// sooner, it could be certified as stopped by another root while it still acts under this one.
func (v *revoke) drainedRelease(carrier ident.Carrier, partitions []uint32) *pb.RootRelease {
	drained, abandoned := v.drained(carrier, partitions)
	if !drained {
		return nil
	}
	return &pb.RootRelease{Root: []byte(v.root), Release: &pb.Release{Carrier: carrier.Key(), Abandoned: abandoned}}
}

func (r *role) queueReleases(v *revoke) {
	for i, c := range v.shared {
		if c.asked || v.released(c.Key()) {
			continue
		}
		if request := v.drainedRelease(c.Carrier, c.partitions); request != nil {
			v.shared[i].asked = true
			h := r.home(r.leader.Map().Shard(c.Home()).ID)
			h.waiting = append(h.waiting, dueRelease{request, firstReleasePause})
		}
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
	asked, request := h.waiting[:min(len(h.waiting), releasesPerCall)], &pb.Releases{}
	for _, due := range asked {
		request.Releases = append(request.Releases, due.request)
	}
	h.calling = true
	options := replica.CallOptions{Timeout: callTimeout, Urgent: true}
	r.leader.Call(h.shard, request, options, func(reply proto.Message, err error) {
		h.calling = false
		if err != nil {
			h.retryAt = now + retryDelay
			return
		}
		h.waiting = h.waiting[len(asked):]
		for _, answer := range reply.(*pb.Releases).Releases {
			if v := r.revokes[ident.Root(answer.Root)]; v != nil {
				v.addRelease(answer.Release)
				r.touch(v)
			}
		}
		for _, due := range asked {
			if v := r.revokes[ident.Root(due.request.Root)]; v != nil && !v.released(due.request.Release.Carrier) {
				again := dueRelease{due.request, min(2*due.pause, lastReleasePause)}
				r.after(due.pause, func() { h.waiting = append(h.waiting, again) })
			}
		}
	})
}
