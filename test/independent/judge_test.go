package main

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// sample is a small true history. A worker makes a ticket and a vault effect under the first epoch, and
// is rebound to the second, where it makes another ticket. The epochs end at 110 and 210, in seconds.
type sample struct {
	history
	outages       []outage
	first, second *epoch
	worker, idle  *carrier
	ticket, safe  *route
	holder        *holder
}

func at(seconds int64) instant { return seconds * 1e9 }

func newSample() *sample {
	s := &sample{history: history{spawns: map[string]*spawn{}, holders: map[string]*holder{}}}
	s.first, s.second = s.addEpoch("a", 100), s.addEpoch("b", 200)
	s.worker, s.idle = s.addCarrier("worker"), s.addCarrier("idle")
	s.worker.noteRebind(s.second, at(50), at(51), nil)
	s.worker.noteRebind(s.first, at(120), at(121), reason.Revoked)
	s.idle.noteRebind(s.second, at(120), at(121), reason.Revoked)
	partly := &reason.Error{Reason: reason.Revoked, Rebound: []string{s.worker.id}}
	for _, c := range s.carriers {
		c.noteRebind(s.second, at(220), at(221), partly)
	}
	s.ticket, s.safe = s.worker.route(tickets), s.worker.route(vault)

	s.accept(s.ticket, s.first, 10, "1", "")
	s.accept(s.ticket, s.second, 150, "2", "")
	s.ticket.keys += 2
	s.ticket.calls = append(s.ticket.calls,
		call{sent: at(220), got: at(221), key: 0, answer: gotReplay, receipt: s.ticket.calls[0].receipt},
		call{sent: at(30), got: at(31), key: 2, answer: gotNothing},
		call{sent: at(220), got: at(221), key: 3, answer: gotRevoked},
		call{sent: at(40), got: at(41), key: 0, answer: gotKeyReused, altered: true})

	settled := s.accept(s.safe, s.first, 20, "", "c-vault.0-1")
	s.safe.acts = []act{{key: 0, attempt: "c-vault.0-1", at: at(21)}}
	s.holder = &holder{
		route: s.safe, attempts: []string{"c-vault.0-1"}, lastOpen: at(20), closing: at(22), closed: at(23),
		proposed: []string{committed}, settlements: []*apiv1.Receipt{settled},
	}
	s.holders["h"] = s.holder

	worker := entry{ID: s.worker.id, Name: "worker", Bucket: bucketRebound, counts: counts{Accepted: 2}, ReboundTo: "b",
		ReboundToEpoch: 1}
	certify(s.first, worker, entry{ID: s.idle.id, Name: "idle", Bucket: bucketRejected})
	certify(s.second, entry{ID: s.worker.id, Name: "worker", Bucket: bucketAccepted, counts: counts{Accepted: 1}})
	return s
}

func (s *sample) addEpoch(root string, cut int64) *epoch {
	e := &epoch{root: root, number: 1, cutSent: at(cut),
		sightings: []sighting{{at(1), at(2), stageLive}, {at(cut), at(cut + 10), stageAcknowledged}}}
	s.epochs = append(s.epochs, e)
	return e
}

func (s *sample) addCarrier(name string) *carrier {
	c := &carrier{id: fmt.Sprintf("a/1/%d", len(s.carriers)+1), birth: s.first}
	c.origin = &spawn{name: name, under: s.first, firstSent: at(3), revokedAt: never, ids: []string{c.id}}
	c.routes = []*route{{carrier: c, service: tickets}, {carrier: c, service: vault}}
	s.carriers, s.spawns[name] = append(s.carriers, c), c.origin
	return c
}

func (s *sample) accept(l *route, e *epoch, second int64, result, attempt string) *apiv1.Receipt {
	digest := sha256.Sum256(appendPayload(nil, l.keys, false))
	r := &apiv1.Receipt{
		Id: fmt.Sprintf("%s.0-%d",
			l.service, second), Root: e.root, Epoch: e.number, Outcome: committed, Carrier: l.carrier.id,
		Service: l.service, Key: keyText(l.keys), PayloadDigest: digest[:], Result: []byte(result), AttemptId: attempt,
	}
	l.calls = append(l.calls,
		call{sent: at(second), got: at(second + 1), key: l.keys, answer: gotFirst, receipt: fingerprint(r)})
	l.keys++
	e.ledger = append(e.ledger, r)
	return r
}

