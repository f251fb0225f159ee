package httpguard_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// newPayments returns an API that makes one payment for each key, and answers with its number.
func newPayments() http.HandlerFunc {
	var mu sync.Mutex
	payments := map[string]int{}
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		key := r.Header.Get("Idempotency-Key")
		if payments[key] == 0 {
			payments[key] = len(payments) + 1
		}
		fmt.Fprint(w, payments[key])
	}
}

// awaitNotedLists returns once the cluster knows the lists of the nodes' configuration, which have the header.
func (r *rig) awaitNotedLists(t *testing.T, header string) {
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	localtest.Eventually(t, func() error {
		shown, err := cluster.SetService(t.Context(), &apiv1.SetServiceRequest{Service: service})
		if !strings.Contains(shown.GetSettings().String(), header) {
			return errors.Join(err, errors.New("the cluster has not noted the lists"))
		}
		return nil
	})
}

func TestAnEditOfTheHeaderListsInNodeJSONChangesNoKeysMeaning(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false, func(s *local.Service) {
		s.Proxy = &config.Proxy{AllowHeaders: []string{"X-Client"}}
	})
	root := r.root(t)
	pay := func(token string) reply {
		q := request{line: "POST /", token: token, key: "k", headers: []string{"X-Client: 1"}}
		return q.send(t, r.proxies[0], "")
	}
	first, sibling := pay(root.Token), root.Child("sibling", service)
	r.awaitNotedLists(t, "X-Client")
	r.editNodes(t, `"allowHeaders"`, `"varyingHeaders"`)
	if retry, repeat := pay(root.Token), pay(sibling); !retry.replayed() || repeat.body != first.body {
		t.Errorf("after the payment %s, a retry got %v, and a sibling's repeat %v", first.body, retry, repeat)
	}
}

func TestAChangeOfTheHeaderListsChangesNoKeysMeaning(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false)
	root, proxy := r.root(t), r.proxies[0]
	pay := func(token, key, header string, want reason.Reason) reply {
		t.Helper()
		return request{line: "POST /", token: token, key: key, headers: []string{header}}.send(t, proxy, want)
	}
	sibling := func(name string) string { return root.Child(name, service) }
	same := func(what string, got, want reply, replayed bool) {
		t.Helper()
		if got.body != want.body || got.replayed() != replayed {
			t.Errorf("%s got %v, and the first request the payment %s", what, got, want.body)
		}
	}
	one, two, three := sibling("one"), sibling("two"), sibling("three")
	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"X-Client"}})
	first := pay(one, "k", "X-Client: 1", "")

	r.set(t, &apiv1.ProxySettings{VaryingHeaders: []string{"X-Client", "X-Try"}})
	same("a retry", pay(one, "k", "X-Client: 1", ""), first, true)
	same("a sibling's repeat", pay(two, "k", "X-Client: 1", ""), first, false)
	same("its retry with another value", pay(two, "k", "X-Client: 2", ""), first, true)
	tried := pay(one, "tried", "X-Try: 1", "")
	same("a repeat whose header has always varied", pay(two, "tried", "X-Try: 2", ""), tried, false)

	r.set(t, nil)
	same("a retry with a header that is withdrawn", pay(one, "k", "X-Client: 1", ""), first, true)
	same("the same for a varying one", pay(one, "tried", "X-Try: 3", ""), tried, true)
	pay(three, "k", "X-Client: 1", reason.Forbidden)

	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"X-Client"}})
	same("a repeat once it is allowed again", pay(three, "k", "X-Client: 1", ""), first, false)
	pay(one, "bare", "Accept: */*", "")
	pay(one, "bare", "X-Client: 1", reason.KeyReused)

	_, err := localtest.Connect(t, r.File).Cluster(client.Options{}).SetService(t.Context(), &apiv1.SetServiceRequest{
		Service: service, Settings: &apiv1.ProxySettings{AllowHeaders: []string{"x-t*"}},
	})
	if !errors.Is(err, reason.Invalid) {
		t.Errorf("adding a varying header to the upstream's keys got %v", err)
	}
}

