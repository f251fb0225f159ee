package main

import (
	"bytes"
	"slices"
	"time"

	"github.com/rootfence/rootfence/reason"
)

// clusterRecord is what happened to all the stories of a cluster.
type clusterRecord struct {
	rotation   rotationRecord
	declaredAt instant
	// restarts has the times when the upstream closed its connections.
	restarts []instant
	// crowded is the first time at which a gateway may have had to stop one root's stdio server for another's.
	crowded instant
	kills   []gatewayKill
	// clockSetBack is the most by which a fault has set a node's clock back.
	clockSetBack time.Duration
}

// adapterJudgement holds one story against the guides. It does no I/O.
type adapterJudgement struct {
	*judgement
	*adapterHistory
	clusterRecord
	// rows is by attempt, and rowsOf by request.
	rows   map[string]row
	rowsOf map[*request][]row
}

func judgeAdapters(base *judgement, h *adapterHistory, cluster clusterRecord) {
	j := &adapterJudgement{base, h, cluster, map[string]row{}, map[*request][]row{}}
	j.matchRows()
	for _, r := range h.requests {
		j.judgeRequest(r)
	}
	for _, r := range h.refusals {
		if r.got == r.want {
			j.count("calls that got "+string(r.want)+" for their key", 1)
		} else if !r.got.Temporary() && !r.got.Uncertain() && (r.got != reason.Revoked || !r.afterRevoke) {
			j.flag(r.breaks, "%s got %q, not %s", r.what, r.got, r.want)
		}
	}
	for _, r := range h.holdRefusals {
		j.judgeHoldRefusal(r)
	}
	j.judgeAuthority()
	for _, e := range j.epochs {
		if e.final() != nil {
			j.judgeGrounds(e)
			j.judgeRevisions(e)
			j.judgeSigners(e)
		}
	}
}

// matchRows finds each row's request: by its attempt, its key or, for a job, its carrier.
func (j *adapterJudgement) matchRows() {
	byName := map[string]*request{}
	for _, r := range j.requests {
		byName[r.id] = r
		if r.service == jobs {
			byName[r.carrier.id] = r
		}
		for _, v := range r.visits {
			if v.attempt != "" && byName[v.attempt] != nil {
				j.flag(oneEffectForEachKey, "attempt %s of %s reached the upstream twice", v.attempt, r)
			}
			byName[v.attempt] = r
		}
	}
	for _, e := range j.epochs {
		for _, receipt := range e.ledger {
			found := row{receipt, e}
			j.rows[receipt.AttemptId] = found
			if len(receipt.Result) > 0 || hasAnswer(receipt.String()) {
				j.flag(exportsAreCovered, "an export has the upstream's answer: %v", receipt)
			}
			j.judgeGround(found)
			r := byName[receipt.AttemptId]
			if receipt.Service == jobs {
				r = byName[receipt.Carrier]
			} else if r == nil {
				r = byName[receipt.Key]
			}
			switch {
			case r == nil && (found.standsOnAWord() || receipt.Outcome == notProcessed):
				// A call with no key, which never reached the upstream.
			case r == nil && j.isHoldOfAKilledGateway(found):
				j.count("holds that a killed gateway left unknown", 1)
			case r == nil || r.carrier.id != receipt.Carrier || r.service != receipt.Service,
				r.digest != nil && !bytes.Equal(r.digest, receipt.PayloadDigest):
				j.flag(ledgerWasAskedFor, "%s has a row that nobody sent: %v", e, receipt)
			case !r.carrier.mayBeUnder(e):
				j.flag(onlyHoldersAuthorize, "row %s of %s is under %s, which never held it", receipt.Id, r, e)
			default:
				j.rowsOf[r] = append(j.rowsOf[r], found)
			}
		}
	}
}

