package history

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// scene has a carrier born under one root, and another root to rebind it to. Its clock moves at every reading.
type scene struct {
	*History
	birth, to *Root
	carrier   *Carrier
}

func newScene() *scene {
	var now time.Duration
	s := &scene{History: New(nil, time.Second, func() time.Duration {
		now += time.Millisecond
		return now
	})}
	s.birth, s.to = s.Authorize(ident.NewRoot("birth", 1), nil)(nil), s.Authorize(ident.NewRoot("to", 1), nil)(nil)
	s.carrier = s.spawn(s.birth.Self, s.birth)
	return s
}

func (s *scene) spawn(parent *Carrier, under *Root) *Carrier {
	return s.Spawn(parent, []*apiv1.CarrierSpec{{Name: "child"}})([]ident.Carrier{{Birth: under.ID, Ordinal: 1}},
		nil)[0]
}

func (s *scene) rebind() func(error) { return s.Rebind(s.carrier, s.to) }

// repeatOnceSettled has a rebind succeed after the carrier is settled, when the new root's revoke has had no answer.
func (s *scene) repeatOnceSettled() {
	s.rebind()(reason.OutcomeUnknown)
	s.Revoke(s.to)
	s.Revoke(s.birth)
	s.find(s.birth, certificate.Carrier{ID: s.carrier.String(), Bucket: certificate.Rejected}, true, s.now())
	s.rebind()(nil)
}

// raceTheEnd sends one rebind before the new root's revoke has ended, and one after.
func (s *scene) raceTheEnd() (timely, late func(error)) {
	timely = s.rebind()
	s.Revoke(s.to)(&apiv1.Revocation{State: "acknowledged", Acknowledged: true})
	return timely, s.rebind()
}

func TestRepeatedRebindsAreJudged(t *testing.T) {
	for name, planted := range map[string]struct {
		breaks Promise
		play   func(*scene)
	}{
		"a settled carrier's root that is cut": {"", func(s *scene) {
			s.repeatOnceSettled()
			s.Status(s.to)(&apiv1.Revocation{State: "cut"})
		}},
		"a settled carrier's root that is still live": {P5, func(s *scene) {
			s.repeatOnceSettled()
			s.Status(s.to)(&apiv1.Revocation{State: "live"})
		}},
		"a late success that repeats a timely request": {"", func(s *scene) {
			timely, late := s.raceTheEnd()
			late(nil)
			timely(reason.OutcomeUnknown)
		}},
		"a late success before the timely request is refused": {P4, func(s *scene) {
			timely, late := s.raceTheEnd()
			late(nil)
			timely(reason.Unavailable)
		}},
		"a late success after the timely request is refused": {P4, func(s *scene) {
			timely, late := s.raceTheEnd()
			timely(reason.Unavailable)
			late(nil)
		}},
		"a child that only a late request explains": {P4, func(s *scene) {
			timely, _ := s.raceTheEnd()
			s.spawn(s.carrier, s.to)
			timely(reason.Unavailable)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				cause := recover()
				v, _ := cause.(*Violation)
				if v == nil && (cause != nil || planted.breaks != "") || v != nil && v.Promise != planted.breaks {
					t.Fatalf("got %v, want a violation of %q", cause, planted.breaks)
				}
			}()
			planted.play(newScene())
		})
	}
}
