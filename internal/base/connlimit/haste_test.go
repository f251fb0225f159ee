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

// hungUpBefore returns a pool whose next hasty callers are not its first.
func hungUpBefore() *Pool {
	p := largePool()
	hangUp(p, stuckHangUps, Caller{Name: "earlier"}, time.Millisecond)
	time.Sleep(2 * hastyWithin)
	return p
}

func of(root string) func() string { return func() string { return root } }

func largePool() *Pool { return New(Limits{Connections: 1 << 14, AnonymousBytes: 1 << 20}) }

func TestOnlyCallsFromAQueueAreRefusedAndOnlyWhileCallersHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := hungUpBefore()
		queued, unhurried := add(p, 1, 1, Caller{})[0], add(p, 1, 1, Caller{})[0]
		unhurried.Conn.(*socket).silence = atOnce
		time.Sleep(refuseFor)
		if hangUp(p, stuckHangUps, Caller{Name: "root"}, time.Millisecond); !queued.ShortensQueue(of("root")) ||
			unhurried.ShortensQueue(of("root")) {
			t.Error("the wrong call is refused")
		}
		fresh := add(p, 1, 1, Caller{})[0]
		fresh.Conn.(*socket).silence = atOnce
		if _, _ = fresh.Read(nil); !fresh.ShortensQueue(of("root")) {
			t.Error("a new connection's call is served")
		}
		if time.Sleep(stuckFor); add(p, 1, 1, Caller{})[0].ShortensQueue(of("root")) {
			t.Error("calls are still refused")
		}
	})
}

func TestACallerThatKeepsHangingUpCannotShutABalancerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, refused := hungUpBefore(), 0
		balancer := add(p, 1, 1, Caller{})[0]
		for range 300 {
			if hangUp(p, stuckHangUps, Caller{Name: "root"}, refuseFor/10); balancer.ShortensQueue(of("root")) {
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
			p := hungUpBefore()
			if happen(p); add(p, 1, 1, Caller{})[0].ShortensQueue(of("root")) {
				t.Errorf("hang-ups %s get a call refused", name)
			}
		})
	}
}

func TestOneMassHangUpGetsNoCallRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := largePool()
		for range 3 {
			hangUp(p, 1000, Caller{Name: "root"}, time.Millisecond)
			if add(p, 1, 1, Caller{})[0].ShortensQueue(of("root")) {
				t.Fatal("a call is refused")
			}
			time.Sleep(suspectFor)
		}
	})
}

func TestHangUpsGetOnlyTheirOwnAddressAndRootRefused(t *testing.T) {
	for name, c := range map[string]struct {
		hasty        []Caller
		refusesOther bool
	}{
		"one root":   {[]Caller{{Name: "a"}}, false},
		"many roots": {[]Caller{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}, true},
		"a key":      {[]Caller{{Name: "guard", IsKey: true}}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := hungUpBefore()
			for _, caller := range c.hasty {
				hangUp(p, stuckHangUps, caller, time.Millisecond)
			}
			refuses := func(host byte, root string) bool {
				return add(p, 1, host, Caller{})[0].ShortensQueue(of(root))
			}
			own, other, elsewhere := refuses(1, "a"), refuses(1, "other"), refuses(2, "a")
			if !own || other != c.refusesOther || elsewhere {
				t.Errorf("%s: refused are its root %v, another %v, another address %v", name, own, other, elsewhere)
			}
		})
	}
}

func TestACallerWithAConnectionForEachCallIsNotShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, served := hungUpBefore(), 0
		for _, c := range add(p, 10*sparedPart, 1, Caller{}) {
			if hangUp(p, stuckHangUps, Caller{Name: "root"}, refuseFor/10); !c.ShortensQueue(of("root")) {
				served++
			}
		}
		if served != 10 {
			t.Errorf("a server with a stuck pool took %d of %d calls", served, 10*sparedPart)
		}
	})
}
