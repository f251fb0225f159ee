package main

import (
	"testing"

	"github.com/rootfence/rootfence/reason"
)

func TestAStaleViewMustNotStopAReplay(t *testing.T) {
	staleView := reason.StaleView.Errorf("the view is not current")
	unleased := reason.StaleView.Errorf("this node has not heard from the control group")
	// The first key was confirmed at 11, and the third never.
	for name, c := range map[string]struct {
		key      uint32
		err      error
		absences []outage
		want     int
	}{
		"a replay": {0, staleView, nil, 1},
		"a fault that began after the first answer":        {0, staleView, []outage{{tickets, at(30), at(50)}}, 1},
		"a fault that had long ended":                      {0, staleView, []outage{{tickets, at(5), at(20)}}, 1},
		"a fault at another service":                       {0, staleView, []outage{{vault, at(5), at(50)}}, 1},
		"a node that has been away since the first answer": {0, staleView, []outage{{tickets, at(5), at(50)}}, 0},
		"a node without the control group":                 {0, unleased, nil, 0},
		"a key with no answer":                             {2, staleView, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSample()
			s.absences = c.absences
			s.ticket.noteCall(call{sent: at(40), got: at(41), key: c.key, answer: answerTo(c.err)}, c.err)
			if found := s.judge(); found.broken[staleViewsStopNoReplay] != c.want || found.violations() != c.want {
				t.Fatalf("want %d violations, and it found %q", c.want, found.examples)
			}
		})
	}
}
