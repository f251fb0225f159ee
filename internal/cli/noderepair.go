package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func newNodeRepairCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var after time.Duration
	command := &cobra.Command{
		Use:   "repair on|off",
		Short: "Say whether, and how soon, the cluster moves replicas by itself",
		Long: `Say whether, and how soon, the cluster moves replicas by itself. It is on in a new cluster.

The replicas of a node that stays silent move to nodes in free zones that are set up for them.
A node that was added, or has come back, gets a share once it has answered for as long.
Repair never removes a node. Turning it off does not stop a move that has begun.`,
		Example: `  rootfence node repair on --after 10m
  rootfence node repair off`,
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{"on", "off"},
		RunE: func(command *cobra.Command, args []string) error {
			settings, line := &apiv1.RepairSettings{Off: true}, "Repair is off, so nothing replaces a lost node."
			switch {
			case args[0] == "off" && !command.Flags().Changed("after"):
			case args[0] != "on":
				return errors.New(`give "on", with --after if you wish, or "off" without it`)
			case after < control.MinRepairAfter || after > control.MaxRepairAfter:
				return fmt.Errorf("--after is %v; give a time from %v to %v",
					after, control.MinRepairAfter, control.MaxRepairAfter)
			default:
				settings = &apiv1.RepairSettings{AfterMs: uint32(after.Milliseconds())}
				line = fmt.Sprintf("Repair is on. A node's replicas move once it has been silent for %v.", after)
			}
			request := &apiv1.SetRepairRequest{Repair: settings}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.SetRepair, request)
			if err != nil {
				return err
			}
			return output.printLine(command, change, "%s", line)
		},
	}
	command.Flags().DurationVar(&after, "after", topology.DefaultRepairAfter,
		"how long a node must be silent before its replicas move")
	return command
}
