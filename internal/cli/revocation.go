package cli

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

func newRevocationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revocation [ROOT...]",
		Short: "Show how far revokes have come, and what they wait for",
		Long: `Show how far revokes have come, what they wait for, and which carriers they have not stopped.
It changes nothing.

Exit status: 0 if all are acknowledged; 3 if any is live, pending or forced, or a call of a named
token may still land; 1 otherwise, as for a named token that goes on under another root.
With --timing it is 0 unless the cluster could not be asked.`,
		Example: `  rootfence revocation run-42
  rootfence revocation --from incident --json`,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	selection := addSelectionFlags(command, cluster)
	timed := command.Flags().Bool("timing", false, "show only how long each step of the finished revokes took")
	command.RunE = func(command *cobra.Command, ids []string) error {
		named, err := selection.read(command, cluster, ids)
		if err != nil {
			return err
		}
		c, set, err := findSelection(command, cluster, named)
		if err != nil {
			return err
		}
		if *timed {
			return printTimings(command, output, c, set)
		}
		incident.AskSuspended(command.Context(), c, set)
		report := cluster.report(command.Context(), set)
		err = output.print(command, report, func(w io.Writer) error {
			rows := newTable(w, "ROOT", "EPOCH", "STATE", "CARRIERS", "REVOKED", "BY", "REASON")
			for _, r := range set {
				rows.row(r.Root, r.Epoch, revocation.State(r), r.Carriers, r.RevokedAt, r.RevokedBy, r.Reason)
			}
			if err := rows.flush(); err != nil {
				return err
			}
			return report.writeText(w)
		})
		err = errors.Join(err, report.checkList(command.Context(), c, named.List))
		if err == nil && report.Acknowledged < len(set) {
			return ExitError{Code: exitNotAcknowledged}
		}
		return err
	}
	return command
}
