//go:build integration

// Package stripe runs Stripe's client for Node.js through the proxy, against stripe-mock. setup.sh installs both.
package stripe

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
	"github.com/rootfence/rootfence/test/must"
)

const secretKey = "sk_test_onlyTheProxyKnows"

func startMock(t *testing.T) *url.URL {
	mock := exec.CommandContext(t.Context(), "bin/stripe-mock",
		"-http-addr", "127.0.0.1:0", "-https-addr", "127.0.0.1:0")
	output, err := mock.StdoutPipe()
	must.Do(t, err)
	must.Do(t, mock.Start())
	t.Cleanup(func() { _ = mock.Wait() })
	listening := regexp.MustCompile(`HTTP at address: (\S+)`)
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if match := listening.FindStringSubmatch(lines.Text()); match != nil {
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return &url.URL{Scheme: "http", Host: match[1]}
		}
	}
	t.Fatal("stripe-mock ended before it listened")
	return nil
}

// api stands in front of the mock, which keeps no record and never asks for a retry.
type api struct {
	mock http.Handler

	mu       sync.Mutex
	requests []string
	// tries counts the refunds with each idempotency key.
	tries map[string]int
}

func (a *api) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch try := a.record(r); {
	case r.Header.Get("Authorization") != "Bearer "+secretKey:
		http.Error(w, `{"error": {"type": "invalid_request_error"}}`, http.StatusUnauthorized)
	case try == 1:
		w.Header().Set("Stripe-Should-Retry", "true")
		http.Error(w, `{"error": {"code": "lock_timeout"}}`, http.StatusTooManyRequests)
	case try == 2:
		w.Header().Set("Stripe-Should-Retry", "true")
		http.Error(w, `{"error": {"code": "conflict"}}`, http.StatusConflict)
	default:
		a.mock.ServeHTTP(w, r)
	}
}

func (a *api) record(r *http.Request) (try int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	resource := strings.Split(r.URL.Path, "/")[2]
	a.requests = append(a.requests, r.Method+" "+resource)
	key := r.Header.Get("Idempotency-Key")
	if resource == "refunds" {
		a.tries[key]++
	}
	return a.tries[key]
}

func (a *api) take() (requests []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	requests, a.requests = a.requests, nil
	return requests
}

func TestStripesClient(t *testing.T) {
	upstream := &api{mock: httputil.NewSingleHostReverseProxy(startMock(t)), tries: map[string]int{}}
	server := httptest.NewServer(upstream)
	defer server.Close()
	protected := local.Protected("stripe", server.URL)
	protected.CredentialFile = filepath.Join(t.TempDir(), "headers")
	must.Do(t, os.WriteFile(protected.CredentialFile, []byte("Authorization: Bearer "+secretKey), 0o600))
	cluster := localtest.Start(t, local.Spec{Colocate: true, Shards: 1, Services: []local.Service{protected}})
	sdksuite.Shell(t, ".", "node_modules/.bin/tsc --outDir bin")

	for i, transport := range []string{"node", "fetch"} {
		t.Run(transport, func(t *testing.T) {
			root := guardtest.NewRoot(t, cluster, fmt.Sprint("run-", i), "stripe")
			run := func(step string) {
				sdksuite.Shell(t, ".", `TOKEN=$1 node bin/agent.mjs "$2" "$3" "$4"`,
					root.Token, step, transport, cluster.File.Nodes[i].ProxyURL)
			}
			run("live")
			root.Revoke()
			run("revoked")
			want := []string{
				"POST customers", "POST files", "GET customers", "DELETE customers",
				"POST refunds", "POST refunds", "POST refunds", "POST charges",
			}
			if got := upstream.take(); !slices.Equal(got, want) {
				t.Errorf("the API got %q, want %q", got, want)
			}
			root.CheckCertified(5)
		})
	}
}
