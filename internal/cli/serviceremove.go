package cli

import (
	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
)

func newServiceRemoveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Retire a service for good, once its roots have ended",
		Long: `Retire a service for good. It is refused until every root that reaches the service is final.

No new root or epoch can name it afterwards, and its proxies and their resolvers stop. Its ledger
stays on its nodes, and its name can never be used again.`,
		Example: "  rootfence service remove crm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			request := &apiv1.RemoveServiceRequest{Service: args[0]}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.RemoveService, request)
			if err != nil {
				return err
			}
			if err := awaitService(command, cluster, change.Map, request.Service); err != nil {
				return err
			}
			return output.printLine(command, change, "%s is removed, and its ledger stays.", request.Service)
		},
	}
}
