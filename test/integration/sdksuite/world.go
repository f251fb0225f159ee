//go:build integration

package sdksuite

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

const (
	atomicService   = "tickets"
	externalService = "billing"
	proxiedService  = "crm"
)

var epoch = &apiv1.RootEpoch{Root: "run", Epoch: 1}

// world is a cluster with one root, a carrier under it, and an upstream.
type world struct {
	t        testing.TB
	driver   Driver
	cluster  *local.Cluster
	operator *client.Client
	upstream *upstream
	token    string
	// key has only the role of the external service.
	key string
}

func newWorld(t testing.TB, driver Driver, spec local.Spec) *world {
	t.Helper()
	return newGrownWorld(t, driver, spec, 0)
}

// newGrownWorld first gives each service that many partitions, unless it is 0.
func newGrownWorld(t testing.TB, driver Driver, spec local.Spec, partitions uint32) *world {
	t.Helper()
	spec.Services = append(spec.Services, local.StandIn(atomicService), local.StandIn(externalService))
	var names []string
	for _, s := range spec.Services {
		names = append(names, s.Name)
	}
	w := &world{t: t, driver: driver, cluster: localtest.Start(t, spec), upstream: startUpstream(t)}
	w.operator = localtest.Connect(t, w.cluster.File)
	if partitions > 0 {
		localtest.Grow(t, w.operator, partitions, names...)
	}
	w.token = localtest.Carrier(t, w.operator, epoch.Root, names...)
	if partitions > 0 && must.Get(token.Parse(w.token)).Layout(externalService) == 0 {
		t.Fatal("the root is at no added partition; choose another number of them")
	}
	created, err := w.operator.Cluster(client.Options{}).CreateKey(t.Context(),
		&apiv1.CreateKeyRequest{Name: "workers", Roles: []string{"service:" + externalService}})
	must.Do(t, err)
	w.key = created.Secret
	return w
}

// agent starts a driver that is told of only one edge or, if there is none, one node.
func (w *world) agent(lockFile ...string) *agent {
	url := append(w.cluster.EdgeURLs(""), w.cluster.File.Nodes[0].URL)[0]
	args := append([]string{url, w.upstream.URL, w.cluster.File.CAFile}, lockFile...)
	return startAgent(w.t, w.driver, w.key, args...)
}

func (w *world) resolver() *agent {
	a := w.agent()
	w.expect(a.begin(request{Op: "resolve", Service: externalService})(), "")
	return a
}

func (w *world) guarded(key string) request {
	return request{Op: "guard", Token: w.token, Service: externalService, Key: key}
}

func (w *world) atomic(key string) request {
	return request{Op: "commit", Token: w.token, Service: atomicService, Key: key}
}

func (w *world) expect(got reply, want string) reply {
	w.t.Helper()
	if got.told() != want {
		w.t.Fatalf("got %+v, want %q", got, want)
	}
	return got
}

func (w *world) expectKeys(what string, got []string, want ...string) {
	w.t.Helper()
	if !slices.Equal(got, want) {
		w.t.Errorf("%s has the keys %s, want %s", what, strings.Join(got, " "), strings.Join(want, " "))
	}
}

// cut revokes the root, and checks that the revoke waits.
func (w *world) cut() {
	w.t.Helper()
	_, err := w.operator.Revoke(
		w.t.Context(),
		&apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}, WaitMs: new(uint32(1000))},
	)
	if !errors.Is(err, reason.Pending) {
		w.t.Fatalf("a revoke with a permit open got %v, want PENDING", err)
	}
}

// revoke returns once the revoke is acknowledged.
func (w *world) revoke() {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), timeout)
	defer cancel()
	_, err := w.operator.RevokeAndWait(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}})
	must.Do(w.t, err)
}

// ledger returns the sorted keys of a service's rows, but for failed attempts.
func (w *world) ledger(service string) (keys []string) {
	w.t.Helper()
	for row, err := range w.operator.Acceptances(w.t.Context(), epoch) {
		must.Do(w.t, err)
		if row.Service == service && row.Outcome != "failed" {
			keys = append(keys, row.Key)
		}
	}
	slices.Sort(keys)
	return keys
}
