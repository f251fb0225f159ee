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
	"github.com/rootfence/rootfence/test/must"
)

func newTimeLimit(timeout, grace time.Duration, size int64, cut func()) *timeLimit {
	l := new(timeLimit)
	l.start(timeout, grace, size, cut)
	return l
}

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

func TestOnlyASubscriptionIsCutOffBeforeItsBodyOnceItsAgentHasGone(t *testing.T) {
	for kind, want := range map[string]time.Duration{"text/event-stream": readGrace, "text/csv": DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			proxy, _ := proxyWith(t, "Accept: text/plain")
			agent, leave := context.WithCancel(t.Context())
			leave()
			x := &exchange{handler: &handler{Proxy: proxy, rules: must.Get(proxy.live.current())}, call: &call{}}
			x.relay.r = httptest.NewRequestWithContext(agent, http.MethodGet, "/", nil)
			x.relay.r.ProtoMinor = 0 // Nothing is relayed to such a client.
			body, upstream := io.Pipe()
			began := time.Now()
			x.limit = newTimeLimit(DefaultTimeout, readGrace, 0, func() { upstream.CloseWithError(errTimeout) })
			header := http.Header{"Content-Type": {kind}}
			_ = x.receive(&http.Response{StatusCode: http.StatusOK, Header: header, ContentLength: -1, Body: body})
			if lasted := time.Since(began); lasted != want {
				t.Errorf("a silent answer of %s lasted %v, want %v", kind, lasted, want)
			}
		})
	}
}