// standsOnAWord reports a row that a person or a declaration ended, whatever its holder saw.
func (r row) standsOnAWord() bool {
	return r.SettledBy != "" || r.Declaration == declaredTime || r.Declaration == declaredReads ||
		r.Declaration == declaredChat
}

func (j *adapterJudgement) judgeRequest(r *request) {
	if r.outside != "" {
		j.judgeOutside(r)
		return
	} else if r.behaviour.noEffects {
		j.judgeHarmless(r)
		return
	}
	lasting := map[string]string{}
	for _, found := range j.rowsOf[r] {
		if found.Outcome == notProcessed {
			continue
		}
		if other := lasting[found.Key]; other != "" {
			j.flag(oneEffectForEachKey, "%s has the rows %s and %s", r, other, found.Id)
		}
		lasting[found.Key] = found.Id
		if found.Outcome == committed {
			j.count(effectsCount, 1)
		}
	}
	for _, v := range r.visits {
		j.judgeLanding(r, v)
	}
	if r.service == jobs {
		j.judgeJob(r)
		return
	}
	landings := 0
	for _, v := range r.visits {
		j.judgeVisit(r, v)
		j.judgePlace(r, v)
		if v.landed != never {
			landings++
		}
		if v.sawToken || isProxy(r.service) && (v.upstreamKey != r.visits[0].upstreamKey || v.upstreamKey == "") {
			j.flag(agentsGetTheAnswer, "%s came with the agent's token, or with another Idempotency-Key: %+v", r, *v)
		}
	}
	if landings > 1 {
		j.flag(oneEffectForEachKey, "%s landed %d times", r, landings)
	}
	for _, found := range j.rowsOf[r] {
		if r.visitOf(found.AttemptId) == nil && !found.standsOnAWord() && !j.lostItsProcess(r, found) {
			j.flag(upstreamMatchesLedger, "%s never reached the upstream as %v", r, found.Receipt)
		}
	}
	for position, c := range r.calls {
		j.judgeCall(r, c, position)
	}
}

// lostItsProcess reports a row that tells an agent that its root's stdio server was stopped to make room.
func (j *adapterJudgement) lostItsProcess(r *request, found row) bool {
	told := func(c *agentCall) bool {
		return c.got > j.crowded && (c.broken || c.reason == reason.Unavailable || c.reason == reason.OutcomeUnknown)
	}
	lost := r.service == files && found.Outcome == notProcessed && slices.ContainsFunc(r.calls, told)
	if lost {
		j.count("calls that found their root's stdio server replaced", 1)
	}
	return lost
}

func (r *request) visitOf(attempt string) *visit {
	return r.findVisit(func(v *visit) bool { return v.attempt == attempt })
}

func (r *request) findVisit(is func(*visit) bool) *visit {
	if at := slices.IndexFunc(r.visits, is); at >= 0 {
		return r.visits[at]
	}
	return nil
}

// judgeLanding holds an effect against its attempt's epoch or, with no attempt, against all that held its carrier.
func (j *adapterJudgement) judgeLanding(r *request, v *visit) {
	if v.landed == never {
		return
	}
	j.lastActive[r.carrier] = max(j.lastActive[r.carrier], v.landed)
	end := j.lastEnd(r.carrier)
	if found := j.rows[v.attempt]; found.Receipt != nil {
		end = j.ends[found.under]
		if v.landed > found.under.cutSent {
			j.count(landedInRevokeCount, 1)
		}
	}
	if v.landed > end {
		j.flag(nothingAfterAcknowledgement, "%s landed at %s, and its root had ended at %s",
			r, clock(v.landed), clock(end))
	}
}

