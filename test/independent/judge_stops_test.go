package main

import (
	"slices"
	"testing"
)

// stoppedSample adds a lead and its helper to the first epoch. The helper makes an effect and finishes, and then the
// lead's stop lasts from 60 to 70.
type stoppedSample struct {
	*sample
	stop         *epoch
	lead, helper *carrier
	files        *route
}

func newStoppedSample() *stoppedSample {
	s := &stoppedSample{sample: newSample()}
	s.lead, s.helper = s.addCarrier("lead"), s.addCarrier("helper")
	s.helper.origin.parent, s.helper.finishes = s.lead, []interval{{at(40), at(41)}}
	s.files = &route{carrier: s.helper, service: storage}
	s.helper.routes = []*route{s.files}
	s.stop = &epoch{root: "stop-1", number: 1, cutSent: at(60), stop: stop{s.lead, s.first},
		sightings: []sighting{{at(60), at(70), stageAcknowledged}}}
	s.stops = []*epoch{s.stop}
	s.stop.ledger = append(s.stop.ledger, s.accept(s.files, s.first, 30, "", ""))
	refuse(s.files, 65)

	lead := entry{ID: s.lead.id, Name: "lead", Bucket: bucketRejected}
	helper := entry{ID: s.helper.id, Name: "helper", Parent: s.lead.id, Bucket: bucketAccepted, Ended: finished,
		counts: counts{Accepted: 1}}
	certify(s.stop, lead, helper)
	s.stop.final().Stop = stopStatement{Root: "a", Epoch: 1, Carrier: s.lead.id}
	lead.Ended = stopped
	certify(s.first, append(s.first.final().Carriers, lead, helper)...)
	return s
}

func refuse(l *route, second int64) {
	l.calls = append(l.calls, call{sent: at(second), got: at(second + 1), key: l.keys, answer: gotRevoked})
	l.keys++
}

func TestATrueHistoryWithAStopPasses(t *testing.T) {
	if found := newStoppedSample().judge(); found.violations() > 0 || found.counted(stopsCount) != 1 {
		t.Fatalf("it found %q", found.examples)
	}
}

func TestPlantedViolationsOfStopsAreFound(t *testing.T) {
	const idle, lead, helper = 1, 2, 3
	ended := func(position int, how string) func(*stoppedSample) {
		return func(s *stoppedSample) { s.first.final().Carriers[position].Ended = how }
	}
	for name, planted := range map[string]struct {
		breaks check
		plant  func(*stoppedSample)
	}{
		"a descendant that acts on": {nothingAfterAcknowledgement, func(s *stoppedSample) {
			s.accept(s.files, s.first, 80, "", "")
		}},
		"a descendant that acts on where it was rebound with its parent": {nothingAfterAcknowledgement,
			func(s *stoppedSample) {
				s.lead.noteRebind(s.second, at(50), at(51), nil)
				s.helper.noteRebind(s.second, at(50), at(51), nil)
				s.stops = append(s.stops, &epoch{root: "stop-2", number: 1, cutSent: at(60),
					stop: stop{s.lead, s.second}, sightings: s.stop.sightings})
				s.accept(s.files, s.second, 80, "", "")
			}},
		"a permit that outlasts the stop": {acknowledgementWaits, func(s *stoppedSample) {
			s.holder.route, s.holder.closing = s.lead.route(vault), at(80)
		}},
		"a child after the stop": {settledNeverActs, func(s *stoppedSample) { s.helper.origin.firstSent = at(80) }},
		"a rebind after the stop": {bucketsAreTrue, func(s *stoppedSample) {
			s.helper.noteRebind(s.second, at(80), at(81), nil)
		}},
		"a sibling that is refused": {revokedIsTrue, func(s *stoppedSample) { refuse(s.idle.route(tickets), 80) }},
		"a refusal before the stop": {revokedIsTrue, func(s *stoppedSample) { refuse(s.files, 50) }},
		"a missing descendant": {manifestIsComplete, func(s *stoppedSample) {
			s.stop.final().Carriers = s.stop.final().Carriers[:1]
		}},
		"a missing descendant that was born under another root": {manifestIsComplete, func(s *stoppedSample) {
			s.helper.birth = s.second
			s.helper.noteRebind(s.first, at(20), at(21), nil)
			s.stop.final().Carriers = s.stop.final().Carriers[:1]
			s.second.final().Carriers = append(s.second.final().Carriers, s.first.final().Carriers[helper])
		}},
		"a listed sibling": {stopsTakeTheirSet, func(s *stoppedSample) {
			s.stop.final().Carriers = s.first.final().Carriers[idle:]
		}},
		"a root that was left out": {stopsTakeTheirSet, func(s *stoppedSample) {
			s.lead.noteRebind(s.second, at(50), at(51), nil)
		}},
		"a certificate that passes for a root's": {stopsTakeTheirSet, func(s *stoppedSample) {
			s.stop.final().Stop = stopStatement{}
		}},
		"an export with a sibling's rows": {stopsTakeTheirSet, func(s *stoppedSample) {
			s.stop.ledger = slices.Clone(s.first.ledger)
		}},
		"a lost finish":      {endingsAreTrue, ended(helper, stopped)},
		"an invented finish": {endingsAreTrue, ended(idle, finished)},
		"a forgotten stop":   {endingsAreTrue, ended(lead, "")},
		"an invented stop":   {endingsAreTrue, ended(idle, stopped)},
		"a finish after the stop": {endingsAreTrue, func(s *stoppedSample) {
			s.helper.finishes = []interval{{at(80), at(81)}}
		}},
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
