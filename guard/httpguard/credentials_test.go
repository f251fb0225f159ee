package httpguard_test

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// vault is an upstream that takes one bearer token, and quotes all that it has seen.
type vault struct {
	mu     sync.Mutex
	accept string
	seen   []string
}

func (v *vault) take(token string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.accept = "Bearer " + token
}

func (v *vault) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.seen = append(v.seen, r.Header.Get("Authorization"))
	if r.Header.Get("Authorization") != v.accept {
		w.WriteHeader(http.StatusUnauthorized)
	}
	fmt.Fprint(w, v.seen)
}

// sendUntil repeats a request until the upstream answers with the status.
func (q request) sendUntil(t *testing.T, proxy string, status int) (a reply) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if a = q.send(t, proxy, ""); a.status != status {
			return fmt.Errorf("got %d %s", a.status, a.body)
		}
		return nil
	})
	return a
}

func TestAKeyOutlivesAStaleCredential(t *testing.T) {
	t.Parallel()
	const next = "the-operators-next-secret"
	api := &vault{}
	api.take(next)
	r := newRig(t, api, false)
	root := r.root(t)
	if a := order(root, "k").send(t, r.proxies[0], ""); a.status != 401 || a.outcome() != "not_processed" {
		t.Fatalf("the stale credential got %+v", a)
	}
	must.Do(t, os.WriteFile(r.credentialFile, []byte("Authorization: Bearer "+next), 0o600))
	a := order(root, "k").sendUntil(t, r.proxies[0], http.StatusOK)
	if a.outcome() != "committed" || strings.Contains(a.body, "operators") || !strings.Contains(a.body, "Bearer *") {
		t.Errorf("the new credential got %+v", a)
	}
	if !order(root, "k").send(t, r.proxies[1], "").replayed() {
		t.Error("the answer was not kept")
	}
}

func TestRotatingACredentialUnderLoad(t *testing.T) {
	t.Parallel()
	const next = "the-operators-next-secret"
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch sent := r.Header.Get("Authorization"); sent {
		case "Bearer " + secret:
			fmt.Fprint(w, "old ", sent)
		case "Bearer " + next:
			fmt.Fprint(w, "new ", sent, " replaces ", secret)
		default:
			w.WriteHeader(http.StatusUnauthorized)
		}
	}), false)
	root := r.root(t)
	for _, proxy := range r.proxies {
		order(root, "first").send(t, proxy, "")
	}
	var agents sync.WaitGroup
	for i := range 24 {
		agents.Go(func() {
			for a := (reply{}); !strings.HasPrefix(a.body, "new"); {
				a = order(root, "").sendOnce(t.Context(), r.proxies[i%len(r.proxies)])
				if a.reason() == "" && a.status != http.StatusOK || strings.Contains(a.body, "operators") {
					t.Errorf("got %+v", a)
					return
				}
			}
		})
	}
	must.Do(t, os.WriteFile(r.credentialFile, []byte("Authorization: Bearer "+next), 0o600))
	agents.Wait()
}

func TestOAuth(t *testing.T) {
	t.Parallel()
	api := &vault{}
	var issued atomic.Int32
	var down atomic.Bool
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, password, _ := r.BasicAuth()
		if down.Load() || id != "shop" || password != secret || r.FormValue("scope") != "read write" ||
			r.FormValue("audience") != "orders" || r.FormValue("grant_type") != "client_credentials" {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		token := fmt.Sprint("an-access-token-", issued.Add(1))
		api.take(token)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": %q, "token_type": "bearer", "expires_in": 3600}`, token)
	}))
	t.Cleanup(provider.Close)
	r := newRig(t, api, false)
	root, file := r.root(t), r.credentialFile+".oauth"
	must.Do(t, os.WriteFile(file, []byte("oauth_token_url = "+provider.URL+"\noauth_client_id = shop\n"+
		"oauth_client_secret = "+secret+"\noauth_scope = read write\noauth_audience = orders\n"), 0o600))
	proxy := r.embed(t, httpguard.Config{CredentialFile: file})

	down.Store(true)
	order(root, "first").send(t, proxy, reason.Unavailable)
	down.Store(false)
	order(root, "first").sendUntil(t, proxy, http.StatusOK)
	if a := order(root, "second").send(t, proxy, ""); a.status != http.StatusOK || issued.Load() != 1 {
		t.Errorf("got %+v after %d tokens", a, issued.Load())
	}
	api.take("none")
	if a := order(root, "third").sendUntil(t, proxy, http.StatusOK); strings.Contains(a.body, "access-token") {
		t.Errorf("a token shows in %s", a.body)
	}
}

