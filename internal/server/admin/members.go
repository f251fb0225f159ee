package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// checkTimeout is how long a change waits for its groups to be fit for it.
const checkTimeout = 2 * time.Second

// AddNode implements apiv1.ClusterServer.
func (s *Server) AddNode(ctx context.Context, request *apiv1.AddNodeRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_AddNode{AddNode: request}}
	return s.changeMap(ctx, change, func(*cluster) error { return nil }) // Each node needs open files for it.
}

// SetAddress implements apiv1.ClusterServer.
func (s *Server) SetAddress(ctx context.Context, request *apiv1.SetAddressRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_SetAddress{SetAddress: request}}
	node := request.GetNode().GetName()
	return s.cutOff(ctx, change, node, request.Stopped, func(c *cluster) error {
		return cmp.Or(c.checkGroupsOutlast(node), c.checkHasNoCalls(node))
	})
}

// AddService implements apiv1.ClusterServer.
func (s *Server) AddService(ctx context.Context, request *apiv1.AddServiceRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_AddService{AddService: request}}
	return s.changeMap(ctx, change, func(c *cluster) error {
		if request.Beside != "" {
			return c.checkNeighbors(s.config.Cache.Map(), s.config.Cache.State().Fingerprints, request)
		}
		return c.checkHosts(request)
	})
}

// MoveReplica implements apiv1.ClusterServer.
func (s *Server) MoveReplica(ctx context.Context, request *apiv1.MoveReplicaRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_MoveReplica{MoveReplica: request}}
	return s.move(ctx, change, request.From, request.To, func(c *cluster, g *apiv1.GroupHealth) bool {
		named := slices.IndexFunc(c.groups, func(g *apiv1.GroupHealth) bool { return g.Name == request.Group })
		return g.Name == request.Group || named >= 0 && g.Log != "" && g.Log == c.groups[named].Log
	})
}

// ReplaceNode implements apiv1.ClusterServer.
func (s *Server) ReplaceNode(ctx context.Context, request *apiv1.ReplaceNodeRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_ReplaceNode{ReplaceNode: request}}
	if !request.Dead {
		return s.move(ctx, change, request.From, request.To, func(_ *cluster, g *apiv1.GroupHealth) bool {
			return slices.Contains(g.Members, request.From)
		})
	}
	// This needs no standby: a member waits for the dead node until it has a map that names the new one.
	return s.changeMap(ctx, change, s.onceSureOfSilence(ctx, request.From, func(c *cluster) error {
		return c.checkMove(request.From, request.To, true, func(g *apiv1.GroupHealth) bool {
			return slices.Contains(g.Members, request.From) || c.isLeaving(g, request.From)
		})
	}))
}

// RemoveNode implements apiv1.ClusterServer.
func (s *Server) RemoveNode(ctx context.Context, request *apiv1.RemoveNodeRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_RemoveNode{RemoveNode: request}}
	return s.cutOff(ctx, change, request.Node, request.Stopped, func(c *cluster) error {
		return c.checkRemove(request.Node, s.config.Cache.Map().Proto.Version)
	})
}

// changeMap commits a change. The check, which may be nil, is skipped for a retry,
// when the cluster is already busy following the change. With it goes one of the nodes' limits on open files.
func (s *Server) changeMap(
	ctx context.Context,
	change *pb.ChangeControl,
	check func(*cluster) error,
) (*apiv1.MapChange, error) {
	if err := s.require(ctx, access.Operator); err != nil {
		return nil, err
	}
	if check != nil {
		// The map is read first, so that the version sent is no newer than anything checked.
		m := s.config.Cache.Map()
		s.config.Cache.Sign(change, rpc.Key(ctx))
		change.MapVersion = m.Proto.Version
		next, event, err := control.Decide(s.config.Cache.State(), change, time.Time{})
		if err == nil && event != nil {
			err = s.checkWithRetries(ctx, m, func(c *cluster) error {
				after, err := topology.New(next.Map)
				if err != nil {
					return err
				}
				return cmp.Or(check(c), c.checkOpenFiles(m, after))
			})
		}
		if err != nil {
			return nil, err
		}
	}
	state, unconfirmed, err := s.commit(ctx, change)
	if err != nil {
		return nil, err
	}
	return &apiv1.MapChange{Map: state.Map, Unconfirmed: unconfirmed}, nil
}

