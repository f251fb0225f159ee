package operator

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

func TestTimeZeroSurvivesTheMachinesClock(t *testing.T) {
	origin := time.Now().Add(-time.Hour)
	if off := must.Get(fromMachineClock(must.Get(toMachineClock(origin)))).Sub(origin).Abs(); off > time.Millisecond {
		t.Errorf("it came back %v off", off)
	}
}

func TestAcknowledgementsPassCertificatesAndDoneComesLast(t *testing.T) {
	o := &outbox{filled: make(chan struct{}, 1)}
	for _, kind := range []Kind{Sent, Final, Done, Acknowledged} {
		o.put(numberedEvent{Event: Event{Kind: kind}})
	}
	for _, want := range []Kind{Sent, Acknowledged, Final, Done} {
		if got, _ := o.take(); got.Event.Kind != want {
			t.Fatalf("got the kind %d, want %d", got.Event.Kind, want)
		}
	}
}
