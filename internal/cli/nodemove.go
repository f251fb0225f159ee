package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const movePollInterval = 250 * time.Millisecond

func newNodeMoveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.MoveReplicaRequest{}
	command := &cobra.Command{
		Use:   "move GROUP --from NODE --to NODE",
		Short: "Move one replica to another node, while the group serves",
		Long: `Move one replica to another node, while the group serves, and wait until it has caught up.
If you interrupt the wait the move goes on, and the same command waits again.`,
		Example: "  rootfence node move payments.0 --from sink-0 --to sink-3",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			request.Group = args[0]
			before, err := cluster.health(command.Context())
			if err != nil {
				return err
			}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.MoveReplica, request)
			if err != nil {
				return err
			}
			isMoved := func(g *apiv1.GroupHealth) bool { return g.Name == request.Group }
			line := "%s has moved from %s to %s."
			if !slices.ContainsFunc(groupsOn(before, request.From), isMoved) {
				if err := checkRepeatedMove(command.Context(), cluster, before, request); err != nil {
					return err
				}
				line = "%s had already left %s, and is on %s."
			}
			if err := awaitMoves(command, cluster, change.Map, args, request.From, request.To); err != nil {
				return err
			}
			return output.printLine(command, change, line, request.Group, request.From, request.To)
		},
	}
	command.Flags().StringVar(&request.From, "from", "", "the node that holds the replica")
	command.Flags().StringVar(&request.To, "to", "", "the node that takes it")
	requireFlags(command, "from", "to")
	return command
}

func newNodeReplaceCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.ReplaceNodeRequest{}
	command := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Move every replica of a node to another, and remove it",
		Long: `Move every replica of a node to another, wait until they have caught up, and remove the old
node for good. The new one comes from "rootfence node add", and must be running.
If you interrupt it, run it again.`,
		Example: `  rootfence node replace sink-0 sink-3
  rootfence node replace sink-0 sink-3 --dead`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			request.From, request.To = args[0], args[1]
			if err := cluster.checkPlanEditable(); err != nil {
				return err
			}
			change, err := beginReplace(command.Context(), cluster, request)
			if err != nil {
				return err
			}
			moved := movedGroups(change.Map, request.From, request.To)
			if err := awaitMoves(command, cluster, change.Map, moved, request.From, request.To); err != nil {
				return err
			}
			return removeNode(command, cluster, output, request.From, false)
		},
	}
	command.Flags().BoolVar(&request.Dead, "dead", false, "the old node is gone for good, "+
		"so remove it at once and do not wait for it")
	return command
}

// beginReplace changes the map. It fails unless the old node may then be removed.
func beginReplace(
	ctx context.Context, cluster *clusterFlags, request *apiv1.ReplaceNodeRequest,
) (*apiv1.MapChange, error) {
	if request.Dead { // The cluster checks that the old node is silent, and that the new one answers.
		return callCluster(ctx, cluster, apiv1.ClusterClient.ReplaceNode, request)
	}
	before, err := cluster.health(ctx)
	if err != nil {
		return nil, err
	}
	if err := makeWayForReplace(ctx, cluster, before, request); err != nil {
		return nil, err
	}
	change, err := callCluster(ctx, cluster, apiv1.ClusterClient.ReplaceNode, request)
	if err != nil {
		return nil, err
	}
	isGone := func(n *apiv1.Node) bool { return n.Name == request.From && n.Removed }
	if len(groupsOn(before, request.From)) > 0 || len(groupsOn(before, request.To)) == 0 ||
		slices.ContainsFunc(change.Map.Nodes, isGone) {
		return change, nil
	}
	isRepeat, err := wasAudited(ctx, cluster, "replace-node", func(e *apiv1.AuditEvent) bool {
		return e.Target == request.From && strings.HasPrefix(e.Detail, "by "+request.To+" in ")
	})
	if err == nil && !isRepeat {
		err = fmt.Errorf("%s holds no replica, and %s holds some but has not replaced it, so nothing was done; "+
			"name the old node first, or use `rootfence node remove`", request.From, request.To)
	}
	return change, err
}

