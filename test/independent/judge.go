package main

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
)

// lease is the documented default.
const lease = instant(3 * time.Second)

const effectsCount = "effects committed"

// judgement holds one history against the promises. It does no I/O.
type judgement struct {
	*history
	*findings
	outages []outage

	ends map[*epoch]instant
	// lastActive is a time at or after which each carrier is known to have acted or spawned.
	lastActive map[*carrier]instant
}

// row is a row of the ledger, with the epoch whose export had it.
type row struct {
	*apiv1.Receipt
	under *epoch
}

func newJudgement(h *history, outages []outage, f *findings) *judgement {
	j := &judgement{history: h, findings: f, outages: outages}
	j.ends, j.lastActive = map[*epoch]instant{}, map[*carrier]instant{}
	h.completeSeals()
	for _, e := range slices.Concat(h.certified(), h.seals) {
		j.ends[e] = e.ended()
	}
	return j
}

func judge(h *history, outages []outage, f *findings) {
	j := newJudgement(h, outages, f)
	rows := j.fileRows()
	for _, c := range h.carriers {
		for _, l := range c.routes {
			j.judgeRoute(l, rows[l])
		}
	}
	j.judgeServiceState(rows)
	j.judgePlaces(rows)
	j.judgePauses(rows)
	j.judgeHolders()
	j.judgeAuthority()
}

// judgeAuthority comes after the effects are judged, since it needs to know when each carrier last acted.
func (j *judgement) judgeAuthority() {
	for _, c := range j.carriers {
		j.judgeRebinds(c)
	}
	for _, s := range j.spawns {
		j.judgeSpawn(s)
	}
	for _, e := range j.stops {
		j.judgeStop(e)
	}
	j.judgeStopAnswers()
	for _, e := range j.seals {
		j.judgeSeal(e)
	}
	for _, e := range j.certified() {
		j.judgeSightings(e)
		j.judgeCertificates(e)
		j.judgeEvents(e)
		j.judgeReports(e)
		if slices.ContainsFunc(e.exports, func(other export) bool { return other != e.exports[0] }) {
			j.flag(exportsAreStable, "%s had the exports %v", e, e.exports)
		}
	}
}

func (h *history) carrier(id string) *carrier {
	if at := slices.IndexFunc(h.carriers, func(c *carrier) bool { return c.id == id }); at >= 0 {
		return h.carriers[at]
	}
	return nil
}

func (h *history) epoch(root string, number uint32) *epoch {
	if at := slices.IndexFunc(h.epochs, func(e *epoch) bool { return e.root == root && e.number == number }); at >= 0 {
		return h.epochs[at]
	}
	return nil
}

func (c *carrier) route(service string) *route {
	if c != nil {
		if at := slices.IndexFunc(c.routes, func(l *route) bool { return l.service == service }); at >= 0 {
			return c.routes[at]
		}
	}
	return nil
}

func splitID(id string) (partition string, sequence uint64) {
	at := strings.LastIndexByte(id, '-')
	sequence, _ = strconv.ParseUint(id[at+1:], 10, 64)
	return id[:max(at, 0)], sequence
}

// fileRows returns each route's rows, by key.
func (j *judgement) fileRows() map[*route][]row {
	rows, carriers := map[*route][]row{}, map[string]*carrier{}
	for _, c := range j.carriers {
		carriers[c.id] = c
		for _, l := range c.routes {
			rows[l] = make([]row, l.keys)
		}
	}
	var payload []byte
	for _, e := range j.epochs {
		last := map[string]uint64{}
		for _, r := range e.ledger {
			l := carriers[r.Carrier].route(r.Service)
			key, ok := parseKey(r.Key)
			payload = appendPayload(payload[:0], key, false)
			digest := sha256.Sum256(payload)
			partition, sequence := splitID(r.Id)
			switch {
			case l == nil || !ok || key >= l.keys || !bytes.Equal(r.PayloadDigest, digest[:]) || r.Root != e.root ||
				r.Epoch != e.number:
				j.flag(ledgerWasAskedFor, "%s has a row that nobody sent: %v", e, r)
			case rows[l][key].Receipt != nil:
				j.flag(oneEffectForEachKey, "%s, key %d has the rows %s and %s", l, key, rows[l][key].Id, r.Id)
			default:
				rows[l][key] = row{r, e}
			}
			if sequence <= last[partition] {
				j.flag(ledgerWasAskedFor, "%s has row %s after %d", e, r.Id, last[partition])
			}
			last[partition] = sequence
		}
	}
	return rows
}

