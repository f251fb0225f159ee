package httpguard

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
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
		synctest.Test(t, func(t *testing.T) {
			fenced, fence := context.WithCancel(t.Context())
			fence()
			flows, cut := context.WithCancel(t.Context())
			x := &exchange{
				handler: &handler{rules: &rules{timeout: time.Minute}}, call: &call{effect: guard.Effect{Read: true}},
				relay: relay{r: httptest.NewRequest(http.MethodGet, "/", nil)}, began: time.Now(),
				fenced: func() context.Context { return fenced }, timeout: time.AfterFunc(time.Minute, cut),
			}
			x.grace = graceOf(x.call.effect, owner, x.rules.timeout)
			for flows.Err() == nil {
				_, _ = io.WriteString(x, ".")
				time.Sleep(time.Second)
			}
			if lasted := time.Since(x.began); lasted < want || lasted > want+10*time.Second {
				t.Errorf("with the declarations %v it flowed for %v", owner, lasted)
			}
		})
	}
}
