package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A node that is removed, or gets another address, hears nothing more, and so can settle no permit. Its proxies must
// therefore have no call under way at that change, and begin none before its lease on the control state has ended.

// drainTime outlasts a change, and then the lease of the node that it has cut off.
const drainTime = callTimeout + 2*control.KeyLease

// drains has the drains that other nodes have asked of this one. It is safe for concurrent use.
type drains struct {
	mu   sync.Mutex
	ends map[uint64]time.Time
	// last is the latest of ends, or nil.
	last atomic.Pointer[time.Time]
}

func (d *drains) take(drain *pb.Drain) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ends == nil {
		d.ends = map[uint64]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(d.ends, func(_ uint64, end time.Time) bool { return end.Before(now) })
	if d.ends[drain.Id] = now; !drain.Over {
		d.ends[drain.Id] = now.Add(drainTime)
	}
	d.last.Store(new(slices.MaxFunc(slices.Collect(maps.Values(d.ends)), time.Time.Compare)))
}

// IsDraining reports that this node's proxies must take no new call.
func (s *Server) IsDraining() bool {
	end := s.drains.last.Load()
	return end != nil && time.Now().Before(*end)
}

// cutOff commits a change that cuts a node off. stopped is the operator's word that the node, if silent, does not run.
func (s *Server) cutOff(
	ctx context.Context, change *pb.ChangeControl, name string, stopped bool, check func(*cluster) error,
) (*apiv1.MapChange, error) {
	if err := s.require(ctx, access.Operator); err != nil {
		return nil, err
	}
	check = s.onceSureOfSilence(ctx, name, check)
	m := s.config.Cache.Map()
	listed, _ := control.FindNode(m.Proto, name) // changeMap refuses an unknown name.
	node := topology.NodeID(listed.GetId())
	partitions := slices.DeleteFunc(slices.Clone(m.Groups), func(g *topology.Group) bool {
		return !g.External || !s.config.Peers.Hosts(node, g.Service) &&
			(node != s.config.Self || !slices.Contains(s.hosted.Load().services, g.Service))
	})
	if len(partitions) == 0 {
		return s.changeMap(ctx, change, check)
	}
	if !s.config.Authority { // With this reason, a client goes on to the next node.
		return nil, reason.Unavailable.Errorf("only the authority's nodes can drain a node; ask one of those")
	}
	drain, wasAsked := &pb.Drain{Id: rand.Uint64()}, false
	reply, err := s.changeMap(ctx, change, func(c *cluster) error {
		if status := c.nodes[name]; status != nil {
			wasAsked = true
			answer := s.tell(ctx, node, drain)
			if answer == nil {
				return errFitful(name)
			}
			status.ServiceCalls = answer.Status.ServiceCalls
			return check(c)
		}
		if err := check(c); err != nil || stopped {
			return err
		}
		return s.checkSilentHolder(ctx, node, partitions)
	})
	// The end goes by the newest map, so it reaches only a node that the change has not cut off.
	if wasAsked && !reason.Of(err).Uncertain() && ctx.Err() == nil && s.hasMap(s.config.Cache.State(), true) {
		s.tell(ctx, node, &pb.Drain{Id: drain.Id, Over: err != nil || node != s.config.Self})
	}
	return reply, err
}

// tell returns the node's answer, whose status follows the drain, or nil.
func (s *Server) tell(ctx context.Context, node topology.NodeID, drain *pb.Drain) *pb.Probe {
	if node == s.config.Self {
		s.drains.take(drain)
	}
	others := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool { return id != node })
	return s.ask(ctx, others, &pb.Probe{Drain: drain})[node]
}

func errFitful(node string) error {
	return reason.Unavailable.Errorf("node %s answers only now and then; try again, or stop it first", node)
}

// checkSilentHolder is for a node that may only be paused. Once it has been silent for a lease it begins no call.
// Permits do not name their node, so any that a silent proxy holds may be its own.
// A partition that does not answer is passed over, since it may be waiting for this very change.
func (s *Server) checkSilentHolder(ctx context.Context, node topology.NodeID, partitions []*topology.Group) error {
	name := s.config.Cache.Map().NodeName(node)
	probe := &pb.Probe{Nonce: rand.Uint64(), Version: s.config.Cache.State().Version}
	if len(s.collect(ctx, []topology.NodeID{node}, probe, control.KeyLease)) > 0 {
		return errFitful(name)
	}
	isHeld := make([]bool, len(partitions))
	var asking sync.WaitGroup
	for i, g := range partitions {
		asking.Go(func() { isHeld[i] = s.hasSilentProxy(ctx, g) })
	}
	asking.Wait()
	if at := slices.Index(isHeld, true); at >= 0 {
		return reason.Invalid.Errorf("node %s does not answer, and may have a call under way, since %s has a permit "+
			"whose holder is silent; wait for the node, or make sure that it has stopped, and add --stopped",
			name, partitions[at].Name)
	}
	return nil
}

func (s *Server) hasSilentProxy(ctx context.Context, g *topology.Group) bool {
	isSilentProxys := func(p *apiv1.Permit) bool {
		return p.HolderState == ident.HolderSilent && guard.IsHandlers(p.Holder)
	}
	for after := uint64(0); ; {
		page, _ := control.Ask(ctx, s.config.Host, g.ID, &pb.ListPermits{After: after}, urgent(examinationTime))
		if slices.ContainsFunc(page.GetPermits(), isSilentProxys) {
			return true
		}
		if after = page.GetNext(); after == 0 {
			return false
		}
	}
}
