package sink

import (
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// traffic offers windows of operations: heavy from one root, and one each from as many others.
type traffic struct {
	throttle
	now time.Duration
}

// run returns how many of each kind the last window admitted.
func (x *traffic) run(windows, heavy, others int, took time.Duration) (gotHeavy, gotOthers int) {
	for range windows {
		x.now += throttleWindow
		x.advance(x.now)
		gotHeavy, gotOthers = 0, 0
		for range heavy {
			if x.admit("runaway") {
				gotHeavy++
			}
		}
		for i := range others {
			if x.admit(ident.Root(fmt.Sprint(i))) {
				gotOthers++
			}
		}
		x.observe(took)
	}
	return gotHeavy, gotOthers
}

func TestOnlyARootThatSlowsOthersIsThrottled(t *testing.T) {
	const calm, slow = 2 * time.Millisecond, 20 * time.Millisecond
	for _, c := range []struct {
		name          string
		usual, took   time.Duration
		heavy, others int
		want          int
	}{
		{"a runaway in a congested partition", calm, slow, 5000, 1000, leastAllowance},
		{"a runaway with capacity to spare", calm, calm, 5000, 1000, 5000},
		{"a runaway on a disk that is always slow", slow, slow, 5000, 1000, 5000},
		{"a root that has the partition to itself", calm, slow, 5000, 0, 5000},
		{"the busiest of many roots", calm, slow, 1000, 5000, 1000},
	} {
		var x traffic
		x.run(10, 0, 1000, c.usual)
		if heavy, others := x.run(20, c.heavy, c.others, c.took); heavy != c.want || others != c.others {
			t.Errorf("%s: admitted %d and %d others, want %d and %d", c.name, heavy, others, c.want, c.others)
		}
		if heavy, _ := x.run(100, c.heavy, c.others, c.usual); heavy != c.heavy {
			t.Errorf("%s: still only %d once the congestion is over", c.name, heavy)
		}
	}
}

func TestASlowSpellDoesNotThrottleARootThatIsAlwaysBusy(t *testing.T) {
	const calm, slow, heavy = time.Millisecond, 40 * time.Millisecond, 5000
	var x traffic
	x.run(100, heavy, 1000, calm)
	for range 20 {
		if got, _ := x.run(1, heavy, 1000, slow); got != heavy {
			t.Fatalf("admitted %d of %d", got, heavy)
		}
	}
	if got, _ := x.run(20, 10*heavy, 1000, slow); got < heavy || got > 2*heavy {
		t.Errorf("admitted %d of a surge, where it usually has %d", got, heavy)
	}
}

func TestRootsThatTakeTurnsAreNotMistakenForARunaway(t *testing.T) {
	for roots := 4; roots <= 256; roots++ {
		var x traffic
		x.run(10, 0, 1000, 2*time.Millisecond)
		for range 10 {
			for i := range 5000 {
				if !x.admit(ident.Root(rune(i % roots))) {
					t.Fatalf("one of %d equal roots was refused", roots)
				}
			}
			x.run(1, 0, 0, 20*time.Millisecond)
		}
	}
}
