package client_test

import (
	"context"
	"errors"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

// fleet is a cluster of real processes, with the root "run" and one carrier.
type fleet struct {
	*client.Client
	cluster *local.Cluster
	ctx     context.Context
	token   string
}

var run = &apiv1.RootEpoch{Root: "run", Epoch: 1}

func startFleet(t testing.TB, spec local.Spec, services ...string) *fleet {
	t.Helper()
	for _, name := range services {
		spec.Services = append(spec.Services, local.StandIn(name))
	}
	f := &fleet{cluster: localtest.Start(t, spec)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	var err error
	if f.Client, err = client.Open(ctx, f.cluster.Path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	grant, err := f.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: run.Root, Services: services})
	if err != nil {
		t.Fatal(err)
	}
	spawned, err := f.Spawn(ctx, &apiv1.SpawnRequest{
		Token: grant.Token, Carriers: []*apiv1.CarrierSpec{{Name: "c", Kind: "task", Services: services}},
	})
	if err != nil {
		t.Fatal(err)
	}
	f.ctx, f.token = ctx, spawned.Carriers[0].Token
	return f
}

// leaderOf returns the name of the node that leads the service's first partition.
func (f *fleet) leaderOf(t testing.TB, service string) string {
	t.Helper()
	for ; ; time.Sleep(10 * time.Millisecond) {
		answer, err := f.Cluster(client.Options{}).GetMap(f.ctx, &apiv1.GetMapRequest{})
		if err != nil {
			t.Fatal(err)
		}
		for _, g := range answer.Map.Groups {
			for _, n := range answer.Map.Nodes {
				if g.Service == service && n.Id == answer.Leaders[g.Id] {
					return n.Name
				}
			}
		}
	}
}

func TestNoCallFailsAndNoneActsTwiceWhenALeaderDoes(t *testing.T) {
	f := startFleet(t, local.Spec{Colocate: true, TLS: true}, "tickets", "mail")
	var confirmed atomic.Int64
	var stop atomic.Bool
	var callers sync.WaitGroup
	for caller := range 16 {
		service := []string{"tickets", "mail"}[caller%2]
		callers.Go(func() {
			for i := 0; !stop.Load(); i++ {
				_, err := f.Commit(f.ctx, service, &apiv1.CommitRequest{
					Token: f.token, Key: strconv.Itoa(i*16 + caller),
				})
				if err != nil {
					t.Error(err)
					return
				}
				confirmed.Add(1)
			}
		})
	}
	progress := func() {
		for goal := confirmed.Load() + 200; confirmed.Load() < goal && f.ctx.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	}
	for _, fault := range []struct{ inflict, heal func(string) error }{
		{f.cluster.Pause, f.cluster.Resume}, {f.cluster.Kill, f.cluster.Restart},
	} {
		progress()
		leader := f.leaderOf(t, "tickets")
		err := fault.inflict(leader)
		progress()
		if err = errors.Join(err, fault.heal(leader), f.cluster.WaitReady(f.ctx)); err != nil {
			t.Error(err)
		}
	}
	stop.Store(true)
	callers.Wait()
	if _, err := f.RevokeAndWait(f.ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: run.Root}}}); err != nil {
		t.Fatal(err)
	}
	keys := map[string]bool{}
	for receipt, err := range f.Acceptances(f.ctx, run) {
		if err != nil || keys[receipt.Key] {
			t.Fatalf("the ledger has %v, %v", receipt, err)
		}
		keys[receipt.Key] = true
	}
	if len(keys) != int(confirmed.Load()) {
		t.Errorf("%d were confirmed, and the ledger has %d", confirmed.Load(), len(keys))
	}
}

// table is an upstream that keeps each attempt's outcome, and never changes one.
type table struct{ sync.Map }

