package httpguard_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestNoRequestLosesAHeaderThatIsAllowedDuringItsAdmission(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		if q.Header.Get("Cookie") == "" {
			t.Error("a request was sent without its header")
		}
	}), false)
	var admitted, changes atomic.Bool
	var settings atomic.Pointer[apiv1.ProxySettings]
	effects := guard.New(watchedSink{localtest.Connect(t, r.File).GuardSink(service), func(*apiv1.AdmitRequest) {
		if admitted.Store(true); changes.Load() {
			settings.CompareAndSwap(nil, &apiv1.ProxySettings{AllowHeaders: []string{"Cookie"}})
		}
	}}, nil)
	held := func() bool { return admitted.Load() && !changes.Load() }
	config := httpguard.Config{Upstream: r.upstream.URL + "/v1", Settings: settings.Load, Held: held}
	server := httptest.NewServer(must.Get(httpguard.New(config)).Handler(effects))
	defer server.Close()
	q := request{line: "POST /", token: r.root(t).Token, key: "k", headers: []string{"Cookie: a=b"}}
	q.send(t, server.URL, reason.Unavailable)
	changes.Store(true)
	q.send(t, server.URL, "")
}

func TestAServiceIsHeldOnlyWhileALeftOutHeaderIsAllowed(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false)
	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"Cookie"}})
	request{line: "POST /", token: r.root(t).Token, headers: []string{"Via: 1.1 lb"}}.send(t, r.proxies[0], "")
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	localtest.Eventually(t, func() error {
		audit, err := cluster.ListAuditEvents(t.Context(), &apiv1.ListAuditEventsRequest{Action: "hold-requests"})
		if err == nil && len(audit.Events) == 0 {
			return errors.New("the service was never held")
		}
		return err
	})
}

// watchedSink shows each admission.
type watchedSink struct {
	guard.Sink
	see func(*apiv1.AdmitRequest)
}

func (s watchedSink) Admit(ctx context.Context, r *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	s.see(r)
	return s.Sink.Admit(ctx, r)
}