func certify(e *epoch, entries ...entry) {
	_, digests := tally(e.signedRows())
	pending := slices.Clone(entries)
	pending[0].Bucket = bucketIndeterminate
	e.certificates = []*statement{
		{Cluster: "c", Final: true, Verdict: "quiescent", Carriers: entries, got: e.ended(), digests: digests},
		{Verdict: "pending", Carriers: pending, got: e.cutSent + at(1)},
	}
}

// replayBare replays the vault's effect, without the upstream's answer that its first receipt had.
func (s *sample) replayBare(second int64) *call {
	bare := call{sent: at(second), got: at(second + 1), answer: gotReplay, receipt: s.safe.calls[0].receipt, bare: true}
	s.safe.calls[0].receipt ^= 1
	s.safe.calls = append(s.safe.calls, bare)
	return &s.safe.calls[1]
}

// pause suspends the first epoch between two seconds.
func (s *sample) pause(from, to int64) *pause {
	p := &pause{sent: at(from - 1), held: at(from), resumeSent: at(to), resumed: at(to + 1)}
	s.first.pauses = append(s.first.pauses, p)
	return p
}

// announce adds a true event about the second epoch.
func (s *sample) announce() *event {
	v := event{Type: eventFinal, got: at(210)}
	v.Data.State, v.Data.Carriers = "acknowledged", 1
	s.second.events = append(s.second.events, v)
	return &s.second.events[len(s.second.events)-1]
}

func (s *sample) judge() *findings {
	found := &findings{}
	judge(&s.history, s.outages, found)
	return found
}

func TestATrueHistoryPasses(t *testing.T) {
	s := newSample()
	s.archived = true
	s.replayBare(220)
	s.announce()
	s.pause(60, 62)
	s.ticket.suspended = []interval{{at(60), at(61)}}
	if found := s.judge(); found.violations() > 0 || found.counted(effectsCount) != 3 {
		var report strings.Builder
		found.write(&report)
		t.Fatal(report.String())
	}
}

