package outbound

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/oauth2"

	"github.com/rootfence/rootfence/api/apiv1"
)

func TestAProvoked401DoesNotMakeOthersWaitUntilTheNextTokenIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := sender(NewKeeper(slog.New(slog.DiscardHandler), nil))
		node.NoteWith(func(context.Context, *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
			return &apiv1.NoteSecretsResponse{Salt: []byte("the salt"), ClusterVersion: 7}, nil
		})
		issue(node, "the-first-access-token", time.Hour)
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
