package cli

import (
	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

func newConfirmEndedCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.ConfirmEndedRequest{}
	command := &cobra.Command{
		Use:   "confirm-ended [ATTEMPT...] --note TEXT",
		Short: "Say that abandoned, lost or unfenced calls can no longer land",
		Long: `Say that the calls of abandoned permits can no longer land, whether or not they had an effect.
Until then, each suspension of their service is forced. "rootfence audit --action abandon" lists them.

After a restore, the same holds for whatever the lost cluster had under way at its external services.
After observe mode, it holds for the requests without a token that have passed.

Your word goes into the audit log, and cannot be taken back. It changes no ledger, revoke or certificate.`,
		Example: `  rootfence permit confirm-ended "$ATTEMPT" --note "the CRM has restarted since"
  rootfence permit confirm-ended --all-lost --note "the old workers are gone, and no upstream has a queue"`,
		RunE: func(command *cobra.Command, attempts []string) error {
			request.AttemptIds = attempts
			response, err := call(command.Context(), cluster, (*client.Client).ConfirmEnded, request)
			if err != nil {
				return err
			}
			return output.printLine(command, response, "Confirmed. These calls no longer force a service's suspension.")
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.Note, "note", "", "how you know; it goes into the audit log")
	flags.StringArrayVar(&request.LostAt, "lost-at", nil,
		"the lost cluster's calls at the `service` with this name; repeat it for several")
	flags.BoolVar(&request.AllLost, "all-lost", false, "the lost cluster's calls at every service")
	flags.StringArrayVar(&request.UnfencedAt, "unfenced-at", nil,
		"the requests without a token at the `service` with this name; repeat it for several")
	completeFlag(command, "unfenced-at", cluster.completeServices)
	completeFlag(command, "lost-at", cluster.completeServices)
	requireFlags(command, "note")
	return command
}
