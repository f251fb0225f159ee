package host_test

import (
	"bytes"
	"errors"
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

// mapAt returns the cluster's map as it was at an earlier version.
func (c *cluster) mapAt(version topology.Version) *topology.Map {
	before := proto.CloneOf(c.m.Proto)
	before.ClusterVersion = uint32(version)
	m, err := topology.New(before)
	check(c.t, err)
	return m
}

func TestOlderDataIsRefusedUntilItIsAdopted(t *testing.T) {
	for name, test := range map[string]struct {
		lacks    []string
		version  topology.Version
		standing host.Standing
	}{
		"of 0.4.0":           {[]string{"cluster-*", "serves-*", "last-batch"}, topology.FourthVersion, host.Unnamed},
		"an old backup":      {[]string{"cluster-*", "serves-*", "last-batch"}, topology.FifthVersion, host.Unnamed},
		"of 0.5.0, in doubt": {[]string{"cluster-*", "serves-*"}, topology.FourthVersion, host.Unclaimed},
		"of 0.5.0, held":     {[]string{"serves-*"}, topology.FourthVersion, host.HeldBack},
		"of 0.5.0, risen":    {[]string{"serves-*"}, topology.FifthVersion, host.HeldBack},
		"of 0.6.0":           {[]string{"serves-*"}, topology.SixthVersion, host.HeldBack},
		"of 0.7.0":           {[]string{"serves-*"}, topology.SeventhVersion, host.Usable},
		"with a lost map":    {nil, topology.ThirdVersion, host.Usable},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.append(lastValue)
			c.stop(1)
			for _, pattern := range test.lacks {
				check(t, os.Remove(c.glob(1, pattern)[0]))
			}
			m, files := c.mapAt(test.version), c.glob(1, "*")
			start := func() error {
				return c.startWith(func(changed *apiv1.ClusterMap) { changed.ClusterVersion = uint32(test.version) })
			}
			if err := start(); test.standing == host.Usable {
				check(t, err)
			} else if !errors.Is(err, host.ErrNeedsAdoption) || !slices.Equal(files, c.glob(1, "*")) {
				t.Fatalf("the start ended with %v, and left %q", err, c.glob(1, "*"))
			}
			check(t, host.Adopt(c.dataDir(1), m, func(standing host.Standing) error {
				if standing != test.standing {
					t.Errorf("the standing is %d", standing)
				}
				return nil
			}))
			check(t, start())
			c.start(1)
			c.expectLastValue()
		})
	}
}

func TestTheDataOfARunningNodeIsNotAdopted(t *testing.T) {
	c := newCluster(t)
	if host.Adopt(c.dataDir(1), c.m, func(host.Standing) error { return nil }) == nil {
		t.Error("it was adopted")
	}
}

func (c *cluster) append(values ...string) {
	for _, value := range values {
		c.await("an append", func() bool {
			_, err := c.call(1, replicatest.Append(value))
			return err == nil
		})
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
	c.append(lastValue)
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

// expectStopped has each node write to its log, which must not hide the loss from the next start.
func (c *cluster) expectStopped() {
	for _, id := range c.m.Group(group).Members {
		var s replica.Status
		c.await("the stores", func() bool {
			s = c.hosts[id].Load().Status()[0]
			return s.Role != replica.RoleOpening
		})
		if !s.Incomplete || s.Role != replica.RoleWaiting {
			c.t.Errorf("node %d goes on without a confirmed value: %+v", id, s)
		}
		synced := make(chan struct{})
		c.hosts[id].Load().TryDisk(func() { close(synced) })
		<-synced
	}
}

func (c *cluster) restartAll(between func(topology.NodeID)) {
	for _, id := range c.m.Group(group).Members {
		c.stop(id)
		between(id)
	}
	for _, id := range c.m.Group(group).Members {
		c.start(id)
	}
}

func (c *cluster) expectLastValue() {
	c.awaitReady()
	if values := c.read(1); !slices.Contains(values, lastValue) {
		c.t.Errorf("the list is %q", values)
	}
	for _, id := range c.m.Group(group).Members {
		c.await("the end of the loss", func() bool { return len(c.glob(id, "lost-batch-*")) == 0 })
		if aside := c.glob(id, "stores-*"); len(aside) > 0 {
			c.t.Errorf("%v was set aside", aside)
		}
	}
}

func TestAGroupStopsIfEveryLogHasLostItsEnd(t *testing.T) {
	stops := func(damage func([]byte) []byte, remove string) func(*testing.T) {
		return func(t *testing.T) {
			c := newCluster(t)
			c.damageLogs(damage, remove, 1, 2, 3)
			c.expectStopped()
			c.restartAll(func(topology.NodeID) {})
			c.expectStopped()
		}
	}
	for name, damage := range logDamage {
		t.Run(name, stops(damage, ""))
	}
	t.Run("emptied before the upgrade", stops(logDamage["emptied"], "last-batch"))
}

func TestAGroupGoesOnIfItsLogsCanBeReadAgain(t *testing.T) {
	c := newCluster(t)
	var whole [][]byte
	c.damageLogs(func(segment []byte) []byte {
		whole = append(whole, segment)
		return nil
	}, "", 1, 2, 3)
	c.expectStopped()
	each := len(whole) / 3
	c.restartAll(func(id topology.NodeID) {
		for i, path := range c.glob(id, "log/*")[:each] {
			check(t, os.WriteFile(path, whole[int(id-1)*each+i], 0o600))
		}
	})
	c.expectLastValue()
}

func TestANodeWhoseLogHasLostItsEndCatchesUpOnItsStores(t *testing.T) {
	c := newCluster(t)
	c.damageLogs(logDamage["cut short"], "", 1)
	c.expectLastValue()
}
