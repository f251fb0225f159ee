package certificate

import (
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
)

// stoppedLoop is the stop of a carrier with two children. One had finished, and an earlier stop had taken the other.
func stoppedLoop() *history {
	h := newHistory(runRoot)
	loop := h.spawn(ident.Carrier{Birth: runRoot}, "loop", "task", "payments")
	set := []ident.Carrier{loop, h.spawn(loop, "refund", "call", "payments"), h.spawn(loop, "retry", "job", "payments")}
	h.act(set[1], "payments", ident.Committed)
	h.Root, h.Format = ident.NewRoot("stop-5be2a7c01d94", 1), SecondFormat
	h.Stop = &Stop{Root: runRoot.Name(), Epoch: runRoot.Epoch(), Carrier: loop.String()}
	h.Endings = &Endings{Finished: []int{1}, Stopped: []int{2}}
	h.editLeaf = func(l *leafv1.Leaf) { l.StopDigest = StopDigest(runRoot, slices.Values(set)) }
	return h
}

func TestTheCertificateOfAStop(t *testing.T) {
	h := stoppedLoop()
	c := h.verified(t)
	if *c.Stop != *h.Stop || c.Counts.Finished != 1 || c.Carriers[0].Ended != "" ||
		c.Carriers[1].Ended != Finished || c.Carriers[2].Ended != Stopped {
		t.Errorf("got %+v", c)
	}
	golden(t, "stop.dsse.json", h.issue(t))
	golden(t, "stop.jsonl", export(h.rows))
}

func TestAPartialStopSaysSoAndSharesTheForceOfTheCutThatEndsIt(t *testing.T) {
	for rest, want := range map[Rest]Verdict{RestElsewhere: VerdictQuiescent, RestForced: VerdictIndeterminate} {
		h := stoppedLoop()
		h.Stop.Rest = rest
		c := h.verified(t)
		var summary strings.Builder
		if err := c.WriteSummary(&summary); err != nil {
			t.Fatal(err)
		}
		if c.Verdict != want || c.Forced != (rest == RestForced) || !strings.Contains(summary.String(), "only some") {
			t.Errorf("with the rest %s, the summary is:\n%s", rest, &summary)
		}
	}
}

func TestTheAuthorityCannotAlterAStop(t *testing.T) {
	rootsType := predicateTypes[SecondFormat]
	for name, edit := range map[string]func(*statement){
		"a root's type":     func(s *statement) { s.PredicateType = rootsType },
		"no word of a stop": func(s *statement) { s.PredicateType, s.Predicate.Stop = rootsType, nil },
		"the root's name": func(s *statement) {
			s.PredicateType, s.Predicate.Stop = rootsType, nil
			s.Predicate.Root, s.Predicate.Epoch, s.Subject[0].Name = runRoot.Name(), runRoot.Epoch(), runRoot.String()
		},
		"only the type of a stop": func(s *statement) { s.Predicate.Stop = nil },
		"another epoch":           func(s *statement) { s.Predicate.Stop.Epoch++ },
		"another named carrier":   func(s *statement) { s.Predicate.Stop.Carrier = s.Predicate.Carriers[1].ID },
		"an unknown rest":         func(s *statement) { s.Predicate.Stop.Rest = "lost" },
		"a forced rest":           func(s *statement) { s.Predicate.Stop.Rest = RestForced },
		"one more ending": func(s *statement) {
			s.Predicate.Endings.Stopped, s.Predicate.Carriers[0].Ended = []int{0, 2}, Stopped
		},
		"an ending without evidence": func(s *statement) { s.Predicate.Carriers[0].Ended = Finished },
		"an ending past the end":     func(s *statement) { s.Predicate.Endings.Finished = []int{3} },
	} {
		if _, err := Verify(forge(t, stoppedLoop(), edit), trust); err == nil {
			t.Errorf("it verifies with %s", name)
		}
	}
	if _, err := Verify(forge(t, stoppedLoop(), func(*statement) {}), trust); err != nil {
		t.Error(err)
	}
}

func TestALeafMustHaveFencedTheWholeManifest(t *testing.T) {
	fewer := StopDigest(runRoot, slices.Values([]ident.Carrier{{Birth: runRoot, Ordinal: 1}}))
	for name, h := range map[string]*history{"a stop": stoppedLoop(), "a root": quiescent()} {
		sealed := forge(t, h, func(s *statement) {
			last := &s.Predicate.Leaves[len(s.Predicate.Leaves)-1]
			rewriteLeaf(last, "payments", func(l *leafv1.Leaf) { l.StopDigest = fewer })
		})
		if _, err := Verify(sealed, trust); err == nil {
			t.Errorf("the certificate of %s verifies, though a partition has fenced only one carrier", name)
		}
	}
}
