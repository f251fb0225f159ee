package cli

import (
	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
)

func newFinishCarrierCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finish",
		Short: "Record that a carrier has ended its work, with its token and no key",
		Long: `Record that a carrier has ended its work, with its token and no key.

Certificates then tell it from the carriers that a revoke stopped. Finish a carrier only after its last
effect and spawn, since it may then be sealed to make room in its root. Its children go on working.
To end a whole run, use "rootfence root finish".`,
		Example: `  rootfence finish --token "$TOKEN"`,
		Args:    cobra.NoArgs,
	}
	cluster, output, request := addClusterFlags(command), addOutputFlags(command), &apiv1.FinishCarrierRequest{}
	addTokenFlag(command, &request.Token, "the carrier's")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := cluster.connect(command.Context())
		if err != nil {
			return err
		}
		finished, err := c.FinishCarrier(command.Context(), request)
		if err != nil {
			return err
		}
		return output.printLine(command, finished, "%s has finished", finished.Carrier)
	}
	return command
}
