package check_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

func asItIs(*predicate) {}

// stopBusy stops busy and its child. The sinks go on accepting their effects, if a script sends any.
func (s *scene) stopBusy(tamper func(*predicate)) *record.Stop {
	stop := &record.Stop{Carrier: s.busy, Sent: s.tick(), ID: "stop-1"}
	s.tamper = func(p *predicate) {
		p.Stop = map[string]string{"root": p.Root, "carrier": s.Address(s.busy)}
		p.Root, p.Carriers = stop.ID, p.Carriers[:2]
		tamper(p)
	}
	stop.Final, stop.Acked = s.certify(s.old), s.tick()
	s.Stops, s.tamper = map[record.CarrierID]*record.Stop{s.busy: stop}, asItIs
	return stop
}

func (s *scene) finishCarrier(id record.CarrierID) {
	_, f := s.Finishes.Add()
	f.Carrier, f.Sent, f.Done, f.Answer = id, s.tick(), s.tick(), record.Confirmed
}

// revokeWithSeal leaves busy and its child out of the certificate.
func (s *scene) revokeWithSeal(effects int) {
	s.revokeTampered(func(p *predicate) {
		p.Carriers, p.Seals, p.Counts = p.Carriers[2:], map[string]any{"through": 2}, map[string]int{"effects": effects}
	})
}

func TestStopsFinishesAndStampedKeys(t *testing.T) {
	for _, test := range []struct {
		name, says string
		script     func(*scene)
	}{
		{"a stop, and later its root's revoke", "", func(s *scene) {
			s.stopBusy(asItIs)
			s.replay(s.ticket)
			s.answer(&s.Effects.At(s.send(s.idle, atomic)).Reply, nil)
			s.revokeTampered(func(p *predicate) { p.Carriers[0].Ended, p.Carriers[1].Ended = "stopped", "stopped" })
		}},
		{"a descendant acts", "first sent after the acknowledgement", func(s *scene) {
			s.stopBusy(asItIs)
			s.effect(s.idle, atomic)
		}},
		{"a descendant spawns", "created after the acknowledgement", func(s *scene) {
			s.stopBusy(asItIs)
			s.spawn(s.old, s.idle)
		}},
		{"a stop that has not drained", "real after the acknowledgement", func(s *scene) {
			letter := s.send(s.idle, external)
			s.stopBusy(asItIs)
			s.commit(letter, s.old, ident.Committed)
		}},
		{"a sibling is refused", "told REVOKED", func(s *scene) {
			s.stopBusy(asItIs)
			s.answer(&s.Effects.At(s.send(s.spawn(s.old, record.NoCarrier), atomic)).Reply, nil)
		}},
		{"a stop without a certificate", "no final certificate", func(s *scene) { s.stopBusy(asItIs).Final = "" }},
		{"a stop that lacks a descendant", "leaves out a descendant", func(s *scene) {
			s.stopBusy(func(p *predicate) { p.Carriers = p.Carriers[:1] })
		}},
		{"a stop that lists a sibling", "no descendant", func(s *scene) {
			s.stopBusy(func(p *predicate) { p.Carriers = p.Carriers[:3] })
		}},
		{"another carrier's stop", "another carrier's", func(s *scene) {
			s.stopBusy(func(p *predicate) { p.Stop["carrier"] = s.Address(s.idle) })
		}},
		{"a part that passes for the whole", "being a part", func(s *scene) {
			_, rebind := s.Rebinds.Add()
			rebind.Carrier, rebind.To, rebind.Answer = s.busy, s.old+1, record.Confirmed
			s.stopBusy(asItIs)
		}},
		{"a whole stop that is called a part", "wrong verdict", func(s *scene) {
			s.stopBusy(func(p *predicate) { p.Verdict = "part" })
		}},
		{"a stop with a wrong count", "count differs", func(s *scene) {
			s.stopBusy(func(p *predicate) { p.Carriers[0].Accepted++ })
		}},
		{"a root that forgets a stop", "how a carrier had ended", func(s *scene) {
			s.stopBusy(asItIs)
			s.revoke(s.old)
		}},
		{"a root that forgets a finish", "how a carrier had ended", func(s *scene) {
			s.finishCarrier(s.idle)
			s.revoke(s.old)
		}},
		{"an invented finish", "how a carrier had ended", func(s *scene) {
			s.revokeTampered(func(p *predicate) { p.Carriers[0].Ended = "finished" })
		}},
		{"finished carriers are sealed", "", func(s *scene) {
			s.finishCarrier(s.busy)
			s.finishCarrier(s.idle)
			s.revokeWithSeal(2)
		}},
		{"a carrier is sealed at work", "had not ended", func(s *scene) {
			s.finishCarrier(s.busy)
			s.revokeWithSeal(2)
		}},
		{"sealed effects are lost", "count differs", func(s *scene) {
			s.finishCarrier(s.busy)
			s.finishCarrier(s.idle)
			s.revokeWithSeal(0)
		}},
		{"a forgotten name", "got a new carrier", func(s *scene) {
			_, again := s.Respawns.Add()
			again.Of, again.Address = s.idle, "r0/1/9"
		}},
		{"a stamped key", "", func(s *scene) {
			s.world = newWorld()
			s.StampedFraction = 1
			s.replay(s.effect(s.spawn(s.root(), record.NoCarrier), external))
		}},
		{"a stamped key that is taken for new", "twice", func(s *scene) {
			s.world = newWorld()
			s.StampedFraction = 1
			s.commit(s.effect(s.spawn(s.root(), record.NoCarrier), atomic), s.old, ident.Committed)
		}},
		{"a row with another stamp", "nobody sent", func(s *scene) {
			s.world = newWorld()
			s.StampedFraction = 1
			row := s.decide(s.effect(s.spawn(s.root(), record.NoCarrier), atomic))
			row.Key = "0123" + row.Key[4:]
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScene()
			test.script(s)
			_, complaints := judge(t, s.world)
			said := slices.ContainsFunc(complaints, func(c record.Complaint) bool {
				return strings.Contains(c.What, test.says)
			})
			if said != (test.says != "") {
				t.Fatalf("want %q, and got %+v", test.says, complaints)
			}
		})
	}
}
