package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/reason"
)

// revokeUnseen sends the roots that were given as arguments without a preview, if the cluster waits for the archive.
// It then describes nothing, but takes a revoke. The result is nil if nothing was revoked.
func (r *revokeCommand) revokeUnseen(command *cobra.Command, c *client.Client, ids []string) error {
	ctx, epoch := command.Context(), *r.selection.epoch
	dir := r.folder.Dir
	if dir == "" {
		dir = cacheDir(command.ErrOrStderr())
	}
	if epoch == 0 && !r.afresh && incident.MayHaveConfirmed(dir, c.Map().ClusterId, ids) {
		return nil // The command means the epochs of that run, and not the newest.
	}
	health, _ := callCluster(ctx, r.cluster, apiv1.ClusterClient.GetHealth, &apiv1.GetHealthRequest{})
	waits := func(g *apiv1.GroupHealth) bool { return g.Archive.GetSuspect() }
	if !slices.ContainsFunc(health.GetGroups(), waits) {
		return nil
	}
	question := "The cluster waits for the archive, so it cannot show what this hits. Revoke " +
		count(len(ids), "root") + " all the same?"
	if !r.yes {
		if err := confirm(command, question); err != nil {
			return fmt.Errorf("the cluster waits for the archive, and %w\nnothing was revoked", err)
		}
	}
	request := &apiv1.RevokeRequest{Reason: r.reason, WaitMs: new(uint32)}
	for _, id := range ids {
		request.Roots = append(request.Roots, &apiv1.RootEpoch{Root: id, Epoch: epoch})
	}
	const next = "run the command again once the wait has ended, for the acknowledgement and the certificates"
	_, err := incident.Patiently(ctx, c.Revoke, request)
	switch why := reason.Of(err); {
	case err == nil || why == reason.Pending || why == reason.Forced:
		return fmt.Errorf("the revoke was taken while the cluster waited for the archive; %s", next)
	case why.Uncertain():
		return fmt.Errorf("%w\n%s", err, next)
	}
	return nil
}
