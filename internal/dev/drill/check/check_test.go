package check_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/check"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// scene is where every script starts. The root old has a carrier that has acted
// at both services, its child that has not, and one that is rebound to next.
type scene struct {
	*world
	old, next          record.RootID
	busy, idle, moved  record.CarrierID
	ticket, sentLetter record.EffectID
}

func newScene() *scene {
	s := &scene{world: newWorld()}
	s.old, s.next = s.root(), s.root()
	s.busy = s.spawn(s.old, record.NoCarrier)
	s.idle, s.moved = s.spawn(s.old, s.busy), s.spawn(s.old, record.NoCarrier)
	s.ticket, s.sentLetter = s.effect(s.busy, atomic), s.effect(s.busy, external)
	s.rebind(s.moved, s.next)
	return s
}

// revokeTampered revokes old, with a certificate that is wrong but well signed.
func (s *scene) revokeTampered(tamper func(*predicate)) {
	s.tamper = tamper
	s.revoke(s.old)
}

func (s *scene) cutOff(node string) *record.Isolation {
	s.Isolations = append(s.Isolations, record.Isolation{
		Service: atomic, Node: node, From: s.tick(), Until: s.now + time.Second,
	})
	return &s.Isolations[0]
}

func judge(t *testing.T, w *world) (check.Findings, []record.Complaint) {
	t.Helper()
	findings, err := check.Run(t.Context(), w.Record, w)
	if err != nil {
		t.Fatal(err)
	}
	return findings, w.Complaints.List()
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	for _, test := range []struct {
		name    string
		promise int
		says    string
		plant   func(*scene)
	}{
		{"no fence at a sink", 1, "first sent after the acknowledgement", func(s *scene) {
			s.revoke(s.old)
			s.noFence = true
			s.effect(s.busy, atomic)
		}},
		{"no fence, and the answer is lost", 1, "first sent after the acknowledgement", func(s *scene) {
			s.revoke(s.old)
			s.commit(s.send(s.busy, atomic), s.old, ident.Committed)
		}},
		{"no fence at the authority", 1, "created after the acknowledgement", func(s *scene) {
			s.revoke(s.old)
			s.noFence = true
			s.spawn(s.old, s.busy)
		}},
		{"an acknowledgement before the drain", 1, "real after the acknowledgement", func(s *scene) {
			letter := s.send(s.busy, external)
			s.revoke(s.old)
			s.commit(letter, s.old, ident.Committed)
		}},
		{"an acknowledgement before the drain, hidden from the ledger", 1,
			"real after the acknowledgement", func(s *scene) {
				letter := s.send(s.busy, external)
				s.revoke(s.old)
				s.makeReal(letter)
			}},
		{"a paused sink commits what it was sent before the revoke", 4, "count differs", func(s *scene) {
			ticket := s.send(s.busy, atomic)
			s.revoke(s.old)
			s.commit(ticket, s.old, ident.Committed)
		}},
		{"a lost acceptance", 2, "confirmed acceptance is missing", func(s *scene) {
			s.ledger["r0"] = s.ledger["r0"][1:]
		}},
		{"a real effect that nobody recorded", 2, "became real is missing", func(s *scene) {
			s.makeReal(s.send(s.busy, external))
		}},
		{"a letter that was never sent", 2, "never made it real", func(s *scene) { s.Calls.At(0).Real = false }},
		{"an invented acceptance", 2, "nobody sent", func(s *scene) { s.ledger["r0"][0].Key = record.Key(99) }},
		{"another payload", 2, "nobody sent", func(s *scene) { s.ledger["r0"][0].PayloadDigest[0]++ }},
		{"another carrier", 2, "nobody sent", func(s *scene) { s.ledger["r0"][0].Carrier = s.Address(s.idle) }},
		{"a renumbered acceptance", 2, "differs from the receipt", func(s *scene) {
			s.ledger["r0"][0].Id = "tickets.0-77"
		}},
		{"no certificate", 3, "no final certificate", func(s *scene) { s.cut(s.old) }},
		{"a bad signature", 3, "does not verify", func(s *scene) {
			revoke := s.revoke(s.old)
			revoke.Final = strings.Replace(revoke.Final, `"good"`, `"bad"`, 1)
		}},
		{"another root's certificate", 3, "another root's", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Root = "r1" })
		}},
		{"a dropped carrier", 3, "leaves out or misdescribes", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers = slices.Delete(p.Carriers, 1, 2) })
		}},
		{"a dropped adopted carrier", 3, "leaves out or misdescribes", func(s *scene) {
			s.manifest[s.next] = nil
			s.revoke(s.next)
		}},
		{"a wrong parent", 3, "leaves out or misdescribes", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[1].Parent = "" })
		}},
		{"a carrier in two buckets", 3, "twice", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers = append(p.Carriers, p.Carriers[1]) })
		}},
		{"operators who disagree", 3, "different certificates", func(s *scene) {
			first := s.revoke(s.old)
			s.Roots.At(s.old).Repeat = &record.Revoke{Sent: s.tick(), Acked: s.tick(), Final: first.Final + " "}
		}},
		{"a wrong bucket: acted, and rejected", 4, "wrong bucket", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[0].Bucket = "rejected" })
		}},
		{"a wrong bucket: idle, and accepted", 4, "wrong bucket", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[1].Bucket = "accepted-before-cut" })
		}},
		{"a wrong bucket: rebound, and rejected", 4, "wrong bucket", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[2].Bucket = "rejected" })
		}},
		{"a wrong bucket: rebound to a stranger", 4, "wrong bucket", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[1].Bucket, p.Carriers[1].ReboundTo = "rebound", "r1" })
		}},
		{"a wrong bucket: rebound to a root that is gone", 4, "wrong bucket", func(s *scene) {
			s.revoke(s.next)
			s.revokeTampered(func(p *predicate) { p.Carriers[2].Bucket, p.Carriers[2].ReboundTo = "rebound", "r1" })
		}},
		{"a wrong bucket: unknown, and settled", 4, "wrong bucket", func(s *scene) {
			s.commit(s.send(s.idle, external), s.old, ident.Unknown)
			s.revokeTampered(func(p *predicate) { p.Carriers[1].Bucket, p.Verdict = "rejected", "quiescent" })
		}},
		{"a wrong bucket: everything indeterminate", 4, "wrong bucket", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[1].Bucket, p.Verdict = "indeterminate", "indeterminate" })
		}},
		{"a wrong count", 4, "count differs", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[0].Accepted++ })
		}},
		{"a provisional certificate after the acknowledgement", 4, "wrong verdict", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Final = false })
		}},
		{"a ledger outside the digests", 4, "digests", func(s *scene) {
			s.revoke(s.old)
			s.ledger["r0"][0].Result = []byte("no leaf covers it")
		}},
		{"a settled carrier acts", 4, "after a certificate had settled it", func(s *scene) {
			s.revoke(s.old)
			s.rebind(s.idle, s.next)
			s.effect(s.idle, atomic)
		}},
		{"a provisional certificate that is contradicted", 4, "provisional certificate settled", func(s *scene) {
			s.cut(s.old)
			s.Roots.At(s.old).Revoke.Provisional = s.certify(s.old)
			s.effect(s.idle, atomic)
			s.finish(s.old)
		}},
		{"an acceptance under a stranger", 4, "does not hold its carrier", func(s *scene) {
			s.commit(s.send(s.idle, atomic), s.next, ident.Committed)
		}},
		{"a live carrier is told REVOKED", 5, "told REVOKED", func(s *scene) {
			s.answer(&s.Effects.At(s.send(s.busy, atomic)).Reply, nil)
		}},
		{"a rebound carrier is told REVOKED", 5, "told REVOKED", func(s *scene) {
			s.revoke(s.old)
			s.answer(&s.Effects.At(s.send(s.moved, atomic)).Reply, nil)
		}},
		{"a live root may not spawn", 5, "live root was told REVOKED", func(s *scene) {
			s.fenced[s.next] = true
			s.spawn(s.next, record.NoCarrier)
		}},
		{"a rebind between live roots is told REVOKED", 5, "told REVOKED", func(s *scene) {
			s.rebind(s.idle, s.next).Answer = record.Revoked
		}},
		{"a rebound carrier is starved", 5, "never accepted under its successor", func(s *scene) {
			s.revoke(s.old)
			s.Effects.At(s.send(s.moved, atomic)).Describe(record.Rebound, atomic, 0)
		}},
		{"a rebound carrier is starved after the load too", 5, "never accepted under its successor", func(s *scene) {
			s.revoke(s.old)
			id := s.send(s.moved, atomic)
			s.Effects.At(id).Describe(record.Rebound, atomic, 0)
			s.resend(id).Answer = record.Uncertain
			_, call := s.Calls.Add()
			call.Effect, call.Ended, call.LostReply = id, s.tick(), true
		}},
		{"a rebound carrier is answered only after the load", 0, "only after the load", func(s *scene) {
			s.revoke(s.old)
			id := s.send(s.moved, atomic)
			s.Effects.At(id).Describe(record.Rebound, atomic, 0)
			s.replay(id)
		}},
		{"a double commit in the ledger", 6, "twice", func(s *scene) { s.commit(s.ticket, s.old, ident.Committed) }},
		{"a double commit at the upstream", 6, "twice", func(s *scene) { s.makeReal(s.sentLetter) }},
		{"a double commit across a rebind", 6, "twice", func(s *scene) {
			s.commit(s.effect(s.moved, atomic), s.old, ident.Committed)
		}},
		{"a replay gets a new receipt", 6, "another receipt", func(s *scene) {
			reply := s.resend(s.ticket)
			s.answer(reply, s.decide(s.ticket))
			reply.Receipt++
		}},
		{"a replay is told REVOKED", 6, "REVOKED, and yet happened", func(s *scene) {
			s.revoke(s.old)
			s.answer(s.resend(s.ticket), nil)
		}},
		{"real after REVOKED", 6, "REVOKED, and yet happened", func(s *scene) {
			s.revoke(s.old)
			s.makeReal(s.effect(s.busy, external))
		}},
		{"a refusal that did something", 6, "did nothing, and yet it happened", func(s *scene) {
			ticket := s.send(s.busy, atomic)
			s.commit(ticket, s.old, ident.Committed)
			s.Effects.At(ticket).Answer = record.Refused
		}},
		{"a node that ignores its lease", 7, "cut off", func(s *scene) {
			cut := s.cutOff("tickets-0")
			cut.Probes = append(cut.Probes, s.effect(s.busy, atomic))
		}},
		{"a service that ignores its lease", 7, "cut off", func(s *scene) {
			s.cutOff("")
			s.effect(s.busy, atomic)
		}},
		{"refusing everything", 0, "too little", func(s *scene) {
			for range 100 {
				s.Effects.At(s.send(s.busy, external)).Answer = record.Refused
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScene()
			test.plant(s)
			findings, complaints := judge(t, s.world)
			if !slices.ContainsFunc(complaints, func(c record.Complaint) bool {
				return c.Promise == test.promise && strings.Contains(c.What, test.says)
			}) {
				t.Fatalf("no breach of promise %d says %q; got %+v", test.promise, test.says, complaints)
			}
			if strings.Contains(test.name, "double commit") && findings.DuplicateCommits != 1 {
				t.Errorf("counted %d duplicate commits, want 1", findings.DuplicateCommits)
			}
		})
	}
}

