package field

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
)

// damage is something that happens to a data directory while its node is down.
type damage struct {
	name string
	// files are patterns under the directory, and each must match.
	files []string
	do    func(path string) error
}

// harm kills a node and damages its disk.
func (s *site) harm(victim string, d damage) {
	s.Helper()
	s.Must(s.Cluster.Kill(victim))
	for _, pattern := range d.files {
		paths, err := filepath.Glob(filepath.Join(s.node(victim).DataDir, pattern))
		s.check(err == nil && len(paths) > 0, "no file matches %s: %v", pattern, err)
		s.Each(d.do, paths...)
	}
}

func TestAnEmptyOrOldDiskHeals(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	s.heals(
		damage{"empty", []string{"*"}, os.RemoveAll},
		damage{"rolled-back", []string{"."}, s.backUp(s.repairVictim())},
	)
}

func TestADamagedLogHeals(t *testing.T) {
	log := []string{"log/*.wal"}
	start(t, local.Spec{Colocate: true}).heals(
		damage{"flipped", log, flipBytes}, damage{"truncated", log, truncate}, damage{"deleted", log, os.Remove},
	)
}

func TestADamagedStoreHeals(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	// A node saves its copy of the map and the keys when they first change.
	_, err := s.Client.Cluster(client.Options{}).CreateKey(s.Ctx, &apiv1.CreateKeyRequest{
		Name: "auditor", Roles: []string{"auditor"},
	})
	s.Must(err)
	tables, manifests := []string{"stores/*/*.sst"}, []string{"stores/*/MANIFEST-*"}
	s.heals(
		damage{"flipped-tables", tables, flipBytes}, damage{"truncated-tables", tables, truncate},
		damage{"deleted-tables", tables, os.Remove},
		damage{"truncated-manifests", manifests, truncate}, damage{"deleted-manifests", manifests, os.Remove},
		damage{"flipped-everywhere", []string{"stores/*/*", "log/*", "control.state"}, flipBytes},
	)
}

// repairVictim is the node that leads tickets once it is well, so that its own copy answers then.
func (s *site) repairVictim() string {
	s.awaitRecovery()
	return s.leader("tickets.0", s.Nodes("tickets"))
}

// heals does each damage to the same node in turn, under traffic.
func (s *site) heals(damages ...damage) {
	victim, traffic := s.repairVictim(), s.Traffic(len(damages), rest)
	for _, d := range damages {
		s.Log("damage:", d.name)
		s.forgetAndRejoin(victim, d, traffic)
	}
	traffic.Finish()
}

// forgetAndRejoin has only the victim and one holder learn of an effect and a revoke. The victim's disk is
// damaged, and it restarts where it reaches only the third node. If it voted, those two would forget both.
func (s *site) forgetAndRejoin(victim string, d damage, traffic *fleet.Traffic) {
	others := without(s.Nodes("tickets"), victim)
	holder, ignorant := others[0], others[1]
	carrier := s.Root(d.name, 1, "tickets")[0]
	old, late := fleet.Effect(carrier, "old"), fleet.Effect(carrier, "late")
	s.cutOff(ignorant)
	receipt := s.Commit("tickets", old).Receipt
	s.Acknowledge(d.name)
	envelope := s.Envelope(d.name)

	s.harm(victim, d)
	s.cutOff(holder)
	// A disk that is wholly empty or old must wait even if its machine has stayed up. Other damage may spare all
	// that the victim has promised, and it would then be right to rejoin.
	if d.name == "empty" || d.name == "rolled-back" {
		s.Must(s.Cluster.Restart(victim))
	} else {
		s.Must(s.Cluster.Reboot(victim))
	}
	s.Until(victim+" has started", func() bool {
		s.Must(s.Cluster.Crashes())
		return s.readiness(victim) != 0
	})
	s.awaitProblem(ignorant, fmt.Sprintf("tickets.0 on %s waits to hear from %s", victim, holder))
	// Each of these waits through several elections for a leader.
	for _, answer := range []func() (*apiv1.CommitResponse, error){
		s.Send(victim, "tickets", old), s.Send(victim, "tickets", late), s.Send(ignorant, "tickets", late),
	} {
		reply, err := answer()
		s.check(fleet.Passing(err), "without the only good copy, the answer was %v, %v", reply, err)
	}
	led := func(g *apiv1.GroupHealth) bool { return g.Leader != "" }
	s.check(!slices.ContainsFunc(s.health(ignorant).GetGroups(), led),
		"a leader was elected with the vote of %s", victim)
	s.check(s.readiness(victim) == http.StatusServiceUnavailable, "%s says that it is ready", victim)

	s.heal()
	traffic.Revoke(1)
	s.awaitRecovery()
	traffic.Progress()
	s.ReplayedEverywhere("tickets", old, receipt)
	s.RefusedEverywhere("tickets", late)
	s.Certified(d.name, carrier, certificate.AcceptedBeforeCut, 1)
	s.check(s.Envelope(d.name) == envelope, "the certificate changed")
}

// readiness returns the status of GET /readyz, or 0 if there is no answer.
func (s *site) readiness(node string) int {
	reply, err := http.Get(s.node(node).URL + "/readyz")
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

// backUp copies a node's disk, and returns the function that restores the copy.
func (s *site) backUp(node string) (restore func(dir string) error) {
	backup := s.TempDir()
	s.Must(s.Cluster.Kill(node))
	s.Must(os.CopyFS(backup, os.DirFS(s.node(node).DataDir)))
	s.Must(s.Cluster.Restart(node))
	return func(dir string) error { return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))) }
}

// rewrite changes a file. The zeros with which a log grows ahead of its writes do not count as used.
func rewrite(path string, change func(content []byte, used int) []byte) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, change(content, len(bytes.TrimRight(content, "\x00"))), 0o600)
}

// flipBytes inverts the first byte that is not padding in each quarter of a file.
func flipBytes(path string) error {
	return rewrite(path, func(content []byte, used int) []byte {
		for quarter := range min(4, used) {
			rest := bytes.TrimLeft(content[quarter*used/4:], "\x00")
			if len(rest) > 0 {
				rest[0] ^= 0xff
			}
		}
		return content
	})
}

func truncate(path string) error {
	return rewrite(path, func(content []byte, used int) []byte { return content[:used/2] })
}
