package cli

import (
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

func newSpawnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "spawn NAME... --service NAME",
		Short: "Spawn carriers under a root or a carrier, and print their tokens",
		Long: `Spawn carriers under the holder of a token, and print their tokens, one to a line.
Spawning a name again gives the same carrier. --json gives the carriers' ids too.`,
		Example: `  WORKER=$(rootfence spawn pay-refunds --service payments)
  rootfence spawn mailer --service mail --allow 'POST /v1/mail/*' --allow 'GET /v1/status'
  rootfence spawn remind-1 remind-2 --kind callback --service mail --json`,
		Args: cobra.MinimumNArgs(1),
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	var token, kind string
	var services, allow []string
	addTokenFlag(command, &token, "the parent's")
	addServicesFlag(command, cluster, &services, "which of the parent's services they may reach")
	command.Flags().StringVar(&kind, "kind", limits.Kinds[0], "one of "+strings.Join(limits.Kinds, ", "))
	command.Flags().StringArrayVar(&allow, "allow", nil,
		"the only calls that they and their descendants may make: a `PATTERN` such as 'POST /v1/mail/*' or "+
			"'tool:read_*'; repeat it for more")
	completeFlag(command, "kind", oneOf(limits.Kinds...))
	command.RunE = func(command *cobra.Command, names []string) error {
		request := &apiv1.SpawnRequest{Token: token}
		for _, name := range names {
			request.Carriers = append(request.Carriers,
				&apiv1.CarrierSpec{Name: name, Kind: kind, Services: services, Allow: allow})
		}
		spawned, err := call(command.Context(), cluster, (*client.Client).Spawn, request)
		if err != nil {
			return err
		}
		return output.print(command, spawned, func(w io.Writer) error {
			for _, carrier := range spawned.Carriers {
				say(w, "%s", carrier.Token)
			}
			return nil
		})
	}
	return command
}
