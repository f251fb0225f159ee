package measure

import (
	"errors"
	"math"
	"reflect"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/reason"
)

func TestALeadersLoadFollowsTheLeadership(t *testing.T) {
	groups := Groups([]Stretch{
		{Group: "hot", Node: "a", Leader: true, Length: 5, Busy: 1, Reads: 100, Reading: 0.5},
		{Group: "hot", Node: "b", Length: 5, Busy: 0.5},
		{Group: "hot", Node: "a", Length: 5, Busy: 1.25},
		{Group: "hot", Node: "b", Leader: true, Length: 5, Busy: 4},
		{Group: "calm", Node: "a", Leader: true, Length: 10, Busy: 1},
	})
	want := Group{
		Name:     "hot",
		Leader:   Load{Node: "b", BusyShare: 0.5, BusyWindowShare: 0.8, ReadsPerSecond: 10, ReadShare: 0.05},
		Follower: Load{Node: "a", BusyShare: 0.25, BusyWindowShare: 0.25},
	}
	if len(groups) != 2 || groups[0] != want {
		t.Fatalf("got %+v", groups)
	}
	s := newSamples(1)
	if m := s.Measures(); !math.IsNaN(float64(m["leader_busy_share"])) {
		t.Errorf("with no scrape, the busy share is %v", m["leader_busy_share"])
	}
	s.Groups = groups
	if m := s.Measures(); m["leader_busy_share"] != 0.5 || m["follower_busy_share"] != 0.25 ||
		m["busy_window_share"] != 0.8 {
		t.Errorf("got %v", m)
	}
}

func TestEachFailureCountsUnderItsLastRefusal(t *testing.T) {
	r := newRun()
	refuse := func(answer record.Answer, errs ...error) {
		e := r.Effects.At(r.effect(0, quick, sec, sec, answer))
		for _, err := range errs {
			e.Cause = r.Refusals.Add(quick, false, err)
		}
	}
	full := func(group int) error { return reason.Overloaded.Errorf("group %d is full", group) }
	refuse(record.Refused, full(1), full(12))
	refuse(record.Uncertain, full(1), errors.New("no answer"))
	refuse(record.Confirmed, full(1))
	want := []Refusal{
		{"OVERLOADED: group N is full", 1, map[string]int64{"quick": 4}},
		{"OUTCOME_UNKNOWN: no answer", 1, map[string]int64{"quick": 1}},
	}
	if got := Take(r.Record, r.w).Refusals(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}
