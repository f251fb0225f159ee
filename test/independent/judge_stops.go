package main

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

// stopped is how a certificate marks a carrier that an earlier stop had taken.
const stopped = "stopped"

// stop is a carrier that an operator has named, under one of its roots. A seal names none.
type stop struct {
	named *carrier
	under *epoch
}

// takes reports whether the carrier is the named one, or descends from it, wherever it was born.
func (s stop) takes(c *carrier) bool {
	return c != nil && (c == s.named || s.takes(c.origin.parent))
}

func (e *epoch) isStop() bool { return e.stop.under != nil }

// whole returns the epoch itself, or the one that it is a stop under.
func (e *epoch) whole() *epoch { return cmp.Or(e.stop.under, e) }

// mustList reports whether the carrier is known to be in the epoch's manifest.
func (e *epoch) mustList(c *carrier) bool {
	return c.birth == e || slices.Contains(c.holds, e) || e.stop.takes(c) && e.stop.under.mustList(c)
}

// mayList is false if the epoch's final certificate lacks the carrier.
func (e *epoch) mayList(id string) bool {
	final := e.final()
	return final == nil || slices.ContainsFunc(final.Carriers, func(listed entry) bool { return listed.ID == id })
}

func (h *history) stopOf(named *carrier, under *epoch) *epoch {
	if at := slices.IndexFunc(h.stops, func(e *epoch) bool { return e.stop == stop{named, under} }); at >= 0 {
		return h.stops[at]
	}
	return nil
}

// certified returns all that gets a certificate.
func (h *history) certified() []*epoch { return slices.Concat(h.epochs, h.stops) }

// firstFor returns the earliest time among an epoch and those of its stops that take the carrier.
func (h *history) firstFor(c *carrier, e *epoch, time func(*epoch) instant) instant {
	first := time(e)
	for _, s := range h.stops {
		if s.stop.under == e && s.stop.takes(c) {
			first = min(first, time(s))
		}
	}
	return first
}

// cutFor returns the time until which the epoch surely gave the carrier its authority.
func (h *history) cutFor(c *carrier, e *epoch) instant {
	return h.firstFor(c, e, func(e *epoch) instant {
		if e.leavesOut(c) {
			return never
		}
		return e.cutSent
	})
}

// endFor returns the time from which the carrier must not act under the epoch.
func (j *judgement) endFor(c *carrier, e *epoch) instant {
	end := func(e *epoch) instant { return j.ends[e] }
	return min(j.firstFor(c, e, end), j.firstSeal(c, e, end), j.wholeEndFor(c, e))
}

// signedRows returns the ledger as the leaves hash it. Those of a stop have its id in the place of the root.
func (e *epoch) signedRows() []*apiv1.Receipt {
	if !e.isStop() {
		return e.ledger
	}
	rows := make([]*apiv1.Receipt, len(e.ledger))
	for i, r := range e.ledger {
		rows[i] = proto.CloneOf(r)
		rows[i].Root, rows[i].Epoch = e.root, e.number
	}
	return rows
}

func (j *judgement) judgeStop(e *epoch) {
	named, under, final := e.stop.named, e.stop.under, e.final()
	j.count(stopsCount, 1)
	for _, root := range append([]*epoch{named.birth}, named.holds...) {
		if j.stopOf(named, root) == nil && root.cutSent > j.ends[e] {
			j.flag(stopsTakeTheirSet, "%s was stopped, but not under %s", named.id, root)
		}
	}
	j.judgeWholeStop(e)
	if final == nil {
		return // That is flagged as a revoke that never finished.
	}
	if want := (stopStatement{under.root, under.number, named.id, j.restOf(e), j.isPart(e)}); final.Stop != want {
		j.flag(stopsTakeTheirSet, "%s is the stop %v, and its certificate says %v", e, want, final.Stop)
	}
	if e.isPartial() {
		j.judgePartialStop(e)
	}
	for _, entry := range final.Carriers {
		// The client may never have learnt the id of a child.
		birth, _ := splitNumber(entry.ID)
		asked, isUnderRoot := j.spawns[entry.Name], birth == under.String() || under.mayList(entry.ID)
		if entry.ID != named.id && (asked == nil || !isUnderRoot || !e.stop.takes(asked.parent)) {
			j.flag(stopsTakeTheirSet, "the stop of %s under %s lists %+v", named.id, under, entry)
		}
	}
	own := slices.DeleteFunc(slices.Clone(under.ledger), func(r *apiv1.Receipt) bool {
		c := j.carrier(r.Carrier)
		return !e.stop.takes(c) || e.leavesOut(c)
	})
	if summarize(own) != summarize(e.ledger) {
		j.flag(stopsTakeTheirSet, "%s exports %d rows, and %s has %d of its carriers",
			e, len(e.ledger), under, len(own))
	}
}

// judgeEndings checks what a final certificate says had become of each carrier before the cut.
func (j *judgement) judgeEndings(e *epoch, s *statement) {
	root := e.whole()
	for _, entry := range s.Carriers {
		c := j.carrier(entry.ID)
		if c == nil {
			c = &carrier{origin: &spawn{}} // Nobody got its token, so it cannot have finished.
		}
		held := c.heldSince.of(root)
		if c.birth == root {
			held = 0
		}
		mayHaveFinished := slices.ContainsFunc(c.finishes, func(f interval) bool { return f.from < j.endFor(c, root) })
		hasFinished := slices.ContainsFunc(c.finishes, func(f interval) bool {
			return f.from > held && f.to < j.cutFor(c, root)
		})
		// The stops and revokes of a story follow each other.
		wasStopped := j.cutFor(c, root) < e.cutSent
		fits := map[string]bool{
			finished: mayHaveFinished,
			stopped:  !hasFinished && (wasStopped || c.id == ""),
			"":       !hasFinished && !wasStopped,
		}
		if !fits[entry.Ended] {
			j.flag(endingsAreTrue, "%s has %+v, which finished at %v (stopped earlier: %t)",
				e, entry, c.finishes, wasStopped)
		}
		if entry.Ended != "" {
			j.count(endedCount+entry.Ended, 1)
		}
	}
}
