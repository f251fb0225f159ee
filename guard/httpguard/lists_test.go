package httpguard_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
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

	// The client keeps to one node, since an attempt that it gives up would leave the outcome unknown.
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{Node: r.File.Nodes[0].Name})
	_, err := cluster.SetService(t.Context(), &apiv1.SetServiceRequest{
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

	r.set(t, &apiv1.ProxySettings{AllowHeaders: allowed, VaryingHeaders: []string{"X-Forwarded-Proto"}})
	r.editNodes(t, `"varyingHeaders"`, `"allowHeaders"`)
	sibling := root.Child("sibling", service)
	for header, want := range first {
		a := pay(root.Token, header, header, "")
		if !a.replayed() || a.header.Get("Rootfence-List-Changes") != "" {
			t.Errorf("the retry with %s got %v", header, a)
		}
		switch header {
		case "X-Till: 1":
			pay(sibling, header, header, reason.Forbidden)
		default:
			if a := pay(sibling, header, header, ""); a.body != want.body {
				t.Errorf("the repeat with %s made the payment %s, after %s", header, a.body, want.body)
			}
		}
		if header != "X-Forwarded-Proto: https" {
			pay(root.Token, "bare "+header, "Accept: */*", "")
			pay(root.Token, "bare "+header, header, reason.KeyReused)
		}
	}
}

func TestAHeaderThatWasLeftOutOfARequestNeverCounts(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false, func(s *local.Service) {
		s.Proxy = &config.Proxy{AllowHeaders: []string{"X-Placeholder", "X-Api-Key"}}
	})
	r.awaitNotedLists(t, "X-Placeholder")
	root := r.root(t)
	pay := func(carrier string, want reason.Reason) reply {
		t.Helper()
		q := request{line: "POST /", token: root.Child(carrier, service), key: "k", headers: []string{"Cookie: a=b"}}
		return q.send(t, r.proxies[0], want)
	}
	first := pay("first", "")
	cluster := localtest.Connect(t, r.File).Cluster(atOneNode)
	for entry, want := range map[string]reason.Reason{
		"cookie": reason.Invalid, "Co*": reason.Invalid, "X-Auth-Tenant": reason.Invalid, "x-auth-t*": reason.Invalid,
		"X-Api-Key": "", "X-Author": "", "X-Shop-*": "",
	} {
		localtest.Eventually(t, func() error {
			_, err := cluster.SetService(t.Context(), &apiv1.SetServiceRequest{
				Service: service, Settings: &apiv1.ProxySettings{AllowHeaders: []string{entry}},
			})
			if reason.Of(err) != want {
				return fmt.Errorf("allowing %s got %w", entry, err)
			}
			return nil
		})
	}
	r.editNodes(t, "X-Placeholder", "Cookie")
	r.awaitNotedLists(t, "Cookie")
	pay("after the edit", reason.Forbidden)
	r.editNodes(t, `"allowHeaders"`, `"varyingHeaders"`)
	if repeat := pay("once it varies", ""); repeat.body != first.body {
		t.Errorf("the repeat made the payment %s, after %s", repeat.body, first.body)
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

func TestARestoreChangesNoUpstreamKey(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	r := newRigOn(t, local.Spec{Archive: archive}, newPayments(), false)
	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"X-Client", "X-Auth-Tenant"}})
	last := &apiv1.ProxySettings{
		AllowHeaders: []string{"X-Client", "X-Auth-Tenant"}, VaryingHeaders: []string{"X-Client"},
	}
	r.set(t, last)
	root := r.root(t)
	q := request{line: "POST /", token: root.Token, key: "k", headers: []string{"X-Client: 1", "X-Auth-Tenant: a"}}
	first := q.send(t, r.proxies[0], "")
	root.Revoke()
	cluster, ended := localtest.Connect(t, r.File).Cluster(client.Options{}), time.Now()
	localtest.Eventually(t, func() error {
		since := uint64(time.Since(ended).Milliseconds())
		health, err := cluster.GetHealth(t.Context(), &apiv1.GetHealthRequest{})
		if point := health.GetRestorePoint(); point.GetNumber() == 0 || point.AgeMs >= since {
			return errors.Join(err, errors.New("the restore point is older than the revoke"))
		}
		return nil
	})
	must.Do(t, r.Stop())

	r = newRigOn(t, local.Spec{RestoreFrom: archive, RestoreTrust: r.File.TrustFile}, r.upstream.Config.Handler, false)
	r.set(t, last)
	operator := localtest.Connect(t, r.File)
	localtest.Eventually(t, func() error {
		grant, err := operator.Reauthorize(t.Context(), &apiv1.ReauthorizeRequest{Root: root.Name, AfterEpoch: 1})
		if err != nil {
			return err
		}
		again := []*apiv1.CarrierSpec{{Name: "again", Kind: "task", Services: []string{service}}}
		spawned, err := operator.Spawn(t.Context(), &apiv1.SpawnRequest{Token: grant.Token, Carriers: again})
		if err == nil {
			q.token = spawned.Carriers[0].Token
		}
		return err
	})
	if repeat := q.send(t, r.proxies[0], ""); repeat.body != first.body {
		t.Errorf("the repeat made the payment %s, after %s", repeat.body, first.body)
	}
}

