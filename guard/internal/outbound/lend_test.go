package outbound

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnotherCredentialsTokenIsRenewedAndMaskedByTheServicesKeeper(t *testing.T) {
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": %q}`, rand.Text())
	}))
	defer provider.Close()
	settings := "oauth_client_id = i\noauth_client_secret = s\noauth_token_url = " + provider.URL
	k := keeperOf(t, settings)
	if must.Get(k.Lend(keeperOf(t, settings).Followed())).token != k.Current().token {
		t.Error("the same settings have a second token")
	}
	first := must.Get(k.Lend(keeperOf(t, settings+"\noauth_scope = earlier").Followed()))
	k.mu.Lock()
	g := k.grantFor(first.file)
	g.expiry, g.tried = time.Time{}, time.Time{}
	k.mu.Unlock()
	second := must.Get(k.Lend(first))
	if second.token == first.token || !masks(k, first.token) || !masks(k, second.token) {
		t.Errorf("of the tokens %q and %q, one is not new or not masked", first.token, second.token)
	}
}

func TestASecretIsLentOnlyOnceItIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const former = "the-former-upstreams-key"
		k, other := keeperOf(t, "X-Key: the-present-secret"), keeperOf(t, "X-Key: "+former).Followed()
		k.NoteWith(func(_ context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
			return &apiv1.NoteSecretsResponse{Salt: []byte("the salt"), Recorded: r.InUse}, nil
		})
		if _, err := k.Lend(other); !errors.Is(err, errUnrecorded) {
			t.Errorf("before the record, got %v", err)
		}
		if !masks(k, former) {
			t.Error("the secret is not masked")
		}
		must.Get(k.Lend(other))
	})
}
