package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/permitid"
)

func newAbandonCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.AbandonPermitsRequest{}
	var yes bool
	command := &cobra.Command{
		Use:   "abandon PERMIT... --note TEXT",
		Short: "Give up on permits that nobody can settle",
		Long: `Give up on permits that nobody can settle. Name each by its permit, or by the attempt id that a revoke prints.

This is the last resort. The effect may still land, its carrier stays indeterminate, and its root's
revoke ends as forced, never as acknowledged. If you can find out what happened, settle it instead.`,
		Example: `  rootfence permit abandon "$PERMIT" --note "the worker is gone, and the CRM keeps no log"`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, named []string) (err error) {
			if request.Permits, err = findPermits(command.Context(), cluster, named); err == nil && !yes {
				err = confirm(command, fmt.Sprintf("Abandon %s, whose revokes can then never be acknowledged?", count(len(named), "permit")))
			}
			if err != nil {
				return fmt.Errorf("%w\nnothing was abandoned", err)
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

// findPermits replaces each attempt id with its open permit.
func findPermits(ctx context.Context, cluster *clusterFlags, named []string) ([]string, error) {
	c, err := cluster.connect(ctx)
	if err != nil {
		return nil, err
	}
	isAttempt := func(text string) bool {
		_, err := permitid.Parse(text, c.Map().ClusterId)
		return err != nil
	}
	if !slices.ContainsFunc(named, isAttempt) {
		return named, nil
	}
	open, unreachable, err := listPermits(ctx, cluster, &apiv1.ListPermitsRequest{})
	if err != nil {
		return nil, err
	}
	permits := slices.Clone(named)
	for _, p := range open {
		if at := slices.Index(permits, p.AttemptId); at >= 0 {
			permits[at] = p.Permit
		}
	}
	if unknown := slices.DeleteFunc(slices.Clone(permits), func(text string) bool { return !isAttempt(text) }); len(unknown) > 0 {
		return nil, errors.Join(fmt.Errorf("no open permit is known as %s; it may have been settled, so see `rootfence permit list`", strings.Join(unknown, ", ")), incomplete(unreachable))
	}
	return permits, nil
}