func TestWhatIsAllowedPasses(t *testing.T) {
	for name, script := range map[string]func(*scene){
		"replays and refusals after the revoke": func(s *scene) {
			s.revoke(s.old)
			s.replay(s.ticket)
			s.replay(s.effect(s.busy, atomic))
			s.effect(s.moved, external)
			s.spawn(s.old, s.busy)
		},
		"an effect between the request and the fence": func(s *scene) {
			s.cut(s.old)
			s.effect(s.idle, external)
			s.finish(s.old)
		},
		"an answer that arrives after the acknowledgement": func(s *scene) {
			ticket := s.send(s.idle, atomic)
			row := s.decide(ticket)
			s.revoke(s.old)
			s.answer(&s.Effects.At(ticket).Reply, row)
		},
		"unknown outcomes that went either way": func(s *scene) {
			s.decide(s.send(s.idle, atomic))
			s.send(s.idle, atomic)
			s.commit(s.send(s.busy, external), s.old, ident.Unknown)
			s.revoke(s.old)
		},
		"a replay that overtakes a refused original": func(s *scene) {
			ticket := s.send(s.idle, atomic)
			s.Effects.At(ticket).Answer = record.Refused
			s.replay(ticket)
		},
		"a spawn whose answer was lost": func(s *scene) {
			lost := s.spawn(s.old, s.busy)
			s.revoke(s.old)
			s.Carriers.At(lost).Answer, s.Carriers.At(lost).Ordinal = record.Uncertain, 0
		},
		"an unanswered rebind that happened": func(s *scene) {
			s.rebind(s.idle, s.next).Answer = record.Uncertain
			s.revoke(s.old)
			s.effect(s.idle, atomic)
		},
		"an unanswered rebind that did not": func(s *scene) {
			s.rebind(s.idle, s.next).Answer = record.Uncertain
			s.holders[s.idle] = s.holders[s.idle][:1]
			s.revoke(s.old)
			s.effect(s.idle, atomic)
			s.revoke(s.next)
		},
		"both holders revoked at once": func(s *scene) {
			s.cut(s.old)
			s.cut(s.next)
			s.finish(s.next)
			s.finish(s.old)
		},
		"an upstream's clock that is a little ahead": func(s *scene) {
			s.Services[external].ClockError = time.Second
			s.Calls.At(0).Ended = s.revoke(s.old).Acked + time.Second
		},
		"a cut-off sink that answers replays, and accepts once healed": func(s *scene) {
			cut := s.cutOff("")
			s.replay(s.ticket)
			ticket := s.send(s.busy, atomic)
			s.now = cut.Until
			s.answer(&s.Effects.At(ticket).Reply, s.decide(ticket))
		},
		"refusals during a fault": func(s *scene) {
			s.Faults = []record.Fault{{Start: s.now, End: s.now + time.Second}}
			for range 100 {
				s.Effects.At(s.send(s.busy, external)).Answer = record.Refused
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			script(s)
			if _, complaints := judge(t, s.world); len(complaints) > 0 {
				t.Fatalf("false alarms: %+v", complaints)
			}
		})
	}
}

