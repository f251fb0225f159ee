package sink

import (
	"encoding/binary"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// An entry is full at either size.
	entryOpsTarget   = 4096
	entryBytesTarget = 2 << 20

	maxWaitingOps   = 32 << 10
	maxWaitingBytes = 64 << 20
	// Once shareFrom operations wait, each root may add only rootShare more.
	shareFrom = 512
	rootShare = 1024

	maxFeedWait = 6 * time.Millisecond

	// Open permits are stored as one value, which a snapshot must be able to carry.
	maxPermitBytes     = 16 << 20
	maxOpenPermitsRoot = 1 << 13

	smallBatchBytes    = 2 << 10
	typicalResultBytes = 96
)

// queue holds the operations that wait for an entry. It is bounded, and no root can fill it.
type queue struct {
	waiting    []*batch
	ops, bytes int
	perRoot    map[ident.Root]int

	// feed has proposals of feed items. Without a fence they wait for the next entry, to share
	// its sync, but only until feedDue, which is shortly after the last one.
	feed    []func()
	feedDue replica.Instant

	pace     replica.Pace
	throttle throttle
}

// batch is one request. Most of its operations go into the log; the leader answers the rest.
type batch struct {
	reply   replica.Reply
	arrived replica.Instant
	// small batches are searched for replays, since one that is all replays saves a whole entry.
	small bool
	// logged holds count encoded operations.
	logged []byte
	count  int
	// counted has the roots that it added to perRoot.
	counted []ident.Root
	// early has the leader's own results, and before[i] is how many logged operations precede the i-th.
	early  []byte
	before []int
}

func (r *role) takeOps(data []byte, reply replica.Reply) {
	b := &batch{reply: reply, arrived: r.leader.Now(), logged: data, small: len(data) < smallBatchBytes}
	r.queue.throttle.advance(b.arrived)
	view, lowOnDisk := r.view.current(b.arrived), r.leader.LowOnDisk()
	r.cursor.reset(data, r.ledger.WarmBooks)
	for start := 0; start < len(data); {
		op, encoded := r.cursor.next()
		if op == nil || !r.names.Group.Owns(op.Carrier.Home()) || (op.Kind == Commit) == r.names.Group.External {
			r.queue.uncount(b)
			reply(nil, reason.Invalid.Errorf("an operation is malformed, or not for partition %s; check that all nodes share one map", r.names.Group.Name))
			return
		}
		r.result = Result{}
		if r.result.Status = r.screen(op, b, view, lowOnDisk); r.result.Status != 0 {
			if b.before == nil {
				b.logged = data[:start:start]
			}
			b.early, b.before = r.result.append(b.early), append(b.before, b.count)
		} else if b.count++; b.before != nil {
			b.logged = append(b.logged, encoded...)
		}
		start += len(encoded)
	}
	if b.count == 0 {
		b.answer(nil)
		return
	}
	q := &r.queue
	q.waiting, q.ops, q.bytes = append(q.waiting, b), q.ops+b.count, q.bytes+len(b.logged)
}

// screen answers an operation that needs no entry, or returns 0.
//
// It needs no quorum either, even on a deposed leader. It gives a lasting answer
// only from facts that no later entry can change: a settled row, or a key that
// is absent after its carrier has ended.
func (r *role) screen(op *Op, b *batch, view slotRanges, diskIsLow bool) Status {
	q := &r.queue
	switch op.Kind {
	case Check:
		return r.check(op, view)
	case Settle, GiveUp:
		// Revokes wait for these, so they have room of their own.
		if q.ops+b.count >= 2*maxWaitingOps || q.bytes >= 2*maxWaitingBytes {
			return overloaded
		}
		return 0
	}
	s := r.standing(op.Carrier)
	root, refusal := r.authorize(s, view)
	switch {
	case refusal != 0:
	case diskIsLow:
		refusal = lowOnDisk
	case op.Kind == Admit && (r.permits.bytes >= maxPermitBytes || len(r.permits.byRoot[root]) >= maxOpenPermitsRoot):
		refusal = overloaded
	case b.small && r.recallKey(op, s) && r.result.Row.Outcome != ident.Failed:
	case q.throttle.admit(root) && q.admit(b, root):
		return 0
	default:
		return overloaded
	}
	r.result = Result{}
	digest := op.digest()
	switch status := r.known(op, s, &digest); status {
	case 0:
		return refusal
	case Permitted: // It may have been settled meanwhile, which only the log can tell.
		return 0
	case keyReused:
		if r.permits.find(op.Carrier, op.Key) != nil { // That permit may have failed meanwhile, which frees the key.
			return inProgress
		}
		return status
	default:
		return status
	}
}

