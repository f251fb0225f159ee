package outbound

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

func keeperOf(t *testing.T, text string) *Keeper {
	k, path := NewKeeper(slog.New(slog.DiscardHandler), nil), filepath.Join(t.TempDir(), "credential")
	must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	must.Get(k.Use("http://127.0.0.1", path))
	return k
}

func TestAChangedFile(t *testing.T) {
	k := keeperOf(t, "X-Key: the-first-secret")
	rewrite := func(text, want string) *Credential {
		t.Helper()
		must.Do(t, os.WriteFile(k.path, []byte(text), 0o600))
		must.Do(t, os.Chtimes(k.path, time.Time{}, time.Now().Add(-time.Minute)))
		k.looked = time.Time{}
		c := must.Get(k.Current().credential(nil))
		if got, _ := c.Sets("X-Key"); got != want {
			t.Errorf("after %q the key is %q, want %q", text, got, want)
		}
		return c
	}
	for _, bad := range []string{"", "X-Ke", "X-Key:", "X-Key: “quoted”", "aws_access_key_id = A"} {
		rewrite(bad, "the-first-secret")
	}
	rewrite("X-Key: the-se", "the-se")
	text := []byte("the-first-secret the-second-secret the-sea")
	must.Do(t, rewrite("X-Key: the-second-secret", "the-second-secret").MaskSecrets(text))
	if want := "**************** ***************** the-sea"; string(text) != want {
		t.Errorf("got %s, want %s", text, want)
	}
	before := k.Current()
	must.Do(t, os.Remove(k.path))
	if k.looked = (time.Time{}); k.Current() != before {
		t.Error("a missing file changed the credential")
	}
}

func TestBadSettings(t *testing.T) {
	const aws = "aws_access_key_id = A\naws_secret_access_key = sesame\n"
	for text, want := range map[string]string{
		aws: "lacks aws_region", aws + aws: "line 3", "aws_secret = sesame": "known setting",
		aws + "region = r\nAuthorization: sesame":                               "more than one",
		aws + "region = r\noauth_scope = s":                                     "more than one",
		"oauth_token_url=sesame\noauth_client_id=i\noauth_client_secret=sesame": "bad oauth_token_url",
		aws + "region = r": "only the HTTP proxy",
	} {
		path := filepath.Join(t.TempDir(), "credential")
		must.Do(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := New("http://127.0.0.1", path, nil, nil)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "sesame") {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestATokenIsRenewedBeforeItExpires(t *testing.T) {
	var issued atomic.Int32
	var down atomic.Bool
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if w.Header().Set("Content-Type", "application/json"); !down.Load() {
			fmt.Fprintf(w, `{"access_token": "token-%d", "expires_in": 3600}`, issued.Add(1))
		}
	}))
	defer provider.Close()
	k := keeperOf(t, "oauth_client_id = i\noauth_client_secret = s\noauth_token_url = "+provider.URL)
	want := func(token string) {
		if got := k.Current().token; got != token {
			t.Errorf("the token is %q, want %q", got, token)
		}
	}
	var callers sync.WaitGroup
	for range 64 {
		callers.Go(func() { want("token-1") })
	}
	callers.Wait()
	passHalfLife := func() {
		k.mu.Lock()
		k.grant.renewAt, k.grant.tried = time.Time{}, time.Time{}
		waits, fetched := k.renewGrant(k.grant, k.current) != nil, k.grant.fetching
		k.mu.Unlock()
		if <-fetched; waits {
			t.Error("a request waits although its token is good")
		}
	}
	passHalfLife()
	want("token-2")
	down.Store(true)
	passHalfLife()
	want("token-2")
	k.mu.Lock()
	k.grant.expiry = time.Time{}
	k.mu.Unlock()
	if !k.Current().LacksToken() {
		t.Error("an expired token is in use")
	}
}

func TestARemarkIsNoPartOfAValue(t *testing.T) {
	for line, want := range map[string]string{
		"X-Key: sesame # since May": "sesame", "X-Key: sesame\t#old": "sesame", "X-Key: sesame // Ada's": "sesame",
		"X-Key: Bearer sesame  # it's Ada's": "Bearer sesame", "X-Key: ses#ame": "ses#ame",
		"X-Key: #sesame # a":     "#sesame",
		"X-Key: Bearer //sesame": "Bearer //sesame", `X-Key: a="b # c"`: `a="b # c"`, "X-Key: a=b ; c=d": "a=b ; c=d",
		"region = eu # Paris": "eu", `export AWS_REGION="eu" # "Paris"`: "eu", "region = eu ; Paris": "eu",
		"region = 'e # u'": "e # u", "X-Key: # to do": "", "X-Key: Bearer # to do": "",
	} {
		f := file{settings: map[string]string{}}
		problem := f.addLine(line)
		got := f.settings[awsRegion]
		for _, header := range f.headers {
			got = header.value
		}
		if got != want || (problem == "") != (want != "") {
			t.Errorf("%s is read as %q (%s), want %q", line, got, problem, want)
		}
	}
}

