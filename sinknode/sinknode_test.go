package sinknode_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/node"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/sinknode"
	"github.com/rootfence/rootfence/test/must"
)

// planFor writes a cluster of three nodes that each host the service.
func planFor(t *testing.T, service config.ServiceDescription) (dir string, plan *config.Plan) {
	ports, claim, err := local.ClaimPorts(9)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { claim.Close() })
	dir, plan = t.TempDir(), must.Get(config.Generate(config.Description{
		DataDir: "data", Machines: []config.Machine{{Host: "127.0.0.1"}}, FirstPort: ports.First,
		Colocate: true, Shards: 1, Services: []config.ServiceDescription{service},
	}))
	if err := plan.Write(dir); err != nil {
		t.Fatal(err)
	}
	return dir, plan
}

func TestAnImplementationMustFitItsService(t *testing.T) {
	atomicCode, upstream := standin.Atomic(standin.HandlerGeneric), guard.Func(nil)
	for _, c := range []struct {
		service config.ServiceDescription
		code    sinknode.Implementation
		err     error
		want    string
	}{
		{config.ServiceDescription{}, sinknode.Implementation{}, nil, "it is atomic"},
		{
			config.ServiceDescription{}, sinknode.Implementation{Atomic: atomicCode, Upstream: upstream}, nil,
			"it is atomic",
		},
		{config.ServiceDescription{External: true}, sinknode.Implementation{Atomic: atomicCode}, nil, "it is external"},
		{
			config.ServiceDescription{External: true, Listener: true}, sinknode.Implementation{}, nil,
			"a handler for that port",
		},
		{
			config.ServiceDescription{External: true}, sinknode.Implementation{}, errors.New("no database"),
			"no database",
		},
	} {
		c.service.Name = "orders"
		dir, _ := planFor(t, c.service)
		err := sinknode.Run(t.Context(), config.SettingsPath(dir, "authority-0"),
			func(sinknode.Service) (sinknode.Implementation, error) {
				return c.code, c.err
			})
		if err == nil || !strings.Contains(err.Error(), "service orders") || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got the error %v, want one with %q", err, c.want)
		}
	}
}

// runNodes runs the external service "orders" in this process, so the race detector sees all of the nodes' wiring.
func runNodes(t *testing.T, code sinknode.Implementation) *client.ClusterFile {
	dir, plan := planFor(t, config.ServiceDescription{Name: "orders", External: true, Listener: code.HTTP != nil})
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for _, n := range plan.Nodes {
		path := config.SettingsPath(dir, n.Name)
		must.Get(node.Bootstrap(must.Get(config.Load(path)), ""))
		nodes.Go(func() {
			err := sinknode.Run(t.Context(), path, func(sinknode.Service) (sinknode.Implementation, error) {
				return code, nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	file := plan.ClusterFile(dir)
	localtest.Eventually(t, func() error {
		probe, err := file.Connect(t.Context())
		if err != nil {
			return err
		}
		return probe.Close()
	})
	return file
}

func TestAnExternalServiceActsThroughCommitAndThroughItsOwnPort(t *testing.T) {
	var acts atomic.Int32
	upstream := guard.Func(func(_ context.Context, _ guard.Attempt, payload []byte) (guard.Result, error) {
		return guard.Result{Body: fmt.Appendf(nil, "%s %d", payload, acts.Add(1))}, nil
	})
	code := sinknode.Implementation{Upstream: upstream, HTTP: func(effects *guard.Guard) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			done, err := effects.Do(r.Context(),
				guard.Effect{Token: r.FormValue("token"), Key: r.FormValue("key"), Payload: []byte("act")}, upstream)
			fmt.Fprint(w, string(done.GetReceipt().GetResult()), reason.Of(err))
		})
	}}
	file := runNodes(t, code)
	operator := localtest.Connect(t, file)
	token := localtest.Carrier(t, operator, "r", "orders")
	answers := func(key, want string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			reply, err := http.PostForm(file.Nodes[1].ProxyURL, map[string][]string{"token": {token}, "key": {key}})
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if got := string(must.Get(io.ReadAll(reply.Body))); got != want {
				return fmt.Errorf("%s got %q, want %q", key, got, want)
			}
			return nil
		})
	}

	must.Get(operator.Commit(t.Context(), "orders", &apiv1.CommitRequest{
		Token: token, Key: "first", Payload: []byte("act"),
	}))
	answers("first", "act 1")
	answers("second", "act 2")
	must.Get(operator.RevokeAndWait(t.Context(), &apiv1.RevokeRequest{
		Roots: []*apiv1.RootEpoch{{Root: "r", Epoch: 1}}, Reason: "done",
	}))
	answers("third", "REVOKED")
	if acts.Load() != 2 {
		t.Errorf("the upstream acted %d times, want 2", acts.Load())
	}
}

func TestCommitGivesOnlyAReceiptThatLasts(t *testing.T) {
	var busy atomic.Bool
	upstream := guard.Func(func(_ context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
		if attempt.Key == "job" {
			return guard.Result{Status: http.StatusAccepted, Body: []byte("queued")}, nil
		} else if !busy.Swap(true) {
			return guard.Result{Status: http.StatusTooManyRequests}, nil
		}
		return guard.Result{Status: http.StatusOK}, nil
	})
	operator := localtest.Connect(t, runNodes(t, sinknode.Implementation{Upstream: upstream}))
	token := localtest.Carrier(t, operator, "r", "orders")
	done := must.Get(operator.Commit(t.Context(), "orders", &apiv1.CommitRequest{Token: token, Key: "sms"}))
	if done.Receipt.Outcome != "committed" {
		t.Errorf("after a 429 it got %v", done)
	}
	localtest.Eventually(t, func() error {
		answered := make(chan error, 1)
		operator.CommitFunc(t.Context(), "orders", &apiv1.CommitRequest{Token: token, Key: "job"},
			client.Options{Once: true}, func(_ *apiv1.CommitResponse, err error) { answered <- err })
		err := <-answered
		if err == nil {
			t.Fatal("after a 202 it got a receipt")
		} else if reason.Of(err) == reason.InProgress {
			return nil
		}
		return err
	})
}
