package onloop_test

import (
	"context"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/wire/onloop"
)

// script is a handler, and the loop that it runs on.
type script struct {
	onloop.Call
	readloop.Loop
	serve  func()
	posted []func()
	log    []string
}

func (s *script) Serve() { s.serve() }
func (s *script) Ended() { s.log = append(s.log, "ended") }
func (s *script) Left()  { s.log = append(s.log, "left") }

func (s *script) Post(do func()) bool {
	s.posted = append(s.posted, do)
	return true
}

func TestACallGoesOnFromWhereItWaits(t *testing.T) {
	for name, c := range map[string]struct {
		evicts, leaves bool
		want           []string
	}{
		"it stays":      {want: []string{"began", "on the loop", "ended"}},
		"it leaves":     {leaves: true, want: []string{"began", "let go", "left", "off the loop"}},
		"it is evicted": {evicts: true, want: []string{"began", "let go", "left", "off the loop"}},
	} {
		s, done := new(script), make(chan struct{})
		ctx, runners := onloop.NewContext(context.Background(), &s.Call), &onloop.Runners{Loop: s}
		s.BeforeLeaving = func() { s.log = append(s.log, "let go") }
		s.serve = func() {
			s.log = append(s.log, "began")
			if s.Await(done); c.leaves {
				onloop.Leave(ctx)
			}
			s.log = append(s.log, map[bool]string{true: "off the loop", false: "on the loop"}[onloop.From(ctx) == nil])
		}
		s.Start(runners, s)
		s.Wake()
		s.posted[0]() // A wake with nothing done changes nothing.
		if c.evicts {
			s.Evict()
		}
		close(done)
		s.posted[0]()
		s.Evict()
		if c.evicts || c.leaves {
			s.Finish()
		}
		if runners.Stop(); !slices.Equal(s.log, c.want) {
			t.Errorf("%s: got %q, want %q", name, s.log, c.want)
		}
	}
}

func TestCallsThatGiveWayTakeEachStepTogether(t *testing.T) {
	var steps []string
	runners := new(onloop.Runners)
	defer runners.Stop()
	for _, name := range []string{"a", "b"} {
		s := new(script)
		s.serve = func() {
			steps = append(steps, name+" checks")
			s.GiveWay()
			steps = append(steps, name+" sends")
		}
		s.StartAtFlush(runners, s)
	}
	steps = append(steps, "all are read")
	runners.Flush()
	if want := []string{"all are read", "a checks", "b checks", "a sends", "b sends"}; !slices.Equal(steps, want) {
		t.Errorf("got %q, want %q", steps, want)
	}
}
