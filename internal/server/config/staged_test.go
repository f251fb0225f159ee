package config_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestARepeatedCommandCompletesANodeThatHasOnlyItsKeys(t *testing.T) {
	dir, plan := written(t, described(3))
	must.Do(t, config.WriteClusterFile(dir, plan.ClusterFile(dir)))
	node := must.Get(plan.AddLike(dir, "newcomer", plan.Nodes[0].Name, config.Site{}))
	grown := proto.CloneOf(plan.Map)
	node.Entry.Id = uint64(len(grown.Nodes) + 1)
	grown.Nodes = append(grown.Nodes, node.Entry)
	// The command ends once it has saved the plan, and the next one finds its keys staged.
	must.Do(t, plan.Stage(dir))
	must.Do(t, plan.Follow(dir, grown))
	must.Do(t, plan.ResumeStaged(dir, plan.Secrets.Fingerprints()))

	must.Do(t, plan.Follow(dir, grown, node))
	if _, err := config.Load(config.SettingsPath(dir, node.Name)); err != nil {
		t.Error(err)
	}
}

func TestNoKeyOutlivesTheWriteThatWasInterrupted(t *testing.T) {
	dir, plan := written(t, described(3))
	for _, name := range []string{
		"secrets/.secrets.json.123", "secrets/.staged-ab.json.123", "nodes/" + plan.Nodes[0].Name + "/.keys.json.123",
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	must.Do(t, config.DiscardStaged(dir))
	for _, pattern := range []string{"secrets/.*", "nodes/*/.*"} {
		if left := must.Get(fs.Glob(os.DirFS(dir), pattern)); len(left) > 0 {
			t.Errorf("keys that a retire would not destroy are left in %v", left)
		}
	}
}
