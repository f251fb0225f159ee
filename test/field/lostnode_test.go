package field

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
)

// must runs a command that has to succeed, and returns what it printed.
func (s *site) must(args ...string) string {
	s.Helper()
	status, output := s.rootfence(args...)
	s.check(status == 0, "%q exited %d:\n%s", args, status, output)
	return output
}

// addSpare adds and starts a node like the first, and then gives every node a zone of its own.
func (s *site) addSpare(name string) {
	s.Helper()
	first := s.Cluster.File.Nodes[0]
	s.must("node", "add", name, "--like", first.Name)
	log, err := os.Create(s.Cluster.LogPath(name))
	s.Must(err)
	defer log.Close()
	spare := exec.Command(first.Argv[0], "serve", "--config", config.SettingsPath(filepath.Dir(s.Cluster.Path), name))
	spare.Stdout, spare.Stderr = log, log
	s.Must(spare.Start())
	s.Cleanup(func() {
		_ = spare.Process.Kill()
		_ = spare.Wait()
	})
	s.nameZonesAfterNodes()
}

func (s *site) nameZonesAfterNodes() {
	s.Helper()
	cluster := s.Client.Cluster(client.Options{})
	health, err := cluster.GetHealth(s.Ctx, &apiv1.GetHealthRequest{})
	s.Must(err)
	for _, n := range health.Nodes {
		n.Node.Zone = n.Node.Name
		s.Until(n.Node.Name+" has a zone", func() bool {
			_, err := cluster.SetAddress(s.Ctx, &apiv1.SetAddressRequest{Node: n.Node})
			return err == nil
		})
	}
}

// awaitMembers waits until every group is on those nodes, which are sorted, and all its replicas are ready.
func (s *site) awaitMembers(nodes ...string) {
	s.Helper()
	s.Until("every group is on "+strings.Join(nodes, ", "), func() bool {
		groups := s.health(nodes[0]).GetGroups()
		return groups != nil && !slices.ContainsFunc(groups, func(g *apiv1.GroupHealth) bool {
			isBehind := func(r *apiv1.ReplicaStatus) bool { return !r.Ready || !slices.Equal(r.Voters, nodes) }
			return !slices.Equal(g.Members, nodes) || len(g.Replicas) < 3 || slices.ContainsFunc(g.Replicas, isBehind)
		})
	})
}

// awaitShare returns a group of a node that had none.
func (s *site) awaitShare(node string) (shared *apiv1.GroupHealth) {
	s.Helper()
	s.Until(node+" has a share", func() bool {
		return slices.ContainsFunc(s.health("authority-0").GetGroups(), func(g *apiv1.GroupHealth) bool {
			shared = g
			return slices.Contains(g.Members, node)
		})
	})
	return shared
}

// awaitStandbys waits until repair could replace a member of each group.
func (s *site) awaitStandbys() {
	s.Helper()
	s.Until("each group has a standby", func() bool {
		groups := s.health("authority-0").GetGroups()
		hasNone := func(g *apiv1.GroupHealth) bool { return g.Standbys == nil }
		return groups != nil && !slices.ContainsFunc(groups, hasNone)
	})
}

// The first node is only cut off, and so is there again to replace the second, which loses its disk.
func TestSilentNodesAreReplacedWithNoCommand(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	s.addSpare("spare")
	traffic := s.Traffic(4, rest)
	s.awaitStandbys()
	s.cutOff("authority-2")
	s.must("node", "repair", "on", "--after", "1s")
	s.awaitMembers("authority-0", "authority-1", "spare")
	traffic.Revoke(1)
	traffic.Progress()

	s.heal()
	s.awaitShare("authority-2")
	s.harm("authority-1", damage{"empty", []string{"*"}, os.RemoveAll})
	traffic.Revoke(1)
	s.awaitMembers("authority-0", "authority-2", "spare")
	traffic.Progress()

	s.Until("status says what is left to do", func() bool {
		_, output := s.rootfence("status")
		return strings.Contains(output, "node authority-1 does not answer") &&
			strings.Contains(output, "`rootfence node remove authority-1`")
	})
	s.Until("the audit log has the repair", func() bool {
		_, events := s.rootfence("audit", "--action", "repair-replica")
		return strings.Contains(events, "authority-2 to ")
	})
	s.Must(s.Cluster.Restart("authority-1"))
	traffic.Finish()

	// A node that has its share can still replace one with which it has groups in common.
	shared := s.awaitShare("authority-1")
	s.must("node", "repair", "off")
	s.Until("the node is replaced", func() bool {
		status, output := s.rootfence("node", "replace", without(shared.Members, "authority-1")[0], "authority-1")
		s.Log(output)
		return status == 0
	})
}