func TestAVaryingPrefixSwallowsNoAllowedHeader(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), false, func(s *local.Service) {
		s.Proxy = &config.Proxy{
			AllowHeaders:   []string{"X-Acme-Tenant", "X-Old-Tenant", "X-Old-Shop-*"},
			VaryingHeaders: []string{"X-Old-*", "X-Try", "X-Old-Shop-Try"},
		}
	})
	r.awaitNotedLists(t, "X-Acme-Tenant")
	cluster := localtest.Connect(t, r.File).Cluster(atOneNode)
	for _, c := range []struct {
		allow, varying string
		want           reason.Reason
	}{
		{"", "x-acme-*", reason.Invalid}, {"X-New-Tenant", "X-New-*", reason.Invalid}, {"X-Try", "", reason.Invalid},
		{"X-Old-Region", "", reason.Invalid}, {"X-Shop-*", "X-Shop-Try", ""}, {"", "X-Acme-* X-Acme-Tenant", ""},
	} {
		lists := &apiv1.ProxySettings{AllowHeaders: strings.Fields(c.allow), VaryingHeaders: strings.Fields(c.varying)}
		_, err := cluster.SetService(t.Context(), &apiv1.SetServiceRequest{Service: service, Settings: lists})
		if reason.Of(err) != c.want {
			t.Errorf("allowing %q with %q varying got %v", c.allow, c.varying, err)
		}
	}
	root := r.root(t)
	post := func(want reason.Reason, headers ...string) {
		t.Helper()
		request{line: "POST /", token: root.Token, key: rand.Text(), headers: headers}.send(t, r.proxies[0], want)
	}
	post(reason.Forbidden, "X-Old-Tenant: acme", "X-Old-Try: 1")
	post(reason.Forbidden, "X-Old-Shop-Id: 1")
	post("", "X-Old-Try: 1", "X-Old-Shop-Try: 1", "X-Shop-Try: 1", "X-Acme-Tenant: acme")
	r.set(t, &apiv1.ProxySettings{VaryingHeaders: []string{"X-Old-Tenant"}})
	post("", "X-Old-Tenant: acme")
	r.checkLedger(t, root, "committed", "committed")
}

func TestAnEarlierPermitKeepsItsTenantUnderAVaryingPrefix(t *testing.T) {
	t.Parallel()
	asked := make(chan string, 1)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/resolve" {
			panic(http.ErrAbortHandler)
		}
		select {
		case asked <- r.Header.Get("X-Old-Tenant") + r.Header.Get("X-Old-Try"):
		default:
		}
		fmt.Fprint(w, `{"outcome": "failed"}`)
	}), true, func(s *local.Service) {
		s.Proxy = &config.Proxy{AllowHeaders: []string{"X-Old-Tenant"}, VaryingHeaders: []string{"X-Old-*"}}
	})
	// The nodes refuse the header now. This proxy opens the permit as they once did, and leaves it to their resolvers.
	earlier := r.embed(t, httpguard.Config{
		Resolver: r.upstream.URL + "/resolve", AllowHeaders: []string{"X-Old-Tenant"},
		VaryingHeaders: []string{"X-Old-Try"},
	})
	root := r.root(t)
	q := request{line: "POST /", token: root.Token, headers: []string{"X-Old-Tenant: acme", "X-Old-Try: 1"}}
	q.sendUntilTaken(t.Context(), earlier)
	root.Revoke()
	if got := <-asked; got != "acme" {
		t.Errorf("the resolver was asked as %q", got)
	}
}
