package check_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

func (s *scene) whileSuspended(do func(), services ...int) {
	acked := s.tick()
	do()
	s.Suspensions = append(s.Suspensions, record.Suspension{Services: services, Acked: acked, ResumeSent: s.tick()})
}

func TestSuspensionsOfServices(t *testing.T) {
	finish := func(s *scene, id record.EffectID) { s.answer(&s.Effects.At(id).Reply, s.decide(id)) }
	for _, test := range []struct {
		name, says string
		script     func(*scene)
	}{
		{"an effect at a suspended service", "sent and accepted while", func(s *scene) {
			s.whileSuspended(func() { s.effect(s.busy, atomic) }, atomic)
		}},
		{"a later root's effect", "sent and accepted while", func(s *scene) {
			s.whileSuspended(func() { s.effect(s.spawn(s.root(), record.NoCarrier), atomic) })
		}},
		{"a call that was not waited for", "real while", func(s *scene) {
			id := s.send(s.busy, external)
			s.whileSuspended(func() { finish(s, id) })
		}},
		{"another service's effect", "", func(s *scene) {
			s.whileSuspended(func() { s.effect(s.busy, external) }, atomic)
		}},
		{"a replay", "", func(s *scene) { s.whileSuspended(func() { s.replay(s.ticket) }) }},
		{"an effect that waits for the resume", "", func(s *scene) {
			var id record.EffectID
			s.whileSuspended(func() { id = s.send(s.busy, external) })
			finish(s, id)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScene()
			test.script(s)
			_, complaints := judge(t, s.world)
			says := func(c record.Complaint) bool { return strings.Contains(c.What, test.says) }
			if slices.ContainsFunc(complaints, says) != (test.says != "") {
				t.Fatalf("want %q, and got %+v", test.says, complaints)
			}
		})
	}
}
