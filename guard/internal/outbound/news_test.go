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
	"github.com/rootfence/rootfence/reason"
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
		node.Subscribe(witnesses(node))
		var cut error
		edge := NewKeeper(log, nil)
		edge.Subscribe(func(_ context.Context, note []byte) ([][]byte, error) {
			return [][]byte{node.Hear(note)}, cut
		})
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
		if err := edge.Current().CheckMasksAll(); !errors.Is(err, reason.Unavailable) {
			t.Errorf("without news, a request gets %v", err)
		}
		cut = nil
		must.Do(t, edge.Current().CheckMasksAll())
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
	k.Subscribe(func(context.Context, []byte) ([][]byte, error) { return nil, errors.New("cut off") })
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

func witnesses(one *Keeper) Witnesses {
	return func(_ context.Context, note []byte) ([][]byte, error) { return [][]byte{one.Hear(note)}, nil }
}

// sender tells only the witness, which it takes for all its peers.
func sender(witness *Keeper) *Keeper {
	k := NewKeeper(witness.log, func(_ context.Context, note []byte) ([][]byte, bool) {
		return [][]byte{witness.Hear(note)}, true
	})
	k.Subscribe(witnesses(witness))
	k.NoteWith(func(_ context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
		return &apiv1.NoteSecretsResponse{
			Salt: []byte("the salt"), Recorded: r.InUse, AloneWithTokens: true, SiblingsAreTraced: true,
		}, nil
	})
	return k
}

type noteInMemory []byte

func (n *noteInMemory) Load() ([]byte, error) { return *n, nil }

func (n *noteInMemory) Save(note []byte) error {
	*n = note
	return nil
}

// The witness is idle, is full of former secrets, and restarts. The sender has never heard of the reader.
func TestAWitnessPassesANewSecretOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const password = "a-password-nobody-told"
		log, disk := slog.New(slog.DiscardHandler), new(noteInMemory)
		start := func() *Keeper {
			k := NewKeeper(log, func(context.Context, []byte) ([][]byte, bool) { return nil, false })
			must.Do(t, k.Recall(disk))
			return k
		}
		witness := start()
		for range maxFormerValues {
			witness.learnValues([]value{{"Authorization", rand.Text(), true, false}})
		}
		reader := NewKeeper(log, nil)
		reader.Subscribe(func(ctx context.Context, note []byte) ([][]byte, error) {
			return witnesses(witness)(ctx, note)
		})
		masking := must.Get(reader.Current().credential(nil))
		must.Do(t, masking.MaskSecrets(nil))

		node := sender(witness)
		must.Get(node.Use("http://ada:"+password+"@127.0.0.1", ""))
		must.Do(t, node.Current().CheckMasksAll())
		if witness = start(); !witness.uninformed {
			t.Error("the witness takes what it was told for all that there is")
		}
		if string(masking.Mask([]byte(password))) == password {
			t.Error("the node sends a secret that the reader shows")
		}
	})
}

// Of three witnesses, the reader has missed the secret, and the quicker of the others has since lost its disk.
func TestAReaderAsksEveryPeerOnceAWitnessIsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const password = "a-password-nobody-told"
		log := slog.New(slog.DiscardHandler)
		quick, slow, rounds := NewKeeper(log, nil), NewKeeper(log, nil), 0
		reader := NewKeeper(log, func(ctx context.Context, note []byte) ([][]byte, bool) {
			rounds++
			answers := [][]byte{quick.Hear(note), slow.Hear(note)}
			<-ctx.Done() // Some other node is down.
			return answers, false
		})
		reader.Subscribe(func(ctx context.Context, note []byte) ([][]byte, error) {
			return witnesses(quick)(ctx, note)
		})
		masking := must.Get(reader.Current().credential(nil))
		must.Do(t, masking.MaskSecrets(nil))

		slow.learnValues([]value{{"X-Key", password, true, false}})
		quick = NewKeeper(log, nil)
		time.Sleep(newsLife)
		text := []byte(password)
		if err := masking.MaskSecrets(text); err != nil || string(text) == password {
			t.Errorf("the reader gives %q, with %v", text, err)
		}

		before := rounds
		for range 2 {
			time.Sleep(newsLife)
			must.Do(t, masking.MaskSecrets(nil))
			quick, slow = slow, quick
		}
		if rounds != before {
			t.Error("an answer has waited for every peer, although no witness was new")
		}
	})
}

func TestAGatewaysHandshakeGivesItNoNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upstream, missing := must.Get(New("http://127.0.0.1", "", nil, slog.New(slog.DiscardHandler))), uint32(0)
		k := upstream.Keeper
		k.NoteWith(func(context.Context, *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
			return &apiv1.NoteSecretsResponse{Salt: []byte("the salt"), Missing: missing}, nil
		})
		k.Informed()
		missing = 1
		time.Sleep(newsWait)
		must.Do(t, upstream.MaskSecrets(nil))
		k.Current()
		if err := upstream.MaskSecrets(nil); !errors.Is(err, errNoNews) {
			t.Errorf("the first agent's answer passes with %v, although another gateway sends a new secret", err)
		}
	})
}

func TestAWitnessStoresATokenThatItHadOnlyOverheard(t *testing.T) {
	const token = "a-token-in-an-answer"
	witness, disk := NewKeeper(slog.New(slog.DiscardHandler), nil), new(noteInMemory)
	must.Do(t, witness.Recall(disk))
	note := fmt.Appendf(nil, `{%q: %d}`, token, time.Hour)
	witness.learn(note, false)
	if witness.Hear(note); !strings.Contains(string(*disk), token) {
		t.Error("it has answered the sender, and would forget the token at a restart")
	}
}