// keyStory sums up the calls of one key.
type keyStory struct {
	// origin is the start of the first call that may have made the effect, and confirmed the end of the first that
	// showed it.
	origin, confirmed instant
	receipt           uint64
	firsts, acts      int
	declined, revoked bool
	// bare says that the receipt had no upstream's answer.
	bare bool
}

func (j *judgement) judgeRoute(l *route, rows []row) {
	keys, revokedAt := j.sumCalls(l)
	j.judgeRefusal(l.String(), l.carrier, revokedAt)
	j.judgeStaleCalls(l, keys)
	for _, a := range l.acts {
		if a.key >= l.keys {
			j.flag(upstreamMatchesLedger, "%s: the upstream has key %d, which nobody sent", l, a.key)
			continue
		}
		keys[a.key].acts++
		j.judgeAct(l, a, rows[a.key])
	}
	effects := 0
	for key := range keys {
		k, r := &keys[key], rows[key]
		accepted := k.confirmed != never && !k.declined
		switch {
		case k.firsts > 1 || k.acts > 1:
			j.flag(oneEffectForEachKey, "%s, key %d had %d first answers, and %d effects at the upstream",
				l, key, k.firsts, k.acts)
		case accepted && r.Receipt == nil:
			j.flag(confirmedIsInLedger, "%s, key %d was confirmed at %s, and has no row", l, key, clock(k.confirmed))
		case k.confirmed != never && r.Receipt != nil && !isRowOf(r.Receipt, k.receipt):
			j.flag(confirmedIsInLedger, "%s, key %d: its receipt was not its row, %v", l, key, r.Receipt)
		}
		switch happened := r.Receipt != nil || k.confirmed != never; {
		case happened && k.revoked:
			j.flag(revokedIsFinal, "%s, key %d was REVOKED, and has a receipt: %v", l, key, r.Receipt)
		case happened && k.origin > k.confirmed || r.Receipt != nil && k.origin == never:
			j.flag(refusalsDidNothing,
				"%s, key %d has a receipt, though each call before it was said to do nothing: %v", l, key, r.Receipt)
		case r.Receipt != nil:
			j.judgeRow(l, k, r, revokedAt)
		}
		if r.GetOutcome() == committed {
			effects++
		}
	}
	j.count(effectsCount, effects)
}

// sumCalls also returns when the route was first told REVOKED.
func (j *judgement) sumCalls(l *route) (keys []keyStory, revokedAt instant) {
	keys, revokedAt = slices.Repeat([]keyStory{{origin: never, confirmed: never}}, int(l.keys)), never
	var answers [answerCount]int
	for _, c := range l.calls {
		k := &keys[c.key]
		answers[c.answer]++
		if c.answer == gotBlamed || c.answer.isFinal() && c.altered != (c.answer == gotKeyReused) {
			j.flag(reasonsFit, "%s, key %d (another payload: %t) got %s", l, c.key, c.altered, answerNames[c.answer])
		}
		if c.altered {
			continue
		}
		if c.answer.isReceipt() {
			if k.confirmed != never && k.receipt != c.receipt && !j.answerExpired(l.carrier, k, c) {
				j.flag(replaysGetFirstAnswer, "%s, key %d got different receipts at %s and %s",
					l, c.key, clock(k.confirmed), clock(c.got))
			}
			if k.confirmed == never || !c.bare {
				k.receipt, k.declined, k.bare = c.receipt, c.declined, c.bare
			}
			k.confirmed = min(k.confirmed, c.got)
		}
		switch c.answer {
		case gotFirst:
			k.firsts++
			fallthrough
		case gotEither, gotMaybe:
			k.origin = min(k.origin, c.sent)
		case gotRevoked:
			k.revoked, revokedAt = true, min(revokedAt, c.got)
		}
	}
	for a, n := range answers {
		j.count("answers: "+answerNames[a], n)
	}
	return keys, revokedAt
}

// answerExpired reports whether two receipts differ only in that the archive has given one without the upstream's
// answer.
func (j *judgement) answerExpired(owner *carrier, k *keyStory, c call) bool {
	bareAt := c.got
	if k.bare {
		bareAt = k.confirmed
	}
	if k.bare == c.bare || k.receipt>>32 != c.receipt>>32 || !j.mayBeArchived(owner, bareAt) {
		return false
	}
	j.count(expiredAnswersCount, 1)
	return true
}

