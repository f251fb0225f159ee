package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/selector"
)

func newIdentityCommand() *cobra.Command {
	command := newParentCommand("identity", "Let workloads and people call with OpenID Connect tokens")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(newIdentityTrustCommand(cluster, output), newIdentityListCommand(cluster, output),
		newIdentityRemoveCommand(cluster, output), newWhoAmICommand(cluster, output))
	return command
}

func newIdentityTrustCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	t := &apiv1.Trust{Claims: map[string]string{}, Labels: map[string]string{}}
	var caFile string
	command := &cobra.Command{
		Use:   "trust NAME --issuer URL --audience AUD --subject PATTERN --role ROLE",
		Short: "Give roles to some of an issuer's tokens",
		Long: `Give roles to some of an issuer's tokens, or replace all settings of such a trust.

A token that matches works in place of an API key. The command line reads one from
the file that $` + keyFileVariable + ` names. The caller is known as NAME/SUBJECT.

A pattern may have one * at its start or its end. The roles are issuer, revoker,
auditor, operator, issuer:KEY, revoker:KEY, and revoker:self, with which each
identity stops only its own roots.`,
		Example: `  rootfence identity trust k8s --issuer https://k8s.example.com --audience rootfence \
    --subject 'system:serviceaccount:agents:*' --role issuer,revoker:self --label workload=sub
  rootfence identity trust staff --issuer https://login.example.com --audience rootfence \
    --claim groups=on-call --role revoker --name-claim email --sign-in`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			t.Name = args[0]
			if t.SignIn && len(t.Scopes) == 0 {
				t.Scopes = []string{"email", "profile"}
			}
			if caFile != "" {
				pem, err := os.ReadFile(caFile)
				if err != nil {
					return err
				}
				if t.CaPem = string(pem); t.CaPem == "" {
					return fmt.Errorf("%s is empty; name a file of certificates", caFile)
				}
			}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.SetTrust,
				&apiv1.SetTrustRequest{Trust: t})
			if err != nil {
				return err
			}
			warnUnconfirmed(command, &apiv1.KeyChange{Unconfirmed: change.Unconfirmed})
			return output.printLine(command, change, "The trust %s gives %s to %s. "+
				"`rootfence status` says if a node cannot fetch its keys.",
				t.Name, strings.Join(t.Roles, ", "), control.Trusted(t))
		},
	}
	flags := command.Flags()
	flags.Var(single(&t.Issuer), "issuer", "the `URL` that its tokens have as iss")
	flags.Var(single(&t.Audience), "audience", "the `AUD` that a token must have, which only this cluster should use")
	flags.Var(listOf(&t.Subjects), "subject", "`PATTERNS`, one of which the token's sub must match")
	flags.Var(trustPairsFlag{t.Claims}, "claim",
		"a `CLAIM=PATTERN` that the token must match; repeat it for other claims")
	flags.BoolVar(&t.AnySubject, "any-subject", false, "trust everyone who can get a token for the audience")
	flags.Var(namesOf(&t.Roles), "role", "what they may do; repeat it, or separate roles by commas")
	flags.Var(trustPairsFlag{t.Labels}, "label", "a `LABEL=CLAIM` that is put on every root that they create")
	flags.Var(single(&t.NameClaim), "name-claim", "the `CLAIM` that names the caller, in place of sub")
	flags.StringVar(&t.KeysUrl, "keys-url", "", "the `URL` of its JSON Web Key Set, by default from its metadata")
	flags.StringVar(&caFile, "ca-file", "", "a `FILE` with the issuer's certificate authorities, if they are private")
	flags.BoolVar(&t.SignIn, "sign-in", false, "offer it to people who sign in; the audience is then the client's id")
	flags.Var(namesOf(&t.Scopes), "scope", "the `SCOPES` that a sign-in asks for (default email,profile)")
	requireFlags(command, "issuer", "audience", "role")
	return command
}

func listTrusts(command *cobra.Command, cluster *clusterFlags) (*apiv1.ListTrustsResponse, error) {
	return callCluster(command.Context(), cluster, apiv1.ClusterClient.ListTrusts, &apiv1.ListTrustsRequest{})
}

func newIdentityListCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the trusts; --json has all their settings",
		Example: "  rootfence identity list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list, err := listTrusts(command, cluster)
			if err != nil {
				return err
			}
			return output.print(command, list, func(w io.Writer) error {
				rows := newTable(w, "NAME", "ISSUER", "AUDIENCE", "FOR", "ROLES", "LABELS")
				for _, t := range list.Trusts {
					rows.row(t.Name, t.Issuer, t.Audience, control.Trusted(t), t.Roles, selector.Spell(t.Labels))
				}
				return rows.flush()
			})
		},
	}
}

func newIdentityRemoveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "End a trust on every node",
		Long: `End a trust on every node.

The roots that its identities created stay live until they are revoked too.`,
		Example: "  rootfence identity remove k8s",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			list, err := listTrusts(command, cluster)
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(list.Trusts, func(t *apiv1.Trust) bool { return t.Name == args[0] }) {
				return fmt.Errorf("no trust is named %q; `rootfence identity list` shows the names", args[0])
			}
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.RemoveTrust,
				&apiv1.RemoveTrustRequest{Name: args[0]})
			if err != nil {
				return err
			}
			warnUnconfirmed(command, &apiv1.KeyChange{Unconfirmed: change.Unconfirmed})
			return output.printLine(command, change, "The trust %s is removed.", args[0])
		},
	}
}

func newWhoAmICommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "whoami",
		Short:   "Show the name and the roles of the key or token in use",
		Example: "  rootfence identity whoami",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			caller, err := getCaller(command, cluster)
			if err != nil {
				return err
			}
			return output.printLine(command, caller, "You are %s.", callerText(caller))
		},
	}
}

func getCaller(command *cobra.Command, cluster *clusterFlags) (*apiv1.Caller, error) {
	return callCluster(command.Context(), cluster, apiv1.ClusterClient.GetCaller, &apiv1.GetCallerRequest{})
}

func callerText(caller *apiv1.Caller) string {
	text := caller.Name + ", with the roles " + strings.Join(caller.Roles, ", ")
	if len(caller.Labels) > 0 {
		text += ". Your roots get the labels " + selector.Spell(caller.Labels)
	}
	return text
}
