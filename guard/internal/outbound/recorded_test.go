package outbound

import (
	"context"
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func TestNoValidTokenMakesRoomForAnother(t *testing.T) {
	peer := NewKeeper(slog.New(slog.DiscardHandler), nil)
	node, first := sender(peer), rand.Text()
	issue(node, first, time.Hour)
	for range 40 {
		issue(node, rand.Text(), 2*time.Hour)
	}
	if !masks(peer, first) {
		t.Error("the peer shows a valid token")
	}
}

func TestAProxyWithWitnessesLeavesDataThatLooksLikeAToken(t *testing.T) {
	node := sender(NewKeeper(slog.New(slog.DiscardHandler), nil))
	issue(node, "at_4eC39HqLyjWD", time.Hour)
	if masks(node, "at_Zr9Lx4Vb8Nc3, Bearer YOUR_TOKEN_GOES_HERE") || !masks(node, "at_4eC39HqLyjWD") {
		t.Error("data is masked, or the token is not")
	}
}

func TestAShortFormerSecretWithholdsAnswersUntilItIsCalledPublic(t *testing.T) {
	former := []entry{{"Authorization", "Bearer k4eC39HqL", secret}}
	for text, isWithheld := range map[string]bool{"X-Key: the-present-secret": true, "public = k4eC39HqL": false} {
		s := &Secrets{file: keeperOf(t, text).Current().file, former: former}
		if err := must.Get(s.credential(nil)).MaskSecrets([]byte("it was k4eC39HqL")); (err != nil) != isWithheld {
			t.Errorf("with %q, got %v", text, err)
		}
	}
}

func TestAnotherServicesTokenWithholdsAnAnswer(t *testing.T) {
	const own, sibling, data = "4eC39HqLyjWDarjt", "Zr9Lx4Vb8Nc3Jd7Q", "5f1c0de2a9b84c7d"
	node := sender(NewKeeper(slog.New(slog.DiscardHandler), nil))
	node.NoteWith(func(context.Context, *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
		return &apiv1.NoteSecretsResponse{SiblingTokens: recordOf(sibling)}, nil
	})
	issue(node, own, time.Hour)
	for text, isWithheld := range map[string]bool{
		"token=" + sibling + ".": true, "Bearer " + data: true, data: false, "Bearer " + own: false,
	} {
		if err := must.Get(node.Current().credential(nil)).MaskSecrets([]byte(text)); (err != nil) != isWithheld {
			t.Errorf("%s got %v", text, err)
		}
	}
}
