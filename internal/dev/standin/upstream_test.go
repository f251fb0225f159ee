package standin_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/standin"
)

type upstream struct {
	testing.TB
	guard.Upstream
	control *standin.Control
	stop    func()
	address string
}

func startUpstream(t testing.TB, dir string) *upstream {
	t.Helper()
	listener, err := standin.ListenUpstream("127.0.0.1:0", false)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- standin.ServeUpstream(ctx, listener, dir) }()
	address := listener.Addr().String()
	u := &upstream{TB: t, Upstream: standin.Upstream(address), address: address}
	u.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
		u.Upstream.(io.Closer).Close()
	})
	t.Cleanup(u.stop)
	if u.control, err = standin.DialUpstream(listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { u.control.Close() })
	return u
}

func TestTheResolverClaimsNoOtherProgramsAttempt(t *testing.T) {
	resolver := startUpstream(t, t.TempDir()).Upstream.(guard.Selective)
	for scope, want := range map[string]bool{standin.VoidScope: true, "": false, "outbox": false} {
		if got := resolver.Resolves(scope); got != want {
			t.Errorf("Resolves(%q) is %t", scope, got)
		}
	}
}

func attempt(n int) guard.Attempt {
	return guard.Attempt{
		ID: fmt.Sprint("c-mail.0-", n+1), Carrier: ident.Carrier{Birth: ident.NewRoot("run", 2), Ordinal: 3},
		Key: "same",
	}
}

func (u *upstream) act(n int) error {
	_, err := u.Act(u.Context(), attempt(n), nil)
	return err
}

func (u *upstream) resolve(n int) ident.Outcome {
	found, err := u.Upstream.(guard.Resolver).Resolve(u.Context(), attempt(n))
	if err != nil {
		u.Error(err)
	}
	return found.Outcome
}

func (u *upstream) set(b standin.Behavior) {
	if err := u.control.Set(u.Context(), b); err != nil {
		u.Fatal(err)
	}
}

func (u *upstream) record(prefix string) (entries []standin.Entry) {
	err := u.control.Record(u.Context(), prefix, func(e *standin.Entry) { entries = append(entries, *e) })
	if err != nil {
		u.Fatal(err)
	}
	return entries
}

func (u *upstream) await(done func(standin.Status) bool) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		status, err := u.control.Status(u.Context())
		if err != nil || time.Now().After(deadline) {
			u.Fatal(status, err)
		}
		if done(status) {
			return
		}
	}
}

func TestUpstreamRecordsEveryCallAndDeduplicatesNone(t *testing.T) {
	u, began := startUpstream(t, t.TempDir()), time.Now().UnixNano()
	for _, n := range []int{0, 1, 1} {
		if err := u.act(n); err != nil {
			t.Fatal(err)
		}
	}
	entries := u.record("run/")
	if len(entries) != 3 || len(u.record("other/")) != 0 {
		t.Fatalf("the record has %v", entries)
	}
	e := entries[2]
	if !e.Real || e.AttemptID != attempt(1).ID || e.Carrier != "run/2/3" || e.Key != "same" ||
		e.Birth() != ident.NewRoot("run", 2) || e.Ended < began {
		t.Errorf("the last entry is %+v", e)
	}
}

func TestAnActAndAResolverNeverDisagree(t *testing.T) {
	u := startUpstream(t, t.TempDir())
	var racers sync.WaitGroup
	for n := range 2000 {
		racers.Go(func() {
			found := make(chan ident.Outcome)
			go func() { found <- u.resolve(n) }()
			if err, outcome := u.act(n), <-found; (err == nil) != (outcome == ident.Committed) {
				t.Errorf("attempt %d got %v, and was resolved as %s", n, err, outcome)
			}
		})
	}
	racers.Wait()
}

func TestAHeldActIsRefusedOnceItIsVoid(t *testing.T) {
	u, acted := startUpstream(t, t.TempDir()), make(chan error)
	u.set(standin.Behavior{HoldActs: true})
	go func() { acted <- u.act(0) }()
	u.await(func(s standin.Status) bool { return s.Held == 1 })
	outcome := u.resolve(0)
	u.set(standin.Behavior{})
	err, entries := <-acted, u.record("")
	if outcome != ident.Failed || err == nil || len(entries) != 1 || entries[0].Real {
		t.Errorf("it was resolved as %s, got %v, and the record has %v", outcome, err, entries)
	}
}