func TestASlowAnswerIsMaskedByNewerSecretsToo(t *testing.T) {
	const later = "Zr9Lx4Vb8Nc3Jd7Q-and-much-longer-than-the-first"
	k := keeperOf(t, "X-Key: 4eC39HqLyjWDarjt")
	sentWith := must.Get(k.Current().credential(nil))
	buffer := make([]byte, sentWith.LongestSecret()+1)
	k.Hear(fmt.Appendf(nil, "{%q: %d}", later, time.Hour))
	var got strings.Builder
	must.Do(t, sentWith.CopyMasked(&got, strings.NewReader("4eC39HqLyjWDarjt "+later), buffer))
	if whole := sentWith.Mask([]byte(later)); strings.Trim(got.String()+string(whole), "* ") != "" {
		t.Errorf("the agent read %q and %q", &got, whole)
	}
}

func TestAProvoked401DoesNotMakeOthersWaitForTheTokenEndpoint(t *testing.T) {
	var hangs atomic.Bool
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if w.Header().Set("Content-Type", "application/json"); hangs.Load() {
			<-t.Context().Done()
		}
		fmt.Fprint(w, `{"access_token": "token"}`)
	}))
	t.Cleanup(provider.Close)
	k := keeperOf(t, "oauth_client_id = i\noauth_client_secret = s\noauth_token_url = "+provider.URL)
	k.Current().rejected.Store(true)
	hangs.Store(true)
	k.mu.Lock()
	k.grant.tried = time.Time{}
	k.mu.Unlock()
	token := k.Current().token
	k.mu.Lock()
	defer k.mu.Unlock()
	if token != "token" || k.grant.fetching == nil {
		t.Errorf("the request has the token %q, and waited until the endpoint had timed out", token)
	}
}

func TestProvoked401sPushNoValidTokenOutOfTheMask(t *testing.T) {
	var issued atomic.Int32
	tokenOf := func(n int32) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, n))) }
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": %q, "token_type": "BearerToken"}`, tokenOf(issued.Add(1)))
	}))
	t.Cleanup(provider.Close)
	k := keeperOf(t, "oauth_client_id = i\noauth_client_secret = s\noauth_token_url = "+provider.URL)
	if k.Current().LacksToken() {
		t.Fatal("a token of the type BearerToken was not taken")
	}
	for range 2 * maxLiveTokens {
		k.mu.Lock()
		k.current.rejected.Store(true)
		k.grant.tried = time.Time{}
		k.renewGrant(k.grant, k.current)
		fetching := k.grant.fetching
		k.mu.Unlock()
		if fetching != nil {
			<-fetching
		}
	}
	credential := must.Get(k.Current().credential(nil))
	for n := range issued.Load() {
		if got := string(credential.Mask([]byte(tokenOf(n + 1)))); strings.Trim(got, "*") != "" {
			t.Fatalf("token %d of %d is not masked", n+1, issued.Load())
		}
	}
	if issued.Load() < 2 {
		t.Error("a 401 brought no new token")
	}
}

func TestANewProxyWaitsForALinkThatIsNotUpYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const former = "the-former-secret"
		peer, k := keeperOf(t, "X-Key: "+former), keeperOf(t, "X-Key: the-present-secret")
		up := time.Now().Add(time.Second)
		k.peers = func(_ context.Context, note []byte) ([][]byte, bool) {
			if time.Now().Before(up) {
				return nil, false
			}
			return [][]byte{peer.Hear(note)}, true
		}
		if got := must.Get(k.Current().credential(nil)).Mask([]byte(former)); string(got) == former {
			t.Error("its first answer showed a secret that another proxy knows")
		}
	})
}

func TestTheSecretsOfAnotherURLAreHidden(t *testing.T) {
	const key, password, next = "9f8e7d6c5b4a39281706", "the-former-password", "0a1b2c3d4e5f60718293"
	k := NewKeeper(slog.New(slog.DiscardHandler), nil)
	at := func(rawURL, path string) *Upstream {
		return must.Get(NewWith(rawURL, must.Get(k.Use(rawURL, path)), nil))
	}
	shows := func(u *Upstream, text string) bool { return string(u.Mask([]byte(text))) == text }
	before := at("http://ada:"+password+"@127.0.0.1/"+key, "")
	if after := at("http://127.0.0.1/"+next, ""); shows(after, key) || shows(after, password) {
		t.Error("a secret of the former URL is shown")
	}
	if shows(before, next) {
		t.Error("a slow answer shows the key of the next URL")
	}
	store := keeperOf(t, "aws_access_key_id = A\naws_secret_access_key = sesame\nregion = r")
	if !shows(at("http://127.0.0.1/"+next, store.path), next) {
		t.Error("a segment that has turned out to be a bucket is still in doubt")
	}
}