// judgeVisit holds an attempt's row against what the upstream did with it.
func (j *adapterJudgement) judgeVisit(r *request, v *visit) {
	found, b := j.rows[v.attempt], v.behaviour
	said := j.settlements[v.attempt]
	switch {
	case found.Receipt == nil:
		saidFailed := said != nil && slices.Contains(said.proposed, failed) || slices.Contains(v.resolved, failed)
		if v.landed != never || !saidFailed {
			j.flag(upstreamMatchesLedger, "%s reached the upstream, and has no row: %+v", r, *v)
		}
		j.judgeFailedOnWord(r, v, said)
	case found.SettledBy != "":
	case found.Declaration == declaredTime:
		if since := r.calls[v.call].sent; j.firstSeen(r, found) < since+instant(finishedWithin) {
			j.flag(groundsAreTrue, "%s was sent at %s, and its declared time was over by %s",
				r, clock(since), clock(j.firstSeen(r, found)))
		}
	case found.Declaration != "":
		// A read is a read whatever becomes of it.
		b = r.behaviour
		if found.Declaration != b.declaration || found.Outcome != b.declared {
			j.flag(outcomesFollowTheTable, "%s has the row %v", r, found.Receipt)
		}
	case slices.Contains(v.resolved, found.Outcome):
		j.count("permits that a resolver ended at "+r.service, 1)
	case b.name == lostSession && found.Outcome == refused && j.mayHaveLostAnswer(r.calls[v.call], v):
		// A 404 is a refusal unless a ping confirms that the session is lost.
	case found.Outcome != b.outcome || r.service == bank && b.declaration != "":
		j.flag(outcomesFollowTheTable, "%s got %s, and has the row %v", r, b.name, found.Receipt)
	}
	j.count(resultCount(r.service, v.behaviour), 1)
}

func (j *adapterJudgement) firstSeen(r *request, found row) instant {
	first := j.ends[found.under]
	for _, c := range r.calls {
		if c.receipt == found.Id {
			first = min(first, c.got)
		}
	}
	return first
}

// aliveFor is how long a holder counts as alive after its last check.
const aliveFor = instant(6 * time.Second)

func (j *adapterJudgement) judgeFailedOnWord(r *request, v *visit, said *settlement) {
	if said == nil || said.receipt.GetSettledBy() == "" || r.service != shop {
		return
	}
	if said.got < v.answered && !v.hungUp && said.got < r.calls[v.call].sent+aliveFor {
		j.flag(groundsAreTrue, "a person settled %s as failed at %s, while its holder waited", r, clock(said.got))
	}
}

// judgeJob has no attempts' ids to go by, so it counts: each run has a row with its outcome, or a person's.
func (j *adapterJudgement) judgeJob(r *request) {
	rows := map[string]int{}
	for _, found := range j.rowsOf[r] {
		if found.SettledBy != "" {
			rows[open]++
		} else {
			rows[found.Outcome]++
		}
	}
	if r.jobState == "completed" && rows[committed] == 0 {
		j.flag(confirmedIsInLedger, "%s is completed, and has no committed row", r)
	}
	for i, v := range r.visits {
		b := v.behaviour
		j.count(resultCount(jobs, b), 1)
		switch {
		case b.name == transactionsError:
			j.flag(outcomesFollowTheTable, "%s was committed", r)
		case b.outcome == failed || b.name == voided.name:
			continue
		case b.outcome != open && rows[b.outcome] > 0:
			rows[b.outcome]--
		case rows[open] > 0 && b.name != transaction:
			rows[open]--
		default:
			j.flag(outcomesFollowTheTable, "%s ran as %q, and its rows are %v", r, b.name, j.rowsOf[r])
		}
		last := b.outcome == committed || b.outcome == refused || b.name == resultIsLost ||
			b.outcome == open && v.attempt != ""
		if last && slices.ContainsFunc(r.visits[i+1:], func(later *visit) bool { return later.landed != never }) {
			j.flag(oneEffectForEachKey, "%s ran again after %q, and its rows are %v", r, b.name, j.rowsOf[r])
		}
	}
	if rows[committed]+rows[refused]+rows[notProcessed] > 0 {
		j.flag(upstreamMatchesLedger, "%s has rows for runs that never were: %v", r, j.rowsOf[r])
	}
}
