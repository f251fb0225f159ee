package main

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// adapterSample is a small true history of one agent and one job. Its epoch is cut at 100 and ends at 110, in seconds.
type adapterSample struct {
	sample
	adapterHistory
	cluster clusterRecord

	made, again, doubtful, timed, declared, lastWord, job *request
	// firstFinal and amended are the two revisions of the certificate.
	firstFinal, amended *statement
}

func newAdapterSample() *adapterSample {
	s := &adapterSample{}
	s.spawns, s.settlements = map[string]*spawn{}, map[string]*settlement{}
	s.first = s.addEpoch("a", 100)
	s.worker, s.idle = s.addCarrier("agent"), s.addCarrier("job")
	s.cluster.declaredAt, s.cluster.crowded = at(200), never
	s.cluster.rotation = rotationRecord{at(300), at(310), at(311), []string{"old"}, at(320)}

	s.made = s.ask(s.worker, shop, "201", 10, committed)
	s.replay(s.made, 120)
	s.again = s.ask(s.worker, shop, "429", 20, notProcessed)
	s.arrive(s.again, behavioursOf[shop][0], 22, committed)
	s.declared = s.ask(s.worker, bank, "500", 30, unknown)
	s.row(s.declared).Declaration = "final-status=500"
	s.lastWord = s.ask(s.worker, crm, "501", 40, unknown)
	s.job = s.ask(s.idle, jobs, "a worker that returns nil", 50, committed)
	s.job.calls, s.job.jobState, s.job.visits[0].attempt = nil, "completed", ""

	s.timed = s.ask(s.worker, bank, "504", 60, unknown)
	s.row(s.timed).Declaration = declaredTime
	s.doubtful = s.ask(s.worker, shop, "504", 99, committed)
	s.doubtful.visits[0].landed = at(104)
	for _, r := range []*request{s.timed, s.doubtful} {
		r.calls[0].outcome, r.calls[0].receipt = open, ""
		r.calls = append(r.calls, &agentCall{sent: r.calls[0].got, got: r.calls[0].got + 1, reason: reason.InProgress})
	}
	onWord := s.row(s.doubtful)
	onWord.SettledBy, onWord.Note = person, noteFor(onWord.AttemptId)
	s.settlements[onWord.AttemptId] = &settlement{[]string{committed}, at(105), at(106), onWord}
	s.refusals = []refusal{{breaks: issuersStayApart, want: reason.Forbidden, got: reason.Forbidden}}
	s.certify(onWord)
	return s
}

func (s *adapterSample) certify(onWord *apiv1.Receipt) {
	sums, digests := tally(s.first.ledger)
	agent := entry{ID: s.worker.id, Name: "agent", Bucket: bucketIndeterminate, counts: sums[s.worker.id]}
	job := entry{ID: s.idle.id, Name: "job#digest", Bucket: bucketAccepted, counts: sums[s.idle.id]}
	s.firstFinal = &statement{
		Final: true, Verdict: bucketIndeterminate, Carriers: []entry{agent, job}, got: at(110), digests: digests,
		signers: []string{"old"}, bytes: [32]byte{1}, Cluster: "c",
		Grounds: []countedGround{
			{ground{Service: bank, Outcome: unknown, Declaration: "final-status=500"}, 1},
			{ground{Service: bank, Outcome: unknown, Declaration: declaredTime}, 1},
			{ground{shop, committed, "", s.worker.id, person, onWord.Note}, 1},
		},
	}
	row := s.row(s.lastWord)
	a := amendment{row.Id, crm, s.worker.id, row.AttemptId, committed, person, noteFor(row.AttemptId)}
	s.amendments = map[string]amendment{row.AttemptId: a}
	agent.Unknown, agent.Accepted = agent.Unknown-1, agent.Accepted+1
	s.amended = &statement{
		Final: true, Verdict: bucketIndeterminate, Carriers: []entry{agent, job}, Amendments: []amendment{a},
		Revision: 1, Follows: hex.EncodeToString(s.firstFinal.bytes[:]),
	}
	s.first.certificates, s.first.revisions = []*statement{s.firstFinal}, []*statement{s.amended}
	s.first.shown = []*apiv1.Revocation{{
		Indeterminate: 1, Survivors: []*apiv1.Survivor{{Carrier: s.worker.id, Name: "agent",
			Bucket: bucketIndeterminate}},
	}}
}

