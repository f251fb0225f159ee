package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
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
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.MoveReplica, request)
			if err != nil {
				return err
			}
			if err := awaitMoves(command, cluster, change.Map, request.To); err != nil {
				return err
			}
			return output.printLine(
				command,
				change,
				"%s has moved from %s to %s.",
				request.Group,
				request.From,
				request.To,
			)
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
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.ReplaceNode, request)
			if err != nil {
				return err
			}
			if err := awaitMoves(command, cluster, change.Map, request.To); err != nil {
				return err
			}
			return removeNode(command, cluster, output, request.From)
		},
	}
	command.Flags().BoolVar(&request.Dead, "dead", false, "the old node is gone for good, "+
		"so remove it at once and do not wait for it")
	return command
}

func newNodeRemoveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "remove NODE",
		Short:   "Remove a node that holds no replica, for good",
		Example: "  rootfence node remove sink-0",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return removeNode(command, cluster, output, args[0])
		},
	}
}

func removeNode(command *cobra.Command, cluster *clusterFlags, output *outputFlags, node string) error {
	change, err := callCluster(
		command.Context(),
		cluster,
		apiv1.ClusterClient.RemoveNode,
		&apiv1.RemoveNodeRequest{Node: node},
	)
	if err != nil {
		return err
	}
	// A plan that is elsewhere forgets the node at its next change.
	err = cluster.editPlan(command.Context(), func(plan *config.Plan, dir string) error {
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
