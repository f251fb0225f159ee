package main

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// answerStop adds an answer that shows the epochs and stops as acknowledged.
func (s *sample) answerStop(named *carrier, said reason.Reason, shown ...*epoch) []*apiv1.Revocation {
	var states []*apiv1.Revocation
	for _, e := range shown {
		states = append(states, &apiv1.Revocation{Root: e.root, Epoch: e.number, Acknowledged: true})
	}
	s.stopAnswers = append(s.stopAnswers, stopAnswer{named, at(300), said, states})
	return states
}

func TestTrueAnswersToStopsPass(t *testing.T) {
	s := newStoppedSample()
	s.answerStop(s.lead, "", s.stop)
	s.answerStop(s.lead, "", s.stop)
	s.answerStop(s.helper, "", s.stop)
	s.answerStop(s.worker, "", s.first, s.second)
	s.answerStop(s.worker, "", s.second, s.first)
	if found := s.judge(); found.violations() > 0 || found.counted(repeatedStopsCount) != 2 {
		t.Fatalf("it found %q", found.examples)
	}
}

func TestPlantedAnswersToStopsAreFound(t *testing.T) {
	for name, planted := range map[string]struct {
		breaks check
		plant  func(*stoppedSample)
	}{
		"a repeat that gets the root's revoke": {stopsKeepTheirAnswer, func(s *stoppedSample) {
			s.answerStop(s.lead, "", s.stop)
			s.answerStop(s.lead, "", s.first)
		}},
		"a repeat that gets the archived birth root's revoke": {stopsKeepTheirAnswer, func(s *stoppedSample) {
			s.archived = true
			s.answerStop(s.lead, "", s.stop)
			s.answerStop(s.lead, "", s.first)
		}},
		"a repeat that gets a later root's archived revoke": {stopsOutlastOtherRoots, func(s *stoppedSample) {
			later := &epoch{root: "stop-2", number: 1, stop: stop{s.lead, s.second}}
			s.archived, s.stops = true, append(s.stops, later)
			s.answerStop(s.lead, "", s.stop, later)
			s.answerStop(s.lead, "", s.stop, s.second)
		}},
		"a forced stop that turns into a success": {stopsKeepTheirAnswer, func(s *stoppedSample) {
			state := s.answerStop(s.lead, reason.Forced, s.stop)[0]
			state.Acknowledged, state.Forced = false, true
			s.answerStop(s.lead, "", s.stop)
		}},
		"a repeat that is REVOKED": {stopsKeepTheirAnswer, func(s *stoppedSample) {
			s.answerStop(s.lead, "", s.stop)
			s.answerStop(s.lead, reason.Revoked)
		}},
		"a success with a pending stop": {stopAnswersAreWhole, func(s *stoppedSample) {
			s.answerStop(s.lead, "", s.stop)[0].Acknowledged = false
		}},
		"a root that is left out": {stopAnswersAreWhole, func(s *stoppedSample) {
			s.answerStop(s.worker, "", s.first)
		}},
		"a sibling's stop": {stopAnswersAreWhole, func(s *stoppedSample) { s.answerStop(s.idle, "", s.stop) }},
		"a root that never held it": {stopAnswersAreWhole, func(s *stoppedSample) {
			s.answerStop(s.idle, "", s.first, s.second)
		}},
		"FORCED for no reason": {stopAnswersAreWhole, func(s *stoppedSample) {
			s.answerStop(s.lead, reason.Forced, s.stop)
		}},
		"REVOKED with no seal": {stopAnswersAreWhole, func(s *stoppedSample) { s.answerStop(s.idle, reason.Revoked) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoppedSample()
			planted.plant(s)
			if found := s.judge(); found.broken[planted.breaks] == 0 {
				t.Fatalf("check %d missed it; the others found %q", planted.breaks, found.examples)
			}
		})
	}
}
