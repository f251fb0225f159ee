package mcpguard_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestAGatewayThatLacksASecretServesNoAgent(t *testing.T) {
	t.Parallel()
	const other = "the-other-gateways-key"
	cluster := startCluster(t)
	forEach(t, cluster, "", []setup{httpStateless}, func(t *testing.T, r *rig) {
		original := string(must.Get(os.ReadFile(r.config.CredentialFile)))
		write := func(text string) { must.Do(t, os.WriteFile(r.config.CredentialFile, []byte(text), 0o600)) }
		restartWith := func(text string) {
			r.stopGateway()
			write(text)
			r.startGateway(t)
		}
		a := r.agent(t, r.version)
		quote := func() string {
			params := toolCall("", `{"result":{"content":[{"type":"text","text":"it was `+other+`"}]}}`)
			got, _ := a.start(t.Context(), "tools/call", params).finish()
			return got.String()
		}
		refuses := func() {
			t.Helper()
			localtest.Eventually(t, func() error {
				got := quote()
				if strings.Contains(got, other) {
					t.Fatalf("the agent got %s", got)
				}
				if !strings.Contains(got, "end-secrets") || !strings.Contains(got, string(reason.Unavailable)) {
					return errors.New(got)
				}
				return nil
			})
		}
		serves := func(want string) {
			t.Helper()
			localtest.Eventually(t, func() error {
				if got := quote(); !strings.Contains(got, "it was "+want) {
					return errors.New(got)
				}
				return nil
			})
		}
		masked := strings.Repeat("*", len(other))
		restartWith(original + "\nX-Key: " + other)
		serves(masked)
		// This gateway has no store, as one with an empty disk or another API key has none.
		restartWith(original)
		refuses()
		write(original + "\nsecret = " + other)
		serves(masked)

		restartWith(original)
		refuses()
		operator := localtest.Connect(t, cluster.File).Cluster(client.Options{})
		must.Get(operator.EndSecrets(t.Context(), &apiv1.EndSecretsRequest{Service: service}))
		serves(other)
	})
}

func TestACallUnderWayShowsNoSecretOfAGatewayThatStartedMeanwhile(t *testing.T) {
	t.Parallel()
	const other = "the-later-gateways-key"
	for _, sharesFile := range []bool{true, false} {
		r := newRig(t, startCluster(t), httpStateless)
		arrived, released := make(chan struct{}), make(chan struct{})
		held := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(other)) {
				close(arrived)
				<-released
			}
			r.server.ServeHTTP(w, request)
		}))
		t.Cleanup(held.Close)
		r.stopGateway()
		r.config.URL = held.URL
		r.startGateway(t)
		a, answer := r.agent(t, r.version).warm(), make(chan string)
		go func() {
			params := toolCall("", `{"result":{"content":[{"type":"text","text":"it was `+other+`"}]}}`)
			got, _ := a.start(t.Context(), "tools/call", params).finish()
			answer <- got.String()
		}()
		<-arrived

		text, want := string(must.Get(os.ReadFile(r.config.CredentialFile)))+"\nX-Key: "+other, "it was ***"
		if !sharesFile {
			r.config.CredentialFile, want = r.config.CredentialFile+".own", "may quote a new secret"
		}
		must.Do(t, os.WriteFile(r.config.CredentialFile, []byte(text), 0o600))
		r.startGateway(t)
		r.agent(t, r.version).warm()
		close(released)
		if got := <-answer; strings.Contains(got, other) || !strings.Contains(got, want) {
			t.Errorf("the agent got %s, want %q", got, want)
		}
	}
}

func TestAGatewayThatLacksASecretGivesNothingOfItsHandshake(t *testing.T) {
	t.Parallel()
	r := newRig(t, startCluster(t), httpStateless)
	original := string(must.Get(os.ReadFile(r.config.CredentialFile)))
	restartWith := func(text string) {
		r.stopGateway()
		must.Do(t, os.WriteFile(r.config.CredentialFile, []byte(text), 0o600))
		r.startGateway(t)
	}
	restartWith(original + "\nX-Key: the-other-gateways-key")
	a := r.agent(t, r.version).warm()
	restartWith(original)
	for _, method := range []string{"server/discover", "tools/list"} {
		got, _ := a.start(t.Context(), method, "{}").finish()
		if !strings.Contains(got.String(), string(reason.Unavailable)) {
			t.Errorf("%s got %s", method, got)
		}
	}
}
