package node

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/core/control"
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

func (n *node) implementServices(implement hosting.Implement) error {
	c := n.config
	n.services = &hosting.Set{Process: c.Name, DataDir: c.DataDir, Cluster: &n.cluster, Implement: implement}
	for _, listed := range c.Services {
		if _, err := n.services.Add(listed, c.Keys.Tokens[listed.Name]); err != nil {
			return err
		}
	}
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
	for _, h := range n.services.All() {
		if h.HTTP != nil || h.Upstream != nil {
			return hosting.Lock(n.config.DataDir, n.log)
		}
	}
	return nil
}

var errEmptied = reason.StaleView.Errorf("this node has given up its replicas, and takes no call; try another node")

// beginServiceCall counts a call, unless the node could be removed during it.
// The second look follows the count, so a status that has the newer map misses no call.
func (n *node) beginServiceCall(service string) bool {
	isEmptied := func() bool { return n.cache.Map().IsEmptied(n.config.ID, service) }
	if isEmptied() {
		return false
	}
	if n.serviceCalls.Add(1); isEmptied() {
		n.serviceCalls.Add(-1)
		return false
	}
	return true
}

func (n *node) serveService(ctx context.Context, own *port.Port, name string) {
	hosted := n.services.Get(name)
	effects := guard.NewInNode(n.front.Sink(name), n.log, n.lock, hosted.Place())
	if resolver := hosted.Resolver; resolver != nil {
		defer start(func(ctx context.Context) { effects.RunResolver(ctx, resolver) })()
	}
	own.Drain, own.DiskReserve = port.EffectDrainTimeout, n.host.ReserveBytes
	handler := hosted.HTTP(effects)
	own.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !n.beginServiceCall(name) {
			rpc.WriteProblem(w, errEmptied, "")
			return
		}
		defer n.serviceCalls.Add(-1)
		handler.ServeHTTP(w, r)
	}), nil)
	settling, cancel := context.WithTimeout(context.WithoutCancel(ctx), port.DrainTimeout)
	defer cancel()
	if err := effects.Close(settling); err != nil {
		n.log.Warn("permits may stay open", "service", name, "error", err)
	}
}
