package cli_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
)

func TestSwappedNodesAreToldFromARepeat(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1}, swapsAfterAMove)
}

// persist runs a command until it ends that way, since an election may refuse it. No wrong success is allowed.
func (s *shift) persist(status int, pattern string, args ...string) {
	s.Helper()
	localtest.Eventually(s, func() error {
		j := s.run(args...)
		_ = j.Wait()
		got, err := j.ProcessState.ExitCode(), j.lacks(pattern)
		if got != status {
			err = fmt.Errorf("%q exited %d, want %d:\n%s%s", args, got, status, &j.stdout, &j.stderr)
		}
		if err != nil && got == 0 {
			s.Fatal(err)
		}
		return err
	})
}

func (s *shift) freePorts(n int) string {
	s.Helper()
	ports, claim, err := local.ClaimPorts(n)
	s.must(err)
	s.Cleanup(func() { _ = claim.Close() })
	return strconv.Itoa(ports.First)
}

func (s *shift) settings(node string) string {
	return config.SettingsPath(filepath.Dir(s.cluster.Path), node)
}

func swapsAfterAMove(s *shift) {
	var members []string
	s.each("payments", func(node string) error { members = append(members, node); return nil })
	old, other := members[0], members[1]
	s.persist(0, "Added", "node", "add", "spare", "--like", old, "--port", s.freePorts(4))
	spare := s.run("serve", "--config", s.settings("spare"))
	s.Cleanup(func() { _ = spare.Wait() })
	s.persist(0, "payments.0", "node", "move", "payments.0", "--from", old, "--to", "spare")

	s.persist(0, "had already left", "node", "move", "payments.0", "--from", old, "--to", "spare")
	s.persist(1, "are swapped", "node", "move", "payments.0", "--from", old, "--to", other)
	s.persist(1, "has not replaced it", "node", "replace", old, other)
	s.persist(1, "has not replaced it", "node", "replace", old, "spare")

	// The old node is still of use, and a replacement that was interrupted can be finished.
	localtest.Eventually(s, func() error {
		request := &apiv1.ReplaceNodeRequest{From: "spare", To: old}
		_, err := s.api.Cluster(client.Options{}).ReplaceNode(s.Context(), request)
		return err
	})
	for range 2 {
		s.persist(0, "spare is removed", "node", "replace", "spare", old)
	}
}
