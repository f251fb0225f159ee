package outbound

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/oauth2"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// besideAnotherService returns a node with a token. Each of its tokens waits for its first use.
func besideAnotherService() *Keeper {
	node := sender(NewKeeper(slog.New(slog.DiscardHandler), nil))
	node.NoteWith(func(context.Context, *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
		return &apiv1.NoteSecretsResponse{Salt: []byte("the salt"), ClusterVersion: 7}, nil
	})
	issue(node, "the-first-access-token", time.Hour)
	return node
}

func TestAProvoked401DoesNotMakeOthersWaitUntilTheNextTokenIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := besideAnotherService()
		old := node.Current()
		if old.IsBeingReplaced(nil) {
			t.Error("a token that got no 401 is being replaced")
		}
		// The endpoint has answered already.
		node.grant.settings = map[string]string{oauthURL: "https://login.example"}
		node.grant.untold = &oauth2.Token{AccessToken: "the-second-access-token"}
		old.rejected.Store(true)
		began := time.Now()
		got := node.Current()
		if time.Since(began) > renewalPatience || got.token != old.token || !got.IsBeingReplaced(nil) {
			t.Errorf("after %v a request gets %q", time.Since(began), got.token)
		}
		node.AwaitReplacement()
		if got := node.Current(); got.token == old.token || got.IsBeingReplaced(nil) || !old.IsBeingReplaced(nil) {
			t.Errorf("a request that has met the 401 gets %q", got.token)
		}
	})
}

func TestAfterA401WithNoProvedEndRequestsWaitForTheNextToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := besideAnotherService()
		old := node.Current()
		node.grant.settings = map[string]string{oauthURL: "https://login.example"}
		node.grant.untold = &oauth2.Token{AccessToken: "the-second-access-token"}
		old.rejected.unproved.Store(true)
		old.rejected.Store(true)
		if got := node.Current(); got.token != "the-second-access-token" {
			t.Errorf("a request gets %q", got.token)
		}
		node.AwaitReplacement()
	})
}

// lateLogin is a token endpoint without sockets. At late://400ms/TOKEN it gives that token after that time.
type lateLogin struct{}

func (lateLogin) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(must.Get(time.ParseDuration(r.URL.Host)))
	body := strings.NewReader(`{"access_token": "` + r.URL.Path[1:] + `"}`)
	header := http.Header{"Content-Type": {"application/json"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(body)}, nil
}

var serveLateLogin = sync.OnceFunc(func() {
	if transport, ok := http.DefaultTransport.(*http.Transport); ok {
		transport.RegisterProtocol("late", lateLogin{})
	}
})

// rejectedBy returns a node whose token has got a 401, and whose next comes from a lateLogin.
func rejectedBy(login string, unproved bool) *Keeper {
	serveLateLogin()
	node := besideAnotherService()
	old := node.Current()
	node.mu.Lock()
	defer node.mu.Unlock()
	node.grant.settings = map[string]string{oauthURL: login}
	old.file.settings = node.grant.settings
	old.rejected.unproved.Store(unproved)
	old.rejected.Store(true)
	return node
}

func TestATokenFromASlowEndpointIsAwaitedOnceItHasCome(t *testing.T) {
	const next = "the-second-access-token"
	for _, unproved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			node := rejectedBy("late://400ms/"+next, unproved)
			defer time.Sleep(time.Minute)
			began := time.Now()
			if node.Current().IsBeingReplaced(nil) || time.Since(began) > renewalPatience {
				t.Errorf("a request waits for the endpoint, and has taken %v", time.Since(began))
			}
			time.Sleep(renewalPatience)
			if got := node.Current(); (got.token == next) != unproved || got.IsBeingReplaced(nil) == unproved {
				t.Errorf("with unproved %v, a request gets %q, and would be sent again: %v",
					unproved, got.token, got.IsBeingReplaced(nil))
			}
			if node.AwaitReplacement(); node.Current().token != next {
				t.Errorf("with unproved %v, a second attempt gets the old token", unproved)
			}
		})
	}
}

func TestNoRequestWaitsOutTheSecondOfATokenThatIsGivenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := rejectedBy("late://1ms/the-first-access-token", true)
		defer time.Sleep(time.Minute)
		began := time.Now()
		if node.Current().IsBeingReplaced(nil) || time.Since(began) > renewalPatience {
			t.Errorf("a request waits for the token that it has, and has taken %v", time.Since(began))
		}
	})
}

func TestARejectionSaysWhetherItsEndWasProved(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		t.Run(method, func(t *testing.T) { checkRejections(t, method) })
	}
}

func checkRejections(t *testing.T, method string) {
	t.Helper()
	for header, unproved := range map[string]bool{
		"Content-Length: 2": false, "Transfer-Encoding: chunked": false, "Connection: close": true,
	} {
		api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			line, _, err := http.NewResponseController(w).Hijack()
			if err == nil {
				defer line.Close()
				_, _ = io.WriteString(line, "HTTP/1.1 401 Unauthorized\r\n"+header+"\r\n\r\n{}")
			}
		}))
		t.Cleanup(api.Close)
		node := sender(NewKeeper(slog.New(slog.DiscardHandler), nil))
		issue(node, "the-first-access-token", time.Hour)
		secrets := node.Current()
		request := must.Get(http.NewRequestWithContext(t.Context(), method, api.URL, nil))
		response, err := must.Get(NewWith(api.URL, secrets, nil)).RoundTrip(request)
		must.Do(t, err)
		response.Body.Close()
		if got := secrets.rejected; !got.Load() || got.unproved.Load() != unproved {
			t.Errorf("with %q, rejected is %v and unproved is %v", header, got.Load(), got.unproved.Load())
		}
	}
}