func (s *adapterSample) ask(c *carrier, service, name string, second int64, outcome string) *request {
	r := &request{id: fmt.Sprint("r", len(s.requests)), service: service, carrier: c, behaviour: named(service, name)}
	s.requests = append(s.requests, r)
	s.arrive(r, r.behaviour, second, outcome)
	return r
}

// arrive adds a call that reached the upstream, and its row.
func (s *adapterSample) arrive(r *request, b behaviour, second int64, outcome string) {
	id := fmt.Sprintf("%s.0-%d", r.service, second)
	v := &visit{
		behaviour: b, call: len(r.calls), attempt: "c-" + id, upstreamKey: r.id, text: answerPrefix + id,
		arrived: at(second), landed: never, answered: at(second),
	}
	if b.lands != landsNever {
		v.landed = at(second)
	}
	r.visits = append(r.visits, v)
	r.calls = append(r.calls, &agentCall{
		sent: at(second), got: at(second + 1), status: b.status, outcome: outcome, receipt: id, answer: v.text,
	})
	s.first.ledger = append(s.first.ledger, &apiv1.Receipt{
		Id: id, Root: "a", Epoch: 1, Outcome: outcome, Carrier: r.carrier.id, Service: r.service, Key: r.id,
		AttemptId: v.attempt,
	})
}

// replay repeats a request's first call.
func (s *adapterSample) replay(r *request, second int64) *agentCall {
	c := *r.calls[0]
	c.sent, c.got, c.replayed = at(second), at(second+1), true
	r.calls = append(r.calls, &c)
	return &c
}

func (s *adapterSample) row(r *request) *apiv1.Receipt {
	return s.first.ledger[slices.IndexFunc(s.first.ledger, func(row *apiv1.Receipt) bool { return row.Key == r.id })]
}

func (s *adapterSample) dropRow(r *request) {
	s.first.ledger = slices.DeleteFunc(s.first.ledger, func(row *apiv1.Receipt) bool { return row.Key == r.id })
}

func (s *adapterSample) judge() *findings {
	found := &findings{}
	judgeAdapters(newJudgement(&s.history, s.outages, found), &s.adapterHistory, s.cluster)
	return found
}

func TestATrueHistoryOfAdaptersPasses(t *testing.T) {
	if found := newAdapterSample().judge(); found.violations() > 0 || found.counted(effectsCount) != 4 {
		var report strings.Builder
		found.write(&report)
		t.Fatal(report.String())
	}
}

