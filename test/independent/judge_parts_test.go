package main

import "testing"

// partedSample has the lead rebound with its helper. Its part under the first root ends at 70, and the other at 90.
type partedSample struct {
	*stoppedSample
	other *epoch
}

func newPartedSample() *partedSample {
	s := &partedSample{stoppedSample: newStoppedSample()}
	s.lead.noteRebind(s.second, at(50), at(51), nil)
	s.helper.noteRebind(s.second, at(50), at(51), nil)
	s.other = &epoch{root: "stop-2", number: 1, cutSent: at(60), stop: stop{s.lead, s.second},
		sightings: []sighting{{at(75), at(76), stageCut}, {at(89), at(90), stageAcknowledged}}}
	s.stops = append(s.stops, s.other)
	s.stop.final().Stop.Part, s.stop.final().Verdict = true, "part"
	s.stop.wholeSightings = []sighting{{at(60), at(70), stageCut}, {at(91), at(92), stageAcknowledged}}
	return s
}

func TestAPartThatPassesForTheWholeIsFound(t *testing.T) {
	early := func(s *partedSample) { s.stop.wholeSightings[0].stage = stageAcknowledged }
	for name, planted := range map[string]struct {
		breaks check
		plant  func(*partedSample)
	}{
		"an acknowledgement while another part is pending": {partsPassForNoWhole, early},
		"an acknowledgement while a descendant acts elsewhere": {nothingAfterAcknowledgement, func(s *partedSample) {
			early(s)
			s.accept(s.files, s.second, 80, "", "")
		}},
		"an acknowledgement beside a forced part": {partsPassForNoWhole, func(s *partedSample) {
			s.other.sightings[1].stage = stageForced
		}},
		"an acknowledgement that is taken back": {partsPassForNoWhole, func(s *partedSample) {
			s.stop.wholeSightings = append(s.stop.wholeSightings, sighting{at(95), at(96), stageCut})
		}},
		"a certificate that does not say that it is a part": {stopsTakeTheirSet, func(s *partedSample) {
			s.stop.final().Stop.Part = false
		}},
		"a part that is called quiescent": {bucketsAreTrue, func(s *partedSample) {
			s.stop.final().Verdict = "quiescent"
		}},
	} {
		before, s := newPartedSample().judge(), newPartedSample()
		if planted.plant(s); len(s.judge().examples[planted.breaks]) <= len(before.examples[planted.breaks]) {
			t.Errorf("%s was not found", name)
		}
	}
}
