package httpguard_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestARestoredProxyKnowsThatItLacksASecret(t *testing.T) {
	t.Parallel()
	const next = "Authorization: Bearer the-next-secret\n"
	api := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, secret) })
	archive := t.TempDir()
	r := newRigOn(t, local.Spec{Archive: archive}, api, false)
	root := r.root(t)
	request{line: "GET /", token: root.Token}.send(t, r.proxies[0], "")
	root.Revoke()
	cluster, ended := localtest.Connect(t, r.File).Cluster(client.Options{}), time.Now()
	localtest.Eventually(t, func() error {
		since := uint64(time.Since(ended).Milliseconds())
		health, err := cluster.GetHealth(t.Context(), &apiv1.GetHealthRequest{})
		if point := health.GetRestorePoint(); point.GetNumber() == 0 || point.AgeMs >= since {
			return errors.Join(err, errors.New("the restore point is older than the revoke"))
		}
		return nil
	})
	must.Do(t, r.Stop())

	r = newRigOn(t, local.Spec{RestoreFrom: archive, RestoreTrust: r.File.TrustFile}, api, false,
		func(s *local.Service) { must.Do(t, os.WriteFile(s.CredentialFile, []byte(next), 0o600)) })
	r.roots.Add(1) // The first name is taken.
	read := request{line: "GET /", token: r.root(t).Token}
	localtest.Eventually(t, func() error {
		got := read.sendOnce(t.Context(), r.proxies[0])
		if got.status == http.StatusOK {
			t.Fatalf("the agent got %s", got.body)
		} else if !strings.Contains(got.body, "end-secrets") {
			return fmt.Errorf("the agent got %v", got)
		}
		return nil
	})
	must.Do(t, os.WriteFile(r.credentialFile, []byte(next+"secret = "+secret), 0o600))
	if got := read.send(t, r.proxies[0], ""); got.body != strings.Repeat("*", len(secret)) {
		t.Errorf("it came as %s", got.body)
	}
}
