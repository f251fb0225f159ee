package host_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/host"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const group = replicatest.Group

// cluster is three hosts in this process, on real disks.
type cluster struct {
	t     testing.TB
	dir   string
	m     *topology.Map
	hosts [4]atomic.Pointer[host.Host]
}

type link struct {
	c    *cluster
	from topology.NodeID
}

func (link) Flush() {}

func (l link) Queue(to topology.NodeID, _ replica.Lane, frame []byte) {
	if h := l.c.hosts[to].Load(); h != nil {
		h.Receive(l.from, frame)
	}
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), m: replicatest.Map(1, 3, 1, 2, 3)}
	for _, id := range c.m.Group(group).Members {
		if err := host.Bootstrap(c.dataDir(id), id, c.m, []topology.GroupID{group}); err != nil {
			t.Fatal(err)
		}
		c.start(id)
		t.Cleanup(func() { c.stop(id) })
	}
	c.awaitReady()
	return c
}

func (c *cluster) dataDir(id topology.NodeID) string { return filepath.Join(c.dir, fmt.Sprint(id)) }

func (c *cluster) config(id topology.NodeID) host.Config {
	return host.Config{
		Self: id, DataDir: c.dataDir(id), Map: c.m, Network: link{c, id}, Open: replicatest.Open,
		Peers: replica.TrustAll{},
		Log:   slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", id),
	}
}

func (c *cluster) start(id topology.NodeID) {
	h, err := host.Start(c.config(id))
	if err != nil {
		c.t.Fatal(err)
	}
	c.hosts[id].Store(h)
}

func (c *cluster) stop(id topology.NodeID) {
	if err := c.hosts[id].Load().Close(); err != nil {
		c.t.Error(err)
	}
}

func (c *cluster) await(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("still waiting for %s", what)
		}
	}
}

func (c *cluster) awaitReady() {
	for _, id := range c.m.Group(group).Members {
		c.await(fmt.Sprint("node ", id), func() bool { return c.hosts[id].Load().Status()[0].Ready })
	}
}

func (c *cluster) call(via topology.NodeID, request proto.Message) (reply proto.Message, err error) {
	done := make(chan struct{})
	c.hosts[via].Load().Call(group, request, replica.CallOptions{Timeout: time.Second}, func(m proto.Message, e error) {
		reply, err = m, e
		close(done)
	})
	<-done
	return reply, err
}

func (c *cluster) read(via topology.NodeID) (values []string) {
	c.await("a read", func() bool {
		reply, err := c.call(via, replicatest.Read())
		values = replicatest.Values(reply)
		return err == nil
	})
	return values
}

// load appends distinct values through every node until the returned function is called,
// which gives each one's outcome.
func (c *cluster) load(confirmed *atomic.Int64) (finish func() map[string]error) {
	var mu sync.Mutex
	var writers sync.WaitGroup
	var stop atomic.Bool
	outcomes := map[string]error{}
	for writer := range 6 {
		writers.Go(func() {
			for i := 0; !stop.Load(); i++ {
				value := fmt.Sprint(writer, "-", i)
				_, err := c.call(topology.NodeID(1+(writer+i)%3), replicatest.Append(value))
				if err == nil {
					confirmed.Add(1)
				}
				mu.Lock()
				outcomes[value] = err
				mu.Unlock()
			}
		})
	}
	finish = func() map[string]error {
		stop.Store(true)
		writers.Wait()
		return outcomes
	}
	c.t.Cleanup(func() { finish() })
	return finish
}

func TestWritesSurviveRestartsAndALostDisk(t *testing.T) {
	c := newCluster(t)
	var confirmed atomic.Int64
	finish := c.load(&confirmed)
	progress := func() {
		goal := confirmed.Load() + 100
		c.await("more writes", func() bool { return confirmed.Load() >= goal })
	}
	for _, id := range []topology.NodeID{1, 2, 3} {
		progress()
		c.stop(id)
		progress()
		if id == 2 {
			if err := os.RemoveAll(c.dataDir(id)); err != nil {
				t.Fatal(err)
			}
		}
		c.start(id)
		c.awaitReady()
	}
	outcomes := finish()
	for _, id := range []topology.NodeID{1, 2, 3} {
		c.stop(id)
	}
	for _, id := range []topology.NodeID{1, 2, 3} {
		c.start(id)
	}
	if err := replicatest.Check(outcomes, c.read(2)); err != nil {
		t.Fatal(err)
	}
	c.await("the preferred leader", func() bool { return c.hosts[3].Load().LeaderOf(group) == 1 })
}

func TestADataDirectoryHasOneUser(t *testing.T) {
	c := newCluster(t)
	if _, err := host.Start(c.config(1)); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second start: %v", err)
	}
	c.stop(1)
	if err := host.Bootstrap(c.dataDir(1), 1, c.m, []topology.GroupID{group}); err == nil ||
		!strings.Contains(err.Error(), "already exists") {
		t.Errorf("a second bootstrap: %v", err)
	}
	if err := os.RemoveAll(filepath.Join(c.dataDir(1), "log")); err != nil {
		t.Fatal(err)
	}
	if err := host.Bootstrap(c.dataDir(1), 1, c.m, []topology.GroupID{group}); err == nil ||
		!strings.Contains(err.Error(), "lost its log") {
		t.Errorf("a bootstrap after the log was lost: %v", err)
	}
	if _, err := c.call(1, replicatest.Read()); !errors.Is(err, reason.Unavailable) {
		t.Errorf("a call after Close: %v", err)
	}
}

// BenchmarkAppend commits 4 KiB entries on three replicas, a given number at a time.
func BenchmarkAppend(b *testing.B) {
	for _, inFlight := range []int{1, 64} {
		b.Run(fmt.Sprint(inFlight), func(b *testing.B) {
			c := newCluster(b)
			request, room := replicatest.Append(strings.Repeat("x", 4096)), make(chan struct{}, inFlight)
			b.ReportAllocs()
			for b.Loop() {
				room <- struct{}{}
				c.hosts[1].Load().Call(group, request, replica.CallOptions{}, func(_ proto.Message, err error) {
					if err != nil {
						b.Error(err)
					}
					<-room
				})
			}
			for range inFlight {
				room <- struct{}{}
			}
		})
	}
}
