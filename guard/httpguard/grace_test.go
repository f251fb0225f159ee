package httpguard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
)

func TestAnUnwantedReadIsCutOffEarlyOnlyIfThatEndsItsPermit(t *testing.T) {
	for owner, want := range map[*apiv1.Declarations]time.Duration{
		nil: DefaultTimeout, {ReadsHaveNoEffects: true}: readGrace, {FinishedWithinMs: 1}: readGrace,
	} {
		for _, isQuiet := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				fenced, fence := context.WithCancel(t.Context())
				fence()
				flows, cut := context.WithCancel(t.Context())
				timeout := time.Minute
				if isQuiet {
					timeout = DefaultTimeout
				}
				grace := graceOf(guard.Effect{Read: true}, owner, timeout)
				began, limit := time.Now(), newTimeLimit(timeout, grace, 0, cut)
				defer limit.watch(t.Context(), func() context.Context { return fenced })()
				for received := int64(1); flows.Err() == nil; received++ {
					if !isQuiet {
						limit.flowed(received)
					}
					time.Sleep(time.Second)
				}
				if lasted := time.Since(began); lasted < want || lasted > want+10*time.Second {
					t.Errorf("with the declarations %v, and quiet %v, it lasted %v", owner, isQuiet, lasted)
				}
			})
		}
	}
}
