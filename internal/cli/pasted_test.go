package cli_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
)

func TestNoStoredTextShowsAnAuditorASecret(t *testing.T) {
	t.Parallel()
	issuer := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(issuer.Close)
	onShift(t, local.Spec{Shards: 1, Colocate: true}, func(s *shift) {
		auditor, _ := s.newKey("reader", "auditor")
		secret, _ := s.newKey("pasted", "operator")
		root := s.labelled("noted", "a=b")
		s.run("root", "create", "other", "--service", "crm", "--label", "key="+secret).ends(1, "auditors could read")
		s.run("spawn", secret, "--service", "crm", "--token", root).ends(1, "auditors could read")
		permit := s.admit(s.child(root, "caller"), "k").Permit
		s.run("permit", "settle", permit, "--outcome", "committed", "--note", "by "+secret, "--external-ref", secret).
			ends(0)
		s.run("identity", "trust", "k8s", "--issuer", issuer.URL, "--audience", "fence", "--any-subject",
			"--role", "auditor", "--keys-url", issuer.URL+"/keys?key="+secret).ends(0)
		for _, command := range []string{"audit --json", "ledger export noted", "identity list --json"} {
			shown := s.run(append(strings.Fields(command), "--key", auditor)...).ends(0)
			if strings.Contains(shown, secret) {
				s.Errorf("`%s` shows the secret", command)
			}
		}
	})
}