// mayBeArchived goes by the rule that no row of a carrier leaves the nodes before all of its roots are cut.
func (j *judgement) mayBeArchived(c *carrier, at instant) bool {
	live := func(e *epoch) bool { return e.cutSent > at }
	return j.archived && !live(c.birth) && !slices.ContainsFunc(c.holds, live)
}

func (j *judgement) judgeRow(l *route, k *keyStory, r row, revokedAt instant) {
	c := l.carrier
	if k.origin > j.lastActive[c] {
		j.lastActive[c] = k.origin
	}
	if end := j.endFor(c, r.under); k.origin > end {
		j.flag(nothingAfterAcknowledgement, "%s was first sent at %s, and %s had ended at %s",
			r.Id, clock(k.origin), r.under, clock(end))
	}
	j.judgePausedEffect(r, k.origin, k.confirmed)
	if k.origin > revokedAt {
		j.flag(revokedIsFinal, "%s was told REVOKED at %s, and row %s was first sent at %s",
			l, clock(revokedAt), r.Id, clock(k.origin))
	}
	if !c.mayBeUnder(r.under) {
		j.flag(onlyHoldersAuthorize, "row %s of %s is under %s, which never held it", r.Id, l, r.under)
	}
	if isExternal(l.service) && r.Outcome == committed && k.acts == 0 {
		j.flag(upstreamMatchesLedger, "row %s of %s is committed, and did not happen", r.Id, l)
	}
	for _, o := range j.outages {
		if k.origin > o.from+lease && k.confirmed < o.to && o.service == l.service {
			j.flag(noEffectWithoutView, "row %s was sent at %s and confirmed, with %s cut off since %s",
				r.Id, clock(k.origin), o.service, clock(o.from))
		}
	}
}

func (j *judgement) judgeAct(l *route, a act, r row) {
	j.lastActive[l.carrier] = max(j.lastActive[l.carrier], a.at)
	switch {
	case r.GetAttemptId() != a.attempt:
		j.flag(upstreamMatchesLedger, "%s, key %d happened as attempt %s, and its row is %v",
			l, a.key, a.attempt, r.Receipt)
	case r.Outcome != abandoned && a.at > j.endFor(l.carrier, r.under):
		j.flag(nothingAfterAcknowledgement, "attempt %s happened at %s, and %s had ended at %s",
			a.attempt, clock(a.at), r.under, clock(j.endFor(l.carrier, r.under)))
	}
}

// judgeRefusal checks a REVOKED that came at that time. Later rebinds count too, since nothing may revive a carrier.
func (j *judgement) judgeRefusal(who string, c *carrier, at instant) {
	for _, e := range append([]*epoch{c.birth}, c.holds...) {
		j.judgeRefusalUnder(who, c, e, at)
	}
}

// judgeRefusalUnder takes no carrier for a call with the root's own token.
func (j *judgement) judgeRefusalUnder(who string, c *carrier, e *epoch, at instant) {
	if cut := j.heldUntil(c, e); at < cut {
		j.flag(revokedIsTrue, "%s was told REVOKED at %s, and its root %s held it until %s",
			who, clock(at), e, clock(cut))
	}
}

// judgeServiceState uses the services' running counts for each birth root. They must be 1 to N, with no gap or repeat.
func (j *judgement) judgeServiceState(rows map[*route][]row) {
	type account struct{ service, root string }
	counts := map[account][]int{}
	for l, keys := range rows {
		if l.service != tickets && l.service != payments && l.service != refunds {
			continue
		}
		a := account{l.service, l.carrier.birth.root}
		seen := counts[a]
		for _, r := range keys {
			if r.Receipt != nil {
				n, _ := strconv.Atoi(string(r.Result))
				seen = append(seen, n)
			}
		}
		counts[a] = seen
	}
	for a, seen := range counts {
		slices.Sort(seen)
		for i, n := range seen {
			if n != i+1 {
				j.flag(serviceStateMatchesLedger, "%s counted %d for effect %d of root %s", a.service, n, i+1, a.root)
				break
			}
		}
	}
}

func clock(at instant) string {
	if at == never {
		return "no time"
	}
	return time.Unix(0, at).Format("15:04:05.0000")
}
