package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
)

func newIncidentCommand() *cobra.Command {
	command := newParentCommand("incident", "Find a revoke again, with its reason and its roots")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(newIncidentListCommand(cluster, output), newIncidentShowCommand(cluster, output))
	return command
}

func newIncidentListCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.ListIncidentsRequest{}
	command := &cobra.Command{
		Use:   "list",
		Short: "List incidents, newest first",
		Long: `List incidents, newest first. An incident is the epochs that one key cut for one reason, with no
pause of over an hour, from the command line, the console or a program. With --json it prints one to a line.`,
		Example: "  rootfence incident list --since 72h --contains leak",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPeriod(request.SinceMs, request.UntilMs); err != nil {
				return err
			}
			list, err := call(command.Context(), cluster, (*client.Client).ListIncidents, request)
			if err != nil {
				return err
			}
			if list.More {
				defer say(command.ErrOrStderr(), "There are older ones; raise --limit, or give --until or --contains.")
			}
			return printList(command, output, list.Incidents, func(rows *table, i *apiv1.Incident) {
				roots := fmt.Sprint(i.Roots)
				if i.Partial {
					roots = "at least " + roots
				}
				rows.row(i.Id, i.LastAt, i.RevokedBy, roots, i.Reason)
			}, "ID", "LAST CUT", "BY", "ROOTS", "REASON")
		},
	}
	flags := command.Flags()
	flags.Var((*timeFlag)(&request.SinceMs), "since", "only since "+timeUsage)
	flags.Var((*timeFlag)(&request.UntilMs), "until", "only before "+timeUsage)
	flags.Var((*onceFlag)(&request.Contains), "contains",
		"only those with this `text` in the reason or the key's name, or that cut the root with this id")
	flags.Uint32Var(&request.Limit, "limit", 50, "the most to list, up to 1000")
	return command
}

func newIncidentShowCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "show ID",
		Short: "Show an incident's reason, its roots, and how far each has come",
		Long: `Show an incident's reason, its roots, and how far each has come. "bundle", "certificate" and
"ledger export" take its roots with --incident-id.

Exit status: 0 if all are acknowledged; 3 if any is pending or forced, or is not counted; 1 otherwise.`,
		Example: "  rootfence incident show 20260131T090000Z-5f0c1d2e3a4b",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			found, err := call(command.Context(), cluster, (*client.Client).GetIncident,
				&apiv1.GetIncidentRequest{Id: args[0]})
			if err != nil {
				return err
			}
			states := slices.Concat(found.Revocations, found.EndedFirst)
			i, report := found.Incident, cluster.report(command.Context(), states)
			err = output.print(command, found, func(w io.Writer) error {
				facts := newTable(w, "reason", i.Reason)
				facts.row("revoked by", i.RevokedBy)
				facts.row("first cut", i.BeganAt)
				facts.row("last cut", i.LastAt)
				facts.row("roots", i.Roots)
				if err := cmp.Or(facts.flush(), writeEpochs(w, states, len(states))); err != nil {
					return err
				}
				if left := int(i.Roots) - len(states); left > 0 {
					say(w, "and %d more, which are not counted below", left)
				} else {
					bundle := stopreport.CommandLine(cluster.cluster,
						"bundle --out incident.zip --incident-id "+i.Id, "")
					report.Next = append(report.Next,
						&apiv1.NextStep{Purpose: "To hand over the evidence", Commands: []string{bundle}})
				}
				return report.writeText(w)
			})
			if err == nil && report.Acknowledged < max(int(i.Roots), len(states)) {
				return ExitError{Code: exitNotAcknowledged}
			}
			return err
		},
	}
}
