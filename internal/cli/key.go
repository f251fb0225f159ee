package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
)

func newKeyCommand() *cobra.Command {
	command := newParentCommand("key", "Create, list and revoke API keys")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(newKeyCreateCommand(cluster, output), newKeyListCommand(cluster, output),
		newKeyRevokeCommand(cluster, output))
	return command
}

func newKeyCreateCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var roles []string
	command := &cobra.Command{
		Use:   "create NAME --role ROLE",
		Short: "Create a key, and print its secret once",
		Long: `Create a key, and print its secret once: the cluster keeps only a hash. A name is never reused.

  issuer        creates roots, reauthorizes its own, and rebinds carriers between them
  issuer:KEY    is an issuer that may also use the roots of KEY, which it replaces
  revoker       revokes roots
  revoker:KEY   revokes, suspends and reads only the roots that KEY issued
  auditor       reads roots, certificates, the ledger and the audit log
  service:NAME  admits and settles the effects of one service
  operator      does all of that, and changes the cluster and its keys`,
		Example: `  rootfence key create on-call --role revoker,auditor
  ROOTFENCE_KEY=$(rootfence key create mail-workers --role service:mail)`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			// The secret is drawn here, so that a retry asks for the same key.
			request := &apiv1.CreateKeyRequest{Name: args[0], Roles: roles, Secret: access.NewKey()}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.CreateKey, request)
			if err != nil {
				return err
			}
			warnUnconfirmed(command, change)
			return output.printLine(command, change, "%s", change.Secret)
		},
	}
	command.Flags().Var(namesOf(&roles), "role", "what the key may do; repeat it, or separate roles by commas")
	return command
}

func newKeyListCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the keys, revoked ones too",
		Example: "  rootfence key list --cluster dev/cluster.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.ListKeys, &apiv1.ListKeysRequest{})
			if err != nil {
				return err
			}
			return output.print(command, list, func(w io.Writer) error {
				keys := newTable(w, "NAME", "ROLES", "CREATED", "BY", "REVOKED", "BY")
				for _, k := range list.Keys {
					keys.row(k.Name, k.Roles, timeText(k.CreatedMs), k.CreatedBy, timeText(k.RevokedMs), k.RevokedBy)
				}
				return keys.flush()
			})
		},
	}
}

func newKeyRevokeCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke a key on every node",
		Long: `Revoke a key on every node. The last operator key cannot be revoked.

The roots that the key issued stay live until they are revoked too.`,
		Example: "  rootfence key revoke on-call",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.RevokeKey,
				&apiv1.RevokeKeyRequest{Name: args[0]})
			if err != nil {
				return err
			}
			warnUnconfirmed(command, change)
			return output.printLine(command, change, "The key %s is revoked.", args[0])
		},
	}
}

func warnUnconfirmed(command *cobra.Command, change *apiv1.KeyChange) {
	if len(change.Unconfirmed) > 0 {
		say(command.ErrOrStderr(),
			"Not confirmed by %s. Such a node learns of the change, or refuses every key, within %s.",
			strings.Join(change.Unconfirmed, ", "), control.KeyLease)
	}
}

// newParentCommand returns a command that only holds others, and that fails on a misspelt one.
func newParentCommand(use, short string) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, RunE: func(command *cobra.Command, args []string) error {
		if len(args) > 0 {
			return fmt.Errorf("unknown command %q; see %s --help", args[0], command.CommandPath())
		}
		return command.Help()
	}}
}
