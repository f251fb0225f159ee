package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/webhooks"
)

func newWebhookCommand() *cobra.Command {
	command := newParentCommand("webhook", "Send signed events for certificates and stuck revokes")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(newWebhookSecretCommand(), newWebhookSetCommand(cluster, output),
		newWebhookListCommand(cluster, output), newWebhookRemoveCommand(cluster, output))
	return command
}

func newWebhookSecretCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "secret",
		Short:   "Draw a secret for a webhook, and print it",
		Example: "  (umask 077; rootfence webhook secret > pager.secret)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), webhooks.NewSecret())
			return err
		},
	}
}

func newWebhookSetCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "set NAME URL",
		Short: "Add a webhook, or change its URL",
		Long: `Add a webhook, or change its URL. Its undelivered events go to the new URL.

Each authority node signs with the secret in webhooks/NAME.secret, beside its
node.json. Events wait until that file is there, and "rootfence status" says so.`,
		Example: "  rootfence webhook set pager https://pager.example.com/rootfence",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			request := &apiv1.SetWebhookRequest{Name: args[0], Url: args[1]}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.SetWebhook, request)
			if err != nil {
				return err
			}
			return output.printLine(command, change,
				"The webhook %[1]s gets every event from now on, signed with webhooks/%[1]s.secret.", args[0])
		},
	}
}

func listWebhooks(command *cobra.Command, cluster *clusterFlags) (*apiv1.ListWebhooksResponse, error) {
	return callCluster(command.Context(), cluster, apiv1.ClusterClient.ListWebhooks, &apiv1.ListWebhooksRequest{})
}

func newWebhookListCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the webhooks, and count their undelivered events",
		Example: "  rootfence webhook list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list, err := listWebhooks(command, cluster)
			if err != nil {
				return err
			}
			if len(list.Unreachable) > 0 {
				say(command.ErrOrStderr(), "The counts lack %s, which did not answer.",
					strings.Join(list.Unreachable, ", "))
			}
			return output.print(command, list, func(w io.Writer) error {
				hooks := newTable(w, "NAME", "UNDELIVERED", "URL")
				for _, hook := range list.Webhooks {
					hooks.row(hook.Name, hook.Undelivered, hook.Url)
				}
				return hooks.flush()
			})
		},
	}
}

func newWebhookRemoveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a webhook, and drop its undelivered events",
		Example: "  rootfence webhook remove pager",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			list, err := listWebhooks(command, cluster)
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(list.Webhooks, func(w *apiv1.Webhook) bool { return w.Name == args[0] }) {
				return fmt.Errorf("no webhook is named %q; `rootfence webhook list` shows the names", args[0])
			}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.RemoveWebhook,
				&apiv1.RemoveWebhookRequest{Name: args[0]})
			if err != nil {
				return err
			}
			return output.printLine(command, change, "The webhook %s is removed.", args[0])
		},
	}
}