func TestRandomCorrectHistoriesPass(t *testing.T) {
	for seed := range uint64(40) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newScene()
		live, carriers, certificates := []record.RootID{s.old, s.next}, []record.CarrierID{s.busy, s.idle, s.moved}, 0
		for range 300 {
			at, carrier := rng.IntN(len(live)), carriers[rng.IntN(len(carriers))]
			switch n := rng.IntN(20); {
			case n < 1:
				s.revoke(live[at])
				live[at] = s.root()
				certificates++
			case n < 3 && s.holder(carrier) != record.NoRoot && !slices.Contains(s.holders[carrier], live[at]):
				s.rebind(carrier, live[at])
			case n < 6:
				carriers = append(carriers, s.spawn(live[at], record.NoCarrier))
			case n < 9:
				s.replay(record.EffectID(rng.IntN(int(s.Effects.Len()))))
			case n < 11:
				s.decide(s.send(carrier, rng.IntN(2)))
			default:
				s.effect(carrier, rng.IntN(2))
			}
		}
		findings, complaints := judge(t, s.world)
		if len(complaints) > 0 || findings.LedgerRows != int64(s.sequence) ||
			findings.Certificates != int64(certificates) {
			t.Fatalf("seed %d: %+v for %d rows and %d certificates, with complaints %+v",
				seed, findings, s.sequence, certificates, complaints)
		}
	}
}
