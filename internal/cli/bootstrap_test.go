package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestDevNamesTheStepThatANewServiceLacks(t *testing.T) {
	t.Parallel()
	spec := local.Spec{Dir: t.TempDir(), Binary: localtest.Binary(t), Colocate: true, Shards: 1}
	spec.Services = []local.Service{local.StandIn("payments")}
	s := &shift{T: t, cluster: localtest.Start(t, spec), binary: spec.Binary, dir: t.TempDir()}
	s.persist(0, "Added", "service", "add", "crm", "--external", "--port", s.freePorts(12))
	s.must(s.cluster.Stop())

	elsewhere := t.TempDir()
	cluster, err := local.Start(t.Context(), spec)
	if err == nil {
		t.Fatal("it started", cluster.Stop())
	}
	for _, node := range []string{"crm-0", "crm-1", "crm-2"} {
		if !strings.Contains(err.Error(), "rootfence bootstrap --config "+s.settings(node)) {
			t.Fatal(err)
		}
		// Only its node.json says where its data is.
		var settings map[string]json.RawMessage
		s.must(json.Unmarshal(must.Get(os.ReadFile(s.settings(node))), &settings))
		settings["dataDir"] = must.Get(json.Marshal(filepath.Join(elsewhere, node)))
		s.must(os.WriteFile(s.settings(node), must.Get(json.Marshal(settings)), 0o600))
		s.run("bootstrap", "--config", s.settings(node)).ends(0)
	}
	localtest.Start(t, spec)
}

func TestBootstrapNamesTheNextStepForANodeThatHasRun(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1}, aServiceThatBeganEmpty)
}

func aServiceThatBeganEmpty(s *shift) {
	dirs := map[string]string{}
	for _, node := range s.cluster.File.Nodes {
		dirs[node.Name] = node.DataDir
	}
	bootstrap := func(status int, pattern string) {
		s.each("crm", func(node string) error {
			s.run("bootstrap", "--config", s.settings(node)).ends(status, pattern)
			return nil
		})
	}
	moveAside := func(node string) error { return os.Rename(dirs[node], filepath.Join(s.TempDir(), "aside")) }
	s.each("crm", s.cluster.Kill)
	bootstrap(1, "only once; just start the node")

	s.each("crm", moveAside)
	s.each("crm", s.cluster.Restart)
	s.each("crm", func(node string) error {
		localtest.Eventually(s, func() error {
			if made, _ := filepath.Glob(filepath.Join(dirs[node], "stores", "group-*")); len(made) == 0 {
				return os.ErrNotExist
			}
			return nil
		})
		return s.cluster.Kill(node)
	})
	for range 2 {
		bootstrap(1, "ever served, do not bootstrap.*Only if it has never served.*aside")
	}
	s.each("crm", moveAside)
	bootstrap(0, "starts with crm.0")
	s.each("crm", s.cluster.Restart)
	s.must(s.cluster.WaitReady(s.Context()))
}
