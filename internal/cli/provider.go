package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/providers"
)

func newProviderCommand() *cobra.Command {
	command := newParentCommand("provider", "Let an identity provider revoke a person's roots")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(newProviderSetCommand(cluster, output), newProviderListCommand(cluster, output),
		newProviderRemoveCommand(cluster, output))
	return command
}

func newProviderSetCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	p := &apiv1.Provider{}
	command := &cobra.Command{
		Use:   "set NAME --issuer ISS --audience AUD --keys-url URL --email-label LABEL",
		Short: "Add an identity provider, or replace all of its settings",
		Long: `Add an identity provider, or replace all of its settings.

Its signed requests then revoke every live root whose labels name the person:
OAuth Global Token Revocation, and Shared Signals (CAEP and RISC). Name at least
one of the three labels.

With --poll-url, a node asks for the events. It sends the bearer token in
providers/NAME.token, which must be beside each authority node's node.json.`,
		Example: `  rootfence provider set corp --issuer https://login.example.com \
    --audience https://fence.example.com --keys-url https://login.example.com/keys --email-label owner`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			p.Name = args[0]
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.SetProvider,
				&apiv1.SetProviderRequest{Provider: p})
			if err != nil {
				return err
			}
			return output.print(command, change, func(w io.Writer) error {
				say(w, "The provider %s can revoke roots. On any authority node, it may send", p.Name)
				say(w, "  Global Token Revocation to %s", providers.RevokePath(p.Name))
				say(w, "  Shared Signals to          %s", providers.EventsPath(p.Name))
				return nil
			})
		},
	}
	flags := command.Flags()
	flags.Var(single(&p.Issuer), "issuer", "the iss of its tokens")
	flags.Var(listOf(&p.Audiences), "audience", "the `AUDS` that its tokens may have")
	flags.StringVar(&p.KeysUrl, "keys-url", "", "the `URL` of its JSON Web Key Set: the jwks_uri in its metadata")
	flags.Var(single(&p.EmailLabel), "email-label", "the `LABEL` in which roots have a person's address")
	flags.Var(single(&p.SubjectLabel), "subject-label", "the `LABEL` in which roots have its id for a person")
	flags.Var(single(&p.SessionLabel), "session-label", "the `LABEL` in which roots have its id for a session")
	flags.Var(namesOf(&p.Events), "event", "the `URIS` of the events that revoke, in place of the default ones")
	flags.StringVar(&p.PollUrl, "poll-url", "", "the `URL` of a stream to poll")
	requireFlags(command, "issuer", "audience", "keys-url")
	return command
}

func listProviders(command *cobra.Command, cluster *clusterFlags) (*apiv1.ListProvidersResponse, error) {
	return callCluster(command.Context(), cluster, apiv1.ClusterClient.ListProviders, &apiv1.ListProvidersRequest{})
}

func newProviderListCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the identity providers; --json has all their settings",
		Example: "  rootfence provider list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list, err := listProviders(command, cluster)
			if err != nil {
				return err
			}
			return output.print(command, list, func(w io.Writer) error {
				rows := newTable(w, "NAME", "ISSUER", "EMAIL LABEL", "SUBJECT LABEL", "SESSION LABEL", "POLLS")
				for _, p := range list.Providers {
					rows.row(p.Name, p.Issuer, p.EmailLabel, p.SubjectLabel, p.SessionLabel, p.PollUrl)
				}
				return rows.flush()
			})
		},
	}
}

func newProviderRemoveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "remove NAME",
		Short:   "Stop taking an identity provider's events",
		Example: "  rootfence provider remove corp",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			list, err := listProviders(command, cluster)
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(list.Providers, func(p *apiv1.Provider) bool { return p.Name == args[0] }) {
				return fmt.Errorf("no provider is named %q; `rootfence provider list` shows the names", args[0])
			}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.RemoveProvider,
				&apiv1.RemoveProviderRequest{Name: args[0]})
			if err != nil {
				return err
			}
			return output.printLine(command, change, "The provider %s is removed.", args[0])
		},
	}
}
