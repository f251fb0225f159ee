package mcpguard_test

import (
	"errors"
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
