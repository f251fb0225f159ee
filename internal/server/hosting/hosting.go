// Package hosting gives the services of one process their code, and that code what it needs of the cluster:
// settings, the service's other proxies, and a place for former secrets. Nodes and edges both use it.
package hosting

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/sealednote"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Cluster is what a process knows of its cluster.
type Cluster interface {
	// State returns the newest control state, or nil until the process runs.
	State() *pb.ControlState
	// AwaitLeased reports that a State which is read afterwards has every change so far. It may wait a second.
	AwaitLeased() bool
	// TellPeers is Service.Peers.
	TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool)
	// TellWitnesses is Service.Witnesses.
	TellWitnesses(ctx context.Context, service string, note []byte) (answers [][]byte, err error)
}

// Hosted is a service with its code.
type Hosted struct {
	Implementation
	upstream *configuredUpstream
}

// Place names where the service acts. See guard.NewInNode.
func (h *Hosted) Place() string { return h.upstream.digest }

// Set is the services of one process. It is safe for concurrent use.
type Set struct {
	// Process is the name of the node or the edge.
	Process   string
	DataDir   string
	Cluster   Cluster
	Implement Implement

	mu     sync.RWMutex
	byName map[string]*Hosted
	// changes counts the calls of Add and Remove.
	changes atomic.Uint64
}

// Add implements a service, in place of any that has its name. The keys seal its former secrets.
func (s *Set) Add(listed config.Service, keys config.SecretList) (*Hosted, error) {
	name, upstream := listed.Name, newConfiguredUpstream(s.DataDir, listed)
	service := Service{
		Name: name, External: listed.External, Handler: listed.Handler, Upstream: listed.Upstream,
		Resolver: listed.Resolver, CredentialFile: listed.CredentialFile, Listens: listed.Listen != "",
		Proxy: listed.Proxy, Current: s.Cluster.AwaitLeased,
		Edited: func() bool { return upstream.isEdited(s.Cluster.State()) },
		Store:  sealednote.File{Path: filepath.Join(s.DataDir, name+".masked"), Keys: keys.Keys, Active: keys.Active},
		Peers: func(ctx context.Context, note []byte) ([][]byte, bool) {
			return s.Cluster.TellPeers(ctx, name, note)
		},
		Witnesses: func(ctx context.Context, note []byte) ([][]byte, error) {
			return s.Cluster.TellWitnesses(ctx, name, note)
		},
		Held: func() bool {
			state := s.Cluster.State()
			return state != nil && control.FindHold(state, name) != ""
		},
		Settings: func() *apiv1.ProxySettings {
			if state := s.Cluster.State(); state != nil {
				return control.FindSettings(state, name)
			}
			return nil
		},
	}
	code, err := s.Implement(service)
	if err == nil {
		err = code.checkFor(service)
	}
	if err != nil {
		return nil, fmt.Errorf("service %s of %s: %w", name, s.Process, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string]*Hosted{}
	}
	s.changes.Add(1)
	s.byName[name] = &Hosted{code, upstream}
	return s.byName[name], nil
}

// Remove forgets a service. Its files stay.
func (s *Set) Remove(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changes.Add(1)
	delete(s.byName, name)
}

// Get returns nil for a service that is not in the set.
func (s *Set) Get(name string) *Hosted {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byName[name]
}

// All returns a copy of the set, by name.
func (s *Set) All() map[string]*Hosted {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return maps.Clone(s.byName)
}

// Parts returns, by name, one part of each service that has it.
func Parts[T any](s *Set, part func(*Hosted) T) map[string]T {
	parts := map[string]T{}
	for name, h := range s.All() {
		if p := part(h); any(p) != nil {
			parts[name] = p
		}
	}
	return parts
}

// CheckSettings returns why a service's handler could not use the settings.
func (s *Set) CheckSettings(name string, settings *apiv1.ProxySettings) error {
	if h := s.Get(name); h != nil && h.CheckSettings != nil {
		if err := h.CheckSettings(settings); err != nil {
			return err
		}
		return s.checkBorrowedFile(h, settings)
	}
	return nil
}

// Describe returns what the configuration says of a service's proxy, or nil if it has none.
func (s *Set) Describe(name string) *pb.ConfiguredProxy {
	if h := s.Get(name); h != nil && h.CheckSettings != nil && h.upstream.service.Upstream != "" {
		return h.upstream.describe(s.Cluster.State())
	}
	return nil
}

// Hear takes a note from a service's handler in another process, and returns the answer.
func (s *Set) Hear(name string, note []byte) []byte {
	if h := s.Get(name); h != nil && h.Hear != nil {
		return h.Hear(note)
	}
	return nil
}

// Ready reports that a service's handler has all that its peers can tell it. It may wait.
func (s *Set) Ready(name string) bool {
	h := s.Get(name)
	return h == nil || h.Ready == nil || h.Ready()
}

// Problems says what the services' handlers need of an operator.
func (s *Set) Problems() (problems []string) {
	all := s.All()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if find := all[name].Problems; find != nil {
			for _, err := range find() {
				problems = append(problems, fmt.Sprintf("%s, for the service %s: %v", s.Process, name, err))
			}
		}
	}
	return problems
}
