package control

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// soloGroup runs the real machine as a group of one, on a synctest clock. It is both its Leader and its Caller.
type soloGroup struct {
	replica.Leader
	first   *topology.Map
	started time.Time

	mu      sync.Mutex
	machine replica.Machine
	role    replica.Role
	pending []func()
	timer   *time.Timer
	// delay is added to each answer, and cutOff loses each request.
	delay  time.Duration
	cutOff bool
	// suspect marks each state that is an answer.
	suspect bool
}

func newSoloGroup(t *testing.T, state store.Reader) *soloGroup {
	first, err := topology.New(testState().Map)
	if err != nil {
		t.Fatal(err)
	}
	g := &soloGroup{first: first, started: time.Now(), machine: Open(testState())(nil, state)}
	g.role = g.machine.Lead(g)
	g.timer = time.AfterFunc(time.Hour, func() { g.run(func() {}) })
	return g
}

func (g *soloGroup) run(event func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.pending = append(g.pending, event); len(g.pending) > 0; g.timer.Reset(g.role.Step() - g.Now()) {
		next := g.pending[0]
		g.pending = g.pending[1:]
		next()
	}
}

func (g *soloGroup) Now() replica.Instant                      { return time.Since(g.started) }
func (g *soloGroup) Version() topology.Version                 { return topology.HighestVersion }
func (g *soloGroup) WallTime() time.Time                       { return time.Now() }
func (g *soloGroup) Suspect() bool                             { return g.suspect }
func (g *soloGroup) Map() *topology.Map                        { return g.first }
func (g *soloGroup) LeaderOf(topology.GroupID) topology.NodeID { return 1 }
func (g *soloGroup) Read(ready func())                         { g.pending = append(g.pending, ready) }

func (g *soloGroup) Propose(data []byte, applied func(any)) {
	g.Read(func() { applied(g.machine.Apply(replica.Entry{Version: g.Version(), Data: data})) })
}

func (g *soloGroup) Call(_ topology.GroupID, request proto.Message, options replica.CallOptions, done replica.Reply) {
	g.run(func() {
		if g.cutOff {
			time.AfterFunc(options.Timeout, func() { done(nil, reason.Unavailable) })
			return
		}
		g.role.Request(request, func(m proto.Message, err error) {
			if state, ok := m.(*pb.ControlState); ok && g.suspect {
				state = proto.CloneOf(state)
				state.Suspect, m = true, state
			}
			time.AfterFunc(g.delay, func() { done(m, err) })
		})
	})
}

func ask[R proto.Message](t *testing.T, g *soloGroup, request replica.Request[R]) R {
	t.Helper()
	reply, err := Ask(t.Context(), g, topology.Control, request, replica.CallOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return reply
}

func emptyDB(t *testing.T) store.DB {
	db, err := store.NewMemory().Open("control")
	if err != nil {
		t.Fatal(err)
	}
	return db
}

func newCache(t *testing.T, dir string) *Cache {
	t.Helper()
	c, err := NewCache(testState(), dir, topology.HighestVersion)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// follow returns the maps that the cache announces.
func follow(t *testing.T, c *Cache, g *soloGroup) <-chan *topology.Map {
	maps := make(chan *topology.Map, 16)
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { c.Follow(ctx, g, func(m *topology.Map) { maps <- m }) })
	t.Cleanup(func() { cancel(); following.Wait() })
	return maps
}

func expect(t *testing.T, when string, c *Cache, secret string, want error) {
	t.Helper()
	if _, err := c.Authorize(secret, access.Auditor); !errors.Is(err, want) {
		t.Fatalf("%s: got %v, want %v", when, err, want)
	}
}

func TestAChangeOfKeysArrivesWithoutWaitingForAPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, c, secret := newSoloGroup(t, emptyDB(t)), newCache(t, t.TempDir()), access.NewKey()
		follow(t, c, g)
		expect(t, "before", c, secret, reason.Unauthenticated)
		ask(t, g, createKey("k", secret, "auditor"))
		time.Sleep(time.Millisecond)
		expect(t, "created", c, secret, nil)
		ask(t, g, revokeKey("k"))
		time.Sleep(time.Millisecond)
		expect(t, "revoked", c, secret, reason.Unauthenticated)
	})
}

func TestAnOldDiskNeverRevivesAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, wiped := newSoloGroup(t, emptyDB(t)), newCache(t, t.TempDir())
		ask(t, g, createKey("second", access.NewKey(), "operator"))
		ask(t, g, revokeKey("operator"))
		g.run(func() { g.cutOff = true })
		follow(t, wiped, g)
		expect(t, "cut off", wiped, operatorKey, reason.StaleView)
		g.run(func() { g.cutOff = false })
		time.Sleep(2 * pollSlack)
		expect(t, "healed", wiped, operatorKey, reason.Unauthenticated)
	})
}

func TestASuspectGroupNeitherAcceptsAKeyNorDeniesOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, c := newSoloGroup(t, emptyDB(t)), newCache(t, t.TempDir())
		auditor, revoker := access.NewKey(), access.NewKey()
		ask(t, g, createKey("auditor", auditor, "auditor"))
		ask(t, g, createKey("revoker", revoker, "revoker"))
		g.run(func() { g.suspect = true })
		follow(t, c, g)
		expect(t, "an auditor", c, auditor, reason.Unavailable)
		began := time.Now()
		expect(t, "an operator", c, operatorKey, reason.Unavailable)
		expect(t, "a key that is newer than the disks", c, access.NewKey(), reason.Unavailable)
		if _, err := c.Authorize(revoker, access.Revoker); !errors.Is(err, reason.Unavailable) || c.State().Suspect {
			t.Errorf("a revoker got %v, and the state is %v", err, c.State())
		}
		if _, err := c.AuthorizeLastKnown(operatorKey, access.Operator); err != nil || !c.KeysInDoubt() {
			t.Errorf("a vouch got %v, and the keys are in doubt: %t", err, c.KeysInDoubt())
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the later calls waited for %v", waited)
		}
		g.run(func() { g.suspect = false })
		time.Sleep(2 * suspectWait)
		expect(t, "once it is cleared", c, auditor, nil)
	})
}

