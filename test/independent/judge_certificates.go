package main

import (
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
)

const (
	bucketAccepted      = "accepted-before-cut"
	bucketRejected      = "rejected"
	bucketRebound       = "rebound"
	bucketIndeterminate = "indeterminate"
)

func (e *epoch) final() *statement {
	if at := slices.IndexFunc(e.certificates, func(s *statement) bool { return s.Final }); at >= 0 {
		return e.certificates[at]
	}
	return nil
}

func (j *judgement) judgeCertificates(e *epoch) {
	final := e.final()
	if final == nil {
		j.flag(progressAfterHealing, "%s has no final certificate", e)
		return
	}
	j.count("final certificates: "+final.Verdict, 1)
	if final.Stop.Rest != "" && !e.isPartial() {
		j.flag(stopsTakeTheirSet, "%s is no carrier's stop, and its certificate says %v", e, final.Stop)
	}
	j.judgeManifest(e, final)
	j.judgeFinal(e, final)
	j.judgeEndings(e, final)
	j.judgeSealed(e, final)
	j.judgeSurvivors(e)
	if final.Issuer != e.issuer {
		j.flag(issuersStayApart, "%s was created by %s, and its certificate says %s", e, e.issuer, final.Issuer)
	}
	for _, s := range e.certificates {
		known := min(s.got, j.ends[e])
		if !s.Final {
			j.count("provisional certificates", 1)
		}
		if s.Final && s.bytes != final.bytes || len(s.Carriers) != len(final.Carriers) {
			j.flag(certificatesAreStable, "%s: the certificates of %s and %s differ", e, clock(s.got), clock(final.got))
			continue
		}
		if !s.Final && s.Verdict != "pending" {
			j.flag(bucketsAreTrue, "%s: a provisional certificate says %s", e, s.Verdict)
		}
		for i, entry := range s.Carriers {
			if entry.Bucket != bucketIndeterminate && entry != final.Carriers[i] {
				j.flag(certificatesAreStable, "%s: %+v became %+v", e, entry, final.Carriers[i])
			}
			if c := j.carrier(entry.ID); c != nil &&
				(entry.Bucket == bucketAccepted || entry.Bucket == bucketRejected) {
				j.judgeSettled(e, c, known)
			}
		}
	}
}

func (j *judgement) judgeSettled(e *epoch, c *carrier, at instant) {
	if j.lastActive[c] > at {
		j.flag(settledNeverActs, "%s settled %s by %s, and it acted after %s",
			e, c.id, clock(at), clock(j.lastActive[c]))
	}
	for _, other := range append([]*epoch{c.birth}, c.holds...) {
		if j.heldUntil(c, other) > at {
			j.flag(bucketsAreTrue, "%s settled %s by %s, while %s was live and held it", e, c.id, clock(at), other)
		}
	}
}

func (j *judgement) judgeManifest(e *epoch, s *statement) {
	listed := map[string]entry{}
	for _, entry := range s.Carriers {
		// River adds a digest to the name that it was given.
		entry.Name, _, _ = strings.Cut(entry.Name, "#")
		listed[entry.ID] = entry
		if asked := j.spawns[entry.Name]; asked == nil {
			j.flag(refusalsDidNothing, "%s lists %+v, which nobody asked for", e, entry)
		} else if asked.firstSent == never && asked.revokedAt == never {
			j.flag(refusalsDidNothing, "%s lists %+v, whose spawn got %v", e, entry, asked.refusal)
		}
	}
	if len(listed) != len(s.Carriers) {
		j.flag(manifestIsComplete, "%s lists a carrier twice", e)
	}
	for _, c := range j.carriers {
		if s.hasSealed(c.id) || e.leavesOut(c) {
			continue
		}
		parent := ""
		if c.origin.parent != nil {
			parent = c.origin.parent.id
		}
		entry, isListed := listed[c.id]
		if (e.mustList(c) || e.isSeal() && isListed) && (entry.Name != c.origin.name || entry.Parent != parent) {
			j.flag(manifestIsComplete, "%s holds %s, named %s, and lists it as %+v", e, c.id, c.origin.name, entry)
		}
	}
}