func (u *table) Act(_ context.Context, a guard.Attempt, payload []byte) (guard.Result, error) {
	if _, voided := u.LoadOrStore(a.ID, ident.Committed); voided {
		return guard.Result{}, guard.NotDone(errors.New("void"))
	}
	return guard.Result{Body: payload}, nil
}

func (*table) Resolves(voidScope string) bool { return voidScope == "" }

func (u *table) Resolve(_ context.Context, a guard.Attempt) (guard.Resolution, error) {
	outcome, _ := u.LoadOrStore(a.ID, ident.Failed)
	return guard.Resolution{Outcome: outcome.(ident.Outcome)}, nil
}

func TestARemoteGuardHoldsARevokeUntilItsResolverDecides(t *testing.T) {
	f, upstream := startFleet(t, local.Spec{Colocate: true, Partitions: 2}, "crm"), &table{}
	g := f.Guard("crm")
	defer g.Close(f.ctx)
	// do retries what did nothing, as an agent would.
	do := func(key string, u guard.Upstream) (*apiv1.CommitResponse, error) {
		for ; ; time.Sleep(10 * time.Millisecond) {
			response, err := g.Do(f.ctx, guard.Effect{Token: f.token, Key: key, Payload: []byte(key), Voidable: true},
				u)
			if !reason.Of(err).Temporary() || f.ctx.Err() != nil {
				return response, err
			}
		}
	}
	if _, err := do("plain", upstream); err != nil {
		t.Fatal(err)
	}
	if _, err := do("lost", guard.Func(func(ctx context.Context, a guard.Attempt, p []byte) (guard.Result, error) {
		_, err := upstream.Act(ctx, a, p)
		return guard.Result{}, errors.Join(err, io.EOF)
	})); reason.Of(err) != reason.OutcomeUnknown {
		t.Fatalf("a lost reply got %v", err)
	}
	paused, wake, woke := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		_, err := do("paused", guard.Func(func(ctx context.Context, a guard.Attempt, p []byte) (guard.Result, error) {
			close(paused)
			<-wake
			return upstream.Act(ctx, a, p)
		}))
		woke <- err
	}()
	<-paused

	revoke := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{run}, WaitMs: new(uint32(200))}
	if _, err := f.Revoke(f.ctx, revoke); reason.Of(err) != reason.Pending {
		t.Fatalf("a revoke with open permits got %v", err)
	}
	resolving, stop := context.WithCancel(f.ctx)
	var resolver sync.WaitGroup
	resolver.Go(func() { g.RunResolver(resolving, upstream) })
	defer resolver.Wait()
	defer stop()
	if _, err := f.RevokeAndWait(f.ctx, revoke); err != nil {
		t.Error(err)
	}
	close(wake)
	if !errors.Is(<-woke, reason.Revoked) {
		t.Error("the holder that woke was not refused")
	}
	for key, result := range map[string]string{"plain": "plain", "lost": ""} {
		again, err := do(key, upstream)
		if err != nil || !again.Replayed || again.Receipt.Outcome != "committed" ||
			string(again.Receipt.Result) != result {
			t.Errorf("the replay of %s got %v, %v", key, again, err)
		}
	}
}

func TestA202WithNoBodyIsReplayed(t *testing.T) {
	f := startFleet(t, local.Spec{Colocate: true, Partitions: 1}, "crm")
	g := f.Guard("crm")
	defer g.Close(f.ctx)
	accepts := guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
		return guard.Result{Status: 202}, nil
	})
	for _, replayed := range []bool{false, true} {
		done, err := g.Do(f.ctx, guard.Effect{Token: f.token, Key: "k"}, accepts)
		for reason.Of(err).Temporary() && f.ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
			done, err = g.Do(f.ctx, guard.Effect{Token: f.token, Key: "k"}, accepts)
		}
		if err != nil || done.Replayed != replayed || done.Receipt.Outcome != "open" || len(done.Receipt.Result) > 0 {
			t.Fatalf("got %v, %v; want an open receipt with replayed %t", done, err, replayed)
		}
	}
}