func TestOnlyAGroupThatFellSilentWhileItWaitedLeavesKeysInDoubt(t *testing.T) {
	for _, waited := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g, c := newSoloGroup(t, emptyDB(t)), newCache(t, t.TempDir())
			g.run(func() { g.suspect = waited })
			follow(t, c, g)
			time.Sleep(time.Second)
			g.run(func() { g.cutOff = true })
			time.Sleep(2 * KeyLease)
			if actor, _ := c.AuthorizeInDoubt(operatorKey, access.Operator); actor != "" || c.KeysInDoubt() != waited {
				t.Errorf("waited: %t; keys in doubt: %t; accepted without a lease: %q", waited, c.KeysInDoubt(), actor)
			}
			g.run(func() { g.suspect, g.cutOff = false, false })
			if time.Sleep(KeyLease); c.KeysInDoubt() {
				t.Error("the doubt outlasts the group's return")
			}
		})
	}
}

func TestACallWaitsForAGroupThatIsSoonCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, c := newSoloGroup(t, emptyDB(t)), newCache(t, t.TempDir())
		g.run(func() { g.suspect = true })
		follow(t, c, g)
		time.AfterFunc(clearingWait/2, func() { g.run(func() { g.suspect = false }) })
		expect(t, "an operator", c, operatorKey, nil)
	})
}

func TestTheLeaseOutlastsAFailoverAndThenEnds(t *testing.T) {
	for offset := time.Duration(0); offset < 2*pollWait; offset += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			g, c := newSoloGroup(t, emptyDB(t)), newCache(t, t.TempDir())
			follow(t, c, g)
			time.Sleep(time.Minute + offset)
			g.run(func() { g.cutOff = true })
			const failover = KeyLease - 2*pollWait - time.Millisecond
			time.Sleep(failover)
			expect(t, "during a failover", c, operatorKey, nil)
			time.Sleep(KeyLease - failover)
			refusing := time.Now()
			expect(t, "after the lease", c, operatorKey, reason.StaleView)
			if waited := time.Since(refusing); waited > 0 {
				t.Errorf("the refusal waited for %s", waited)
			}
		})
	}
}

func TestALateAnswerGivesNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, c := newSoloGroup(t, emptyDB(t)), newCache(t, t.TempDir())
		g.run(func() { g.delay = KeyLease })
		follow(t, c, g)
		time.Sleep(KeyLease + time.Millisecond)
		expect(t, "after a pause", c, operatorKey, reason.StaleView)
	})
}

func TestAMapIsSavedBeforeItIsAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		g := newSoloGroup(t, emptyDB(t))
		maps := follow(t, newCache(t, dir), g)
		older := ask(t, g, createKey("k", access.NewKey(), "auditor"))
		ask(t, g, move("control", "n1", "n4"))
		announced := <-maps

		restarted := newCache(t, dir)
		if err := restarted.Adopt(older); err != nil || !proto.Equal(restarted.Map().Proto, announced.Proto) ||
			announced.Proto.Version != 2 {
			t.Fatalf("after a restart and older news the map is %v, and the error %v", restarted.Map().Proto, err)
		}
		foreign := testState()
		foreign.Map.ClusterId = "ffffffffffffffff"
		if _, err := NewCache(foreign, dir, topology.HighestVersion); err == nil {
			t.Error("another cluster's directory was accepted")
		}
		if err := os.Truncate(filepath.Join(dir, "control.state"), 100); err != nil {
			t.Fatal(err)
		}
		if got := newCache(t, dir).State().Version; got != 1 {
			t.Errorf("a corrupt file gave version %d", got)
		}
	})
}

func TestACheckpointKeepsTheStateAndEachEventOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := emptyDB(t)
		g := newSoloGroup(t, db)
		_, vouch, _ := Decide(testState(), remove("n4"), time.Now())
		record := &pb.RecordEvent{Id: "once", Event: vouch}
		want := ask(t, g, move("control", "n1", "n4"))
		ask(t, g, record)
		if err := db.Commit(g.machine.Checkpoint().Write); err != nil {
			t.Fatal(err)
		}

		g = newSoloGroup(t, db)
		ask(t, g, record)
		ask(t, g, move("control", "n1", "n4"))
		if got := ask(t, g, &pb.WatchControl{}); !proto.Equal(got, want) {
			t.Errorf("the state is %v, want %v", got, want)
		}
		if events := ask(t, g, &pb.ListAudit{}).Events; len(events) != 2 {
			t.Errorf("the log has %v, want two events", events)
		}
	})
}

func BenchmarkAuthorize(b *testing.B) {
	c, err := NewCache(testState(), b.TempDir(), topology.HighestVersion)
	if err != nil {
		b.Fatal(err)
	}
	c.lease.Store(&lease{asked: time.Now().Add(time.Hour)})
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Authorize(operatorKey, access.Service("mail")); err != nil {
			b.Fatal(err)
		}
	}
}
