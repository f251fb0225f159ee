package forwarder

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/credit"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
)

func TestCallsShareABatchOnlyWithTheirOwnKeyAndService(t *testing.T) {
	r := newRig(t)
	link := r.warm(request{}).conn
	both := []string{"mail", "pay"}
	calls := map[string]request{"a": {}, "b": {key: "secret"}, "c": {services: both[:1]}, "d": {services: both}}
	for i := range 2 * maxBatches {
		calls[fmt.Sprint("key", i)] = request{key: fmt.Sprint(i)}
	}
	callers, frames := map[string]*caller{}, map[string]int{}
	for _, name := range []string{"a", "b", "c", "d"} {
		q := calls[name]
		q.name = name
		callers[name] = r.call(q)
	}
	for name, q := range calls {
		if q.name = name; callers[name] == nil {
			callers[name] = r.call(q)
		}
	}
	for range calls {
		a := r.arrival()
		if a.conn != link || a.key != calls[a.name].key || (a.service == "mail") != (a.name == "d") {
			t.Errorf("%s came with the key %q for %q, and on the loop's link: %t",
				a.name, a.key, a.service, a.conn == link)
		}
		frames[a.name] = a.frame
		a.answer(nil)
	}
	for name, c := range callers {
		if got := r.await(c); got != name {
			t.Errorf("%s got the answer %q", name, got)
		}
	}
	if frames["a"] != frames["c"] || frames["a"] == frames["b"] || frames["a"] == frames["d"] {
		t.Errorf("the calls came in the frames %v", frames)
	}
}

func TestALargeCallTakesTheGeneralPath(t *testing.T) {
	r := newRig(t)
	link := r.warm(request{}).conn
	if r.call(request{name: strings.Repeat("x", maxRequest)}); r.arrival().conn == link {
		t.Error("it took the loop's link")
	}
}

func TestOnlyNewWorkOfABusyLoopWaitsForTheBeat(t *testing.T) {
	r := newRig(t)
	work, endings := r.warm(request{}).conn, r.warm(request{givesUp: true}).conn
	if work == endings {
		t.Fatal("settlements share a link with new work")
	}
	r.busy = true
	waits := func(q request) (ticks int) {
		for r.call(q); len(r.filling) > 0; ticks++ {
			r.Flush()
			r.now = r.now.Add(readloop.Tick)
		}
		return ticks - 1
	}
	if first, second := waits(request{}), waits(request{}); first+second != 0 {
		t.Errorf("lone calls waited for %d and %d ticks", first, second)
	}
	for range manyCalls {
		r.call(request{})
	}
	waits(request{})
	if ticks := waits(request{}); ticks != int(beat/readloop.Tick)-1 {
		t.Errorf("new work that came just after a beat waited for %d ticks", ticks)
	}
	if ticks := waits(request{givesUp: true}); ticks != 0 {
		t.Errorf("a settlement waited for %d ticks", ticks)
	}
}

func TestALinkThatEndsSendsNoCallTwice(t *testing.T) {
	for _, isAbrupt := range []bool{true, false} {
		r := newRig(t)
		link := r.warm(request{}).conn
		sent := r.call(request{name: "sent"})
		first := r.arrival()
		unsent := r.call(request{name: "unsent", key: "secret", services: []string{"mail", "pay"}})
		want, general := string(reason.OutcomeUnknown), r.counts.General.Load()
		if isAbrupt {
			link.Close()
		} else {
			_, _ = link.Write(framing.Append(nil, framing.GoingAway, 0, nil))
			first.answer(nil)
			want = "sent"
		}
		for began := time.Now(); r.counts.General.Load() == general && time.Since(began) < time.Minute; {
			r.read()
		}
		second := r.arrival()
		if second.answer(nil); second.conn == link || second.key != "secret" || second.service != "mail" {
			t.Errorf("the call that had not been written came as %+v", second)
		}
		if a, b := r.await(sent), r.await(unsent); a != want || b != "unsent" || len(r.arrivals) > 0 {
			t.Errorf("the calls got %q and %q, and the nodes %d more", a, b, len(r.arrivals))
		}
		r.until("the link has closed", func() bool { return r.open == 0 })
		if r.now = r.now.Add(redialAfter); r.warm(request{}).conn == link || r.open != 0 {
			t.Errorf("the link was not opened anew, or %d calls are open", r.open)
		}
	}
}