func TestPlantedViolationsAtAdaptersAreFound(t *testing.T) {
	type sample = adapterSample
	for breaks, plants := range map[check]map[string]func(*sample){
		nothingAfterAcknowledgement: {
			"a 504 that lands late":         func(s *sample) { s.doubtful.visits[0].landed = at(111) },
			"a job that lands late":         func(s *sample) { s.job.visits[0].landed = at(111) },
			"a request that passes a fence": func(s *sample) { s.ask(s.worker, shop, "404", 120, refused) },
		},
		noEffectWithoutView: {
			"a request with no view": func(s *sample) { s.outages = []outage{{shop, at(6), at(12)}} },
		},
		confirmedIsInLedger: {
			"a receipt that is no row":      func(s *sample) { s.made.calls[0].receipt += "0" },
			"a completed job without a row": func(s *sample) { s.dropRow(s.job) },
		},
		ledgerWasAskedFor: {
			"a row of another request": func(s *sample) { s.made.digest = []byte{1} },
			"a row of another carrier": func(s *sample) { s.row(s.made).Carrier = s.idle.id },
		},
		acknowledgementWaits: {
			"an end before the person's word": func(s *sample) {
				s.settlements[s.row(s.doubtful).AttemptId].sent = at(111)
			},
		},
		oneEffectForEachKey: {
			"a key that lands twice": func(s *sample) { s.arrive(s.made, s.made.behaviour, 70, committed) },
			"an attempt that is sent twice": func(s *sample) {
				s.again.visits = append(s.again.visits, s.again.visits[0])
			},
			"a job that succeeds twice": func(s *sample) { s.job.visits = append(s.job.visits, s.job.visits[0]) },
		},
		replaysGetFirstAnswer: {
			"a 429 that is replayed":       func(s *sample) { s.replay(s.again, 30) },
			"a replay of another's answer": func(s *sample) { s.made.calls[1].answer = s.again.visits[1].text },
			"a replay with no answer": func(s *sample) {
				s.made.calls[1] = &agentCall{sent: at(20), got: at(21), reason: reason.InProgress}
			},
		},
		upstreamMatchesLedger: {
			"a refusal that is settled as failed": func(s *sample) {
				s.dropRow(s.ask(s.worker, crm, "429", 70, refused))
			},
			"a row for what never arrived": func(s *sample) { s.made.visits = nil },
			"a job's row for no run":       func(s *sample) { s.job.visits = nil },
		},
		revokedIsFinal: {
			"REVOKED for a key that landed": func(s *sample) { s.doubtful.calls[1].reason = reason.Revoked },
		},
		refusalsDidNothing: {
			"UNAVAILABLE for a call that landed": func(s *sample) { s.made.calls[0].reason = reason.Unavailable },
		},
		settlementsAreFinal: {
			"a row that is not the person's receipt": func(s *sample) {
				s.settlements[s.row(s.doubtful).AttemptId].receipt = &apiv1.Receipt{Outcome: failed}
			},
		},
		outcomesFollowTheTable: {
			"a 504 that ends by itself":       func(s *sample) { s.ask(s.worker, shop, "504", 70, unknown) },
			"a 202 that ends by itself":       func(s *sample) { s.ask(s.worker, shop, "202", 70, committed) },
			"a task that ends by itself":      func(s *sample) { s.ask(s.worker, files, startsTask, 70, committed) },
			"a 404 that is an effect":         func(s *sample) { s.ask(s.worker, shop, "404", 70, committed) },
			"a 429 that uses its key":         func(s *sample) { s.ask(s.worker, shop, "429", 70, refused) },
			"MCP's 429 that frees its key":    func(s *sample) { s.ask(s.worker, crm, "429", 70, notProcessed) },
			"a declared read as an effect":    func(s *sample) { s.ask(s.worker, bank, "a read", 70, committed) },
			"a 504 ended as if it were a 500": func(s *sample) { s.row(s.timed).Declaration = "final-status=500" },
			"a worker's error as an effect": func(s *sample) {
				s.job.visits[0].behaviour = named(jobs, "a worker's own error")
			},
			"a worker's lost call that ends by itself": func(s *sample) {
				s.job.visits[0].behaviour, s.row(s.job).Outcome = named(jobs, noAnswer), unknown
			},
		},
		agentsGetTheAnswer: {
			"another status":            func(s *sample) { s.declared.calls[0].status = 504 },
			"a hidden answer":           func(s *sample) { s.lastWord.calls[0].answer = "" },
			"a 504 that is replayed":    func(s *sample) { s.replay(s.timed, 61) },
			"a retry with another key":  func(s *sample) { s.again.visits[1].upstreamKey = "other" },
			"a token that is passed on": func(s *sample) { s.made.visits[0].sawToken = true },
		},
		groundsAreTrue: {
			"a declaration that nobody made": func(s *sample) { s.row(s.made).Declaration = declaredReads },
			"a declaration before it is made": func(s *sample) {
				s.row(s.ask(s.worker, crm, "a resource", 70, read)).Declaration = declaredReads
				s.firstFinal.Grounds = append(s.firstFinal.Grounds,
					countedGround{ground{Service: crm, Outcome: read, Declaration: declaredReads}, 1})
			},
			"a declared time that is cut short": func(s *sample) { s.timed.calls[0].sent = at(108) },
			"a word that nobody gave":           func(s *sample) { clear(s.settlements) },
			"a declaration that is not named":   func(s *sample) { s.firstFinal.Grounds = s.firstFinal.Grounds[1:] },
			"a person who is not named":         func(s *sample) { s.firstFinal.Grounds = s.firstFinal.Grounds[:2] },
			"a ground with no row":              func(s *sample) { s.firstFinal.Grounds[0].Count++ },
			"failed while the holder waits": func(s *sample) {
				r := s.ask(s.worker, shop, "404", 70, failed)
				s.dropRow(r)
				r.visits[0].answered = at(73)
				said := &apiv1.Receipt{Outcome: failed, SettledBy: person}
				s.settlements[r.visits[0].attempt] = &settlement{[]string{failed}, at(71), at(72), said}
			},
		},
		amendmentsFollow: {
			"a revision that follows another": func(s *sample) { s.firstFinal.bytes[0]++ },
			"a lost amendment":                func(s *sample) { s.first.revisions = nil },
			"an amendment that nobody made":   func(s *sample) { clear(s.amendments) },
			"a carrier settled too soon":      func(s *sample) { s.amended.Carriers[0].Bucket = bucketAccepted },
			"another carrier changed":         func(s *sample) { s.amended.Carriers[1].Kind = "call" },
			"a promoted verdict":              func(s *sample) { s.amended.Verdict = "quiescent" },
		},
		exportsAreCovered: {
			"an exported answer":         func(s *sample) { s.row(s.made).Result = []byte("x") },
			"an answer in another field": func(s *sample) { s.row(s.made).ExternalRef = s.made.visits[0].text },
		},
		survivorsAreShown: {
			"a hidden survivor":     func(s *sample) { s.first.shown[0] = &apiv1.Revocation{} },
			"an unnamed survivor":   func(s *sample) { s.first.shown[0].Survivors = nil },
			"another survivor":      func(s *sample) { s.first.shown[0].Survivors[0].Carrier = s.idle.id },
			"one hidden at the end": func(s *sample) { s.first.lastShown = &apiv1.Revocation{} },
		},
		rotatedKeysEnd: {
			"a retired token that gets a replay": func(s *sample) { s.replay(s.made, 312) },
			"a token that is refused too soon":   func(s *sample) { s.timed.calls[1].reason = reason.Unauthenticated },
			"a retired key that signs":           func(s *sample) { s.cluster.rotation.finished = at(90) },
			"a revoked key that is served": func(s *sample) {
				s.refusals[0] = refusal{breaks: rotatedKeysEnd, want: reason.Unauthenticated}
			},
		},
		issuersStayApart: {
			"a stranger who gets a root":      func(s *sample) { s.refusals[0].got = "" },
			"a certificate of another issuer": func(s *sample) { s.firstFinal.Issuer = "stranger" },
		},
	} {
		for name, plant := range plants {
			t.Run(name, func(t *testing.T) {
				s := newAdapterSample()
				plant(s)
				if found := s.judge(); found.broken[breaks] == 0 {
					t.Fatalf("check %d missed it; the others found %q", breaks, found.examples)
				}
			})
		}
	}
}

func TestAThinRunFails(t *testing.T) {
	found := newAdapterSample().judge()
	found.requireTraffic()
	if found.broken[enoughTraffic] == 0 {
		t.Fatal("seven requests were enough")
	}
}

func TestOnlyACrowdedStdioServerHasRowsThatNeverReachedIt(t *testing.T) {
	for _, c := range []struct {
		service, behaviour, outcome string
		crowded                     instant
		allowed                     bool
	}{
		{files, "input_required", notProcessed, at(60), true},
		{files, "input_required", notProcessed, at(80), false},
		{files, "-32022", refused, at(60), false},
		{crm, lostSession, notProcessed, at(60), false},
	} {
		s := newAdapterSample()
		s.cluster.crowded = c.crowded
		r := s.ask(s.worker, c.service, c.behaviour, 70, c.outcome)
		r.visits, r.calls[0] = nil, &agentCall{sent: at(70), got: at(71), reason: reason.Unavailable}
		if found := s.judge(); (found.broken[upstreamMatchesLedger] == 0) != c.allowed {
			t.Errorf("%+v: it found %q", c, found.examples[upstreamMatchesLedger])
		}
	}
}
