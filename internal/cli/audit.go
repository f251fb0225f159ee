package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
)

func newAuditCommand() *cobra.Command {
	request := &apiv1.ListAuditEventsRequest{}
	var since string
	command := &cobra.Command{
		Use:   "audit",
		Short: "List who did what, oldest first",
		Long: `List who did what, oldest first. With --json it prints one event to a line.

Each group keeps its own events, and they are merged by the clocks of the nodes that
decided them. If a group does not answer, it prints the rest and exits 1.`,
		Example: `  rootfence audit --since 24h --action revoke
  rootfence audit --actor on-call --json > on-call.jsonl`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.Flags().StringVar(&request.Actor, "actor", "", "only what the key with this name did")
	command.Flags().StringVar(&request.Action, "action", "",
		"only this action, such as revoke, abandon, create-key or vouch")
	command.Flags().StringVar(&since, "since", "", "only since this time (RFC 3339), or for this long (such as 24h)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if request.SinceMs, err = parseSince(since); err != nil {
			return err
		}
		return listAudit(command, cluster, output, request)
	}
	return command
}

func listAudit(
	command *cobra.Command, cluster *clusterFlags, output *outputFlags, request *apiv1.ListAuditEventsRequest,
) error {
	var events *table
	for {
		page, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.ListAuditEvents, request)
		if err != nil {
			return err
		}
		if events == nil && !output.json {
			events = newTable(command.OutOrStdout(), "TIME", "ACTOR", "ACTION", "TARGET", "DETAIL")
		}
		for _, e := range page.Events {
			if !output.json {
				events.row(timeText(e.TimeMs), e.Actor, e.Action, e.Target, e.Detail)
			} else if err := writeJSON(command.OutOrStdout(), e); err != nil {
				return err
			}
		}
		request.PageToken = page.NextPageToken
		if last := request.PageToken == ""; events != nil && (last || len(page.Events) > 0) {
			if err := events.flush(); err != nil {
				return err
			}
		}
		if request.PageToken == "" {
			return incomplete(page.Unreachable)
		}
	}
}

func incomplete(unreachable []string) error {
	if len(unreachable) == 0 {
		return nil
	}
	return fmt.Errorf("the list is incomplete, because %s did not answer; see `rootfence status`, and try again",
		strings.Join(unreachable, ", "))
}

func parseSince(text string) (ms int64, err error) {
	if text == "" {
		return 0, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago > 0 {
		return time.Now().Add(-ago).UnixMilli(), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf(
			"--since %q is neither a time nor a length of time; write it like 2026-01-31T09:00:00Z or 24h", text)
	}
	return at.UnixMilli(), nil
}
