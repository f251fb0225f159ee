package outbound

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func TestASecretWaitsUntilAnUntoldSubscriberMustAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const password = "a-password-nobody-told"
		log := slog.New(slog.DiscardHandler)
		node := NewKeeper(log, func(context.Context, []byte) ([][]byte, bool) { return [][]byte{{}}, false })
		node.NoteWith(func(_ context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
			return &apiv1.NoteSecretsResponse{Salt: []byte("the salt"), Recorded: r.InUse}, nil
		})
		var cut error
		edge := NewKeeper(log, nil)
		edge.Subscribe(func(context.Context) ([]byte, error) { return node.Hear(nil), cut })
		masking := must.Get(edge.Current().credential(nil))
		must.Do(t, masking.MaskSecrets(nil))

		must.Get(node.Use("http://ada:"+password+"@127.0.0.1", ""))
		must.Do(t, node.Current().CheckMasksAll())
		if string(masking.Mask([]byte(password))) == password {
			t.Error("the node sends a secret that the edge shows")
		}

		cut = errors.New("cut off")
		time.Sleep(newsLife)
		var passed strings.Builder
		err := masking.CopyMasked(&passed, strings.NewReader("an answer"), make([]byte, 1<<10))
		if !errors.Is(err, errNoNews) || passed.Len() > 0 || !errors.Is(masking.MaskSecrets(nil), errNoNews) {
			t.Errorf("without news, %q passed, with %v", &passed, err)
		}
	})
}

func TestASubscriberSendsNoTokenOfWhichNobodyHasHeard(t *testing.T) {
	var issued atomic.Int32
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		issued.Add(1)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": %q, "token_type": "bearer", "expires_in": 3600}`, rand.Text())
	}))
	defer provider.Close()
	file := filepath.Join(t.TempDir(), "oauth")
	must.Do(t, os.WriteFile(file, []byte("oauth_token_url = "+provider.URL+"\noauth_client_id = shop\n"+
		"oauth_client_secret = the-clients-password\n"), 0o600))
	var isHeard atomic.Bool
	k := NewKeeper(slog.New(slog.DiscardHandler), func(context.Context, []byte) ([][]byte, bool) {
		if isHeard.Load() || issued.Load() == 0 {
			return [][]byte{{}}, true
		}
		return nil, false
	})
	k.Subscribe(func(context.Context) ([]byte, error) { return []byte("{}"), nil })
	must.Get(k.Use("http://127.0.0.1", file))
	if !k.Current().LacksToken() {
		t.Fatal("it sends a token that no other proxy can learn")
	}
	isHeard.Store(true)
	k.grant.tried = time.Time{}
	if k.Current().LacksToken() || issued.Load() != 1 {
		t.Errorf("once it is heard it does not send that token, and %d were issued", issued.Load())
	}
}
