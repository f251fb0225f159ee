package authority

import (
	"fmt"
	"slices"
	"time"
)

// A revoke is acknowledged in one of two ways.
//
// Early, with no commit after the fences: every partition has confirmed its fence to this leader, and the root has
// no shared carrier, or their holders are named (holders.go). A fence is confirmed only once, so one confirmation, or
// one leaf that shows why there is none, proves to a later leader that no earlier one acknowledged it. Until it has
// such proof, that leader is in doubt.
//
// Otherwise by an entry, which also commits its releases and survivors. That entry has all the evidence, unless
// other evidence is waiting for room in the log, or a stop's leaf for the archive.

// revokeState is how far this leader has brought a revoke. It has at most one command under way for each.
type revokeState uint8

const (
	// inDoubt: an earlier leader may have acknowledged it early.
	inDoubt revokeState = iota
	// resolving: it is in doubt, and its evidence is on its way into the log.
	resolving
	// confirming: it is acknowledged early if every partition confirms its fence.
	confirming
	// naming: the command that names its carriers' holders is on its way into the log.
	naming
	// named: it is confirming, with its holders named.
	named
	// draining: only an entry may acknowledge it. It waits for fences, permits or releases.
	draining
	// committing: the command that should acknowledge it is on its way into the log.
	committing
	// announced: it was acknowledged early, and the log does not say so.
	announced
	// collecting: the log says that it is acknowledged, and leaves are missing.
	collecting
	// storing: it is acknowledged, and a command with its evidence or its acknowledgement is on its way into the log.
	storing
	// final: its evidence is committed, and the leader has forgotten it.
	final
)

// revokeStates has each state's successors. Any can also turn final, by the entry of a provisional certificate.
var revokeStates = [...]struct {
	name string
	next []revokeState
	// patience, if set, is how long the state waits before it writes to the log what spares a later leader the doubt.
	patience time.Duration
}{
	inDoubt:    {"in doubt", []revokeState{confirming, resolving}, 0},
	resolving:  {"resolving", []revokeState{collecting}, 0},
	confirming: {"confirming", []revokeState{announced, draining, committing}, 1500 * time.Millisecond},
	naming:     {"naming", []revokeState{named, draining}, 0},
	named:      {"named", []revokeState{announced, draining, committing}, 250 * time.Millisecond},
	draining:   {"draining", []revokeState{naming, committing}, 0},
	committing: {"committing", []revokeState{collecting, draining}, 0},
	announced:  {"announced", []revokeState{storing}, 500 * time.Millisecond},
	collecting: {"collecting", []revokeState{storing}, 0},
	storing:    {"storing", []revokeState{collecting}, 0},
	final:      {"final", nil, 0},
}

func (s revokeState) String() string { return revokeStates[s].name }

func (s revokeState) doubtful() bool { return s == inDoubt || s == resolving }

// early reports that this leader may yet acknowledge the revoke early.
func (s revokeState) early() bool { return s == confirming || s == naming || s == named }

func (s revokeState) acknowledged() bool { return s == announced || s == collecting || s == storing }

// become is the only way that a revoke's state changes.
func (r *revoker) become(v *revoke, next revokeState) {
	if next != final && !slices.Contains(revokeStates[v.state].next, next) {
		panic(fmt.Sprintf("authority: the revoke of %s goes from %s to %s", v.root, v.state, next))
	}
	r.enter(v, next)
	if hasAnswer(next) {
		r.wake(v)
	}
}

func (r *revoker) enter(v *revoke, state revokeState) {
	r.timers.cancel(v.patience)
	v.state, v.patience = state, nil
	if patience := revokeStates[state].patience; patience > 0 {
		v.patience = r.after(patience, func() { r.touch(v) })
	}
}

// advance takes the step that the news about a revoke has made possible, if there is one.
func (r *revoker) advance(v *revoke, prompt, bulk *progress) {
	if v.state == naming {
		return
	}
	if v.state == named && v.patience.hasRun() {
		// The mark must be in the log ahead of the releases, or they would still get the names.
		prompt.markSlow(v)
		prompt.submit(nil)
	}
	awaitsWhole, wholeIsForced := r.completion(v.stop)
	drained := r.releaseDrained(v) && v.drainedEverywhere() && !awaitsWhole
	if v.state.early() && drained && all(v.partitions, v.confirmedAt) {
		r.become(v, announced)
	}
	complete := drained && v.allClosed(v.partitions)
	if v.pace == held && drained {
		r.queueForLot(v)
	}
	// Without a confirmation, an acknowledgement would need all the leaves, though not their signatures.
	mayLeaveOutLeaves := drained && (slices.Contains(v.confirmed, true) || v.hasInterim()) && !v.hasAbandoned() &&
		!wholeIsForced

	switch v.state {
	case inDoubt:
		if complete {
			bulk.finish(v, resolving)
		} else if mayLeaveOutLeaves {
			prompt.acknowledge(v, resolving)
		}
	case confirming, named, draining:
		switch {
		case complete && (bulk.hasRoom() || !mayLeaveOutLeaves):
			bulk.finish(v, committing)
		case mayLeaveOutLeaves:
			prompt.acknowledge(v, committing)
		case v.patience.hasRun():
			prompt.markSlow(v)
		}
	case announced, collecting:
		switch {
		case complete:
			bulk.finish(v, storing)
		case v.patience.hasRun():
			prompt.acknowledge(v, storing)
		}
	default: // It waits for its command.
	}
}

// applied moves on a revoke whose command did not make it final. That was an acknowledgement, or it
// lacked a release after all, since a holder was cut at the last moment.
func (r *revoker) applied(v *revoke) {
	if r.root(v.root).Acknowledged {
		r.become(v, collecting)
	} else {
		r.become(v, draining)
	}
	r.touch(v)
}
