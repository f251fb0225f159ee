package sink

import (
	"encoding/binary"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A request this small is searched for replays, since one that is all replays saves a whole entry.
	smallRequestBytes  = 2 << 10
	typicalResultBytes = 96
)

// waitingOp is an operation that is on its way into the log.
type waitingOp struct {
	encoded  []byte
	request  *opsRequest
	position int
	// reservedFor is the root that an Admit has room for a permit under.
	reservedFor ident.Root
}

// takeOps answers the operations that need no entry, and schedules the rest.
func (r *role) takeOps(ops *pb.Ops, reply replica.Answer[*pb.Results]) {
	now := r.leader.Now()
	request := &opsRequest{reply: reply, inParts: ops.InParts}
	at := conditions{
		view: r.view.current(now), lowOnDisk: r.leader.LowOnDisk(), findReplays: len(ops.Data) < smallRequestBytes,
	}
	count, ok := r.countOps(ops.Data)
	if !ok {
		reply(nil, reason.Invalid.Errorf(
			"an operation is malformed, or not for partition %s; check that all nodes share one map",
			r.names.Group.Name))
		return
	}
	request.results, request.unanswered = make([][]byte, count), count
	r.cursor.reset(ops.Data, r.ledger.WarmRoots)
	checks := false
	for position := range count {
		op, encoded := r.cursor.next()
		checks = checks || op.Kind == Check
		r.result = Result{}
		root, status := r.screen(op, len(encoded), at)
		if status == 0 && !r.enqueue(op, root, now, waitingOp{encoded: encoded, request: request, position: position}) {
			status = overloaded
		}
		if status != 0 {
			r.result.Status = status
			request.answerNow(position, &r.result)
		}
	}
	// Other early results wait to share a reply with the first that come from the log.
	if checks || request.unanswered == 0 {
		request.flush()
	}
}

// countOps checks a whole request before any of it is taken.
func (r *role) countOps(data []byte) (count int, ok bool) {
	group := r.names.Group
	var op Op
	for in := (codec.Reader{Rest: data}); len(in.Rest) > 0; count++ {
		if !op.decode(&in) || !group.Takes(op.Layout, op.Carrier) || (op.Kind == Commit) == group.External {
			return 0, false
		}
	}
	return count, true
}

// enqueue reports whether there was room. An operation that creates an effect has the root that authorizes it.
func (r *role) enqueue(op *Op, root ident.Root, now replica.Instant, w waitingOp) bool {
	cost := schedule.Cost(1, len(w.encoded))
	if root == "" {
		s := r.rootsOf(op.Carrier)
		if s.birthFenced {
			r.scheduler.Hurry() // The revoke is probably waiting for this.
		} else if op.Kind == Settle && len(s.granted) == 0 {
			return r.scheduler.AddDeferrable(cost, now, w)
		}
		return r.scheduler.AddUrgent(cost, w)
	}
	if op.Kind == Admit {
		w.reservedFor = root
	}
	if !r.scheduler.Add(root, cost, now, w) {
		return false
	}
	r.reserved.change(w.reservedFor, 1, len(w.encoded))
	return true
}

func (r *role) proposeOps(work []waitingOp, done func()) {
	size := 0
	for i := range work {
		size += len(work[i].encoded)
	}
	view := r.view.current(r.leader.Now())
	entry := append(make([]byte, 0, 4*binary.MaxVarintLen64+len(view)+size), entryOps)
	entry = codec.AppendBytes(binary.AppendUvarint(entry, uint64(r.leader.WallTime().UnixMilli())), view)
	entry = codec.AppendNumbers(entry, uint64(len(work)), uint64(size))
	for i := range work {
		entry = append(entry, work[i].encoded...)
	}
	replica.Propose(r.leader, entry, func(out *applied) {
		done()
		r.drained = append(r.drained, out.drained...)
		view := r.view.current(r.leader.Now())
		r.answerOps(work, func(i int) []byte {
			result := out.results[out.ends[i]:out.ends[i+1]]
			if !work[i].request.answersAtOnce() {
				return result
			}
			return r.checkAdmitted(work[i].encoded, result, view)
		})
	})
}

func (r *role) shedOps(work []waitingOp) {
	refusal := (&Result{Status: overloaded}).append(nil)
	r.answerOps(work, func(int) []byte { return refusal })
}

func (r *role) answerOps(work []waitingOp, result func(i int) []byte) {
	for i := range work {
		w := &work[i]
		w.request.answer(w.position, result(i))
		r.reserved.change(w.reservedFor, -1, len(w.encoded))
	}
	for i := range work {
		work[i].request.flush()
	}
}
