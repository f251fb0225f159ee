// Package fleet lets a test play the agents and the operator of a cluster of real processes.
//
// It reaches the cluster only through the public client. It waits for outcomes and
// never judges speed: the one deadline is there to end a test that hangs.
package fleet

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

const (
	timeout      = 5 * time.Minute
	pollInterval = 10 * time.Millisecond
)

// Services has one atomic stand-in and one external.
var Services = []string{"tickets", "mail"}

// StandIns describes the stand-ins of those names.
func StandIns(names ...string) (services []local.Service) {
	for _, name := range names {
		services = append(services, local.StandIn(name))
	}
	return services
}

// Fleet is a running cluster. A method that returns no error fails the test instead.
type Fleet struct {
	*testing.T
	Ctx     context.Context
	Cluster *local.Cluster
	// Client has the operator's key.
	Client *client.Client
	trust  *certificate.Trust
}

// Start starts a cluster that ends with the test.
func Start(t *testing.T, spec local.Spec) *Fleet {
	t.Helper()
	f := &Fleet{T: t, Cluster: localtest.Start(t, spec)}
	if spec.Release == "" {
		f.Client = localtest.Connect(t, f.Cluster.File)
	} else {
		f.connectToAnyRelease()
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	f.Ctx = ctx
	trust, err := certificate.ReadTrust(f.Cluster.File.TrustFile)
	f.Must(err)
	f.trust = trust
	return f
}

func (f *Fleet) connectToAnyRelease() {
	config, err := f.Cluster.File.Config()
	f.Must(err)
	if config.TLS == nil {
		config.Dial, config.MoveID = stockgrpc.DialAnyRelease, nil
	}
	f.Client, err = client.New(f.Context(), config)
	f.Must(err)
	f.Cleanup(func() { f.Client.Close() })
}

// KillAll kills every node.
func (f *Fleet) KillAll() {
	f.Helper()
	for _, node := range f.Cluster.File.Processes() {
		f.Must(f.Cluster.Kill(node.Name))
	}
}

// Must requires that there is no error.
func (f *Fleet) Must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// Want requires an error with that reason.
func (f *Fleet) Want(err error, want reason.Reason) {
	f.Helper()
	if reason.Of(err) != want {
		f.Fatalf("got %v, want %q", err, string(want))
	}
}

// Until polls the condition.
func (f *Fleet) Until(what string, condition func() bool) {
	f.Helper()
	for !condition() {
		select {
		case <-f.Ctx.Done():
			f.Fatalf("gave up waiting until %s", what)
		case <-time.After(pollInterval):
		}
	}
}

// Each does something to each of the nodes, such as Cluster.Kill.
func (f *Fleet) Each(do func(name string) error, names ...string) {
	f.Helper()
	for _, name := range names {
		f.Must(do(name))
	}
}

// Nodes returns the names of a service's nodes or, for "authority", of the authority's.
func (f *Fleet) Nodes(owner string) (names []string) {
	for _, n := range f.Cluster.File.Nodes {
		if n.Hosts(owner) || n.Role == owner {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return names
}

// Lease returns how long a sink's view stays current.
func (f *Fleet) Lease() time.Duration {
	return time.Duration(f.Client.Map().LeaseMs) * time.Millisecond
}

// Root creates a root with that many carriers, each of which may call the services.
func (f *Fleet) Root(name string, carriers int, services ...string) []*apiv1.SpawnedCarrier {
	f.Helper()
	spawned, err := f.TryRoot(&apiv1.CreateRootRequest{Root: name, Services: services}, carriers)
	f.Must(err)
	return spawned
}

// TryRoot is Root for any request, and for any goroutine.
func (f *Fleet) TryRoot(request *apiv1.CreateRootRequest, carriers int) ([]*apiv1.SpawnedCarrier, error) {
	grant, err := f.Client.CreateRoot(f.Ctx, request)
	if err != nil || carriers == 0 {
		return nil, err
	}
	spawn := &apiv1.SpawnRequest{Token: grant.Token}
	for i := range carriers {
		spawn.Carriers = append(spawn.Carriers, &apiv1.CarrierSpec{
			Name: fmt.Sprint("c", i), Kind: "task", Services: request.Services,
		})
	}
	spawned, err := f.Client.Spawn(f.Ctx, spawn)
	return spawned.GetCarriers(), err
}

// Rebind re-authorizes a carrier under a root's first epoch.
func (f *Fleet) Rebind(carrier *apiv1.SpawnedCarrier, to string) error {
	_, err := f.Client.Rebind(f.Ctx, &apiv1.RebindRequest{Carriers: []string{carrier.Id}, ToRoot: to, ToEpoch: 1})
	return err
}

// Effect returns the carrier's request for a key.
func Effect(carrier *apiv1.SpawnedCarrier, key string) *apiv1.CommitRequest {
	return &apiv1.CommitRequest{Token: carrier.Token, Key: key, Payload: []byte("payload of " + key)}
}

// Commit retries an effect until it has its receipt.
func (f *Fleet) Commit(service string, request *apiv1.CommitRequest) *apiv1.CommitResponse {
	f.Helper()
	reply, err := f.Client.Commit(f.Ctx, service, request)
	f.Must(err)
	return reply
}

// Send starts one attempt at one node, and returns the function that waits for its answer.
func (f *Fleet) Send(node, service string, request *apiv1.CommitRequest) func() (*apiv1.CommitResponse, error) {
	var reply *apiv1.CommitResponse
	var err error
	done := make(chan struct{})
	f.Client.CommitFunc(f.Ctx, service, request, client.Options{Once: true, Node: node, Timeout: time.Minute},
		func(r *apiv1.CommitResponse, e error) {
			reply, err = r, e
			close(done)
		})
	return func() (*apiv1.CommitResponse, error) {
		<-done
		return reply, err
	}
}

// CommitAt makes one attempt at one node.
func (f *Fleet) CommitAt(node, service string, request *apiv1.CommitRequest) (*apiv1.CommitResponse, error) {
	return f.Send(node, service, request)()
}

// Passing reports that an error only means "try again".
func Passing(err error) bool { return reason.Of(err).Temporary() || reason.Of(err).Uncertain() }

// SettledAt asks one node until it gives a final answer.
func (f *Fleet) SettledAt(node, service string, request *apiv1.CommitRequest) (reply *apiv1.CommitResponse, err error) {
	f.Helper()
	f.Until(node+" answers", func() bool {
		reply, err = f.CommitAt(node, service, request)
		return !Passing(err)
	})
	return reply, err
}

// RefusedEverywhere requires that every node of the service answers REVOKED.
func (f *Fleet) RefusedEverywhere(service string, request *apiv1.CommitRequest) {
	f.Helper()
	for _, node := range f.Nodes(service) {
		_, err := f.SettledAt(node, service, request)
		f.Want(err, reason.Revoked)
	}
}

// ReplayedEverywhere requires that every node of the service answers with the first receipt.
func (f *Fleet) ReplayedEverywhere(service string, request *apiv1.CommitRequest, first *apiv1.Receipt) {
	f.Helper()
	for _, node := range f.Nodes(service) {
		reply, err := f.SettledAt(node, service, request)
		if err != nil || !reply.Replayed || reply.Receipt.Id != first.Id || reply.Receipt.Root != first.Root {
			f.Fatalf("the replay of %s at %s got %v, %v", first.Id, node, reply, err)
		}
	}
}

// StaleEverywhere requires that no node of the service guesses, and that each comes to name its stale view.
func (f *Fleet) StaleEverywhere(service string, request *apiv1.CommitRequest) {
	f.Helper()
	for _, node := range f.Nodes(service) {
		f.Until(node+" names its stale view", func() bool {
			_, err := f.CommitAt(node, service, request)
			if !Passing(err) {
				f.Fatalf("%s guessed, and answered %v", node, err)
			}
			return reason.Of(err) == reason.StaleView
		})
	}
}

// Upstream connects to the process behind an external stand-in.
func (f *Fleet) Upstream(service string) *standin.Control {
	f.Helper()
	upstreams := f.Cluster.File.Upstreams
	at := slices.IndexFunc(upstreams, func(u client.ClusterUpstream) bool { return u.Service == service })
	control, err := standin.DialUpstream(upstreams[at].Address)
	f.Must(err)
	f.Cleanup(func() { control.Close() })
	return control
}

// RealCalls returns the calls that became real at the service's upstream, by carrier id and key.
func (f *Fleet) RealCalls(service string) map[[2]string][]standin.Entry {
	f.Helper()
	calls := map[[2]string][]standin.Entry{}
	f.Must(f.Upstream(service).Record(f.Ctx, "", func(e *standin.Entry) {
		if id := [2]string{e.Carrier, e.Key}; e.Real {
			calls[id] = append(calls[id], *e)
		}
	}))
	return calls
}