func TestACallAtASilentLeaderIsGivenUpAndItsLateAnswerReachesNobody(t *testing.T) {
	r := newRig(t)
	r.warm(request{})
	r.paused.Store(1)
	r.leader.Store(2)
	stuck := r.call(request{name: "stuck"})
	first := r.arrival()
	r.until("the call is given up", func() bool {
		r.now = time.Now()
		return stuck.got() != ""
	})
	if got := stuck.got(); got != string(reason.OutcomeUnknown) {
		t.Fatalf("the call got %q", got)
	}
	r.until("the new leader is used", func() bool {
		_ = r.client.CheckReach(t.Context(), func() {})
		return r.complete(request{}).node == 2
	})

	// The old leader comes back, and the link's one slot gets another call.
	r.paused.Store(0)
	r.leader.Store(1)
	_, _ = first.conn.Write(framing.Append(nil, framing.Pong, 0, nil))
	r.until("the old leader is used", func() bool {
		r.now = r.now.Add(client.WatchTick)
		_ = r.client.CheckReach(t.Context(), func() {})
		return r.complete(request{}).conn == first.conn
	})
	next := r.call(request{name: "next"})
	second := r.arrival()
	first.answer(nil)
	second.answer(nil)
	if got := r.await(next); got != "next" || stuck.got() != string(reason.OutcomeUnknown) {
		t.Errorf("the calls got %q and %q", stuck.got(), got)
	}
}

// strain keeps many calls of as many roots at a leader that answers one of them in each period, and that one late.
func (r *rig) strain(service string, err error) {
	const many = 4 * leastCredit
	r.warm(request{services: []string{service}})
	var held []arrival
	var callers []*caller
	for i := range many {
		callers = append(callers, r.call(request{name: "held", root: fmt.Sprint(i), services: []string{service}}))
		held = append(held, r.arrival())
	}
	step := func(by time.Duration) {
		r.until("no ping is under way", func() bool { return !r.isPinging() })
		r.now = r.now.Add(by)
	}
	step(5 * credit.LateAfter)
	for i := range credit.LastingPeriods + 2 {
		step(credit.Period)
		held[i].answer(err)
		r.await(callers[i])
	}
}

func (r *rig) isPinging() bool {
	for _, k := range r.links {
		if k.line != nil && k.line.IsPinging() {
			return true
		}
	}
	return false
}

func TestOnlyALeaderThatIsLateHasNewWorkRefused(t *testing.T) {
	shed := reason.Overloaded.Errorf("the call waited too long")
	for name, c := range map[string]struct {
		service string
		err     error
		refuses bool
	}{
		"late commits":      {"pay", nil, true},
		"a node that sheds": {"mail", shed, true},
		"a slow upstream":   {"mail", nil, false},
		"an election":       {"pay", reason.Unavailable.Errorf("there is no leader"), false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.strain(c.service, c.err)
			other := slices.DeleteFunc([]string{"pay", "mail"}, func(s string) bool { return s == c.service })
			got := r.call(request{services: []string{c.service}}).got()
			if (got == string(reason.Overloaded)) != c.refuses {
				t.Errorf("new work got %q", got)
			}
			passing := r.call(request{services: []string{c.service}, givesUp: true}).got() +
				r.call(request{services: other}).got()
			if passing != "" {
				t.Errorf("a settlement, or a call for another group, got %q", passing)
			}
		})
	}
}
