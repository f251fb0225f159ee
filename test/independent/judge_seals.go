package main

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Nobody asks for a seal, so only its certificate says whom it took. The history says whom it was free to take.

func (e *epoch) isSeal() bool { return e.isStop() && e.stop.named == nil }

// entryOf returns what the final certificate lists under that id, or nothing.
func (e *epoch) entryOf(id string) (found entry) {
	if final := e.final(); final != nil {
		if at := slices.IndexFunc(final.Carriers, func(c entry) bool { return c.ID == id }); at >= 0 {
			found = final.Carriers[at]
		}
	}
	return found
}

func (h *history) seal(id string) *epoch {
	if at := slices.IndexFunc(h.seals, func(e *epoch) bool { return e.root == id }); at >= 0 {
		return h.seals[at]
	}
	return nil
}

func (h *history) sealsOf(c *carrier) (seals []*epoch) {
	for _, e := range h.seals {
		if c != nil && e.entryOf(c.id).ID != "" {
			seals = append(seals, e)
		}
	}
	return seals
}

// firstSeal returns the earliest time among the seals that took the carrier from the epoch.
func (h *history) firstSeal(c *carrier, e *epoch, time func(*epoch) instant) instant {
	first := never
	for _, seal := range h.sealsOf(c) {
		if seal.stop.under == e {
			first = min(first, time(seal))
		}
	}
	return first
}

// heldUntil is cutFor, but counts seals too.
func (h *history) heldUntil(c *carrier, e *epoch) instant {
	return min(h.cutFor(c, e), h.firstSeal(c, e, func(e *epoch) instant { return e.cutSent }))
}

// mayEndAt returns when the carrier was first asked to finish or to stop.
func (h *history) mayEndAt(c *carrier) instant {
	first := never
	if cut := h.cutFor(c, c.birth); cut < c.birth.cutSent {
		first = cut
	}
	for _, finish := range c.finishes {
		first = min(first, finish.from)
	}
	return first
}

// completeSeals gives each seal its rows, and a cut that follows the last ending of its carriers.
func (h *history) completeSeals() {
	for _, e := range h.seals {
		taken := map[string]bool{}
		for _, c := range h.carriers {
			if e.entryOf(c.id).ID != "" {
				taken[c.id], e.cutSent = true, max(e.cutSent, min(h.mayEndAt(c), never-1)+1)
			}
		}
		e.ledger = slices.DeleteFunc(slices.Clone(e.stop.under.ledger), func(r *apiv1.Receipt) bool {
			return !taken[r.Carrier]
		})
	}
}

func (j *judgement) judgeSeal(e *epoch) {
	j.count(sealsCount, 1)
	j.judgeCertificates(e)
	under, final := e.stop.under, e.final()
	if final == nil {
		return
	}
	if want := (stopStatement{Root: under.root, Epoch: under.number}); final.Stop != want {
		j.flag(sealsAreAccountedFor, "%s is a seal of %s, and its certificate says %v", e, under, final.Stop)
	}
	for _, entry := range final.Carriers {
		if c := j.carrier(entry.ID); c == nil || c.birth != under || len(c.holds) > 0 || j.mayEndAt(c) > j.ends[e] {
			j.flag(sealsTakeTheEnded, "%s took %+v, which had not ended, or was another root's too", e, entry)
		}
	}
	chain := j.sealsUpTo(e)
	for _, c := range j.carriers {
		if parent := c.origin.parent; parent != nil && e.entryOf(parent.id).ID != "" &&
			!slices.ContainsFunc(chain, func(seal *epoch) bool { return seal.entryOf(c.id).ID != "" }) {
			j.flag(sealsTakeTheEnded, "%s took %s, and left its child %s", e, parent.id, c.id)
		}
	}
}

// sealsUpTo returns a seal, which may be nil, and those before it.
func (h *history) sealsUpTo(e *epoch) (chain []*epoch) {
	for ; e != nil && e.final() != nil && !slices.Contains(chain, e); e = h.seal(e.final().Seals.Last) {
		chain = append(chain, e)
	}
	return chain
}

// judgeSealed checks what any final certificate says of the seals before it.
func (j *judgement) judgeSealed(e *epoch, s *statement) {
	chain := j.sealsUpTo(j.seal(s.Seals.Last))
	if s.Seals.Last != "" && (len(chain) == 0 || chain[0].final().subject != s.Seals.LastDigest) {
		j.flag(sealsAreAccountedFor, "%s follows %+v, and no seal has that id and digest", e, s.Seals)
	}
	for _, seal := range j.seals {
		if seal.stop.under == e.whole() && j.ends[seal] < e.cutSent && !slices.Contains(chain, seal) {
			j.flag(sealsAreAccountedFor, "%s was cut after %s, and does not lead to it", e, seal)
		}
	}
	for ordinal := uint64(1); ordinal <= s.Seals.Through; ordinal++ {
		if !s.Seals.has(ordinal) {
			continue
		}
		j.count(sealedCount, 1)
		id := fmt.Sprintf("%s/%d", e, ordinal)
		settles := func(seal *epoch) bool {
			bucket := seal.entryOf(id).Bucket
			return bucket == bucketAccepted || bucket == bucketRejected
		}
		if !slices.ContainsFunc(chain, settles) {
			j.flag(sealsAreAccountedFor, "%s leaves out %s, which none of its seals has settled", e, id)
		}
	}
	for _, entry := range s.Carriers {
		if s.hasSealed(entry.Parent) {
			j.flag(sealsTakeTheEnded, "%s lists %+v, whose parent it calls sealed", e, entry)
		}
	}
	var sum counts
	for _, r := range e.ledger {
		if s.hasSealed(r.Carrier) {
			sum.add(r.Outcome, 1)
		}
	}
	if sum != s.sealedSum || sum.Unknown+sum.Abandoned > 0 {
		j.flag(talliesMatchLedger, "%s has %+v for its sealed carriers, and the ledger %+v", e, s.sealedSum, sum)
	}
}
