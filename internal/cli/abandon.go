package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/phrase"
)

func newAbandonCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.AbandonPermitsRequest{}
	var yes bool
	command := &cobra.Command{
		Use:   "abandon PERMIT... --note TEXT",
		Short: "Give up on permits that nobody can settle",
		Long: `Give up on permits that nobody can settle. Name each by its permit,
or by the attempt id that a revoke prints.

This is the last resort. The effect may still land, its carrier stays indeterminate, and its root's
revoke ends as forced, never as acknowledged. If you can find out what happened, settle it instead.`,
		Example: `  rootfence permit abandon "$PERMIT" --note "the worker is gone, and the CRM keeps no log"`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, named []string) error {
			request.Permits = named
			if !yes {
				question := fmt.Sprintf("Abandon %s, whose revokes can then never be acknowledged?",
					phrase.Count(len(named), "permit"))
				if err := confirm(command, question); err != nil {
					return fmt.Errorf("%w\nnothing was abandoned", err)
				}
			}
			response, err := call(command.Context(), cluster, (*client.Client).AbandonPermits, request)
			if err != nil {
				return err
			}
			return output.print(command, response, func(w io.Writer) error {
				rows := newTable(w, "ATTEMPT", "SERVICE", "CARRIER", "KEY", "OUTCOME")
				for _, r := range response.Receipts {
					rows.row(r.AttemptId, r.Service, r.Carrier, r.Key, r.Outcome)
				}
				return rows.flush()
			})
		},
	}
	command.Flags().StringVar(&request.Note, "note", "", "why; it is kept in the ledger with the name of your key")
	command.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	requireFlags(command, "note")
	return command
}