// checkWithRetries waits out an election. An obstacle that outlasts one needs the
// operator, so it becomes INVALID, which clients show instead of retrying.
func (s *Server) checkWithRetries(ctx context.Context, m *topology.Map, check func(*cluster) error) error {
	for began, failures := time.Now(), 1; ; failures++ {
		// Until a node has saved a map, it still reaches its peers at their old addresses.
		var err error = reason.Unavailable.Errorf("this node has not saved the newest map yet; try again")
		if s.config.Host.Map().Proto.Version >= m.Proto.Version {
			err = check(s.inspect(ctx, m))
		}
		obstacle, ok := errors.AsType[*reason.Error](err)
		if !ok || !obstacle.Reason.Temporary() {
			return err
		}
		if time.Since(began) > checkTimeout || !backoff.Wait(ctx, failures) {
			return reason.Invalid.Errorf("%s", obstacle.Message)
		}
	}
}

// checkMove refuses a move that could not finish. A new replica must hear from every
// member that has not been removed, so a silent one can only be replaced as dead.
func (c *cluster) checkMove(from, to string, dead bool, moves func(*apiv1.GroupHealth) bool) error {
	switch {
	case c.nodes[to] == nil:
		return reason.Unavailable.Errorf("node %s does not answer; start it, and try again", to)
	case c.unfitForMore(to) != "":
		return reason.Unavailable.Errorf("node %s %s; mend that, or choose another", to, c.unfitForMore(to))
	case c.hidden[from] != "":
		return reason.Unavailable.Errorf("node %s %s, or stop it and replace it as dead", from, c.unfit(from))
	case dead && c.nodes[from] != nil:
		return reason.Invalid.Errorf("node %s answers, so it is not dead; replace it without saying so, "+
			"or stop it first", from)
	case !dead && c.nodes[from] == nil:
		return reason.Unavailable.Errorf("node %s does not answer; bring it back or, if it is gone for good, "+
			"use `rootfence node replace --dead`", from)
	case !dead && c.nodes[from].Stopping:
		return reason.Unavailable.Errorf("node %s is stopping; try again when it is back", from)
	}
	var obstacles []string
	for _, g := range c.groups {
		if !moves(g) {
			continue
		}
		if !canHold(c.nodes[to], g.Kind, g.Service) {
			return reason.Invalid.Errorf("node %s lacks the configuration and keys for %s; add a node like %s, "+
				"and move to that", to, g.Name, from)
		}
		// A move that is stuck on a dead node must not stand in the way of replacing it.
		// Nor must a new partition, which waits for all its members before its first leader.
		if !dead || g.Leader == "" && !c.waitsOnlyFor(g, from) {
			obstacles = append(obstacles, unsettled(g)...)
		}
		for _, member := range g.Members {
			if member != from && !dead {
				obstacles = append(obstacles, c.memberProblems(g, member)...)
			}
		}
	}
	return notYet(obstacles)
}

// waitsOnlyFor reports that a group is yet to start, and that its other members are there.
func (c *cluster) waitsOnlyFor(g *apiv1.GroupHealth, node string) bool {
	return g.Starting && !slices.ContainsFunc(g.Members, func(member string) bool {
		return member != node && (c.unfit(member) != "" || replicaOn(g, member) == nil)
	})
}

func canHold(n *apiv1.NodeStatus, kind, service string) bool {
	if kind == topology.KindSink {
		return slices.Contains(n.Services, service)
	}
	return n.Authority
}

