package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/rootfence/rootfence/test/must"
)

// slowAnswer gives a command that wrongly goes ahead the time to do so. A right one passes with any delay.
const slowAnswer = 200 * time.Millisecond

func idToken(life time.Duration) string {
	_, key, _ := ed25519.GenerateKey(nil)
	signer := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil))
	claims := jwt.Claims{Subject: "ann", Expiry: jwt.NewNumericDate(time.Now().Add(life))}
	return must.Get(jwt.Signed(signer).Claims(claims).Serialize())
}

// signedIn makes a session whose token has that life. Its issuer calls asked, and then gives the next ID token.
func signedIn(t *testing.T, life time.Duration, next string, asked func()) (*clusterFlags, sessionDir) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked()
		w.Header().Set("Content-Type", "application/json")
		grant := map[string]string{"access_token": "unused", "refresh_token": "rotated", "id_token": next}
		_ = json.NewEncoder(w).Encode(grant)
	}))
	t.Cleanup(issuer.Close)
	flags := &clusterFlags{cluster: issuer.URL} // It only names the session.
	dir := must.Get(flags.sessionDir())
	grant := (&oauth2.Token{RefreshToken: "first"}).WithExtra(map[string]any{"id_token": idToken(life)})
	must.Do(t, dir.save(publicClient("client", issuer.URL), grant))
	return flags, dir
}

func requireRotated(t *testing.T, dir sessionDir) {
	t.Helper()
	if text := string(must.Get(os.ReadFile(dir.renewalFile()))); !strings.Contains(text, "rotated") {
		t.Fatalf("the session lacks the new refresh token: %s", text)
	}
}

func TestARefreshTokenIsKeptThoughNoIDTokenCameWithIt(t *testing.T) {
	flags, dir := signedIn(t, -time.Hour, "", func() {})
	must.Get(flags.resumeSession(t.Context()))
	requireRotated(t, dir)
}

func TestACommandThatEndsDuringARenewalKeepsTheRefreshToken(t *testing.T) {
	asked := make(chan struct{})
	_, dir := signedIn(t, -time.Hour, idToken(time.Hour), func() { close(asked); time.Sleep(slowAnswer) })
	ctx, exit := untilStopped(&cobra.Command{})
	go dir.renew(ctx)
	<-asked
	exit()
	requireRotated(t, dir)
}

func TestAGoodTokenIsRenewedOnlyInTheBackground(t *testing.T) {
	hanging, answer := context.WithCancel(t.Context())
	defer answer()
	asked := make(chan struct{}, 8)
	flags, dir := signedIn(t, renewalMargin-time.Second, idToken(time.Hour), func() {
		asked <- struct{}{}
		<-hanging.Done()
	})
	// A command that waited for the issuer here would give up its request, and so miss the answer.
	must.Get(flags.resumeSession(t.Context()))
	answer()
	<-asked
	must.Do(t, dir.change(t.Context(), func() error { return nil }))
	requireRotated(t, dir)
}

func TestARenewalDoesNotUndoALogout(t *testing.T) {
	asked, renewed := make(chan struct{}), make(chan struct{})
	flags, dir := signedIn(t, -time.Hour, idToken(time.Hour), func() { close(asked); time.Sleep(slowAnswer) })
	go func() {
		defer close(renewed)
		dir.renew(t.Context())
	}()
	<-asked
	status := Main([]string{"logout", "--cluster", flags.cluster}, nil, io.Discard, io.Discard)
	if <-renewed; status != 0 || dir.exists() {
		t.Errorf("logout exited with %d, and the session exists: %v", status, dir.exists())
	}
}