func TestPlantedViolationsAreFound(t *testing.T) {
	for name, planted := range map[string]struct {
		breaks check
		plant  func(*sample)
	}{
		"an effect sent after the acknowledgement": {nothingAfterAcknowledgement, func(s *sample) {
			s.accept(s.ticket, s.first, 120, "3", "")
		}},
		"an upstream acting late": {nothingAfterAcknowledgement, func(s *sample) {
			s.safe.acts[0].at = at(111)
		}},
		"an effect with no view": {noEffectWithoutView, func(s *sample) {
			s.outages = []outage{{tickets, at(6), at(12)}}
		}},
		"a lost row": {confirmedIsInLedger, func(s *sample) { s.second.ledger = nil }},
		"a renumbered row": {confirmedIsInLedger, func(s *sample) {
			s.second.ledger[0].Id += "0"
		}},
		"a row of an unsent key": {ledgerWasAskedFor, func(s *sample) {
			s.second.ledger[0].Key = "77"
		}},
		"a row of another payload": {ledgerWasAskedFor, func(s *sample) {
			s.second.ledger[0].PayloadDigest[0]++
		}},
		"a dropped carrier": {manifestIsComplete, func(s *sample) { s.addCarrier("forgotten") }},
		"a wrong count": {talliesMatchLedger, func(s *sample) {
			s.second.certificates[0].Carriers[0].Accepted++
		}},
		"a wrong digest": {talliesMatchLedger, func(s *sample) {
			clear(s.second.certificates[0].digests)
		}},
		"an active carrier called rejected": {bucketsAreTrue, func(s *sample) {
			s.second.certificates[0].Carriers[0].Bucket = bucketRejected
		}},
		"an unknown outcome called settled": {bucketsAreTrue, func(s *sample) {
			s.second.ledger[0].Outcome = unknown
		}},
		"an abandoned permit under an earlier one": {bucketsAreTrue, func(s *sample) {
			s.holder.settlements = []*apiv1.Receipt{{Outcome: abandoned}}
		}},
		"a rebound carrier called settled": {settledNeverActs, func(s *sample) {
			s.first.certificates[0].Carriers[0].Bucket = bucketAccepted
		}},
		"a provisional certificate that settles": {settledNeverActs, func(s *sample) {
			s.first.certificates[1].Carriers[0].Bucket = bucketAccepted
		}},
		"a settled entry that changes": {certificatesAreStable, func(s *sample) {
			s.first.certificates[1].Carriers[1].Accepted = 1
		}},
		"a final certificate with other bytes": {certificatesAreStable, func(s *sample) {
			again := *s.first.certificates[0]
			again.bytes[0]++
			s.first.certificates = append(s.first.certificates, &again)
		}},
		"a repeated rebind that is REVOKED": {revokedIsFinal, func(s *sample) {
			s.worker.noteRebind(s.second, at(230), at(231), reason.Revoked)
		}},
		"a rebind that succeeds after REVOKED": {revokedIsFinal, func(s *sample) {
			s.idle.noteRebind(s.second, at(130), at(131), nil)
		}},
		"an effect under a rebind that was unknown, and then REVOKED": {onlyHoldersAuthorize, func(s *sample) {
			s.worker.holds = nil
			s.worker.noteRebind(s.second, at(230), at(231), reason.Revoked)
		}},
		"a first rebind to a root that has ended": {onlyHoldersAuthorize, func(s *sample) {
			s.worker.mayHold[s.second] = at(220)
		}},
		"REVOKED for a rebind between live roots": {revokedIsTrue, func(s *sample) {
			s.idle.noteRebind(s.second, at(60), at(61), reason.Revoked)
		}},
		"certificates that leave a carrier to each other": {bucketsAreTrue, func(s *sample) {
			worker := &s.second.certificates[0].Carriers[0]
			worker.Bucket, worker.ReboundTo, worker.ReboundToEpoch = bucketRebound, "a", 1
		}},
		"rebound to a root that had ended": {bucketsAreTrue, func(s *sample) {
			s.first.cutSent, s.first.sightings = at(215), []sighting{{at(215), at(216), stageAcknowledged}}
		}},
		"an acknowledgement past a permit": {acknowledgementWaits, func(s *sample) { s.holder.closing = at(111) }},
		"an acknowledgement past a partition": {acknowledgementWaits, func(s *sample) {
			s.outages = []outage{{vault, at(99), at(111)}}
		}},
		"an effect under a refused rebind": {onlyHoldersAuthorize, func(s *sample) {
			s.worker.holds, s.worker.mayHold = nil, nil
		}},
		"a key with two rows": {oneEffectForEachKey, func(s *sample) {
			s.first.ledger = append(s.first.ledger, s.first.ledger[0])
		}},
		"a key with two first answers": {oneEffectForEachKey, func(s *sample) {
			s.ticket.calls[2].answer = gotFirst
		}},
		"a key that happened twice": {oneEffectForEachKey, func(s *sample) {
			s.safe.acts = append(s.safe.acts, s.safe.acts[0])
		}},
		"a replay with another receipt": {replaysGetFirstAnswer, func(s *sample) {
			s.ticket.calls[2].receipt++
		}},
		"an entry applied twice": {serviceStateMatchesLedger, func(s *sample) {
			s.accept(s.ticket, s.second, 160, "4", "")
		}},
		"a committed effect that never was": {upstreamMatchesLedger, func(s *sample) { s.safe.acts = nil }},
		"an effect of another attempt": {upstreamMatchesLedger, func(s *sample) {
			s.safe.acts[0].attempt = "vault.0-2"
		}},
		"a replay that is REVOKED": {revokedIsFinal, func(s *sample) {
			s.ticket.calls[2].answer = gotRevoked
		}},
		"a new key after REVOKED": {revokedIsFinal, func(s *sample) { s.ticket.calls[4].got = at(140) }},
		"a child whose spawn was REVOKED": {revokedIsFinal, func(s *sample) {
			s.idle.origin.revokedAt = at(105)
		}},
		"REVOKED for a rebound carrier": {revokedIsTrue, func(s *sample) { s.ticket.calls[4].got = at(160) }},
		"a refusal that acted": {refusalsDidNothing, func(s *sample) {
			s.ticket.calls[1].answer = gotNothing
		}},
		"a refusal that a replay shows to act": {refusalsDidNothing, func(s *sample) {
			s.ticket.calls[0].answer = gotNothing
		}},
		"another payload that gets the receipt": {reasonsFit, func(s *sample) { s.ticket.calls[5].answer = gotReplay }},
		"a holder with two attempts": {oneAttemptForEachHolder, func(s *sample) {
			s.holder.noteOpen("vault.0-2", at(20))
		}},
		"an attempt with two holders": {oneAttemptForEachHolder, func(s *sample) {
			s.holders["other"] = s.holder
		}},
		"a settled permit that is open again": {settlementsAreFinal, func(s *sample) { s.holder.lastOpen = at(24) }},
		"a settlement that nobody asked for": {settlementsAreFinal, func(s *sample) {
			s.holder.proposed = []string{failed}
		}},
		"twins": {spawnsMakeNoTwins, func(s *sample) {
			addOnce(&s.idle.origin.ids, "b/1/1")
		}},
		"a root that nobody revoked": {revokesHitTheirSet, func(s *sample) {
			s.second.sightings[0].stage = stageCut
		}},
		"a forgotten revoke": {revocationsOnlyAdvance, func(s *sample) {
			s.first.sightings[0] = sighting{at(300), at(301), stageLive}
		}},
		"an answer that is lost with no archive": {replaysGetFirstAnswer, func(s *sample) { s.replayBare(220) }},
		"an answer that is lost while a root holds its carrier": {replaysGetFirstAnswer, func(s *sample) {
			s.archived = true
			s.replayBare(150)
		}},
		"another receipt from the archive": {replaysGetFirstAnswer, func(s *sample) {
			s.archived = true
			s.replayBare(220).receipt ^= 1 << 40
		}},
		"an export that the archive shortens": {exportsAreStable, func(s *sample) {
			s.first.exports = []export{summarize(s.first.ledger), summarize(s.first.ledger[1:])}
		}},
		"a root at two partitions":      {rootsStayInPlace, func(s *sample) { s.second.ledger[0].Id = "tickets.3-1" }},
		"an event with the wrong state": {webhooksArrive, func(s *sample) { s.announce().Data.State = "forced" }},
		"two events for one certificate": {webhooksArrive, func(s *sample) {
			s.announce()
			s.announce()
		}},
		"an effect under a suspension": {suspensionsHold, func(s *sample) { s.pause(9, 12) }},
		"an upstream acting under a suspension": {suspensionsHold, func(s *sample) {
			s.safe.acts[0].at = at(61)
			s.pause(60, 62)
		}},
		"a row that comes under a suspension": {suspensionsHold, func(s *sample) {
			s.pause(60, 62).exports = []export{{}, summarize(s.first.ledger)}
		}},
		"a child under a suspension": {suspensionsHold, func(s *sample) {
			s.idle.origin.given = []interval{{at(3), at(4)}}
			s.pause(2, 5)
		}},
		"SUSPENDED after the Resume": {suspensionsEnd, func(s *sample) {
			s.pause(60, 62)
			s.ticket.suspended = []interval{{at(64), at(65)}}
		}},
		"a revoke that never ends": {progressAfterHealing, func(s *sample) {
			s.first.certificates = s.first.certificates[1:]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSample()
			planted.plant(s)
			if found := s.judge(); found.broken[planted.breaks] == 0 {
				t.Fatalf("check %d missed it; the others found %q", planted.breaks, found.examples)
			}
		})
	}
}

func TestARevokedParentIsRefusedOnlyAChildThatRunsOn(t *testing.T) {
	s := newSample()
	s.worker.origin.revokedAt = at(121)
	s.idle.origin.given = []interval{{at(120), at(121)}}
	if found := s.judge(); found.violations() > 0 {
		t.Fatalf("it found %q", found.examples)
	}
	s.worker.origin.given = s.idle.origin.given
	if s.judge().broken[onlyHoldersAuthorize] == 0 {
		t.Fatal("a revoked parent got the token of a rebound child")
	}
}
