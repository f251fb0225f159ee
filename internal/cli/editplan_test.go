package cli_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnOldCopyOfTheDirectory(t *testing.T) {
	onShift(t, local.Spec{Shards: 1, TLS: true}, aCopyThatLacksAService, aCopyFromBeforeARotation,
		aCopyWithARefusedKey, aCopyWithAnotherCA)
}

// oldCopy writes the cluster's plan, as age changes it, to the operator's directory, and returns its cluster.json.
func (s *shift) oldCopy(age func(*config.Plan)) string {
	from := filepath.Dir(s.cluster.Path)
	plan := must.Get(config.ReadPlan(from))
	age(plan)
	s.must(plan.Write(s.dir))
	s.must(config.WriteClusterFile(s.dir, plan.ClusterFile(s.dir)))
	return config.ClusterFilePath(s.dir)
}

func aCopyThatLacksAService(s *shift) {
	file := s.oldCopy(func(plan *config.Plan) {
		delete(plan.Secrets.Signing, "crm")
		plan.Nodes = slices.DeleteFunc(plan.Nodes, func(n *config.Placement) bool {
			return strings.HasPrefix(n.Name, "crm-")
		})
	})
	s.run("node", "add", "spare-0", "--like", "authority-0", "--port", "1000", "--cluster", file).ends(0)
	s.run("node", "remove", "spare-0", "--cluster", file).ends(0, "erase its data")
	s.run("rotate", "token", "add", "--cluster", file).ends(1, `"crm" runs with a key`)
	s.run("service", "add", "other", "--external", "--cluster", file).ends(1, `"crm" runs with a key`)
	s.run("archive", "set", "archive", "--dir", s.dir).ends(1, `"crm" runs with a key`)
}

func aCopyFromBeforeARotation(s *shift) {
	add := []string{"node", "add", "spare-1", "--like", "authority-0", "--port", "1010"}
	file := s.oldCopy(func(plan *config.Plan) { plan.Secrets.Revision-- })
	s.run(append(add, "--cluster", file)...).ends(1, "newer secrets")
	s.run(add...).ends(0)
	s.run("node", "remove", "spare-1", "--cluster", file).ends(0, "erase its data")
}

func aCopyWithARefusedKey(s *shift) {
	s.oldCopy(func(plan *config.Plan) { plan.Secrets.OperatorKey = access.NewKey() })
	s.run("archive", "set", "archive", "--dir", s.dir).ends(1, "refuses the API key")
}

func aCopyWithAnotherCA(s *shift) {
	s.oldCopy(func(plan *config.Plan) {
		for _, step := range []config.Step{config.StepAdd, config.StepUse, config.StepRetire} {
			must.Get(plan.RotateTLS(step))
		}
	})
	s.run("archive", "set", "archive", "--dir", s.dir).ends(1, "from a CA that")
}
