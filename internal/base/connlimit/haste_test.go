package connlimit

import (
	"testing"
	"testing/synctest"
	"time"
)

func (s *socket) Silence() (time.Duration, bool) { return s.silence, true }

// hangUp has that many callers leave, each so long after its call.
func hangUp(p *Pool, callers int, caller Caller, after time.Duration) {
	conns := add(p, callers, 1, caller)
	for _, c := range conns {
		_, _ = c.Read(nil)
	}
	time.Sleep(after)
	for _, c := range conns {
		c.NoteHangUp(0)
		c.Close()
	}
}

func largePool() *Pool { return New(Limits{Connections: 1 << 14, AnonymousBytes: 1 << 20}) }

func TestOnlyCallsFromAQueueAreRefusedAndOnlyWhileCallersHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := largePool()
		queued, unhurried := add(p, 1, 1, Caller{})[0], add(p, 1, 1, Caller{})[0]
		unhurried.Conn.(*socket).silence = atOnce
		time.Sleep(refuseFor)
		if hangUp(p, stuckHangUps, Caller{Name: "root"}, time.Millisecond); !queued.ShortensQueue(false) ||
			unhurried.ShortensQueue(false) {
			t.Error("the wrong call is refused")
		}
		fresh := add(p, 1, 1, Caller{})[0]
		fresh.Conn.(*socket).silence = atOnce
		if _, _ = fresh.Read(nil); !fresh.ShortensQueue(false) {
			t.Error("a new connection's call is served")
		}
		if time.Sleep(stuckFor); add(p, 1, 1, Caller{})[0].ShortensQueue(false) {
			t.Error("calls are still refused")
		}
	})
}

func TestAPoolThatIsSoonStuckAgainIsRefusedForLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := largePool()
		refusedFor := func(rest time.Duration) (lasted time.Duration) {
			time.Sleep(rest)
			hangUp(p, stuckHangUps, Caller{Name: "root"}, time.Millisecond)
			for ; p.hasStuckCallers(); lasted += stuckFor {
				time.Sleep(stuckFor)
			}
			return lasted
		}
		got := []time.Duration{refusedFor(0), refusedFor(time.Second), refusedFor(time.Minute)}
		if got[0] != stuckFor || got[1] != 2*stuckFor || got[2] != stuckFor {
			t.Errorf("calls were refused for %v", got)
		}
	})
}

func TestACallerThatKeepsHangingUpCannotShutABalancerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, refused := largePool(), 0
		balancer := add(p, 1, 1, Caller{})[0]
		for range 300 {
			if hangUp(p, stuckHangUps, Caller{Name: "root"}, refuseFor/10); balancer.ShortensQueue(false) {
				refused++
			}
		}
		if refused != 100 {
			t.Errorf("%d of 300 calls were refused", refused)
		}
	})
}

func TestHangUpsThatShowNoStuckPool(t *testing.T) {
	for name, happen := range map[string]func(*Pool){
		"of strangers":          func(p *Pool) { hangUp(p, 1000, Caller{}, time.Millisecond) },
		"after a slow upstream": func(p *Pool) { hangUp(p, 1000, Caller{Name: "root"}, hastyWithin) },
		"of a few in a large fleet": func(p *Pool) {
			add(p, 4*stuckHangUps*stuckPart, 2, Caller{Name: "fleet"})
			hangUp(p, 2*stuckHangUps, Caller{Name: "root"}, time.Millisecond)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := largePool()
			if happen(p); add(p, 1, 1, Caller{})[0].ShortensQueue(false) {
				t.Errorf("hang-ups %s get a call refused", name)
			}
		})
	}
}
