// Package front serves the API: it checks each call, and turns it into requests to the leaders of groups.
//
// The cores trust what it sends, so every role, token, name and size is checked
// here before anything is sent. All token and certificate cryptography is done
// here, off the groups' goroutines. A front keeps no state that matters: any
// node gives the same answer, and a lost front loses nothing but its replies.
package front

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// stopPatience is how long a stopping node waits for its external effects to settle.
const stopPatience = 10 * time.Second

// Config is what a node gives its front.
type Config struct {
	Caller  replica.Caller
	Self    topology.NodeID
	Keyring *token.Keyring
	Access  access.Authorizer

	// Authority says that the node serves Authority calls. It then needs the master keys and the signers.
	Authority bool
	// Signers has the authority's keys, by id. ActiveSigner names the one that signs what is not yet final.
	Signers      map[string]certificate.Signer
	ActiveSigner string

	// Services are those that the node serves Sink calls for.
	Services []string
	// Upstreams has, by service, the external services whose Commit this node carries out.
	Upstreams map[string]guard.Upstream
	// Lock is the one that their guards run under, or nil.
	Lock *guard.Lock

	// Cluster is served as it is, if it is set.
	Cluster apiv1.ClusterServer
	Log     *slog.Logger
}

// Front is one node's API. It is a prometheus.Collector.
type Front struct {
	*metrics
	config  Config
	cluster string
	hosted  map[string]*hosted
	// lanes has a *lane for each laneKey that has been used.
	lanes    sync.Map
	unstored unstoredSignatures

	// life ends when the node stops. Work that must outlast its caller runs under it.
	life context.Context
	stop context.CancelFunc

	grpc    *rpc.GRPCServer
	connect *rpc.ConnectServer
}

// New returns a front that is ready to serve.
func New(config Config) *Front {
	config.Log = cmp.Or(config.Log, slog.Default())
	f := &Front{metrics: newMetrics(), config: config, cluster: config.Caller.Map().Proto.ClusterId, hosted: map[string]*hosted{}}
	f.life, f.stop = context.WithCancel(context.Background())
	for _, name := range config.Services {
		f.hosted[name] = f.host(name)
	}
	f.grpc, f.connect = rpc.NewGRPCServer(f.countCall), rpc.NewConnectServer(f.countCall)
	for _, server := range []grpc.ServiceRegistrar{f.grpc, f.connect} {
		apiv1.RegisterAuthorityServer(server, &authorityServer{Front: f})
		apiv1.RegisterSinkServer(server, &sinkServer{Front: f})
		if config.Cluster != nil {
			apiv1.RegisterClusterServer(server, config.Cluster)
		}
	}
	return f
}

// GRPCServer returns the gRPC server. It has no credentials: its listener must end TLS.
func (f *Front) GRPCServer() *grpc.Server { return f.grpc.Server }

// Handler serves the unary calls over Connect. It answers any other path with NOT_FOUND.
func (f *Front) Handler() http.Handler { return f.connect }

// Sink returns a hosted service's sink for use in this process, where it needs
// no key, or nil for another service. It lists due permits only from the
// partitions that this node leads, so every node may run a resolver on it.
func (f *Front) Sink(service string) guard.Sink {
	if h := f.hosted[service]; h != nil {
		return h
	}
	return nil
}

// Run runs the upstreams' resolvers until ctx ends. It then ends the streams
// and the waits, and returns once the external effects under way have settled.
// The Caller must work until then, or their permits stay open.
func (f *Front) Run(ctx context.Context) {
	var upstreams sync.WaitGroup
	for _, h := range f.hosted {
		if h.external != nil {
			upstreams.Go(func() { h.external.run(ctx) })
		}
	}
	<-ctx.Done()
	f.stop()
	upstreams.Wait()
}

var errStopping = reason.Unavailable.Errorf("this node is stopping; try another node")

type authorityServer struct {
	apiv1.UnimplementedAuthorityServer
	*Front
}

var errNoAuthority = reason.Invalid.Errorf("this node is no authority; send Authority calls to a node whose role is \"authority\"")

// authorize opens every Authority call that needs a key.
func (a *authorityServer) authorize(ctx context.Context, anyOf ...access.Role) (actor string, err error) {
	if !a.config.Authority {
		return "", errNoAuthority
	}
	return a.config.Access.Authorize(rpc.Key(ctx), anyOf...)
}

func (a *authorityServer) authorizeRead(ctx context.Context) error {
	_, err := a.authorize(ctx, access.Auditor, access.Revoker)
	return err
}

// noteLeader records a group's leader if it is another node, so that the caller can go there directly.
func (f *Front) noteLeader(leaders *map[uint32]uint64, group topology.GroupID) {
	leader := f.config.Caller.LeaderOf(group)
	if leader == 0 || leader == f.config.Self {
		return
	}
	if *leaders == nil {
		*leaders = map[uint32]uint64{}
	}
	(*leaders)[uint32(group)] = uint64(leader)
}
