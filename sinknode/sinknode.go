// Package sinknode runs a rootfence node inside your own program, so that the
// node's services are your code. "rootfence serve" is this with the stand-ins.
//
// Any replica of an atomic service may lead, and then runs its code on the state that the others have left.
package sinknode

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/hangup"
	"github.com/rootfence/rootfence/internal/base/logqueue"
	"github.com/rootfence/rootfence/internal/base/sealednote"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/admin"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/node"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/service"
)

// Service is one service that the node's configuration lists.
type Service struct {
	Name string
	// External says that it commits with permits. Otherwise it is atomic.
	External bool
	// Handler, Upstream and Resolver are the configuration's text, and mean what your program makes of them.
	Handler, Upstream, Resolver string
	// CredentialFile is the configuration's too, as an absolute path, or "".
	CredentialFile string
	// Listens says that it has a port of its own.
	Listens bool
	// Proxy is the configuration's "proxy", or nil.
	Proxy *ProxySettings

	// The rest are for httpguard.Config.

	// Settings returns what `rootfence service set` has set, or nil.
	Settings func() *apiv1.ProxySettings
	// Current reports that Settings has every change so far. It may wait a second to find out.
	Current func() bool
	// Edited reports that Upstream is not the one that the service began with.
	Edited func() bool
	// Held reports that `rootfence service set` is about to allow a header that a proxy leaves out.
	Held func() bool
	// Peers sends a note to Implementation.Hear on the service's other nodes.
	Peers func(ctx context.Context, note []byte) (answers [][]byte, all bool)
	// Store keeps one note in the node's data directory, encrypted with its keys.
	Store interface {
		Load() ([]byte, error)
		Save(note []byte) error
	}
}

// ProxySettings has lists of headers and parameters, and PublicURL. They mean what they do in httpguard.Config.
type ProxySettings = config.Proxy

// Implementation is the code of a service. An external one may leave all of it
// out, and then serves only Admit and Settle, for code that runs elsewhere.
type Implementation struct {
	// Atomic applies the effects of an atomic service.
	Atomic service.Atomic
	// Upstream carries out Commit for an external service. If it is a guard.Resolver too, the node runs that.
	Upstream guard.Upstream
	// HTTP makes the handler for the port of an external service that Listens. The guard is on this node's sink.
	HTTP func(*guard.Guard) http.Handler
	// Resolver, if it is set, decides the attempts that HTTP's handler leaves open.
	Resolver guard.Resolver
	// CheckSettings, if it is set, returns why HTTP's handler could not use the settings, which may be nil.
	// `rootfence service set` then refuses them, and `rootfence status` says so.
	CheckSettings func(*apiv1.ProxySettings) error
	// Hear, if it is set, answers the notes of Service.Peers. It must be quick.
	Hear func(note []byte) []byte
	// Ready, if it is set, reports that HTTP's handler has all that its peers can tell it.
	// A node with no replica of the service is not ready until then.
	Ready func() bool
	// Problems, if it is set, says what HTTP's handler needs of an operator. `rootfence status` shows it.
	Problems func() []error
}

