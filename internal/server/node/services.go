package node

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/service"
)

// clusterView implements hosting.Cluster. A service's code may call it before the node has either of its parts.
type clusterView struct {
	cache atomic.Pointer[control.Cache]
	edges atomic.Pointer[hosting.Edges]
}

func (v *clusterView) State() *pb.ControlState {
	if cache := v.cache.Load(); cache != nil {
		return cache.State()
	}
	return nil
}

func (v *clusterView) AwaitLeased() bool {
	cache := v.cache.Load()
	return cache != nil && cache.AwaitLeased()
}

func (v *clusterView) TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool) {
	if running := v.edges.Load(); running != nil {
		return running.TellPeers(ctx, service, note)
	}
	return nil, false
}

func (v *clusterView) TellWitnesses(ctx context.Context, service string, note []byte) ([][]byte, error) {
	if running := v.edges.Load(); running != nil {
		return running.TellWitnesses(ctx, service, note)
	}
	return nil, reason.Unavailable.Errorf("this node is starting; try again")
}

// implementServices also takes out of the node's settings what it will not run.
func (n *node) implementServices(implement hosting.Implement) error {
	c := n.config
	n.services = &hosting.Set{Process: c.Name, DataDir: c.DataDir, Cluster: &n.cluster, Implement: implement}
	m := n.cache.Map()
	var running []config.Service
	for _, listed := range c.Services {
		if listed.External && m.WasRemoved(listed.Name) {
			listed.Listen = "" // Its ledger needs no code, and its credential may be gone.
		} else if _, err := n.services.Add(listed, c.Keys.Tokens[listed.Name]); err != nil {
			if m.Partitions(listed.Name) != nil {
				return err
			}
			continue // One that is still being added keeps no other from starting. serveAddedServices reports it.
		}
		running = append(running, listed)
	}
	c.Services = running
	return nil
}

func (n *node) atomicServices() map[string]service.Atomic {
	return hosting.Parts(n.services, func(h *hosting.Hosted) service.Atomic { return h.Atomic })
}

func (n *node) partitionable() (names []string) {
	for name, code := range n.atomicServices() {
		if _, declared := code.(service.Partitionable); declared {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// holderLock returns nil if the node holds no permits itself, or cannot have the lock.
func (n *node) holderLock() *guard.Lock {
	if slices.ContainsFunc(n.config.Services, func(s config.Service) bool { return s.ClientListen != "" }) {
		return hosting.Lock(n.config.DataDir, n.log) // A shared sink may be given a proxy later.
	}
	for _, h := range n.services.All() {
		if h.HTTP != nil || h.Upstream != nil {
			return hosting.Lock(n.config.DataDir, n.log)
		}
	}
	return nil
}

var errEmptied = reason.StaleView.Errorf("this node is being moved or has given up its replicas, " +
	"and takes no call; try another node")

// beginServiceCall counts a call, unless the node could be cut off during it.
// The second look follows the count, so a status that has the newer map, or the drain, misses no call.
func (n *node) beginServiceCall(service string) bool {
	isEmptied := func() bool { return n.admin.IsDraining() || n.cache.Map().IsEmptied(n.config.ID, service) }
	if isEmptied() {
		return false
	}
	if n.serviceCalls.Add(1); isEmptied() {
		n.serviceCalls.Add(-1)
		return false
	}
	return true
}

// serveService runs only the resolver of a service that has no port of its own.
func (n *node) serveService(ctx context.Context, own *port.Port, name string) {
	hosted := n.services.Get(name)
	effects := guard.NewInNode(n.front.Sink(name), n.log, n.lock, hosted.Place())
	// A proxy has its secrets recorded only once it has a handler, and its resolver sends them too.
	handler := hosted.HTTP(effects)
	if resolver := hosted.Resolver; resolver != nil {
		defer start(func(ctx context.Context) { effects.RunResolver(ctx, resolver) })()
	}
	if own == nil {
		<-ctx.Done()
	} else {
		n.serveHandler(ctx, own, name, handler)
	}
	settling, cancel := context.WithTimeout(context.WithoutCancel(ctx), port.DrainTimeout)
	defer cancel()
	if err := effects.Close(settling); err != nil {
		n.log.Warn("permits may stay open", "service", name, "error", err)
	}
}

func (n *node) serveHandler(ctx context.Context, own *port.Port, name string, handler http.Handler) {
	own.Drain, own.DiskReserve = port.EffectDrainTimeout, n.host.ReserveBytes
	own.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !n.beginServiceCall(name) {
			rpc.WriteProblem(w, errEmptied, "")
			return
		}
		defer n.serviceCalls.Add(-1)
		handler.ServeHTTP(w, r)
	}), nil)
}
