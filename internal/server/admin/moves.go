package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A restart must wait for each node that may have a group's only whole copy. So the map names a node as a standby
// before a move to it begins, and as leaving until a move away from it is durable.

// errUnannounced ends the first try of a move that is fit to be made.
var errUnannounced = errors.New("the new node is not yet a standby")

// move commits a change that gives a node a replica of some groups. It first makes that node their standby, and waits
// until each member has saved that map. A member that dies as the move begins then still knows whom to ask.
func (s *Server) move(
	ctx context.Context, change *pb.ChangeControl, from, to string, moves func(*cluster, *apiv1.GroupHealth) bool,
) (*apiv1.MapChange, error) {
	var announcement *pb.Repair
	var before *topology.Map
	check := func(c *cluster) error {
		err := c.checkMove(from, to, false, func(g *apiv1.GroupHealth) bool { return moves(c, g) })
		if err != nil {
			return err
		}
		var logs []topology.GroupID
		var obstacles []string
		for _, g := range c.groups {
			if moves(c, g) {
				logs = append(logs, c.m.LogOf(topology.GroupID(g.Id)))
				obstacles = append(obstacles, c.unsavedMaps(g)...)
			}
		}
		switch request := repair.Announce(c.m, logs, topology.NodeID(c.nodes[to].Id)); {
		case request != nil && announcement == nil:
			announcement, before = request, c.m
			return errUnannounced
		case request != nil:
			return errFitful(to)
		case len(obstacles) > 0:
			return errUnsavedMaps(slices.Compact(slices.Sorted(slices.Values(obstacles))))
		}
		return nil
	}
	reply, err := s.changeMap(ctx, change, check)
	if !errors.Is(err, errUnannounced) {
		return reply, err
	}
	if !s.config.Authority { // With this reason, a client goes on to the next node.
		return nil, reason.Unavailable.Errorf("only the authority's nodes can begin a move; ask one of those")
	}
	if err := s.askRepair(ctx, announcement); err != nil {
		return nil, err
	}
	if reply, err = s.changeMap(ctx, change, check); err != nil {
		// The control group refuses this if the map has changed again, as it has if the move was made after all.
		_ = s.askRepair(ctx, repair.Withdraw(before, announcement))
	}
	return reply, err
}

// errUnsavedMaps names the way out, since waiting does not help a node whose disk is full or slow.
func errUnsavedMaps(obstacles []string) error {
	return reason.Unavailable.Errorf("%s; try again; if a full or slow disk makes this last, stop that disk's node "+
		"for good, and use `rootfence node replace --dead` on it", strings.Join(obstacles, "; "))
}

func (c *cluster) unsavedMaps(g *apiv1.GroupHealth) (obstacles []string) {
	for _, member := range g.Members {
		if c.nodes[member].GetSavedMapVersion() < c.m.Proto.Version {
			obstacles = append(obstacles, fmt.Sprintf("node %s has not saved the newest map", member))
		}
	}
	return obstacles
}

// isSettled reports that every member has saved the present map, and a checkpoint with only that map's members.
func (c *cluster) isSettled(g *apiv1.GroupHealth) bool {
	return unsettled(g) == nil && c.unsavedMaps(g) == nil && !slices.ContainsFunc(g.Members, func(member string) bool {
		r := replicaOn(g, member)
		return !r.GetReady() || !r.MembersSaved || !slices.Equal(r.Voters, g.Members) || len(r.Learners) > 0
	})
}

// isLeaving reports that the map has moved the group off the node, and that the group may still need its copy.
func (c *cluster) isLeaving(g *apiv1.GroupHealth, node string) bool {
	log := c.m.Group(c.m.LogOf(topology.GroupID(g.Id)))
	if c.m.RecordedVersion() < topology.SeventhVersion {
		// Such a map does not say. Only a leader knows, since any other replica may be on an old disk.
		return g.Leader == "" && slices.Contains(names(c.m, log.Former), node)
	}
	return slices.Contains(names(c.m, log.Leaving), node) && !c.isSettled(g)
}

// logMoves goes by the maps themselves, since the answer to a change may be lost.
func (s *Server) logMoves(before, after *topology.Map) {
	for _, g := range before.Groups {
		if now := after.Group(g.ID); g.Log() == g.ID && now != nil && !slices.Equal(g.Members, now.Members) {
			s.config.Log.Info("the map has changed a group's members", "group", g.Name,
				"before", names(after, g.Members), "now", names(after, now.Members),
				"first", after.NodeName(now.Members[0]))
		}
	}
}
