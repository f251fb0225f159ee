package sink

import (
	"testing"
	"time"
)

func TestOnlyASustainedRateOfDeliveriesWaitsForEffects(t *testing.T) {
	var pace feedPace
	now := time.Hour
	atOnce := func(count int, apart time.Duration) (n int) {
		for range count {
			if now += apart; pace.add(func() {}, now) {
				n++
			}
			pace.flush()
		}
		return n
	}
	if n := atOnce(1000, deliveriesApart) + atOnce(deliveryBurst-1, 0); n != 1000+deliveryBurst-1 {
		t.Errorf("only %d of a steady rate and a burst went at once", n)
	}
	if n := atOnce(1000, deliveriesApart/2); n != 0 {
		t.Errorf("%d went at once at twice the rate", n)
	}
	if atOnce(1, 2*deliveryBurst*deliveriesApart) != 1 {
		t.Error("a delivery after a pause waits")
	}
}
