package cli_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestNothingStandsBeforeTheCut(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1}, aLeakedToken, anEpochThatTheNewLeaderCannotConfirm)
}

// post makes one JSON call to an authority node, and returns the reason of its refusal.
func (s *shift) post(method, body string) string {
	s.Helper()
	url := s.cluster.File.Nodes[0].URL + "/rootfence.v1." + method
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, url, strings.NewReader(body))
	s.must(err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+s.cluster.File.OperatorKey)
	response, err := http.DefaultClient.Do(request)
	s.must(err)
	s.must(response.Body.Close())
	return response.Header.Get("Rootfence-Reason")
}

// failOver restarts the node that leads the only shard.
func (s *shift) failOver() {
	s.Helper()
	var leader string
	localtest.Eventually(s, func() error {
		health, err := s.api.Cluster(client.Options{}).GetHealth(s.Context(), &apiv1.GetHealthRequest{})
		at := slices.IndexFunc(health.GetGroups(), func(g *apiv1.GroupHealth) bool {
			return g.Kind == topology.KindAuthority
		})
		if err != nil || health.Groups[at].Leader == "" {
			return errors.Join(err, errors.New("the shard has no leader"))
		}
		leader = health.Groups[at].Leader
		return nil
	})
	s.must(s.cluster.Kill(leader))
	s.must(s.cluster.Restart(leader))
}

// cutInDoubt leaves the root cut, under a leader that cannot tell whether the last one acknowledged it.
// payments must be paused. A leader ends all doubt about a revoke that takes a second, so that may take several roots.
func (s *shift) cutInDoubt(roots []string) string {
	s.Helper()
	for _, root := range roots {
		request := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: root, Epoch: 1}}, WaitMs: new(uint32(0))}
		if _, err := s.api.Revoke(s.Context(), request); !errors.Is(err, reason.Pending) {
			s.Fatalf("the revoke got %v", err)
		}
		s.failOver()
		request.DryRun = true
		states, err := s.api.Revoke(s.Context(), request)
		s.must(err)
		if states.Revocations[0].Unconfirmed {
			return root
		}
	}
	s.Fatal("no failover came soon enough after its cut")
	return ""
}

func anEpochThatTheNewLeaderCannotConfirm(s *shift) {
	candidates := strings.Fields("doubt-1 doubt-2 doubt-3 doubt-4 doubt-5 doubt-6 doubt-7 doubt-8")
	s.roots(candidates...)
	localtest.Carrier(s, s.api, "bystander", "crm")
	s.each("payments", s.cluster.Pause)
	root := s.cutInDoubt(candidates)

	s.run("root", "list", "--contains", root).ends(0, root+" +1 +unconfirmed")
	s.run("root", "list", "--contains", root, "--csv").ends(0, root+",1,unconfirmed,")
	if refusal := s.post("Authority/SignIndex", `{"roots":[{"root":"`+root+`","epoch":1}]}`); refusal != "UNAVAILABLE" {
		s.Fatalf("SignIndex got %q", refusal)
	}

	command := []string{"revoke", root, "bystander", "--reason", "leak", "--yes", "--out", "out", "--wait"}
	s.run(append(command, "2s")...).ends(3, "1 of 2 acknowledged", "cannot confirm yet")
	s.are("acknowledged", "bystander")
	again := s.run(append(command, "1h")...).await("1 of 2 acknowledged")
	s.each("payments", s.cluster.Resume)
	again.ends(0, "2 of 2 acknowledged")
}

func aLeakedToken(s *shift) {
	var tokens []string
	for i := range 3 {
		tokens = append(tokens, localtest.Carrier(s, s.api, fmt.Sprint("leaked-", i), "payments"))
	}
	keepsSecret := func(j *job, status int, patterns ...string) {
		s.Helper()
		j.ends(status, patterns...)
		if j.lacks(`rf(t1|k)_\w{8}`) == nil {
			s.Fatalf("it printed a secret:\n%s%s", &j.stdout, &j.stderr)
		}
	}
	revoke := func(args ...string) *job {
		return s.run(append([]string{"revoke", "--reason", "leak", "--yes"}, args...)...)
	}
	keepsSecret(revoke(tokens[0][:len(tokens[0])-3]), 1, "cut short")
	keepsSecret(revoke(s.cluster.File.OperatorKey), 1, "is an API key", "--issuer")
	keepsSecret(s.run("root", "show", tokens[0]), 1)
	s.are("live", "leaked-0")
	keepsSecret(revoke(tokens[0]), 0, `leaked-0 +1 +live`, "1 of 1 acknowledged")

	// A token means its own epoch, not the newest.
	s.run("root", "reauthorize", "leaked-0", "--after-epoch", "1").ends(0)
	s.write("list", "Bearer "+tokens[1]+"\n\""+tokens[2]+"\",\n"+tokens[0]+"\n# found in "+tokens[0]+"\n")
	keepsSecret(revoke("--from", "list"), 0, "3 of 3 acknowledged")
	s.are("acknowledged", "leaked-1", "leaked-2")
	s.are("live", "leaked-0")
}
