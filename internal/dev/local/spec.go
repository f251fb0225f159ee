package local

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"reflect"
	"runtime"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/server/config"
)

const loopback = "127.0.0.1"

// Spec describes a local cluster. A zero field means the default or, for a
// directory that has a cluster, whatever that cluster has.
type Spec struct {
	Dir string
	// Binary is the rootfence program. The default is this executable.
	Binary string
	// Release, if set, is another release's program. It lays out a new cluster, with its own version and
	// defaults, and runs each node and edge until Upgrade. The upstreams run Binary.
	Release string
	// Env is added to the environment of every process.
	Env []string
	// Cores, if set, are the only ones that the nodes and edges run on.
	Cores []int
	// Log hears of processes that end by themselves.
	Log *slog.Logger

	Services []Service
	// Partitions is for each service that does not set its own.
	Shards, Partitions, SinksPerService int
	AuthorityNodes, Replicas            int
	// Edges is how many edges the services share, at least. Each isolated service gets as many. They run Binary.
	Edges int
	// Zones puts the nodes whose names end in the same number in a zone of their own, as if they shared a machine.
	Zones bool
	// Colocate has three processes host every group.
	Colocate bool
	// Isolate gives every service processes and keys of its own.
	Isolate       bool
	Lease         time.Duration
	ManifestLimit int
	// LedgerMemory is in bytes, for each replica of a partition. It is rounded up to whole MiB.
	LedgerMemory int64
	// Archive is a directory or an s3:// URL, and ArchiveAfter how long an ended root stays on the nodes.
	Archive      string
	ArchiveAfter time.Duration
	// RestoreFrom is the archive of a lost cluster, whose place a new one takes. See generations.Restore.
	RestoreFrom, RestoreTrust       string
	RestoreOlder, RestoreFollowKeys bool
	RestoreAlso                     []string
	// RestoreStopped is the operator's word that the lost cluster's nodes have stopped. Their closed ports are enough.
	RestoreStopped bool
	// RestoreWithoutClaim is generations.Restore.WithoutClaim.
	RestoreWithoutClaim bool
	// RestoreRehearsal refuses a restore that has no Archive of its own.
	RestoreRehearsal bool
	// KeepPorts, if set, is given the claim on the cluster's ports, which otherwise ends when the cluster stops.
	KeepPorts func(io.Closer)
	// Webhook is a URL that gets the cluster's events.
	Webhook string
	// TLS protects the client ports.
	TLS bool
	// PeerProxy is an HTTP CONNECT proxy through which nodes and edges dial nodes, so that a test can cut them off.
	PeerProxy string
}

// Service is a protected service.
type Service struct {
	Name     string
	External bool
	// An empty Upstream is started, and filled in, if Handler is "upstream".
	Handler, Upstream string
	// CredentialFile must be an absolute path.
	CredentialFile, Resolver string
	Proxy                    *config.Proxy
	Partitions               int
	Declarations             config.Declarations
	// Listener gives each of its nodes a port for the service's own HTTP handler.
	Listener bool
	// Isolated gives it processes and keys of its own, as Command does.
	Isolated bool
	// Command runs its nodes in place of "rootfence serve --config". The path of the configuration is appended.
	Command []string

	// standIn marks a proxy whose upstream is started with it. That is its resolver too, unless unresolved is set.
	standIn, unresolved bool
}

// StandIn returns the stand-in of that name or, for any other name, an external service that serves
// only Admit and Settle.
func StandIn(name string) Service {
	handler := standin.Handler(name)
	return Service{Name: name, Handler: handler, External: handler == "" || handler == standin.HandlerUpstream}
}

// HandlerHTTP is the handler of a service that is a reverse proxy to its upstream.
const HandlerHTTP = "http"

// Protected returns a service that is a reverse proxy to the URL.
func Protected(name, upstream string) Service {
	return Service{Name: name, External: true, Handler: HandlerHTTP, Upstream: upstream, Listener: true}
}

// ProtectedStandIn returns a service that is a reverse proxy, with a resolver, to an upstream that is started with it.
func ProtectedStandIn(name string) Service {
	s := Protected(name, "")
	s.standIn = true
	return s
}

// WithoutResolver returns an external stand-in whose upstream nobody asks about open permits.
func (s Service) WithoutResolver() Service {
	if s.unresolved = true; s.Handler == standin.HandlerUpstream {
		s.Handler = standin.HandlerUnresolved
	}
	return s
}

func (s *Service) needsUpstream() bool {
	return s.standIn || standin.CallsUpstream(s.Handler) && s.Upstream == ""
}

// ports returns at least as many as the cluster will listen on.
func (s *Spec) ports() int {
	// A sink has at most this many for each service, and an authority node with Colocate one more.
	const perNode = 4
	authorityNodes := max(config.Replicas, s.Replicas, s.AuthorityNodes)
	ports, shared := perNode*authorityNodes+s.Edges, 0
	for _, service := range s.Services {
		isPlain := service.Command == nil && !service.Isolated && !service.Listener
		if isPlain && !s.Isolate && !s.Colocate && s.Release == "" {
			if shared++; shared > config.MaxClientPorts {
				ports++ // It may have an upstream.
				continue
			}
		}
		ports += 1 + authorityNodes + s.Edges + perNode*max(config.Replicas, s.Replicas, s.SinksPerService)
	}
	return ports
}

// nodeProgram returns the program that nodes and edges start with.
func (s *Spec) nodeProgram() string { return cmp.Or(s.Release, s.Binary) }

