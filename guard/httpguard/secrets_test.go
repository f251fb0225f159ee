package httpguard_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// observe turns observe mode on, and waits until a request without a token gets something else than its usual refusal.
func (r *rig) observe(t *testing.T) {
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	localtest.Eventually(t, func() error {
		got, err := cluster.Observe(t.Context(), &apiv1.ObserveRequest{Service: service, On: new(true)})
		if err == nil && (got.State != "on" || len(got.Unconfirmed) > 0) {
			err = errors.New(got.String())
		}
		return err
	})
}

func TestAKeyInTheUpstreamsPathIsNeitherShownNorLent(t *testing.T) {
	t.Parallel()
	const key = "bot123456-the-key-in-the-path"
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "/v1/"+key+"/next")
		if strings.HasSuffix(r.URL.Path, "/quote") {
			fmt.Fprint(w, r.URL.Path)
		}
	}), false, func(s *local.Service) { s.Upstream += "/" + key })
	token := r.root(t).Token
	if got := (request{line: "GET /", token: token}).send(t, r.proxies[0], ""); got.header.Get("Location") != "/next" {
		t.Errorf("a link came as %v", got)
	}
	quote := request{line: "GET /quote", token: token}
	if got := quote.send(t, r.proxies[0], reason.AnswerUnavailable); strings.Contains(fmt.Sprint(got), key) {
		t.Errorf("got %v", got)
	}
	r.observe(t)
	request{line: "GET /"}.send(t, r.proxies[0], reason.Unauthenticated)

	must.Do(t, os.WriteFile(r.credentialFile, []byte("secret = "+key), 0o600))
	localtest.Eventually(t, func() error {
		if got := quote.sendOnce(t.Context(), r.proxies[0]); got.body != "/v1/"+strings.Repeat("*", len(key))+"/quote" {
			return errors.New(got.body)
		}
		return nil
	})
}

func TestAFormerSecretStaysMasked(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, secret) }), false)
	read := request{line: "GET /", token: r.root(t).Token}
	check := func(when string) {
		if got := read.send(t, r.proxies[0], ""); got.body != strings.Repeat("*", len(secret)) {
			t.Errorf("%s it came as %s", when, got.body)
		}
	}
	check("at first")
	var note string
	for _, node := range r.File.Nodes {
		if node.Name == r.nodes[0] {
			note = filepath.Join(node.DataDir, service+".masked")
		}
	}
	for _, node := range r.nodes {
		must.Do(t, r.Kill(node))
	}
	must.Do(t, os.WriteFile(r.credentialFile, []byte("Authorization: Bearer the-next-secret"), 0o600))
	for _, node := range r.nodes {
		must.Do(t, r.Restart(node))
	}
	check("after all nodes were down for a rotation")
	if text, err := os.ReadFile(note); err != nil || bytes.Contains(text, []byte(secret)) {
		t.Errorf("the data directory has %q, %v", text, err)
	}

	read.send(t, r.proxies[1], "")
	must.Do(t, r.Kill(r.nodes[0]))
	must.Do(t, os.RemoveAll(note))
	must.Do(t, r.Restart(r.nodes[0]))
	check("at a node that never had it")
}

type emptyStore struct{}

func (emptyStore) Load() ([]byte, error) { return nil, nil }
func (emptyStore) Save([]byte) error     { return nil }

func TestProxiesThatHaveAllLostASecretSendNothing(t *testing.T) {
	t.Parallel()
	const next = "Authorization: Bearer the-next-secret\n"
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, secret) }), false)
	read := request{line: "GET /", token: r.root(t).Token}
	operator := localtest.Connect(t, r.File).Cluster(client.Options{})
	read.send(t, r.proxies[0], "")
	loseNotes := func() {
		for _, node := range r.nodes {
			must.Do(t, r.Kill(node))
		}
		must.Do(t, os.WriteFile(r.credentialFile, []byte(next), 0o600))
		for _, node := range r.File.Nodes {
			must.Do(t, os.RemoveAll(filepath.Join(node.DataDir, service+".masked")))
		}
		for _, node := range r.nodes {
			must.Do(t, r.Restart(node))
		}
		for _, proxy := range r.proxies {
			localtest.Eventually(t, func() error {
				got := read.sendOnce(t.Context(), proxy)
				if got.status == http.StatusOK {
					t.Fatalf("the agent got %s", got.body)
				} else if got.reason() != reason.Unavailable || !strings.Contains(got.body, "end-secrets") {
					return fmt.Errorf("the agent got %v", got)
				}
				return nil
			})
		}
		localtest.Eventually(t, func() error {
			health, err := operator.GetHealth(t.Context(), &apiv1.GetHealthRequest{})
			if !strings.Contains(fmt.Sprint(health.GetProblems()), "end-secrets") {
				return fmt.Errorf("the status has %v, %w", health.GetProblems(), err)
			}
			return nil
		})
	}
	serves := func(want string) {
		t.Helper()
		for _, proxy := range r.proxies {
			if got := read.send(t, proxy, ""); got.body != want {
				t.Errorf("it came as %s, want %s", got.body, want)
			}
		}
	}
	loseNotes()
	must.Do(t, os.WriteFile(r.credentialFile, []byte(next+"secret = "+secret), 0o600))
	serves(strings.Repeat("*", len(secret)))
	loseNotes()
	must.Get(operator.EndSecrets(t.Context(), &apiv1.EndSecretsRequest{Service: service}))
	serves(secret)
}

