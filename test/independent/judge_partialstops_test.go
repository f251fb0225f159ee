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
	s.partial.final().Stop = stopStatement{Root: "a", Epoch: 1, Carrier: s.lead.id, Rest: restElsewhere}
	lead.Ended = stopped
	return s
}

// force makes a stop's certificate and its answers say that it was forced.
func force(e *epoch) {
	e.final().Forced, e.final().Verdict, e.sightings[0].stage = true, bucketIndeterminate, stageForced
}

// seeWholeEndLate has the whole stop's end first seen at 90.
func (s *partialSample) seeWholeEndLate() {
	s.stop.sightings[0].got, s.stop.final().got = at(90), at(90)
}

// leaveRestToRoot drops the whole stop, so that the partial one ends during the root's revoke.
func (s *partialSample) leaveRestToRoot() {
	s.stops, s.files.calls = []*epoch{s.partial}, s.files.calls[:1]
	s.partial.sightings[0].got, s.partial.final().got = at(101), at(101)
}

// spawnFromHelper gives the helper a child, which only the partial stop lacks.
func (s *partialSample) spawnFromHelper(second int64) {
	s.seeWholeEndLate()
	child := s.addCarrier("child")
	child.origin.parent, child.origin.firstSent = s.helper, at(second)
	listed, says := entry{ID: child.id, Name: "child", Parent: s.helper.id, Bucket: bucketRejected}, s.stop.final().Stop
	certify(s.stop, append(s.stop.final().Carriers, listed)...)
	s.stop.final().Stop, s.stop.certificates, listed.Ended = says, []*statement{s.stop.final()}, stopped
	certify(s.first, append(s.first.final().Carriers, listed)...)
}

// rebindHelper rebinds the helper to the second root, as all the certificates that list it say.
func (s *partialSample) rebindHelper(second int64) {
	s.seeWholeEndLate()
	s.files.calls = s.files.calls[:1]
	s.helper.noteRebind(s.second, at(second), at(second+1), nil)
	for _, e := range []*epoch{s.stop, s.first} {
		listed := &e.final().Carriers[len(e.final().Carriers)-1]
		listed.Bucket, listed.ReboundTo, listed.ReboundToEpoch = bucketRebound, s.second.root, s.second.number
		e.certificates = []*statement{e.final()}
	}
	certify(s.second, append(s.second.final().Carriers,
		entry{ID: s.helper.id, Name: "helper", Parent: s.lead.id, Bucket: bucketRejected})...)
}

// seePending adds an answer that shows a cut as not yet ended.
func seePending(e *epoch, second int64) {
	e.sightings = append(e.sightings, sighting{at(second), at(second + 1), stageCut})
}

func TestTrueHistoriesWithAPartialStopPass(t *testing.T) {
	for name, vary := range map[string]func(*partialSample){
		"both stops end together":             func(*partialSample) {},
		"the whole stop's end is seen late":   (*partialSample).seeWholeEndLate,
		"the whole stop is pending meanwhile": func(s *partialSample) { seePending(s.stop, 69) },
		"the root's revoke has the rest":      (*partialSample).leaveRestToRoot,
		"a spawn races with the stop":         func(s *partialSample) { s.spawnFromHelper(65) },
		"a rebind races with the stop":        func(s *partialSample) { s.rebindHelper(65) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newPartialSample()
			vary(s)
			if found := s.judge(); found.violations() > 0 {
				t.Fatalf("it found %q", found.examples)
			}
		})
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
		"a missed descendant that spawns on": {nothingAfterAcknowledgement, func(s *partialSample) {
			s.spawnFromHelper(80)
		}},
		"a missed descendant that is revived": {revokedIsFinal, func(s *partialSample) { s.rebindHelper(80) }},
		"an end while the whole stop is pending": {acknowledgementWaits, func(s *partialSample) {
			s.seeWholeEndLate()
			seePending(s.stop, 80)
		}},
		"an end while the root's revoke is pending": {acknowledgementWaits, func(s *partialSample) {
			s.leaveRestToRoot()
			seePending(s.first, 105)
		}},
		"a rest that had ended before the stop began": {stopsTakeTheirSet, func(s *partialSample) {
			s.partial.cutSent, s.partial.sightings = at(75), []sighting{{at(75), at(76), stageAcknowledged}}
		}},
		"a root's certificate that has a rest": {stopsTakeTheirSet, func(s *partialSample) {
			s.first.final().Stop.Rest = restElsewhere
		}},
		"a root's certificate whose rest hides a carrier": {manifestIsComplete, func(s *partialSample) {
			s.first.final().Stop.Rest, s.first.final().Carriers = restElsewhere, s.first.final().Carriers[:3]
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
