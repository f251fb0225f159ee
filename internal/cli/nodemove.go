package cli

import (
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
				if err := checkRepeatedMove(command.Context(), cluster, request); err != nil {
					return err
				}
				line = "%s had already left %s, and is on %s."
			}
			if err := awaitMoves(command, cluster, change.Map, request.To); err != nil {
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
			if err := awaitMoves(command, cluster, change.Map, request.To); err != nil {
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
			isUp := func(n *apiv1.NodeHealth) bool { return n.Node.Name == move.To && n.Status != nil }
			return e.Target == g.Name && cameHere && !slices.Contains(g.Members, move.To) &&
				slices.ContainsFunc(health.Nodes, isUp)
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

func checkRepeatedMove(ctx context.Context, cluster *clusterFlags, request *apiv1.MoveReplicaRequest) error {
	isRepeat, err := wasAudited(ctx, cluster, "move-replica", func(e *apiv1.AuditEvent) bool {
		return e.Target == request.Group && e.Detail == request.From+" to "+request.To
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

// awaitMoves waits until every group that the map puts on the node has it as a voter, caught up,
// and has let the old member go.
func awaitMoves(command *cobra.Command, cluster *clusterFlags, m *apiv1.ClusterMap, node string) error {
	var reported []string
	for {
		health, err := cluster.health(command.Context())
		if err != nil {
			return fmt.Errorf("the move goes on, and the same command waits for it again: %w", err)
		}
		var moving []string
		for _, g := range groupsOn(health, node) {
			arrived := slices.ContainsFunc(g.Replicas, func(r *apiv1.ReplicaStatus) bool {
				return r.Node == node && r.Ready
			})
			if g.Leader == "" || g.Moving || !arrived {
				moving = append(moving, g.Name)
			}
		}
		if len(moving) == 0 && health.MapVersion >= m.Version {
			return nil
		}
		if len(moving) > 0 && !slices.Equal(moving, reported) {
			say(command.ErrOrStderr(), "Waiting for %s to move to %s.", strings.Join(moving, ", "), node)
			reported = moving
		}
		time.Sleep(movePollInterval)
	}
}