func TestARequestWithAnotherHeaderNeverGetsTheFirstReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/long" {
			fmt.Fprint(w, strings.Repeat("x ", 50_000))
		}
	}), false)
	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"Stripe-Account"}})
	token := r.root(t).Token
	for _, line := range []string{"POST /short", "POST /long"} {
		q := request{line: line, token: token, key: line}
		q.send(t, r.proxies[0], "")
		for _, header := range []string{"Stripe-Account: 2", "If-Match: 2", "X-Not-Allowed: 2"} {
			q.headers = []string{header}
			if a := q.send(t, r.proxies[0], reason.KeyReused); a.outcome() != "" {
				t.Errorf("%s with %s got %v", line, header, a)
			}
		}
	}
}

func TestAHeaderThatComesToCountLaterChangesNoUpstreamKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false, func(s *local.Service) {
		s.Proxy = &config.Proxy{VaryingHeaders: []string{"X-Till"}}
	})
	root := r.root(t)
	pay := func(token, key, header string, want reason.Reason) reply {
		t.Helper()
		return request{line: "POST /", token: token, key: key, headers: []string{header}}.send(t, r.proxies[0], want)
	}
	allowed := []string{"X-Client"}
	r.awaitNotedLists(t, "X-Till")
	r.set(t, &apiv1.ProxySettings{AllowHeaders: allowed})
	r.set(t, &apiv1.ProxySettings{VaryingHeaders: []string{"X-Client"}})
	first := map[string]reply{}
	for _, header := range []string{"X-Forwarded-Proto: https", "X-Client: 1", "X-Till: 1"} {
		first[header] = pay(root.Token, header, header, "")
	}

	r.set(t, &apiv1.ProxySettings{AllowHeaders: append(allowed, "X-Forwarded-Proto")})
	r.editNodes(t, `"varyingHeaders"`, `"allowHeaders"`)
	sibling := root.Child("sibling", service)
	for header, want := range first {
		a := pay(root.Token, header, header, "")
		if !a.replayed() || a.header.Get("Rootfence-List-Changes") != "" {
			t.Errorf("the retry with %s got %v", header, a)
		}
		// The third header's repeat is a known issue: test/cases/proxy/left-out-header-allowed-pays-twice.py.
		switch header {
		case "X-Till: 1":
			pay(sibling, header, header, reason.Forbidden)
		case "X-Client: 1":
			if a := pay(sibling, header, header, ""); a.body != want.body {
				t.Errorf("the repeat with %s made the payment %s, after %s", header, a.body, want.body)
			}
		}
		pay(root.Token, "bare "+header, "Accept: */*", "")
		pay(root.Token, "bare "+header, header, reason.KeyReused)
	}
}

func TestARetryOutlastsAChangeOfAHeaderThatTheCredentialSets(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false)
	q := request{line: "POST /", token: r.root(t).Token, key: "k", headers: []string{"X-Account: " + account}}
	q.send(t, r.proxies[0], "")
	other := filepath.Join(t.TempDir(), "headers")
	must.Do(t, os.WriteFile(other, []byte(strings.Replace(credentials, account, "another-account", 1)), 0o600))
	r.set(t, &apiv1.ProxySettings{CredentialFile: other})
	if a := q.send(t, r.proxies[0], ""); !a.replayed() {
		t.Errorf("the retry got %v", a)
	}
}

func TestAnAllowedHeaderThatWouldBeLeftOutTellsTenantsApart(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false)
	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"X-Auth-Tenant"}})
	root := r.root(t)
	pay := func(tenant string) string {
		q := request{line: "POST /", token: root.Child(tenant, service), key: "k"}
		q.headers = []string{"X-Auth-Tenant: " + tenant}
		return q.send(t, r.proxies[0], "").body
	}
	if first, second := pay("acme"), pay("globex"); first == second {
		t.Errorf("both tenants got the payment %s", first)
	}
}

func TestAfterAnEditIsUndoneAnotherRequestGetsNoReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false, func(s *local.Service) {
		s.Proxy = &config.Proxy{AllowHeaders: []string{"X-Client"}}
	})
	r.awaitNotedLists(t, "X-Client")
	r.editNodes(t, `"allowHeaders"`, `"varyingHeaders"`)
	r.awaitNotedLists(t, "varying_headers")
	r.editNodes(t, `"varyingHeaders"`, `"allowHeaders"`)
	q := request{line: "POST /", token: r.root(t).Token, key: "k"}
	q.send(t, r.proxies[0], "")
	q.headers = []string{"X-Client: 1"}
	q.send(t, r.proxies[0], reason.KeyReused)
	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"X-Other"}})
	q.send(t, r.proxies[0], reason.KeyReused)
}
