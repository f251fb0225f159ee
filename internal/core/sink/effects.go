package sink

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// From version 3 on, the leader decides an atomic service's effects, and runs the service's code on another
// goroutine. The entry holds the rows and the writes, and no payload. Every replica only files those.
//
// The leader can know what Apply would have decided, because the entries before its own are all its own. It holds
// back an effect whose key, or whose root's fence, is in one of them, and the service sees their writes.

const (
	// An entry ends with the effect that takes it past maxEffectsBytes.
	maxEffectsBytes = 4 << 20
	// maxSpareBytes is the largest entry whose run's memory is used again.
	maxSpareBytes = 256 << 10
)

// effectsRun is one entry of atomic effects, from the leader's decision until it is applied.
type effectsRun struct {
	work []waitingOp
	// done tells the scheduler that the entry has been applied, or will not be made.
	done func()
	// overtaking has the roots whose fences were proposed between the decision and the entry.
	overtaking map[ident.Root]bool

	timeMs int64
	// rowsBefore is the number of rows that the ledger will have when the entry is applied.
	rowsBefore uint64

	// The job sets these. The entry may have only the first part of the work.
	entry, rows []byte
	state       *draftState
	out         applied
}

// queueRun takes effects that are new and authorized.
func (r *role) queueRun(work []waitingOp, done func()) {
	run := r.spareRun
	if r.spareRun = nil; run == nil {
		run = &effectsRun{state: newDraftState(r.state)}
	}
	run.work, run.done, run.timeMs = work, done, r.leader.WallTime().UnixMilli()
	if r.drafts = append(r.drafts, run); len(r.drafts) == 1 {
		r.startRun()
	}
	r.scheduler.Drafting(len(r.drafts))
}

func (r *role) startRun() {
	run := r.drafts[0]
	run.rowsBefore = r.ledger.Rows()
	for _, earlier := range r.proposed {
		run.rowsBefore += uint64(len(earlier.work))
		run.state.earlier = append(run.state.earlier, earlier.state.writes)
	}
	r.leader.Offload(replica.Urgent, func() { r.execute(run) }, func() {
		r.drafts = slices.Delete(r.drafts, 0, 1)
		r.scheduler.Drafting(len(r.drafts))
		r.proposeRun(run)
		if len(r.drafts) > 0 {
			r.startRun()
		}
	})
}

// overtakeDrafts takes a fence or a suspension that is being proposed. It does not wait for the service.
func (r *role) overtakeDrafts(root ident.Root) {
	for _, run := range r.drafts {
		if run.overtaking == nil {
			run.overtaking = map[ident.Root]bool{}
		}
		run.overtaking[root] = true
	}
}

// proposeRun gives another turn to the effects that the entry cannot have. If a fence has overtaken
// one, that is all of them, since the others may have seen its writes.
func (r *role) proposeRun(run *effectsRun) {
	ran := run.out.count()
	overtaken := func(w waitingOp) bool { return run.overtaking[w.root] }
	if len(run.overtaking) > 0 && slices.ContainsFunc(run.work, overtaken) {
		ran = 0
	}
	r.leaveLog(run.work[ran:])
	r.requeue(run.work[ran:]...)
	if ran == 0 {
		run.done()
		return
	}
	run.work, run.state.earlier, r.proposed = run.work[:ran], nil, append(r.proposed, run)
	r.leader.Propose(run.entry, func(any) {
		run.done()
		r.proposed = slices.Delete(r.proposed, 0, 1)
		r.leaveLog(run.work)
		r.answerOps(run.work, run.out.result)
		r.scheduler.Recycle(run.work)
		// A job that began before this entry was applied may still read its writes.
		if len(r.drafts) == 0 && len(run.entry) <= maxSpareBytes {
			run.work, run.overtaking, run.entry, r.spareRun = nil, nil, nil, run
		}
	})
}

