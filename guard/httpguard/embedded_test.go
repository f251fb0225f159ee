package httpguard_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/test/must"
)

// This shows an open bug, and fails once that is fixed.
// See journal/bugs/secrets/resolver-and-handshake-skip-the-record.md.
func TestEmbeddedProxiesStillShowEachOthersSecrets(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	own := filepath.Join(t.TempDir(), "credential")
	must.Do(t, os.WriteFile(own, []byte("X-Key: the-embedded-proxys-key"), 0o600))
	quote := request{line: "GET /?body=the-embedded-proxys-key", token: r.root(t).Token}
	quote.send(t, r.embed(t, httpguard.Config{CredentialFile: own}), "")
	got := quote.send(t, r.embed(t, httpguard.Config{CredentialFile: r.credentialFile}), "")
	if strings.Contains(got.body, "*") {
		t.Errorf("the agent got %v; turn this test round, and close the known issue", got)
	}
}
