package host_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/host"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *cluster) glob(id topology.NodeID, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.dataDir(id), pattern))
	check(c.t, err)
	return paths
}

// startWith starts node 1 under a changed map, and stops it again.
func (c *cluster) startWith(change func(*apiv1.ClusterMap)) error {
	config, changed := c.config(1), proto.CloneOf(c.m.Proto)
	change(changed)
	var err error
	config.Map, err = topology.New(changed)
	check(c.t, err)
	h, err := host.Start(config)
	if err == nil {
		check(c.t, h.Close())
	}
	return err
}

func TestTheDataOfAnotherClusterIsRefused(t *testing.T) {
	c := newCluster(t)
	c.stop(1)
	for name, change := range map[string]func(*apiv1.ClusterMap){
		"another cluster": func(m *apiv1.ClusterMap) { m.ClusterId = "0123456789abcdef" },
		"its restore":     func(m *apiv1.ClusterMap) { m.Generation = 2 },
	} {
		if err := c.startWith(change); err == nil || !strings.Contains(err.Error(), "its own data directory") {
			t.Errorf("a node of %s: %v", name, err)
		}
	}
	check(t, c.startWith(func(*apiv1.ClusterMap) {}))
}

func TestDataThatNamesNoClusterIsTakenOnlyInAnUpgrade(t *testing.T) {
	c := newCluster(t)
	c.stop(1)
	for _, path := range append(c.glob(1, "cluster-*"), c.glob(1, "last-batch")...) {
		check(t, os.Remove(path))
	}
	err := c.startWith(func(*apiv1.ClusterMap) {})
	if err == nil || !strings.Contains(err.Error(), "names no cluster") {
		t.Errorf("in a cluster that has been upgraded: %v", err)
	}
	check(t, c.startWith(func(m *apiv1.ClusterMap) { m.ClusterVersion = uint32(topology.FourthVersion) }))
	check(t, c.startWith(func(*apiv1.ClusterMap) {}))
	if aside := c.glob(1, "stores-*"); len(aside) > 0 {
		t.Errorf("the upgrade has set %v aside", aside)
	}
}

const lastValue = "the last confirmed value"

// logDamage leaves no gap between intact batches.
var logDamage = map[string]func(segment []byte) []byte{
	"emptied": func([]byte) []byte { return nil },
	"zeroed":  func(segment []byte) []byte { return make([]byte, len(segment)) },
	"cut short": func(segment []byte) []byte {
		before, _, _ := bytes.Cut(segment, []byte(lastValue))
		return before
	},
}

// damageLogs stops the nodes once they all have lastValue, and starts them on damaged logs.
func (c *cluster) damageLogs(damage func([]byte) []byte, remove string, ids ...topology.NodeID) {
	c.await("an append", func() bool {
		_, err := c.call(1, replicatest.Append(lastValue))
		return err == nil
	})
	for _, id := range ids {
		c.await("the value in a log", func() bool {
			paths := c.glob(id, "log/*")
			segment, _ := os.ReadFile(paths[len(paths)-1])
			return bytes.Contains(segment, []byte(lastValue))
		})
	}
	for _, id := range ids {
		c.stop(id)
		for _, path := range c.glob(id, "log/*") {
			segment, err := os.ReadFile(path)
			check(c.t, err)
			check(c.t, os.WriteFile(path, damage(segment), 0o600))
		}
		if remove != "" {
			check(c.t, os.Remove(filepath.Join(c.dataDir(id), remove)))
		}
	}
	for _, id := range ids {
		c.start(id)
	}
}

func TestAGroupStopsIfEveryLogHasLostItsEnd(t *testing.T) {
	stops := func(damage func([]byte) []byte, remove string) func(*testing.T) {
		return func(t *testing.T) {
			c := newCluster(t)
			c.damageLogs(damage, remove, 1, 2, 3)
			for _, id := range c.m.Group(group).Members {
				var s replica.Status
				c.await("the stores", func() bool {
					s = c.hosts[id].Load().Status()[0]
					return s.Role != replica.RoleOpening
				})
				if !s.Incomplete || len(c.glob(id, "stores-without-log-*")) != 1 {
					t.Errorf("node %d goes on without a confirmed value: %+v", id, s)
				}
			}
		}
	}
	for name, damage := range logDamage {
		t.Run(name, stops(damage, ""))
	}
	t.Run("emptied before the upgrade", stops(logDamage["emptied"], "last-batch"))
}

func TestANodeWhoseLogHasLostItsEndCatchesUp(t *testing.T) {
	c := newCluster(t)
	c.damageLogs(logDamage["cut short"], "", 1)
	c.awaitReady()
	c.stop(1)
	c.start(1)
	c.awaitReady()
	if aside := c.glob(1, "stores-without-log-*"); len(aside) != 1 {
		t.Errorf("two starts have set aside %v", aside)
	}
	if values := c.read(1); !slices.Contains(values, lastValue) {
		t.Errorf("the list is %q", values)
	}
}
