package main

import (
	"slices"
	"testing"
)

// sealedSample adds a job and its step to the first epoch. The job makes an effect, and both finish by 43.
// Their seal is first seen at 70, and the job is delivered again at 80.
type sealedSample struct {
	*sample
	seal      *epoch
	job, step *carrier
	files     *route
}

func newSealedSample() *sealedSample {
	s := &sealedSample{sample: newSample()}
	s.job, s.step = s.addCarrier("job"), s.addCarrier("step")
	s.step.origin.parent = s.job
	s.job.finishes, s.step.finishes = []interval{{at(40), at(41)}}, []interval{{at(42), at(43)}}
	s.files = &route{carrier: s.job, service: storage}
	s.job.routes = append(s.job.routes, s.files)
	first := s.accept(s.files, s.first, 30, "", "")
	refuse(s.files, 45)
	s.files.calls = append(s.files.calls, call{sent: at(80), got: at(81), answer: gotReplay}.with(first))

	s.seal = &epoch{root: "seal-1", number: 1, stop: stop{under: s.first},
		sightings: []sighting{{at(69), at(70), stageAcknowledged}}}
	s.seals = []*epoch{s.seal}
	certify(s.seal,
		entry{ID: s.job.id, Name: "job", Bucket: bucketAccepted, Ended: finished, counts: counts{Accepted: 1}},
		entry{ID: s.step.id, Name: "step", Parent: s.job.id, Bucket: bucketRejected, Ended: finished})
	s.seal.certificates = s.seal.certificates[:1]
	final := s.seal.final()
	final.Stop, final.subject, final.digests = stopStatement{Root: "a", Epoch: 1}, "ab", nil
	root := s.first.final()
	root.Root, root.Epoch, root.sealedSum = "a", 1, counts{Accepted: 1}
	_, root.digests = tally(s.first.ledger)
	root.Seals = sealsStatement{Last: "seal-1", LastDigest: "ab", Through: 4, Listed: []uint64{1, 2}}
	return s
}

func TestATrueHistoryWithASealPasses(t *testing.T) {
	found := newSealedSample().judge()
	if found.violations() > 0 || found.counted(sealsCount) != 1 || found.counted(sealedCount) != 2 {
		t.Fatalf("it found %q, and counted %v", found.examples, found.counts)
	}
}

func TestPlantedViolationsOfSealsAreFound(t *testing.T) {
	const replay = 2
	for name, planted := range map[string]struct {
		breaks check
		plant  func(*sealedSample)
	}{
		"a job that gets a second carrier": {spawnsMakeNoTwins, func(s *sealedSample) {
			s.job.origin.ids = append(s.job.origin.ids, "a/1/5")
		}},
		"a forgotten name": {revokedIsFinal, func(s *sealedSample) { s.step.origin.revokedAt = at(80) }},
		"a forgotten key":  {revokedIsFinal, func(s *sealedSample) { s.files.calls[replay].answer = gotRevoked }},
		"a second payment": {oneEffectForEachKey, func(s *sealedSample) { s.files.calls[replay].answer = gotFirst }},
		"another receipt":  {replaysGetFirstAnswer, func(s *sealedSample) { s.files.calls[replay].receipt++ }},
		"an effect after the seal": {nothingAfterAcknowledgement, func(s *sealedSample) {
			s.accept(s.files, s.first, 80, "", "")
		}},
		"a child after the seal": {settledNeverActs, func(s *sealedSample) { s.step.origin.firstSent = at(80) }},
		"a permit that outlasts the seal": {acknowledgementWaits, func(s *sealedSample) {
			s.holder.route, s.holder.closing = s.job.route(vault), at(80)
		}},
		"a refusal before the finish": {revokedIsTrue, func(s *sealedSample) { refuse(s.files, 35) }},
		"a refusal of a finished carrier with no seal": {revokedIsTrue, func(s *sealedSample) {
			s.idle.finishes = s.job.finishes
			refuse(s.idle.route(tickets), 80)
		}},
		"a carrier that never finished": {sealsTakeTheEnded, func(s *sealedSample) { s.step.finishes = nil }},
		"a carrier that finished later": {sealsTakeTheEnded, func(s *sealedSample) {
			s.step.finishes = []interval{{at(80), at(81)}}
		}},
		"a rebound carrier": {sealsTakeTheEnded, func(s *sealedSample) {
			s.step.noteRebind(s.second, at(20), at(21), nil)
		}},
		"a child that was left behind": {sealsTakeTheEnded, func(s *sealedSample) { s.idle.origin.parent = s.job }},
		"a listed child of a sealed carrier": {sealsTakeTheEnded, func(s *sealedSample) {
			s.first.final().Carriers[1].Parent = s.job.id
		}},
		"a carrier that no seal took": {sealsAreAccountedFor, func(s *sealedSample) {
			root := s.first.final()
			root.Seals.Listed, root.Carriers = root.Seals.Listed[:1], root.Carriers[:1]
		}},
		"a carrier that its seal left in doubt": {sealsAreAccountedFor, func(s *sealedSample) {
			s.seal.final().Carriers[0].Bucket = bucketIndeterminate
		}},
		"another seal's digest": {sealsAreAccountedFor, func(s *sealedSample) { s.seal.final().subject = "cd" }},
		"another root's seal":   {sealsAreAccountedFor, func(s *sealedSample) { s.seal.final().Stop.Root = "b" }},
		"a broken chain":        {sealsAreAccountedFor, func(s *sealedSample) { s.seal.final().Seals.Last = "seal-0" }},
		"a seal outside the chain": {sealsAreAccountedFor, func(s *sealedSample) {
			other := *s.seal
			other.root, s.seals = "seal-0", append(s.seals, &other)
		}},
		"a carrier that is neither listed nor sealed": {manifestIsComplete, func(s *sealedSample) {
			s.first.final().Seals.Through--
		}},
		"another name in the seal": {manifestIsComplete, func(s *sealedSample) {
			s.seal.final().Carriers[0].Name = "idle"
		}},
		"an effect that the root hides": {talliesMatchLedger, func(s *sealedSample) {
			s.first.final().sealedSum = counts{}
		}},
		"an effect that the seal hides": {talliesMatchLedger, func(s *sealedSample) {
			s.seal.final().Carriers[0].counts = counts{}
		}},
		"an unknown outcome among the sealed": {talliesMatchLedger, func(s *sealedSample) {
			s.first.ledger[len(s.first.ledger)-1].Outcome = unknown
			root, doubt := s.first.final(), counts{Unknown: 1}
			root.sealedSum, s.seal.final().Carriers[0].counts = doubt, doubt
			_, root.digests = tally(s.first.ledger)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealedSample()
			planted.plant(s)
			if found := s.judge(); found.broken[planted.breaks] == 0 {
				t.Fatalf("check %d missed it; the others found %q", planted.breaks, slices.Concat(found.examples[:]...))
			}
		})
	}
}