// checkHosts refuses a node that might be unable to open the service's partitions. It would
// stop at every start, with all its other groups, and a partition cannot be removed.
func (c *cluster) checkHosts(add *apiv1.AddServiceRequest) error {
	service := add.Service.Name
	for _, name := range add.Nodes {
		n := c.nodes[name]
		isNew := add.NewNodes && !slices.ContainsFunc(c.groups, func(g *apiv1.GroupHealth) bool {
			return involves(g, name)
		})
		switch {
		case n == nil && !isNew:
			return reason.Unavailable.Errorf("node %s does not answer, so it may lack the configuration and keys for "+
				"%s; start it and try again, or have `rootfence service add` make new nodes", name, service)
		case n != nil && !slices.Contains(n.Services, service):
			return reason.Invalid.Errorf("node %s lacks the configuration and keys for %s; "+
				"`rootfence service add` makes nodes that have them", name, service)
		}
	}
	return nil
}

// checkGroupsOutlast refuses a new address that would stop a group if it were wrong. A partition that does not
// count on the node has nothing to lose. Without the authority, the address could not even be corrected.
func (c *cluster) checkGroupsOutlast(node string) error {
	for _, g := range c.groups {
		// The lack of a leader says nothing here: a wrong address for the last one brings on an election.
		answering := slices.DeleteFunc(slices.Clone(g.Members), func(member string) bool {
			return c.nodes[member] == nil
		})
		hasNothingToLose := g.Kind == topology.KindSink && (c.nodes[node] == nil || 2*len(answering) <= len(g.Members))
		if hasNothingToLose || !slices.Contains(g.Members, node) {
			continue
		}
		silent := slices.DeleteFunc(slices.Clone(g.Members), func(member string) bool {
			return member == node || c.unfit(member) == ""
		})
		if len(silent) > 0 && 2*(len(g.Members)-len(silent)-1) <= len(g.Members) {
			if c.nodes[silent[0]] != nil {
				return reason.Unavailable.Errorf("%s would stop without %s, since %s %s; try again when "+
					"`rootfence status` no longer shows this", g.Name, node, silent[0], c.unfit(silent[0]))
			}
			return reason.Unavailable.Errorf("%s would stop without %s, since there is no answer from %s; "+
				"first start that at its address, or correct its address, or use --offline",
				g.Name, node, strings.Join(silent, ", "))
		}
	}
	return nil
}

// checkRemove keeps a node until its groups have let it go, since they may still need its copy.
func (c *cluster) checkRemove(node string, mapVersion uint64) error {
	var obstacles []string
	for _, g := range c.groups {
		if involves(g, node) || c.isLeaving(g, node) {
			obstacles = append(obstacles, fmt.Sprintf("%s has not finished moving off %s", g.Name, node))
		}
	}
	if c.hidden[node] != "" { // It may have calls under way.
		obstacles = append(obstacles, "node "+node+" "+c.unfit(node))
	}
	n := c.nodes[node]
	if obstacles != nil || len(n.GetServices()) == 0 {
		return notYet(obstacles)
	}
	// Its proxies take no new call once it knows that it has no replica.
	if n.MapVersion < mapVersion {
		return reason.Unavailable.Errorf("node %s does not have the newest map yet; try again, or stop it first", node)
	}
	return c.checkHasNoCalls(node)
}

// checkHasNoCalls is for a change that cuts the node off, after which it can settle no permit.
func (c *cluster) checkHasNoCalls(node string) error {
	if calls := c.nodes[node].GetServiceCalls(); calls > 0 {
		return reason.Unavailable.Errorf("node %s has %d calls under way, whose permits would stay open; "+
			"try again when they have ended, or first stop it with SIGTERM, which lets them end", node, calls)
	}
	return nil
}

func notYet(obstacles []string) error {
	if len(obstacles) == 0 {
		return nil
	}
	return reason.Unavailable.Errorf("%s; try again when `rootfence status` no longer shows this",
		strings.Join(obstacles, "; "))
}
