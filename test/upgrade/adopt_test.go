package upgrade_test

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

const victim = "authority-0"

func (s *site) digests(node string) map[string][sha256.Size]byte {
	all := map[string][sha256.Size]byte{}
	must.Do(s.t, filepath.WalkDir(s.dataDir(node), func(path string, entry fs.DirEntry, err error) error {
		if all[path] = [sha256.Size]byte{}; err == nil && !entry.IsDir() {
			all[path] = sha256.Sum256(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return all
}

// expectRefusal runs a command for a node. It must fail with that text, and leave the data directory as it was.
func (s *site) expectRefusal(node, text string, command ...string) {
	s.t.Helper()
	before := s.digests(node)
	output, err := s.Run(append(command, "--config", s.SettingsPath(node))...)
	if err == nil || !strings.Contains(output, text) {
		s.t.Fatalf("%v for %s ended with %v, and does not say %q: %s", command, node, err, text, output)
	}
	if !maps.Equal(before, s.digests(node)) {
		s.t.Fatalf("%v has changed the data of %s", command, node)
	}
}

// adoptIfOlder prepares the data of release 0.5.0 or a later one, of which adopt asks nothing.
func (s *site) adoptIfOlder() {
	for _, node := range s.Names() {
		must.Get(s.Run("adopt", "--config", s.SettingsPath(node)))
	}
}

func (s *site) mount(node, dir string) {
	must.Do(s.t, os.RemoveAll(s.dataDir(node)))
	must.Do(s.t, os.Rename(dir, s.dataDir(node)))
}

func TestAnotherClustersDataIsNotAdopted(t *testing.T) {
	t.Parallel()
	const text = "it is from cluster"
	for _, foreign := range []string{"6d30ab2", "d3020d9e"} {
		s := unpackSite(t, "d385cbd3-stopped")
		s.mount(victim, unpackSite(t, foreign+"-killed").dataDir(victim))
		s.expectRefusal(victim, text, "serve")
		s.expectRefusal(victim, text, "adopt", "--own-data")
	}
}

func TestAClusterThatNeverHadUnnamedDataAdoptsNone(t *testing.T) {
	t.Parallel()
	s := unpackSite(t, "d3020d9e-stopped")
	s.mount(victim, unpackSite(t, "d385cbd3-killed").dataDir(victim))
	must.Do(t, os.Remove(filepath.Join(s.dataDir(victim), "control.state")))
	s.expectRefusal(victim, "rootfence adopt", "serve")
	s.expectRefusal(victim, "an old backup or another cluster's", "adopt", "--own-data")
}

func TestDataThatNamesNoClusterNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	s := unpackSite(t, "d385cbd3-killed")
	in := func(node, file string) string { return filepath.Join(s.dataDir(node), file) }
	must.Do(t, os.Remove(in("authority-0", "control.state")))
	must.Do(t, os.Truncate(in("authority-1", "control.state"), 100))
	// Release 0.5.0 leaves this file, and its own cluster's control.state, also on a disk that it finds foreign.
	must.Do(t, os.WriteFile(in("authority-2", "last-batch"), nil, 0o600))
	for _, node := range s.Names() {
		command := []string{"adopt"}
		if strings.HasPrefix(node, "authority") {
			s.expectRefusal(node, "add --own-data", command...)
			command = append(command, "--own-data")
		}
		must.Get(s.Run(append(command, "--config", s.SettingsPath(node))...))
	}
	must.Do(t, s.Start())
	s.repeatExchanges()
}