// describe returns the cluster, and the address of each upstream that is started with it.
func (s *Spec) describe(firstPort int) (config.Description, map[string]string) {
	d := config.Description{
		Machines:        []config.Machine{{Host: loopback, Cores: runtime.GOMAXPROCS(0)}},
		DataDir:         dataDir,
		TLS:             s.TLS,
		PeerProxy:       s.PeerProxy,
		Shards:          s.Shards,
		Replicas:        s.Replicas,
		AuthorityNodes:  s.AuthorityNodes,
		Colocate:        s.Colocate,
		LeaseMs:         int(s.Lease.Milliseconds()),
		ManifestLimit:   s.ManifestLimit,
		LedgerMemoryMiB: int((s.LedgerMemory + 1<<20 - 1) >> 20),
	}
	if s.Release == "" || s.Edges > 0 {
		d.Edges = &s.Edges
	}
	upstreams := map[string]string{}
	for _, service := range s.Services {
		if service.needsUpstream() {
			service.Upstream = address(firstPort + len(upstreams))
			upstreams[service.Name] = service.Upstream
		}
		if service.standIn {
			service.Upstream = "http://" + service.Upstream
		}
		if service.standIn && !service.unresolved {
			service.Resolver = service.Upstream + standin.ResolvePath
		}
		described := config.ServiceDescription{
			Name: service.Name, External: service.External, Handler: service.Handler, Upstream: service.Upstream,
			CredentialFile: service.CredentialFile, Resolver: service.Resolver, Proxy: service.Proxy,
			Listener: service.Listener, Partitions: cmp.Or(service.Partitions, s.Partitions),
			Declarations: service.Declarations,
		}
		// Earlier releases know isolation only as a count of nodes, and have no other layout.
		isolated := s.Isolate || service.Isolated || service.Command != nil
		switch sinks := max(config.Replicas, s.Replicas, s.SinksPerService); {
		case s.Colocate:
			described.Isolated = s.Isolate
		case isolated || s.Release != "" && sinks > config.Replicas:
			described.Nodes, described.Isolated = sinks, s.Release == "" && (s.Isolate || service.Isolated)
		case sinks > config.Replicas:
			d.SinkNodes = sinks
		}
		d.Services = append(d.Services, described)
	}
	d.FirstPort = firstPort + len(upstreams)
	return d, upstreams
}

// checkAgainst refuses to reopen a cluster that is not the one asked for.
func (s *Spec) checkAgainst(have *config.Description) error {
	want, _ := s.describe(0)
	var problem error
	note := func(err error) { problem = cmp.Or(problem, err) }
	note(differs("number of shards", want.Shards, have.Shards))
	note(differs("number of authority nodes", want.AuthorityNodes, have.AuthorityNodes))
	note(differs("number of replicas", want.Replicas, cmp.Or(have.Replicas, config.Replicas)))
	note(differs("lease in ms", want.LeaseMs, have.LeaseMs))
	note(differs("manifest limit", want.ManifestLimit, have.ManifestLimit))
	note(differs("ledger memory in MiB", want.LedgerMemoryMiB, have.LedgerMemoryMiB))
	note(differs("colocation", want.Colocate, have.Colocate))
	note(differs("TLS", want.TLS, have.TLS))
	note(differs("peer proxy", want.PeerProxy, have.PeerProxy))
	for _, service := range s.Services {
		if !slices.ContainsFunc(have.Services, func(h config.ServiceDescription) bool {
			return h.Name == service.Name
		}) {
			note(fmt.Errorf("it has no service %q", service.Name))
		}
	}
	for _, h := range have.Services {
		service := s.service(h.Name)
		note(differs("number of partitions of "+h.Name, cmp.Or(service.Partitions, s.Partitions), h.Partitions))
		note(differs("isolation of "+h.Name, s.Isolate || service.Isolated, !h.Shared() && !have.Colocate))
		note(differs("handler of "+h.Name, service.Handler, h.Handler))
		note(differs("upstream of "+h.Name, redacted(service.Upstream), redacted(h.Upstream)))
		note(differs("credential file of "+h.Name, service.CredentialFile, h.CredentialFile))
		note(differs("resolver of "+h.Name, redacted(service.Resolver), redacted(h.Resolver)))
		if !reflect.ValueOf(service.Declarations).IsZero() && !reflect.DeepEqual(service.Declarations, h.Declarations) {
			note(fmt.Errorf("%s was made with other declarations, which `rootfence service declare` changes", h.Name))
		}
		if service.Proxy != nil && !service.Proxy.Equal(h.Proxy) {
			note(fmt.Errorf("it has other proxy settings for %s", h.Name))
		}
		if service.Upstream != "" && service.Upstream != h.Upstream ||
			service.Resolver != "" && service.Resolver != h.Resolver {
			note(fmt.Errorf("it has another password for %s", h.Name))
		}
	}
	if problem != nil {
		return fmt.Errorf(
			"%s has another cluster: %w; ask only for the directory to bring that one back, or use a new directory",
			s.Dir, problem)
	}
	return nil
}

// redacted hides the password of an address that is a URL.
func redacted(address string) string {
	if parsed, err := url.Parse(address); err == nil {
		return parsed.Redacted()
	}
	return address
}

func differs[T comparable](what string, want, have T) error {
	var unset T
	if want != unset && want != have {
		return fmt.Errorf("its %s is %v, not %v", what, have, want)
	}
	return nil
}

// service returns the service of that name, or a zero one.
func (s *Spec) service(name string) Service {
	for _, service := range s.Services {
		if service.Name == name {
			return service
		}
	}
	return Service{}
}
