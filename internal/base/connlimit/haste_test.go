package connlimit

import (
	"testing"
	"testing/synctest"
	"time"
)

// hangUpForASecond opens a connection each millisecond, and has one in every so many hang up on its first call.
func hangUpForASecond(oneIn int) *Pool {
	p := New(Limits{Connections: 4000, AnonymousBytes: 1 << 20, FreeStuckCallers: true})
	for i, c := range add(p, 1000, 1, Caller{Name: "root"}) {
		time.Sleep(time.Millisecond)
		if c.BeginSoleCall(); i%oneIn == 0 {
			c.NoteHangUp(0)
		}
	}
	return p
}

func TestOnlyTheFirstCallsOfAStuckAddressAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := hangUpForASecond(2)
		own, other := add(p, 1, 1, Caller{})[0], add(p, 1, 2, Caller{})[0]
		if !own.BeginSoleCall() || other.BeginSoleCall() {
			t.Error("the wrong address is refused")
		}
		if time.Sleep(refuseFor); own.BeginSoleCall() {
			t.Error("a connection that has stayed is still refused")
		}
		if time.Sleep(stuckFor); add(p, 1, 1, Caller{})[0].BeginSoleCall() {
			t.Error("the address is still refused")
		}
	})
}

func TestNeitherAFewHastyCallersNorOneMassHangUpMakeAnAddressStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := hangUpForASecond(10)
		time.Sleep(time.Second)
		for _, c := range add(p, 1000, 1, Caller{Name: "root"}) {
			if c.BeginSoleCall() {
				t.Fatal("a call is refused")
			}
			c.NoteHangUp(0)
		}
	})
}