func TestANewProxySendsNothingUntilItHasHeardFromAnother(t *testing.T) {
	t.Parallel()
	for name, view := range map[string]func(guard.Sink) guard.Sink{
		"with a record":              func(sink guard.Sink) guard.Sink { return sink },
		"with none, as at version 5": func(sink guard.Sink) guard.Sink { return struct{ guard.Sink }{sink} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(w, secret)
			}), false)
			read := request{line: "GET /", token: r.root(t).Token}
			read.send(t, r.proxies[0], "")
			config := httpguard.Config{Upstream: r.upstream.URL, CredentialFile: r.credentialFile}
			peer := must.Get(httpguard.New(config))
			var linked atomic.Bool
			peers := func(_ context.Context, note []byte) ([][]byte, bool) {
				if !linked.Load() {
					return nil, false
				}
				return [][]byte{peer.Hear(note)}, true
			}
			file := filepath.Join(t.TempDir(), "headers")
			must.Do(t, os.WriteFile(file, []byte("X-Key: the-next-secret"), 0o600))
			config.CredentialFile, config.Store, config.Peers = file, emptyStore{}, peers
			effects := guard.New(view(localtest.Connect(t, r.File).GuardSink(service)), nil)
			server := httptest.NewServer(must.Get(httpguard.New(config)).Handler(effects))
			defer server.Close()
			proxy := server.URL
			read.send(t, proxy, reason.Unavailable)
			linked.Store(true)
			if got := read.send(t, proxy, ""); got.body != strings.Repeat("*", len(secret)) {
				t.Errorf("it came as %s", got.body)
			}
		})
	}
}

func TestAFormerKeyOfThePathStaysWithheld(t *testing.T) {
	t.Parallel()
	keys := []string{"bot111111-the-configured-key", "bot222222-the-second-key", "bot333333-the-third-key"}
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.URL.Query().Get("quote"))
	}), false, func(s *local.Service) { s.Upstream, s.CredentialFile = s.Upstream+"/"+keys[0], "" })
	token := r.root(t).Token
	check := func(proxy string, quoted []string) {
		t.Helper()
		request{line: "GET /?quote=data", token: token}.send(t, proxy, "")
		for _, key := range quoted {
			request{line: "GET /?quote=" + key, token: token}.send(t, proxy, reason.AnswerUnavailable)
		}
	}
	for i := 1; i < len(keys); i++ {
		r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v1/" + keys[i]})
		check(r.proxies[0], keys[:i+1])
	}
	r.restartProxies(t)
	check(r.proxies[0], keys)

	must.Do(t, r.Kill(r.nodes[1]))
	for _, node := range r.File.Nodes {
		if node.Name == r.nodes[1] {
			must.Do(t, os.RemoveAll(filepath.Join(node.DataDir, service+".masked")))
		}
	}
	must.Do(t, r.Restart(r.nodes[1]))
	check(r.proxies[1], keys)
}

func TestRotatingAKeyOfThePathUnderLoad(t *testing.T) {
	t.Parallel()
	keyOf := func(n int) string { return fmt.Sprintf("bot%06d-a-key-of-the-path", n) }
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// It quotes the key before the request's.
		var n int
		if _, err := fmt.Sscanf(r.URL.Path, "/v1/bot%06d", &n); err == nil {
			fmt.Fprint(w, keyOf(max(n-1, 0)))
		}
	}), false, func(s *local.Service) { s.Upstream += "/" + keyOf(0) })
	read := request{line: "GET /", token: r.root(t).Token}
	var agents sync.WaitGroup
	var done atomic.Bool
	defer agents.Wait()
	defer done.Store(true)
	for i := range 12 {
		agents.Go(func() {
			for !done.Load() {
				if got := read.sendOnce(t.Context(), r.proxies[i%len(r.proxies)]); strings.Contains(got.body, "a-key") {
					t.Errorf("got %v", got)
					return
				}
			}
		})
	}
	for n := range 8 {
		r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v1/" + keyOf(n)})
		for _, proxy := range r.proxies {
			read.send(t, proxy, reason.AnswerUnavailable)
		}
	}
}

func TestANodeWithNoReplicaIsReadyAndServesOnceItCanMask(t *testing.T) {
	t.Parallel()
	quote := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, secret) })
	r := newRigOn(t, local.Spec{SinksPerService: 4, Partitions: 1}, quote, false)
	read := request{line: "GET /", token: r.root(t).Token}
	for _, proxy := range r.proxies {
		read.send(t, proxy, "")
	}
	for _, node := range r.nodes {
		must.Do(t, r.Kill(node))
	}
	isLast := func(n client.ClusterNode) bool { return n.Name == r.nodes[3] }
	last := r.File.Nodes[slices.IndexFunc(r.File.Nodes, isLast)]
	must.Do(t, os.Remove(filepath.Join(last.DataDir, service+".masked")))
	must.Do(t, os.WriteFile(r.credentialFile, []byte("Authorization: Bearer the-next-secret"), 0o600))
	awaitReadiness := func(want string) {
		localtest.Eventually(t, func() error {
			got := request{line: "GET /readyz"}.sendOnce(t.Context(), last.URL)
			if !strings.Contains(got.body, want) {
				return fmt.Errorf("/readyz says %q, want %q", got.body, want)
			}
			return nil
		})
	}
	must.Do(t, r.Restart(last.Name))
	awaitReadiness("what to mask")
	for _, node := range r.nodes[:3] {
		must.Do(t, r.Restart(node))
	}
	awaitReadiness("ready\n")
	if got := read.send(t, r.proxies[3], ""); got.body != strings.Repeat("*", len(secret)) {
		t.Errorf("it came as %s", got.body)
	}
}
