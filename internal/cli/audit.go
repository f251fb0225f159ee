package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/audit"
)

func newAuditCommand() *cobra.Command {
	request := &apiv1.ListAuditEventsRequest{}
	command := &cobra.Command{
		Use:   "audit",
		Short: "List who did what, oldest first",
		Long: `List who did what, oldest first. With --json it prints one event to a line.

Each group keeps its own events, and they are merged by the clocks of the nodes that
decided them. If a group does not answer, it prints the rest and exits 1.
Events that the archive has lost show as the action "lost", under any filter.
It exits 1 for an action that does not exist, which lists those that do, and for a name that no key has had.`,
		Example: `  rootfence audit --since 24h --action revoke
  rootfence audit --actor on-call --json > on-call.jsonl`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.Flags().StringVar(&request.Actor, "actor", "", "only what the key with this name did")
	command.Flags().StringVar(&request.Action, "action", "",
		"only this action, such as revoke, abandon, create-key or vouch")
	command.Flags().Var((*timeFlag)(&request.SinceMs), "since", "only since "+timeUsage)
	completeFlag(command, "action", oneOf(auditActions...))
	command.RunE = func(command *cobra.Command, _ []string) error {
		return listAudit(command, cluster, output, request)
	}
	return command
}

func listAudit(
	command *cobra.Command, cluster *clusterFlags, output *outputFlags, request *apiv1.ListAuditEventsRequest,
) error {
	var events *table
	for matched := false; ; {
		page, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.ListAuditEvents, request)
		if err != nil {
			return err
		}
		if events == nil && !output.json {
			events = newTable(command.OutOrStdout(), "TIME", "ACTOR", "ACTION", "TARGET", "DETAIL")
		}
		for _, e := range page.Events {
			matched = matched || e.Action != audit.Lost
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
		if request.PageToken == "" && !matched {
			return errors.Join(checkAuditFilter(command, cluster, request), incomplete(page.Unreachable))
		} else if request.PageToken == "" {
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

const timeUsage = "this `time` (RFC 3339), or this long ago (such as 24h)"

// timeFlag is a time in Unix milliseconds, or 0.
type timeFlag int64

func (t *timeFlag) String() string { return timeText(int64(*t)) }
func (t *timeFlag) Type() string   { return "time" }

func (t *timeFlag) Set(text string) error {
	at, err := time.Parse(time.RFC3339, text)
	if ago, notLength := time.ParseDuration(text); notLength == nil && ago > 0 {
		at = time.Now().Add(-ago)
	} else if err != nil {
		return errors.New("it is neither a time nor a length of time; write it like 2026-01-31T09:00:00Z or 24h")
	}
	*t = timeFlag(at.UnixMilli())
	return nil
}