// makeWayForReplace is for the groups in which the new node has already taken a third node's place, as its share.
// That third node gets the old one's replica, so the group ends as if the replacement had come first.
func makeWayForReplace(
	ctx context.Context, cluster *clusterFlags, health *apiv1.Health, request *apiv1.ReplaceNodeRequest,
) error {
	for _, g := range groupsOn(health, request.From) {
		if !slices.Contains(g.Members, request.To) || g.Log != "" && g.Log != g.Name {
			continue
		}
		move := &apiv1.MoveReplicaRequest{Group: g.Name, From: request.From}
		wasSpread, err := wasAudited(ctx, cluster, control.SpreadAction, func(e *apiv1.AuditEvent) bool {
			var cameHere bool
			move.To, cameHere = strings.CutSuffix(e.Detail, " to "+request.To)
			return e.Target == g.Name && cameHere && !slices.Contains(g.Members, move.To) && answers(health, move.To)
		})
		if wasSpread {
			_, err = callCluster(ctx, cluster, apiv1.ClusterClient.MoveReplica, move)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRepeatedMove also accepts the move of another partition in the group's log, since those move together.
func checkRepeatedMove(
	ctx context.Context, cluster *clusterFlags, health *apiv1.Health, request *apiv1.MoveReplicaRequest,
) error {
	logs := map[string]string{}
	for _, g := range health.Groups {
		logs[g.Name] = cmp.Or(g.Log, g.Name)
	}
	isRepeat, err := wasAudited(ctx, cluster, "move-replica", func(e *apiv1.AuditEvent) bool {
		ends, _, _ := strings.Cut(e.Detail, ", ")
		return logs[e.Target] == logs[request.Group] && ends == request.From+" to "+request.To
	})
	if err == nil && !isRepeat {
		err = fmt.Errorf("%s holds no replica of %s, and %s already holds one, so nothing was done; "+
			"check whether --from and --to are swapped", request.From, request.Group, request.To)
	}
	return err
}

// wasAudited reports whether the control group has recorded such a change. That tells a repeated command from one
// with swapped nodes. The map cannot, since it does not say who took a former member's place.
func wasAudited(
	ctx context.Context, cluster *clusterFlags, action string, matches func(*apiv1.AuditEvent) bool,
) (bool, error) {
	request := &apiv1.ListAuditEventsRequest{Action: action}
	for {
		page, err := callCluster(ctx, cluster, apiv1.ClusterClient.ListAuditEvents, request)
		if err == nil && slices.Contains(page.Unreachable, topology.KindControl) {
			err = incomplete(page.Unreachable)
		}
		if err != nil {
			return false, fmt.Errorf("reading the audit log, to see whether this repeats a command: %w", err)
		}
		if slices.ContainsFunc(page.Events, matches) {
			return true, nil
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return false, nil
		}
	}
}

func newNodeRemoveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var stopped bool
	command := &cobra.Command{
		Use:     "remove NODE",
		Short:   "Remove a node that holds no replica, for good",
		Example: "  rootfence node remove sink-0",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := cluster.checkPlanEditable(); err != nil {
				return err
			}
			return removeNode(command, cluster, output, args[0], stopped)
		},
	}
	addStoppedFlag(command, &stopped)
	return command
}

func addStoppedFlag(command *cobra.Command, stopped *bool) {
	command.Flags().BoolVar(stopped, "stopped", false,
		"the node has stopped and is not only paused, so do not wait to see whether its proxies have calls")
}

func removeNode(command *cobra.Command, cluster *clusterFlags, output *outputFlags, node string, stopped bool) error {
	change, err := changeService(
		command.Context(),
		cluster,
		apiv1.ClusterClient.RemoveNode,
		&apiv1.RemoveNodeRequest{Node: node, Stopped: stopped},
	)
	if err != nil {
		return err
	}
	// A plan that is elsewhere forgets the node at its next change.
	err = cluster.editPlan(command.Context(), nil, func(plan *config.Plan, dir string) error {
		return plan.Follow(dir, change.Map)
	})
	if err != nil && !errors.Is(err, errNoPlan) {
		return fmt.Errorf("%s is removed, but the cluster's directory still lists it: %w", node, err)
	}
	return output.printLine(command, change, "%s is removed for good. Stop its process, and erase its data and keys.",
		node)
}

// movedGroups names the groups that the map has on one node, and has moved off another.
func movedGroups(m *apiv1.ClusterMap, from, to string) (names []string) {
	old, _ := control.FindNode(m, from) // The cluster has taken both names.
	heir, _ := control.FindNode(m, to)
	for _, g := range m.Groups {
		if slices.Contains(g.Members, heir.GetId()) && slices.Contains(g.FormerMembers, old.GetId()) {
			names = append(names, g.Name)
		}
	}
	return names
}

// awaitMoves waits until each of the groups has the new node as a voter, caught up, and has let the old member go.
func awaitMoves(
	command *cobra.Command, cluster *clusterFlags, m *apiv1.ClusterMap, groups []string, from, to string,
) error {
	for reported := 0; ; time.Sleep(movePollInterval) {
		health, err := cluster.health(command.Context())
		if err != nil {
			return fmt.Errorf("the move goes on, and the same command waits for it again: %w", err)
		}
		if health.MapVersion < m.Version {
			continue
		}
		if groups, err = stillMoving(health, groups, from, to); err != nil || len(groups) == 0 {
			return err
		}
		if len(groups) != reported {
			say(command.ErrOrStderr(), "Waiting for %s to move to %s.", strings.Join(groups, ", "), to)
			reported = len(groups)
		}
	}
}

// stillMoving returns those of the groups that have yet to arrive. It fails if the move of one was given up.
func stillMoving(health *apiv1.Health, groups []string, from, to string) (moving []string, err error) {
	for _, g := range health.Groups {
		switch {
		case !slices.Contains(groups, g.Name):
		case slices.Contains(g.Members, to):
			if !hasArrived(g, to) {
				moving = append(moving, g.Name)
			}
		// A group that has left a running node for a third one had arrived, since only a whole group moves on.
		case slices.Contains(g.Members, from) || !answers(health, to):
			return nil, fmt.Errorf("the move of %s to %s was undone, and the group is now on %s; "+
				"see `rootfence status` and `rootfence audit`", g.Name, to, strings.Join(g.Members, ", "))
		}
	}
	return moving, nil
}

func answers(health *apiv1.Health, node string) bool {
	return slices.ContainsFunc(health.Nodes, func(n *apiv1.NodeHealth) bool {
		return n.Node.Name == node && n.Status != nil
	})
}

// hasArrived also waits for the members' checkpoints, since the old node cannot be removed before those.
func hasArrived(g *apiv1.GroupHealth, node string) bool {
	isThere := func(r *apiv1.ReplicaStatus) bool { return r.Node == node && r.Ready }
	isSaving := func(r *apiv1.ReplicaStatus) bool {
		return r.Ready && slices.Contains(g.Members, r.Node) && !r.MembersSaved
	}
	return g.Leader != "" && !g.Moving && slices.ContainsFunc(g.Replicas, isThere) &&
		!slices.ContainsFunc(g.Replicas, isSaving)
}