// Run runs the node whose node.json is at configPath, until ctx ends. It calls
// implement once for each of the node's services, and logs to slog.Default. If the program has set its own
// handler there, that must not block: the node's replicas would stop with it.
//
// It applies the configuration's runtime settings to the whole process, except for
// the timer slack. An error means that the node could not start or that its disk
// failed, and the process should exit.
//
// While it runs, SIGHUP does not kill the process. The program may still handle that signal itself.
func Run(ctx context.Context, configPath string, implement func(Service) (Implementation, error)) error {
	defer hangup.Survive()()
	c, err := config.Load(configPath)
	if err != nil {
		return err
	}
	var cache atomic.Pointer[control.Cache]
	var peers atomic.Pointer[admin.Server]
	codes := map[string]Implementation{}
	proxies := map[string]*configuredUpstream{}
	services := node.Services{
		Proxy: func(name string) *pb.ConfiguredProxy {
			if upstream := proxies[name]; upstream != nil {
				return upstream.describe(cache.Load())
			}
			return nil
		},
		CheckSettings: func(name string, settings *apiv1.ProxySettings) error {
			if check := codes[name].CheckSettings; check != nil {
				return check(settings)
			}
			return nil
		},
		Hear: func(name string, note []byte) []byte {
			if hear := codes[name].Hear; hear != nil {
				return hear(note)
			}
			return nil
		},
		Problems: func() (problems []string) {
			for _, listed := range c.Services {
				if find := codes[listed.Name].Problems; find != nil {
					for _, err := range find() {
						problems = append(problems, fmt.Sprintf("%s, for the service %s: %v", c.Name, listed.Name, err))
					}
				}
			}
			return problems
		},
		Ready:     func(name string) bool { return codes[name].Ready == nil || codes[name].Ready() },
		Connect:   peers.Store,
		Watch:     cache.Store,
		Atomic:    map[string]service.Atomic{},
		Upstreams: map[string]guard.Upstream{},
		Handlers:  map[string]func(*guard.Guard) http.Handler{},
		Resolvers: map[string]guard.Resolver{},
		Places:    map[string]string{},
	}
	for _, listed := range c.Services {
		upstream, keys := newConfiguredUpstream(c.DataDir, listed), c.Keys.Tokens[listed.Name]
		s := Service{
			Name: listed.Name, External: listed.External, Handler: listed.Handler, Upstream: listed.Upstream,
			Resolver: listed.Resolver, CredentialFile: listed.CredentialFile, Listens: listed.Listen != "",
			Proxy: listed.Proxy, Edited: func() bool { return upstream.isEdited(cache.Load()) },
			Store: sealednote.File{
				Path: filepath.Join(c.DataDir, listed.Name+".masked"), Keys: keys.Keys, Active: keys.Active,
			},
			Peers: func(ctx context.Context, note []byte) ([][]byte, bool) {
				if running := peers.Load(); running != nil {
					return running.TellPeers(ctx, listed.Name, note)
				}
				return nil, false
			},
			Current: func() bool { return cache.Load() != nil && cache.Load().AwaitLeased() },
			Held: func() bool {
				return cache.Load() != nil && control.FindHold(cache.Load().State(), listed.Name) != ""
			},
			Settings: func() *apiv1.ProxySettings {
				if running := cache.Load(); running != nil {
					return control.FindSettings(running.State(), listed.Name)
				}
				return nil
			},
		}
		code, err := implement(s)
		if err == nil {
			err = code.checkFor(s)
		}
		if err != nil {
			return fmt.Errorf("service %s in %s: %w", s.Name, configPath, err)
		}
		code.addTo(services, s.Name)
		codes[s.Name], services.Places[s.Name] = code, upstream.digest
		if code.CheckSettings != nil && s.Upstream != "" {
			proxies[s.Name] = upstream
		}
	}
	// Unless the program has set a handler, slog writes through package log.
	if queue := logqueue.New(os.Stderr); log.Writer() == os.Stderr {
		log.SetOutput(queue)
		defer queue.Flush()
	}
	return node.Run(ctx, c, services, slog.Default().With("node", c.Name))
}

func (i Implementation) checkFor(s Service) error {
	switch {
	case s.External && i.Atomic != nil:
		return errors.New("it is external, but its implementation is atomic; give it an Upstream or nothing")
	case !s.External && (i.Atomic == nil || i.Upstream != nil || i.HTTP != nil):
		return errors.New(
			"it is atomic, so it takes an Atomic implementation and nothing else; run it with the program that has one")
	case s.Listens != (i.HTTP != nil):
		return errors.New("it has only one of a port of its own and a handler for that port; give it both, or neither")
	case i.Resolver != nil && i.HTTP == nil:
		return errors.New("it has a Resolver but no HTTP handler; make its Upstream the resolver")
	}
	return nil
}

func (i Implementation) addTo(services node.Services, name string) {
	if i.Atomic != nil {
		services.Atomic[name] = i.Atomic
	}
	if i.Upstream != nil {
		services.Upstreams[name] = i.Upstream
	}
	if i.HTTP != nil {
		services.Handlers[name], services.Resolvers[name] = i.HTTP, i.Resolver
	}
}
