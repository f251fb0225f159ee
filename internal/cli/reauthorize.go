package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

func newReauthorizeCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "reauthorize [ROOT...]",
		Short: "Start the epoch after a revoked one, and print its token",
		Long: `Start the epoch after a revoked one, and print its token. The old epoch's carriers stay revoked.

With one root and --after-epoch it prints only the token, and needs only the role issuer.

Otherwise it takes roots as "revoke" does, and also needs a role that may read them. It shows them, and asks.
Labels and an issuer take each root whose newest epoch is revoked, unless that finished by itself.
One root that is refused stops no other. If the roots are named with their epochs, as by --incident-id
or a revoke's --out directory, the same command prints the same tokens again.`,
		Example: `  rootfence root reauthorize run-42 --after-epoch 1
  rootfence root reauthorize --from incident --yes --json > tokens.jsonl`,
	}
	selection, asking := addSelectionFlags(command, cluster), addConfirmFlags(command)
	afterEpoch := command.Flags().Uint32("after-epoch", 0, "the epoch that was revoked, of roots that are given by id")
	command.MarkFlagsMutuallyExclusive("after-epoch", "epoch")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if *afterEpoch > 0 {
			*selection.epoch = *afterEpoch
		}
		named, err := selection.read(command, cluster, ids)
		if err != nil {
			return err
		}
		if len(ids) != 1 || *afterEpoch == 0 || asking.dryRun {
			return reauthorizeAll(command, cluster, output, asking, named)
		}
		grant, err := call(command.Context(), cluster, (*client.Client).Reauthorize,
			&apiv1.ReauthorizeRequest{Root: ids[0], AfterEpoch: *afterEpoch})
		if err != nil {
			return err
		}
		return output.printLine(command, grant, "%s", grant.Token)
	}
	return command
}

func reauthorizeAll(
	command *cobra.Command, cluster *clusterFlags, output *outputFlags, asking *confirmFlags, named incident.Selection,
) error {
	c, set, err := findSelection(command, cluster, named)
	if err != nil {
		return err
	}
	set = named.List.WithoutStandIns(set).Newest()
	if live := set.Where(incident.IsLive); named.List != nil && len(live) > 0 {
		return fmt.Errorf("a live epoch has none after it (%s), so nothing was reauthorized; "+
			"leave it out, or name the epoch that was revoked", live.Some())
	}
	set = set.Where(func(r *apiv1.Revocation) bool {
		return named.List != nil || !incident.IsLive(r) && r.RevokedBy != revocation.ByItself
	})
	set = set.WithoutStops()
	if len(set) == 0 {
		return errors.New("every root that matches is live or has finished, so nothing was reauthorized")
	}
	proceed, err := confirmRows(command, output, asking, "Reauthorize "+count(len(set), "root")+"?", set,
		func(rows *table, r *apiv1.Revocation) { rows.row(r.Root, r.Epoch, r.RevokedAt, r.RevokedBy, r.Reason) },
		"ROOT", "EPOCH", "REVOKED", "BY", "REASON")
	if !proceed {
		return err
	}
	grants, failure := doEach(set, incident.Name, func(r *apiv1.Revocation) (*apiv1.RootGrant, error) {
		request := &apiv1.ReauthorizeRequest{Root: r.Root, AfterEpoch: r.Epoch}
		return incident.Patiently(command.Context(), c.Reauthorize, request)
	})
	return errors.Join(failure, printList(command, output, grants, func(rows *table, g *apiv1.RootGrant) {
		rows.row(g.Root, g.Epoch, g.Token)
	}, "ROOT", "EPOCH", "TOKEN"))
}
