package inflight

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

func TestARootGetsAQuarterAndCloseWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places := New(32)
		var entered []ident.Carrier
		for root, want := range []int{8, 8, 8, 4, 1, 1, 1, 1, 0} {
			carrier, err := ident.ParseCarrier(fmt.Sprintf("root-%d/1/1", root))
			before := len(entered)
			for err == nil {
				if err = places.Enter(carrier); err == nil {
					entered = append(entered, carrier)
				}
			}
			if got := len(entered) - before; got != want || reason.Of(err) != reason.Overloaded {
				t.Fatalf("root %d got %d places and then %v, want %d", root, got, err, want)
			}
		}
		closed := make(chan struct{})
		go func() { places.Close(); close(closed) }()
		for _, carrier := range entered {
			synctest.Wait()
			select {
			case <-closed:
				t.Fatal("Close returned with an effect under way")
			default:
				places.Leave(carrier)
			}
		}
		<-closed
		if err := places.Enter(entered[0]); reason.Of(err) != reason.Unavailable {
			t.Errorf("after Close, Enter returned %v", err)
		}
	})
}
