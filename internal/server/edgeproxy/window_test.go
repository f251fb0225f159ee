package edgeproxy

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/ident"
)

func TestRootsTakeTurnsAtTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWindow(1), ""
		leave := w.enter()
		for _, name := range "aaabc" {
			w.wait(ident.NewRoot(string(name), 1), func(next func()) { began, leave = began+string(name), next })
		}
		for i := range 5 {
			if w.enter() != nil || began != "abcaa"[:i] {
				t.Fatalf("after %d calls had left, %q had begun, or a newcomer went first", i, began)
			}
			leave()
		}
		if leave(); w.enter() == nil {
			t.Error("the empty window has no place")
		}
	})
}

func TestUnansweredCallsLoseTheirPlacesAndLateOnesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 100
		w := newWindow(2)
		var began, refused atomic.Int32
		for range calls {
			w.wait("", func(leave func()) {
				if leave == nil {
					refused.Add(1)
				} else {
					began.Add(1)
				}
			})
		}
		time.Sleep(maxWait + period)
		// Two calls begin in every second period.
		if want := int32(maxWait / period); began.Load() != want || refused.Load() != calls-want {
			t.Errorf("%d calls began, and %d were refused", began.Load(), refused.Load())
		}
	})
}
