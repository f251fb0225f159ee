package sinkapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/ident"
)

func TestOnlyARootWithAFullBacklogIsRefusedAndOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e excess
		flooder, other := ident.NewRoot("flooder", 1), ident.NewRoot("other", 1)
		e.note(flooder)
		time.Sleep(excessPause / 2)
		e.note(flooder)
		if !e.refuses(flooder) || e.refuses(other) {
			t.Errorf("the flooder is refused: %v; the other root: %v", e.refuses(flooder), e.refuses(other))
		}
		time.Sleep(excessPause / 2)
		e.note(other)
		if e.refuses(flooder) || len(*e.until.Load()) != 1 {
			t.Error("the pause has not ended")
		}
	})
}
