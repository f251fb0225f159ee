package authority

import (
	"bytes"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// This file is the revoked root's side of a release. The home shard's is in release.go.

const (
	// A release without an answer is asked for again after a pause that doubles between these.
	firstReleasePause = 2 * time.Millisecond
	lastReleasePause  = 250 * time.Millisecond
	// liveHoldersLife is how long the answer that a holder is live is used, so that a
	// revoke that has waited does not name a holder that was cut meanwhile.
	liveHoldersLife = 100 * time.Millisecond
)

// sharedCarrier is a carrier that a revoked root must release: one that it adopted, or that was rebound from it.
type sharedCarrier struct {
	ident.Carrier
	partitions []uint32
	releasing  releaseStep
	// awaits is the key of a step's parent, until the step may be let go (handover.go).
	awaits []byte
}

type releaseStep uint8

const (
	notAsked releaseStep = iota
	// submitted: it was born under the root, and a release that names a live holder is on its way into this log.
	submitted
	// asked: its home shard is being asked, until it has an answer.
	asked
	// handingOver: it is a step, and its parent's home shard is giving it another root.
	handingOver
)

// liveHolders has the roots of other shards that held a revoked root's own carriers, and were live after its cut.
type liveHolders struct {
	liveRoots
	asking bool
	// until is when they are too old to use. It is set at their first use, since a busy leader may come to that late.
	until replica.Instant
}

// releaseQueue has the releases to ask one shard for, one call at a time.
type releaseQueue struct {
	releases  []dueRelease
	releasing bool
	retryAt   replica.Instant
}

type dueRelease struct {
	// of is the revoke that asks. A root and its stops may each ask about the same carrier.
	of      *revoke
	request *pb.RootRelease
	// pause is how long to wait before asking again, if there is no answer yet.
	pause time.Duration
}

// releaseKey matches an answer with its request.
type releaseKey struct {
	root, carrier string
	stopIndex     uint64
}

func keyOfRelease(r *pb.RootRelease) releaseKey {
	return releaseKey{string(r.Root), string(r.Release.Carrier), r.StopIndex}
}

func (m *machine) sharedCarriers(root ident.Root, record *pb.RootRecord) []sharedCarrier {
	var shared []sharedCarrier
	for _, ordinal := range sharedOrdinals(record) {
		carrier := ident.Carrier{Birth: root, Ordinal: ordinal}
		shared = append(shared, sharedCarrier{
			Carrier: carrier, partitions: m.bornPartitions(carrier, record), awaits: m.awaitedParent(carrier, record),
		})
	}
	for _, a := range record.Adopted {
		carrier := ident.CarrierFromKey(a.Carrier)
		c := sharedCarrier{Carrier: carrier, partitions: m.adoptedPartitions(a)}
		// A step that a stop has named is to end before its parent.
		if isStepSpec(a.Spec) && !bytes.Equal(a.Carrier, record.Stop.GetCarrier()) {
			c.awaits = a.Parent
		}
		shared = append(shared, c)
	}
	return shared
}

// refreshLiveHolders first runs at the cut, so that the answer comes while the fences are committed.
func (r *revoker) refreshLiveHolders(v *revoke, then func()) {
	var born []ident.Carrier
	for _, c := range v.shared {
		if c.Birth == v.root && c.releasing == notAsked {
			born = append(born, c.Carrier)
		}
	}
	v.holders.asking = true
	r.askLiveHolders(born, func(live liveRoots) {
		v.holders = liveHolders{liveRoots: live, until: replica.Never}
		then()
		r.touch(v)
	})
}

// drainedRelease returns the request to release the carrier, or nil until it has drained. Released any
// sooner, it could be certified as stopped by another root while it still acts under this one.
func (v *revoke) drainedRelease(carrier ident.Carrier, partitions []uint32) *pb.RootRelease {
	abandoned := false
	for _, partition := range partitions {
		drained, abandonedHere := v.drainedAt(carrier, partition)
		if !drained && !v.confirmedAt(partition) {
			return nil
		}
		abandoned = abandoned || abandonedHere
	}
	release := &pb.Release{Carrier: carrier.Key(), Abandoned: abandoned}
	return &pb.RootRelease{Root: []byte(v.behind), StopIndex: v.stopIndex, Release: release}
}

// releaseDrained starts the releases that have become due, and reports whether every release
// is answered or will be by the time that a command submitted now is applied.
func (r *revoker) releaseDrained(v *revoke) (answered bool) {
	if len(v.shared) == 0 {
		return true
	}
	answered, v.holders.until = true, min(v.holders.until, r.leader.Now()+liveHoldersLife)
	isNamed := v.state != draining && r.root(v.root).HoldersNamed
	r.startHandovers(v)
	var own []*pb.RootRelease
	var ownCarriers []*sharedCarrier
	for i := range v.shared {
		c := &v.shared[i]
		if c.releasing == submitted || v.released(c.Key()) {
			continue
		}
		var request *pb.RootRelease
		if c.releasing == notAsked {
			request = v.drainedRelease(c.Carrier, c.partitions)
		}
		switch born := c.Birth == v.root; {
		case request == nil, born && !isNamed && v.holders.asking:
		case born && !isNamed && r.leader.Now() >= v.holders.until:
			r.refreshLiveHolders(v, func() {})
		case c.awaits != nil && !isNamed && !r.leavesWithParent(v, c):
		case born && (isNamed || r.hasLiveHolder(c.Carrier, v.holders.liveRoots)):
			c.releasing, own, ownCarriers = submitted, append(own, request), append(ownCarriers, c)
			continue
		default:
			r.askHome(v, c, request)
		}
		answered = false
	}
	if len(own) > 0 {
		r.submitOwnReleases(v, own, ownCarriers)
	}
	return answered
}

func (m *machine) hasLiveHolder(carrier ident.Carrier, live liveRoots) bool {
	holder, _ := m.liveHolder(carrier, live)
	return holder != nil
}

// submitOwnReleases asks again for a release whose holder was cut before it was applied.
func (r *revoker) submitOwnReleases(v *revoke, requests []*pb.RootRelease, carriers []*sharedCarrier) {
	command := &pb.Releases{Releases: requests, Live: v.holders.roots, Stopped: v.holders.stopped}
	submitReleases(r, command, func(result) {
		for i, c := range carriers {
			if answer := answerFor(r.holding(c.Carrier), v.root, ownRevoke); answer != nil {
				v.addRelease(answer)
			} else {
				r.askHome(v, c, requests[i])
			}
		}
		r.touch(v)
	})
}

func (r *revoker) askHome(v *revoke, c *sharedCarrier, request *pb.RootRelease) {
	c.releasing = asked
	n := r.releases.of(r.leader.Map(), c.Home())
	n.releases = append(n.releases, dueRelease{v, request, firstReleasePause})
}

// askForReleases makes the calls that are due, and returns when the next one is.
func (r *revoker) askForReleases(now replica.Instant) replica.Instant {
	wake := replica.Never
	for _, n := range r.releases {
		switch q := &n.queue; {
		case q.releasing || len(q.releases) == 0:
		case now < q.retryAt:
			wake = min(wake, q.retryAt)
		default:
			r.sendReleases(n.shard, q, now)
		}
	}
	return wake
}

func (r *revoker) sendReleases(shard topology.GroupID, n *releaseQueue, now replica.Instant) {
	sent, request := n.releases[:min(len(n.releases), itemsPerCall)], &pb.Releases{}
	for _, due := range sent {
		request.Releases = append(request.Releases, due.request)
	}
	n.releasing = true
	options := replica.CallOptions{Timeout: timeoutFor(len(sent)), Urgent: true}
	replica.Call(r.leader, shard, request, options, func(reply *pb.Releases, err error) {
		n.releasing = false
		if err != nil {
			n.retryAt = now + retryDelay
			return
		}
		n.releases = n.releases[len(sent):]
		answers := make(map[releaseKey]*pb.Release, len(reply.Releases))
		for _, answer := range reply.Releases {
			answers[keyOfRelease(answer)] = answer.Release
		}
		for _, due := range sent {
			v, carrier := due.of, due.request.Release.Carrier
			switch answer := answers[keyOfRelease(due.request)]; {
			case v.state == final:
			case answer != nil:
				v.addRelease(answer)
				r.touch(v)
			case !v.released(carrier):
				again := dueRelease{v, due.request, min(2*due.pause, lastReleasePause)}
				r.after(due.pause, func() { n.releases = append(n.releases, again) })
			}
		}
	})
}