func TestNoNodesBareTokenReachesAnAgent(t *testing.T) {
	t.Parallel()
	const honestID = "0123456789ABCDEFGHIJKLMNOP"
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": %q, "token_type": "bearer", "expires_in": 3600}`, rand.Text())
	}))
	t.Cleanup(provider.Close)
	var seen sync.Map
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen.Store(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), true)
		for token := range seen.Range {
			fmt.Fprintln(w, token)
		}
		fmt.Fprint(w, honestID)
	}), false, func(s *local.Service) {
		must.Do(t, os.WriteFile(s.CredentialFile, []byte("oauth_token_url = "+provider.URL+
			"\noauth_client_id = shop\noauth_client_secret = "+secret), 0o600))
	})
	root := r.root(t)
	askAll := func(tokens int) {
		t.Helper()
		var last reply
		for _, proxy := range slices.Concat(r.proxies, r.proxies) {
			last = request{line: "GET /log", token: root.Token}.sendUntil(t, proxy, http.StatusOK)
			if strings.Trim(last.body, "*\n") != honestID {
				t.Errorf("the agent read %q", last.body)
			}
		}
		if got := strings.Count(last.body, "\n"); got < tokens {
			t.Errorf("the upstream quotes %d tokens, want %d", got, tokens)
		}
	}
	askAll(len(r.proxies))
	// A node that restarts has forgotten them all, its own too.
	must.Do(t, r.Kill(r.nodes[0]))
	must.Do(t, r.Restart(r.nodes[0]))
	must.Do(t, r.WaitReady(t.Context()))
	askAll(len(r.proxies) + 1)
}

func TestSigningForS3(t *testing.T) {
	t.Parallel()
	var refusal atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := must.Get(io.ReadAll(r.Body))
		w.WriteHeader(cmp.Or(int(refusal.Load()), http.StatusOK))
		fmt.Fprintf(w, "<Code>ExpiredToken</Code> %s %q %v", r.RequestURI, body, r.Header)
	}), false)
	root, file := r.root(t), r.credentialFile+".aws"
	must.Do(t, os.WriteFile(file, []byte("[default]\r\naws_access_key_id=REAL\r\nregion = eu-west-1\r\n"+
		"export AWS_SECRET_ACCESS_KEY=\""+secret+"\"\r\naws_session_token = the-operators-session\r\n"), 0o600))
	proxy := r.embed(t, httpguard.Config{CredentialFile: file})
	put := func(key, line, body string, more ...string) request {
		return request{line: line, key: key, body: body, headers: append(more,
			"Authorization: AWS4-HMAC-SHA256 Credential=dummy", "X-Amz-Security-Token: "+root.Token,
			"X-Amz-Content-Sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked",
			"X-Amz-Decoded-Content-Length: 5", "X-Amz-Trailer: x-amz-checksum-crc32")}
	}
	chunks := func(signature string) string {
		return fmt.Sprintf("5;chunk-signature=%s\r\nhello\r\n0;chunk-signature=%[1]s\r\n"+
			"x-amz-checksum-crc32:NhCmhg==\n\r\nx-amz-trailer-signature:%[1]s\r\n\r\n", signature)
	}
	for _, status := range []int32{http.StatusBadRequest, http.StatusForbidden} {
		refusal.Store(status)
		a := put("k", "PUT /a=b?uploads", chunks("1")).send(t, proxy, "")
		if a.outcome() != "not_processed" || !strings.Contains(a.body, "Signature="+strings.Repeat("*", 64)) {
			t.Errorf("a refusal gave %+v", a)
		}
	}
	refusal.Store(0)
	a := put("k", "PUT /a=b?uploads", chunks("2")).send(t, proxy, "")
	for text, want := range map[string]bool{
		`/v1/a%3Db?uploads= "hello"`: true, "Credential=REAL/": true, "/eu-west-1/s3/": true,
		"X-Amz-Checksum-Crc32:[NhCmhg==]": true, "X-Amz-Security-Token:[***": true,
		"dummy": false, "chunk": false, "operators": false, root.Token: false,
	} {
		if strings.Contains(a.body, text) != want {
			t.Errorf("%q in %s: want %v", text, a.body, want)
		}
	}
	if !put("k", "PUT /a=b?uploads", chunks("3")).send(t, proxy, "").replayed() {
		t.Error("a retry with new signatures was not replayed")
	}
	refused := func(q request, want reason.Reason) {
		t.Helper()
		if a := q.sendOnce(t.Context(), proxy); !strings.HasPrefix(a.body, "<Error><Code>"+string(want)+"</Code>") {
			t.Errorf("%s %q got %+v, want %s", q.line, q.body, a, string(want))
		}
	}
	for _, body := range []string{"hello", "5\r\nhel", "4\r\nhell\r\n0\r\n\r\n", "6\r\nhello!\r\n0\r\n\r\n",
		"5\r\nhello\r\n0\r\nx-amz-acl:public-read\r\n\r\n"} {
		refused(put("", "PUT /a", body), reason.Invalid)
	}
	object := request{line: "PUT /a", token: root.Token, body: `{"_method": "x"}`,
		headers: []string{"Content-Type: application/json"}}
	object.send(t, proxy, "")
	refused(put("", "PUT /a?x-amz-acl=public-read", chunks("4")), reason.Invalid)
	refused(put("", "PUT /a?b;c", chunks("4")), reason.Invalid)
	refused(put("", "PUT /a", chunks("5"), "X-Amz-Copy-Source: /other/b"), reason.Forbidden)
}