func (r *role) check(op *Op, view slotRanges) Status {
	open := r.permits.find(op.Carrier, op.Key)
	if open == nil || open.attempt != op.Attempt {
		return Stop
	}
	if open.checkedMs = r.leader.WallTime().UnixMilli(); r.fencedFor(r.standing(op.Carrier), open.root) || !view.contain(open.root.Slot()) {
		return Stop
	}
	r.result.Row.Attempt = open.attempt
	return Permitted
}

// admit reports whether there is room for one more operation of this root.
func (q *queue) admit(b *batch, root ident.Root) bool {
	switch waiting := q.ops + b.count; {
	case waiting < shareFrom && q.bytes < maxWaitingBytes:
		return true
	case waiting >= maxWaitingOps || q.bytes >= maxWaitingBytes || q.perRoot[root] >= rootShare:
		return false
	}
	q.perRoot[root]++
	b.counted = append(b.counted, root)
	return true
}

func (q *queue) uncount(b *batch) {
	for _, root := range b.counted {
		if q.perRoot[root]--; q.perRoot[root] == 0 {
			delete(q.perRoot, root)
		}
	}
}

// propose turns waiting operations into entries, and returns when it next has work.
func (r *role) propose(now replica.Instant) replica.Instant {
	q := &r.queue
	for len(q.waiting) > 0 {
		if due := q.pace.Due(q.ops >= entryOpsTarget || q.bytes >= entryBytesTarget); now < due {
			return min(due, r.proposeLateFeed(now))
		}
		r.proposeFeed()
		q.feedDue = now + maxFeedWait
		n, ops, size := 0, 0, 0
		for ; n < len(q.waiting) && ops < entryOpsTarget && size < entryBytesTarget; n++ {
			ops, size = ops+q.waiting[n].count, size+len(q.waiting[n].logged)
		}
		batches := q.waiting[:n:n]
		q.waiting, q.ops, q.bytes = q.waiting[n:], q.ops-ops, q.bytes-size
		if len(q.waiting) == 0 {
			q.waiting = nil
		}
		r.proposeEntry(batches, size, now)
	}
	return r.proposeLateFeed(now)
}

// proposeLateFeed stops waiting for an entry of effects, and otherwise says when it will.
func (r *role) proposeLateFeed(now replica.Instant) replica.Instant {
	if len(r.queue.feed) > 0 && now < r.queue.feedDue {
		return r.queue.feedDue
	}
	r.proposeFeed()
	return replica.Never
}

func (r *role) proposeFeed() {
	for _, propose := range r.queue.feed {
		propose()
	}
	r.queue.feed = nil
}

func (r *role) proposeEntry(batches []*batch, size int, now replica.Instant) {
	view := r.view.current(now)
	entry := append(make([]byte, 0, 16+len(view)+size+8*len(batches)), entryOps)
	entry = codec.AppendBytes(binary.AppendUvarint(entry, uint64(r.leader.WallTime().UnixMilli())), view)
	for _, b := range batches {
		entry = codec.AppendBytes(binary.AppendUvarint(entry, uint64(b.count)), b.logged)
		r.queue.uncount(b)
	}
	r.queue.pace.Propose(r.leader, entry, func(result any) {
		out := result.(*applied)
		for _, root := range out.drained {
			r.report(root)
		}
		now := r.leader.Now()
		for i, b := range batches {
			r.queue.throttle.observe(now - b.arrived)
			b.answer(out.results[i])
		}
	})
}

// answer weaves the leader's own results back between those from the log.
func (b *batch) answer(logged []byte) {
	if b.before == nil || b.count == 0 {
		b.reply(&pb.Results{Data: append(logged, b.early...)}, nil)
		return
	}
	all, early, done := make([]byte, 0, len(logged)+len(b.early)), b.early, 0
	for _, before := range b.before {
		for ; done < before; done++ {
			all, logged = moveResult(all, logged)
		}
		all, early = moveResult(all, early)
	}
	b.reply(&pb.Results{Data: append(all, logged...)}, nil)
}

func moveResult(to, from []byte) (longer, rest []byte) {
	in := codec.Reader{Rest: from}
	new(Result).Decode(&in)
	return append(to, from[:len(from)-len(in.Rest)]...), in.Rest
}