// execute runs the service, and makes the entry and the results. Of the machine it uses only the service.
func (m *machine) execute(run *effectsRun) {
	rows, state := run.rows[:0], run.state
	state.reset()
	state.limited = true
	run.out.reset()
	var op Op
	result := Result{Status: Recorded}
	for i := 0; i < len(run.work) && len(rows)+state.bytes < maxEffectsBytes; i++ {
		w, row := &run.work[i], &result.Row
		w.decode(&op)
		result.Root = w.root
		row.Sequence, row.TimeMs, row.PayloadDigest = run.rowsBefore+uint64(i)+1, run.timeMs, op.digest()
		row.Carrier, row.Key = op.Carrier, op.Key
		row.Outcome, row.Result = m.commit(state, &op, w.root, row.Sequence)
		rows = appendEffect(rows, w.root, row)
		run.out.add(&result)
	}
	entry := append(make([]byte, 0, 4*binary.MaxVarintLen64+len(rows)+state.bytes), entryEffects)
	entry = codec.AppendBytes(codec.AppendNumbers(entry, uint64(run.timeMs), run.rowsBefore), rows)
	run.entry, run.rows = state.appendWrites(entry), rows
}

func appendEffect(b []byte, root ident.Root, row *ledger.Row) []byte {
	if root == row.Carrier.Birth {
		root = ""
	}
	b = codec.AppendBytes(codec.AppendBytes(b, row.Carrier.Birth), root)
	b = binary.AppendUvarint(b, uint64(row.Carrier.Ordinal))
	b = append(append(codec.AppendBytes(b, row.Key), row.PayloadDigest[:]...), byte(row.Outcome))
	return codec.AppendBytes(b, row.Result)
}

// readEffect sets the fields that appendEffect has written. They point into the buffer.
func readEffect(in *codec.Reader, row *ledger.Row) (root ident.Root) {
	row.Carrier.Birth, root = viewRoot(in.Bytes()), viewRoot(in.Bytes())
	row.Carrier.Ordinal, row.Key = uint32(in.Uvarint()), in.Bytes()
	copy(row.PayloadDigest[:], in.Fixed(uint64(len(row.PayloadDigest))))
	row.Outcome, row.Result = ident.Outcome(in.Byte()), in.Bytes()
	if root == "" {
		return row.Carrier.Birth
	}
	return root
}

// applyEffects files what the leader has decided. It checks once more that no effect follows its root's fence.
func (m *machine) applyEffects(entry replica.Entry) {
	in := codec.Reader{Rest: entry.Data[1:]}
	timeMs, rowsBefore, effects := int64(in.Uvarint()), in.Uvarint(), codec.Reader{Rest: in.Bytes()}
	if rowsBefore != m.ledger.Rows() {
		panic(fmt.Sprintf("sink: entry %d follows row %d, and the ledger has %d",
			entry.Index, rowsBefore, m.ledger.Rows()))
	}
	c := &m.cursor
	var roots [ledger.WarmBatch]ident.Root
	for len(effects.Rest) > 0 {
		n := 0
		for ; n < len(c.rows) && len(effects.Rest) > 0; n++ {
			row := &c.rows[n]
			roots[n], row.TimeMs = readEffect(&effects, row), timeMs
			c.lookups[n] = ledger.Lookup{Carrier: row.Carrier, Key: row.Key}
		}
		if effects.Failed {
			panic(fmt.Sprintf("sink: entry %d holds a malformed effect", entry.Index))
		}
		m.warmAppends(c.lookups[:n])
		for i, root := range roots[:n] {
			if m.stoppedFor(m.rootsOf(c.rows[i].Carrier), root) {
				panic(fmt.Sprintf("sink: entry %d holds an effect of %s, which is fenced or suspended",
					entry.Index, root))
			}
			m.ledger.Root(root).Append(&c.rows[i])
		}
	}
	if !m.state.Apply(in.Rest) {
		panic(fmt.Sprintf("sink: entry %d holds a malformed write", entry.Index))
	}
}
