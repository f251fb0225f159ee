package outbound

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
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
		if old.IsBeingReplaced() {
			t.Error("a token that got no 401 is being replaced")
		}
		// The endpoint has answered already.
		node.grant.settings = map[string]string{oauthURL: "https://login.example"}
		node.grant.untold = &oauth2.Token{AccessToken: "the-second-access-token"}
		old.rejected.Store(true)
		began := time.Now()
		got := node.Current()
		if time.Since(began) > renewalPatience || got.token != old.token || !got.IsBeingReplaced() {
			t.Errorf("after %v a request gets %q", time.Since(began), got.token)
		}
		node.AwaitReplacement()
		if got := node.Current(); got.token == old.token || got.IsBeingReplaced() || !old.IsBeingReplaced() {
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

func TestARejectionSaysWhetherItsEndWasProved(t *testing.T) {
	for header, unproved := range map[string]bool{"Content-Length: 2": false, "Connection: close": true} {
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
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, api.URL, nil))
		response, err := must.Get(NewWith(api.URL, secrets, nil)).RoundTrip(request)
		must.Do(t, err)
		response.Body.Close()
		if got := secrets.rejected; !got.Load() || got.unproved.Load() != unproved {
			t.Errorf("with %q, rejected is %v and unproved is %v", header, got.Load(), got.unproved.Load())
		}
	}
}
