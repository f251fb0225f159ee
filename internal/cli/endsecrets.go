package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
)

func newEndSecretsCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "end-secrets NAME",
		Short: "Record that a service's upstream no longer accepts its former secrets",
		Long: `Record that a service's upstream no longer accepts its former secrets.

An upstream may quote any secret that it was ever sent. So a proxy or gateway refuses
agents while it lacks the text of one, since it could not mask it.

First end every secret at the upstream but those that the service's running proxies and
gateways send. After this command, an agent may get to see the others.`,
		Example:           `  rootfence service end-secrets crm`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cluster.completeServiceFirst,
		RunE: func(command *cobra.Command, args []string) error {
			request := &apiv1.EndSecretsRequest{Service: args[0]}
			reply, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.EndSecrets, request)
			if err != nil {
				return err
			}
			return output.print(command, reply, func(w io.Writer) error {
				say(w, "The proxies and gateways of %s no longer need its former secrets.", args[0])
				return nil
			})
		},
	}
}
