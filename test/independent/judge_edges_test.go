package main

import (
	"errors"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// findsEach requires that a true record passes, and that the check finds each fault that is planted in it.
func findsEach[T interface{ judge() *findings }](t *testing.T, c check, truth func() T, plants map[string]func(T)) {
	t.Helper()
	if found := truth().judge(); found.violations() > 0 {
		t.Fatalf("the true record has %q", found.examples)
	}
	for name, plant := range plants {
		s := truth()
		plant(s)
		if found := s.judge(); found.broken[c] == 0 {
			t.Errorf("check %d missed %s; the others found %q", c, name, found.examples)
		}
	}
}

func TestASuspensionThatAnotherKeyEndsIsFound(t *testing.T) {
	findsEach(t, suspensionsAreOwn, func() *sample {
		s := newSample()
		p := s.pause(60, 62)
		p.by.name, p.outlasted = "security", []error{reason.Invalid.Errorf("it stays suspended by security")}
		return s
	}, map[string]func(*sample){
		"a Resume that succeeds":     func(s *sample) { s.first.pauses[0].outlasted[0] = nil },
		"a Resume that names nobody": func(s *sample) { s.first.pauses[0].outlasted[0] = reason.Invalid },
	})
}

func TestAFalseStopReportIsFound(t *testing.T) {
	report := func(s *sample) *stopReport { return &s.first.reports[0] }
	keeper := func(s *sample) *apiv1.Holder { return report(s).shared[0].Keeper }
	findsEach(t, reportsAreTrue, func() *sample {
		s := newSample()
		shared := &apiv1.SharedCarrier{Id: s.worker.id, Keeper: &apiv1.Holder{Root: "b", Epoch: 1, State: "live"}}
		s.first.reports = []stopReport{
			{interval: interval{at(120), at(121)}, shared: []*apiv1.SharedCarrier{shared}},
			// These race the rebind, admit that they are not whole, and race the second revoke.
			{interval: interval{at(50), at(52)}},
			{interval: interval{at(120), at(121)}, partial: true},
			{interval: interval{at(199), at(201)}},
		}
		return s
	}, map[string]func(*sample){
		"a carrier that is left out":     func(s *sample) { report(s).shared = nil },
		"a carrier said to have stopped": func(s *sample) { report(s).shared[0].Keeper = nil },
		"a running root said to be held": func(s *sample) { keeper(s).State = "suspended" },
		"a keeper that has ended":        func(s *sample) { keeper(s).Root = "a" },
		"a keeper from before a rebind":  func(s *sample) { report(s).interval = interval{at(40), at(41)} },
		"a keeper that is suspended": func(s *sample) {
			s.second.pauses = []*pause{{sent: at(118), held: at(119), resumeSent: at(122), resumed: at(123)}}
		},
	})
}

// last returns the request that a test has added.
func (s *adapterSample) last() *request { return s.requests[len(s.requests)-1] }

func TestACallOutsideItsScopeIsFound(t *testing.T) {
	findsEach(t, scopesHold, func() *adapterSample {
		s := newAdapterSample()
		s.requests = append(s.requests, &request{id: "outside", service: shop, carrier: s.worker,
			outside: callsOutsideScopes[0], calls: []*agentCall{{reason: reason.Forbidden}}})
		s.refusals[0].breaks = scopesHold
		return s
	}, map[string]func(*adapterSample){
		"a call that arrives":     func(s *adapterSample) { s.last().visits = []*visit{{landed: never}} },
		"a call that is answered": func(s *adapterSample) { s.last().calls[0] = &agentCall{status: 200} },
		"a call with a row": func(s *adapterSample) {
			s.arrive(s.last(), behavioursOf[shop][0], 70, committed)
			s.last().visits, s.last().calls = nil, nil
		},
		"a revoker that reaches too far": func(s *adapterSample) { s.refusals[0].got = "" },
	})
}

func TestACallWithNoEffectsThatIsMishandledIsFound(t *testing.T) {
	findsEach(t, harmlessCallsEnd, func() *adapterSample {
		s := newAdapterSample()
		s.row(s.ask(s.worker, bank, "a model's 503", 70, read)).Declaration = declaredChat
		s.certify(s.row(s.doubtful))
		s.firstFinal.Grounds = append(s.firstFinal.Grounds,
			countedGround{ground{Service: bank, Outcome: read, Declaration: declaredChat}, 1})
		return s
	}, map[string]func(*adapterSample){
		"one that counts as an effect": func(s *adapterSample) { s.row(s.last()).Outcome = committed },
		"one that waited out its time": func(s *adapterSample) { s.row(s.last()).Declaration = declaredTime },
		"one that outlives the revoke": func(s *adapterSample) { s.last().visits[0].answered = never },
		"a failure that keeps its key": func(s *adapterSample) { s.replay(s.last(), 80) },
	})
}

func TestAPermitThatAnotherUpstreamDecidesIsFound(t *testing.T) {
	findsEach(t, permitsKeepTheirUpstream, func() *adapterSample {
		s := newAdapterSample()
		s.made.visits[0].place, s.made.visits[0].askedAt = "1", []string{"1"}
		return s
	}, map[string]func(*adapterSample){
		"the old resolver":    func(s *adapterSample) { s.made.visits[0].askedAt = []string{"1", ""} },
		"the new resolver":    func(s *adapterSample) { s.made.visits[0].askedAt = []string{"2"} },
		"the old declaration": func(s *adapterSample) { s.declared.visits[0].place = "1" },
	})
}

func (l *loss) judge() *findings {
	found := &findings{}
	judgeLoss(l, found)
	return found
}

// newLoss has tickets of the seconds 10, 20 and 30. The archive has the first two, and claims all until 25.
func newLoss() *loss {
	s := &sample{history: history{spawns: map[string]*spawn{}}}
	s.first = s.addEpoch("a", 100)
	route := s.addCarrier("worker").route(tickets)
	for i, result := range []string{"1", "2", "3"} {
		s.accept(route, s.first, int64(10*i+10), result, "")
	}
	s.first.ledger = s.first.ledger[:2]
	return &loss{history: &s.history, safeUntil: at(15), knownUntil: at(25), status: 3,
		state: &apiv1.Revocation{Forced: true}, next: map[string]int{tickets: 3}}
}

func TestARestoreThatIsNotWholeIsFound(t *testing.T) {
	findsEach(t, restoreIsWhole, newLoss, map[string]func(*loss){
		"a row that is missing before the stated time": func(l *loss) { l.knownUntil = at(35) },
		"a row that the archive's check had promised": func(l *loss) {
			l.safeUntil, l.missing = at(35), []string{"some"}
		},
		"state without its row":                       func(l *loss) { l.next[tickets]++ },
		"a row without its state":                     func(l *loss) { l.next[tickets]-- },
		"another receipt":                             func(l *loss) { l.epochs[0].ledger[1].TimeMs++ },
		"a root that is still live":                   func(l *loss) { l.state.Forced = false },
		"a lost root that verifies as stopped":        func(l *loss) { l.status = 0 },
		"a lost root whose export claims to be whole": func(l *loss) { l.knownUntil = never },
		"a certificate that lacks rows in silence": func(l *loss) {
			l.state, l.knownUntil, l.status = &apiv1.Revocation{Acknowledged: true}, never, 0
		},
		"an acknowledgement that nobody asked for": func(l *loss) {
			l.state, l.missing, l.epochs[0].cutSent = &apiv1.Revocation{Acknowledged: true}, []string{"some"}, never
		},
		"a certificate with other bytes": func(l *loss) {
			l.state, l.missing = &apiv1.Revocation{Acknowledged: true}, []string{"some"}
			l.epochs[0].certificates = []*statement{{Final: true, bytes: [32]byte{1}}}
		},
	})
}

func TestAPermitThatARestoreAbandonsWronglyIsFound(t *testing.T) {
	// The third call was admitted in the archive, and confirmed after the time that it knows.
	openAtTheLoss := func() *loss {
		l := newLoss()
		l.epochs[0].ledger, l.next = l.epochs[0].ledger[:3], nil
		row := l.epochs[0].ledger[2]
		row.Outcome, row.SettledBy = abandoned, "restore"
		return l
	}
	findsEach(t, restoreIsWhole, openAtTheLoss, map[string]func(*loss){
		"one that was confirmed before the stated time": func(l *loss) { l.knownUntil = at(35) },
		"one that somebody else gave up":                func(l *loss) { l.epochs[0].ledger[2].SettledBy = "operator" },
		"one of an acknowledged epoch": func(l *loss) {
			l.state, l.missing = &apiv1.Revocation{Acknowledged: true}, []string{"some"}
		},
	})
}

// nodesRecord is what was seen of some nodes themselves.
type nodesRecord struct {
	rollback
	notReady error
	log      string
}

func (r *nodesRecord) judge() *findings {
	found := &findings{}
	found.judgeRollback(r.rollback)
	found.judgeReboot("sink-0", r.notReady)
	found.judgeLog("sink-0.log", []byte(r.log))
	return found
}

func TestANodeThatMisbehavesIsFound(t *testing.T) {
	truth := func() *nodesRecord {
		return &nodesRecord{rollback: rollback{logs: []string{"their disks were rolled back"}}, log: "INFO serving\n"}
	}
	findsEach(t, rollbacksAreRefused, truth, map[string]func(*nodesRecord){
		"an effect on old disks": func(r *nodesRecord) { r.succeeded = []string{"an effect"} },
		"nodes that run on":      func(r *nodesRecord) { r.logs = nil },
	})
	findsEach(t, rebootsNeedNobody, truth, map[string]func(*nodesRecord){
		"a wait for the dead": func(r *nodesRecord) { r.notReady = errors.New("waiting to hear from sink-1") },
	})
	findsEach(t, noPanicOrRace, truth, map[string]func(*nodesRecord){
		"a panic":             func(r *nodesRecord) { r.log += "panic: boom\n" },
		"a handler's panic":   func(r *nodesRecord) { r.log += "http: panic serving 127.0.0.1:1: boom\n" },
		"a fault at run time": func(r *nodesRecord) { r.log += "fatal error: concurrent map writes\n" },
		"a race":              func(r *nodesRecord) { r.log += "WARNING: DATA RACE\n" },
	})
}