func TestSlowCallsAndLostReplies(t *testing.T) {
	const calls, median, p99 = 4000, 5 * time.Millisecond, 40 * time.Millisecond
	u := startUpstream(t, t.TempDir())
	u.set(standin.Behavior{Median: median, P99: p99, LostReplies: 0.25, Seed: 7})
	var callers sync.WaitGroup
	var answered atomic.Int64
	for n := range calls {
		callers.Go(func() {
			if u.act(n) == nil {
				answered.Add(1)
			}
		})
	}
	callers.Wait()
	var delays []time.Duration
	lost, lostReal := 0, 0
	for _, e := range u.record("") {
		_, number, _ := ident.ParseAcceptanceID(e.AttemptID)
		delays = append(delays, e.Delay)
		if (u.resolve(int(number)-1) == ident.Committed) != e.Real || !e.Real && !e.LostReply {
			t.Errorf("the resolver disagrees with %+v", e)
		}
		if e.LostReply {
			lost++
			if e.Real {
				lostReal++
			}
		}
	}
	slices.Sort(delays)
	near := func(got, want float64) bool { return got > 0.8*want && got < 1.2*want }
	if !near(float64(delays[calls/2]), float64(median)) || !near(float64(delays[calls*99/100]), float64(p99)) ||
		delays[calls-1] > 2*p99 {
		t.Errorf("the median is %v, the p99 %v and the longest %v",
			delays[calls/2], delays[calls*99/100], delays[calls-1])
	}
	if !near(float64(lost), calls/4) || !near(float64(lostReal), calls/8) || int(answered.Load()) != calls-lost {
		t.Errorf("%d were lost, %d of those real, and %d answered", lost, lostReal, answered.Load())
	}
}

func TestAResolverWaitsForACallThatHasBegun(t *testing.T) {
	u := startUpstream(t, t.TempDir())
	u.set(standin.Behavior{Median: 300 * time.Millisecond, P99: 300 * time.Millisecond})
	acted := make(chan error, 1)
	go func() { acted <- u.act(0) }()
	u.await(func(s standin.Status) bool { return s.Running == 1 || len(acted) == 1 })
	if outcome, err := u.resolve(0), <-acted; outcome != ident.Committed || err != nil {
		t.Errorf("it was resolved as %s, and got %v", outcome, err)
	}
}

func TestTheRecordSurvivesARestartWithATornEnd(t *testing.T) {
	dir := t.TempDir()
	u := startUpstream(t, dir)
	if err, outcome := u.act(0), u.resolve(1); err != nil || outcome != ident.Failed {
		t.Fatal(err, outcome)
	}
	u.stop()
	path := filepath.Join(dir, "record")
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, append(whole, 0, 0, 0, 60, 1, 2, 3, 4, 5), 0o600); err != nil {
		t.Fatal(err)
	}
	u = startUpstream(t, dir)
	if u.resolve(0) != ident.Committed || u.act(1) == nil || u.act(2) != nil || len(u.record("")) != 3 {
		t.Errorf("the record has %v", u.record(""))
	}
}

func TestUpstreamRefusesWhatItCannotTrust(t *testing.T) {
	if _, err := standin.ListenUpstream(":0", false); err == nil || !strings.Contains(err.Error(), "--allow-remote") {
		t.Errorf("listening on every address got %v", err)
	}
	inUse := t.TempDir()
	u := startUpstream(t, inUse)
	if err := u.control.Set(t.Context(), standin.Behavior{Median: time.Second}); err == nil {
		t.Error("a p99 below the median was taken")
	}
	withRecord := func(text string) string {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "record"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	for want, dir := range map[string]string{
		"another upstream":         inUse,
		"not an upstream's record": withRecord("shopping list"),
		"damaged":                  withRecord("rootfence upstream record v1\n" + strings.Repeat("x", 100)),
	} {
		listener, err := standin.ListenUpstream("127.0.0.1:0", false)
		if err == nil {
			err = standin.ServeUpstream(t.Context(), listener, dir)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func BenchmarkUpstream(b *testing.B) {
	u := startUpstream(b, b.TempDir())
	var next atomic.Int64
	b.SetParallelism(64)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if err := u.act(int(next.Add(1))); err != nil {
				b.Error(err)
			}
		}
	})
}