func (j *judgement) judgeFinal(e *epoch, s *statement) {
	sums, digests := tally(e.signedRows())
	if !e.isSeal() && !maps.Equal(digests, s.digests) {
		j.flag(talliesMatchLedger, "%s: the leaves' %d digests are not the ledger's %d",
			e, len(s.digests), len(digests))
	}
	for _, r := range e.ledger {
		if !namesItsPlace(s.Cluster, r) {
			j.flag(exportsAreCovered, "%s has a row whose attempt or amendment no digest covers: %v", e, r)
		}
	}
	verdict, forced := s.cleanVerdict(), s.Stop.Rest == restForced
	if forced {
		verdict = bucketIndeterminate
	}
	for _, entry := range s.Carriers {
		sum := sums[entry.ID]
		j.count("carriers certified as "+entry.Bucket, 1)
		if entry.counts != sum {
			j.flag(talliesMatchLedger, "%s has %+v, and the ledger %+v", e, entry, sum)
		}
		if !j.bucketFits(e, entry, sum) {
			j.flag(bucketsAreTrue, "%s has %+v, and the ledger %+v", e, entry, sum)
		}
		forced = forced || sum.Abandoned > 0
		if entry.Bucket == bucketIndeterminate {
			verdict = bucketIndeterminate
		}
	}
	acknowledged := slices.ContainsFunc(e.sightings, func(s sighting) bool { return s.stage == stageAcknowledged })
	if s.Verdict != verdict || s.Forced != forced || acknowledged == forced {
		j.flag(bucketsAreTrue, "%s is %s (forced: %t, acknowledged: %t), and should be %s (forced: %t)",
			e, s.Verdict, s.Forced, acknowledged, verdict, forced)
	}
}

func (j *judgement) bucketFits(e *epoch, entry entry, sum counts) bool {
	doubtful := sum.Unknown+sum.Abandoned > 0
	switch entry.Bucket {
	case bucketAccepted:
		return !doubtful && sum != counts{} && !j.everAbandoned(entry.ID)
	case bucketRejected:
		return !doubtful && sum == counts{} && !j.everAbandoned(entry.ID)
	case bucketRebound:
		c, to := j.carrier(entry.ID), j.epoch(entry.ReboundTo, entry.ReboundToEpoch)
		return !doubtful && c != nil && to != nil && to != e && to != e.stop.under &&
			c.mayBeUnder(to) && j.endFor(c, to) >= e.cutSent && j.endsSomewhere(entry)
	case bucketIndeterminate:
		return doubtful || j.everAbandoned(entry.ID)
	}
	return false
}

// endsSomewhere follows "rebound" from one final certificate to the next, and reports whether one has the last word.
func (j *judgement) endsSomewhere(from entry) bool {
	for range j.epochs {
		to := j.epoch(from.ReboundTo, from.ReboundToEpoch)
		if to == nil || to.final() == nil {
			return false
		}
		listed := to.final().Carriers
		at := slices.IndexFunc(listed, func(e entry) bool { return e.ID == from.ID })
		if at < 0 {
			return false
		}
		from = listed[at]
		if from.Bucket != bucketRebound {
			return true
		}
	}
	return false
}

// everAbandoned reports an abandoned permit under any epoch. Its effect may land at any time, so nothing may settle the
// carrier.
func (j *judgement) everAbandoned(id string) bool {
	for _, h := range j.holders {
		if len(h.settlements) > 0 && h.settlements[0].Outcome == abandoned && h.route.carrier.id == id {
			return true
		}
	}
	return false
}

// judgeSurvivors holds each answer that called the revoke final against the certificate, in any revision.
func (j *judgement) judgeSurvivors(e *epoch) {
	all := append([]*statement{e.final()}, e.revisions...)
	for _, state := range e.shown {
		if !slices.ContainsFunc(all, func(s *statement) bool { return showsSurvivors(state, s) }) {
			j.flag(survivorsAreShown, "%s has the counts %+v, and an answer was %v", e, e.final().Counts, state)
		}
		if len(state.Survivors) > 0 {
			j.count(survivorsCount, 1)
		}
	}
	if e.lastShown != nil && !showsSurvivors(e.lastShown, e.newest()) {
		j.flag(survivorsAreShown, "%s has the counts %+v at last, and then %v", e, e.newest().Counts, e.lastShown)
	}
}

func showsSurvivors(state *apiv1.Revocation, s *statement) bool {
	const namedOfEach = 10
	placed, named, byID := map[string]int{}, map[string]int{}, map[string]entry{}
	for _, entry := range s.Carriers {
		placed[entry.Bucket]++
		byID[entry.ID] = entry
	}
	for _, shown := range state.Survivors {
		entry := byID[shown.Carrier]
		sameHolder := entry.ReboundTo == shown.ReboundTo && entry.ReboundToEpoch == shown.ReboundToEpoch
		if entry.Bucket != shown.Bucket || entry.Name != shown.Name || entry.Bucket == bucketRebound && !sameHolder {
			return false
		}
		named[shown.Bucket]++
		delete(byID, shown.Carrier)
	}
	fits := func(bucket string, n uint32) bool {
		return placed[bucket] == int(n) && named[bucket] == min(int(n), namedOfEach)
	}
	return fits(bucketRebound, state.Rebound) && fits(bucketIndeterminate, state.Indeterminate)
}
