package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
)

func newLeaderZonesCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var anywhere bool
	command := &cobra.Command{
		Use:   "set-leader-zones ZONE... | --anywhere",
		Short: "Choose the zones in which leaders run",
		Long: `Choose the zones in which leaders run, the best first. Each group is then led by its member in the
first of them that is up, has caught up and has sound links. No replica moves. The leaders follow
within seconds, and "rootfence status" shows where they are.`,
		Example: `  rootfence node set-leader-zones east central
  rootfence node set-leader-zones --anywhere`,
		Args: func(command *cobra.Command, zones []string) error {
			if anywhere {
				return cobra.MaximumNArgs(0)(command, zones)
			}
			return cobra.MinimumNArgs(1)(command, zones)
		},
		RunE: func(command *cobra.Command, zones []string) error {
			request := &apiv1.SetLeaderZonesRequest{Zones: zones}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.SetLeaderZones, request)
			if err != nil {
				return err
			}
			if anywhere {
				return output.printLine(command, change, "The leaders will be spread over all zones.")
			}
			return output.printLine(command, change, "The leaders will run in %s.", strings.Join(zones, ", or else "))
		},
	}
	command.Flags().BoolVar(&anywhere, "anywhere", false, "prefer no zone, so that the leaders are spread over all")
	return command
}
