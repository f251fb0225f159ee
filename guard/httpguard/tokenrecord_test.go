package httpguard_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestProxiesThatHaveAllLostATokenSendNothing(t *testing.T) {
	t.Parallel()
	api := &quoter{}
	r := newRig(t, api, false)
	read := request{line: "GET /", token: r.root(t).Token}
	read.send(t, r.proxies[0], "")
	must.Do(t, os.WriteFile(r.credentialFile, append(oauthFile(t), "\nsecret = "+secret...), 0o600))
	localtest.Eventually(t, func() error {
		if read.send(t, r.proxies[0], ""); api.count() == 1 {
			return errors.New("the node sends the old secret")
		}
		return nil
	})
	for _, node := range r.nodes {
		must.Do(t, r.Kill(node))
	}
	for _, node := range r.File.Nodes {
		must.Do(t, os.RemoveAll(filepath.Join(node.DataDir, service+".masked")))
	}
	for _, node := range r.nodes {
		must.Do(t, r.Restart(node))
	}
	localtest.Eventually(t, func() error {
		got := read.sendOnce(t.Context(), r.proxies[1])
		if got.status == http.StatusOK {
			t.Fatalf("the agent got %s", got.body)
		} else if !strings.Contains(got.body, "an OAuth token that this proxy cannot learn") {
			return fmt.Errorf("the agent got %v", got)
		}
		return nil
	})
	operator := localtest.Connect(t, r.File).Cluster(client.Options{})
	must.Get(operator.EndSecrets(t.Context(), &apiv1.EndSecretsRequest{Service: service}))
	if got := read.send(t, r.proxies[1], ""); got.status != http.StatusOK {
		t.Errorf("after the token's end, the agent got %v", got)
	}
}
