package main

import "testing"

// partialSample's stop lacks the helper, and ends together with a whole stop that follows it.
type partialSample struct {
	*stoppedSample
	partial *epoch
}

func newPartialSample() *partialSample {
	s := &partialSample{stoppedSample: newStoppedSample()}
	s.partial = &epoch{root: "stop-0", number: 1, cutSent: at(59), stop: s.stop.stop,
		sightings: []sighting{{at(59), at(70), stageAcknowledged}}}
	s.stops = append(s.stops, s.partial)
	lead := &s.stop.final().Carriers[0]
	certify(s.partial, *lead)
	s.partial.final().Stop = stopStatement{"a", 1, s.lead.id, restElsewhere}
	lead.Ended = stopped
	return s
}

// force makes a stop's certificate and its answers say that it was forced.
func force(e *epoch) {
	e.final().Forced, e.final().Verdict, e.sightings[0].stage = true, bucketIndeterminate, stageForced
}

func TestATrueHistoryWithAPartialStopPasses(t *testing.T) {
	if found := newPartialSample().judge(); found.violations() > 0 {
		t.Fatalf("it found %q", found.examples)
	}
}

func TestAPartialStopIsForcedWithTheCutThatHasTheRest(t *testing.T) {
	s := newPartialSample()
	force(s.stop)
	force(s.partial)
	s.partial.final().Stop.Rest = restForced
	found := &findings{}
	j := newJudgement(&s.history, nil, found)
	j.judgeStop(s.partial)
	j.judgeCertificates(s.partial)
	if found.violations() > 0 {
		t.Fatalf("it found %q", found.examples)
	}
}

func TestPlantedViolationsOfPartialStopsAreFound(t *testing.T) {
	rest := func(said string) func(*partialSample) {
		return func(s *partialSample) { s.partial.final().Stop.Rest = said }
	}
	for name, planted := range map[string]struct {
		breaks check
		plant  func(*partialSample)
	}{
		"a partial stop that passes for whole": {manifestIsComplete, rest("")},
		"an unknown word for the rest":         {stopsTakeTheirSet, rest("later")},
		"a forced rest with a clean verdict":   {bucketsAreTrue, rest(restForced)},
		"a forced rest that is not told":       {stopsTakeTheirSet, func(s *partialSample) { force(s.stop) }},
		"a rest that was not forced": {stopsTakeTheirSet, func(s *partialSample) {
			force(s.partial)
			rest(restForced)(s)
		}},
		"an end before any cut has the rest": {stopsTakeTheirSet, func(s *partialSample) {
			s.stops = []*epoch{s.partial}
		}},
		"a whole stop that lacks the rest too": {manifestIsComplete, func(s *partialSample) {
			s.stop.final().Carriers = s.stop.final().Carriers[:1]
		}},
		"a missed descendant that acts on": {nothingAfterAcknowledgement, func(s *partialSample) {
			s.stop.sightings[0].got = at(90)
			s.accept(s.files, s.first, 80, "", "")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPartialSample()
			planted.plant(s)
			if found := s.judge(); found.broken[planted.breaks] == 0 {
				t.Fatalf("check %d missed it; the others found %q", planted.breaks, found.examples)
			}
		})
	}
}
