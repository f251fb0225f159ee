package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// revokeUnseen sends the roots that were given as arguments without a preview, if the cluster waits for the archive.
// It then describes nothing, but takes a revoke. Several roots need --epoch.
// The result is nil if nothing was revoked.
func (r *revokeCommand) revokeUnseen(command *cobra.Command, c *client.Client, ids []string) error {
	ctx, epoch := command.Context(), *r.selection.epoch
	request := &apiv1.RevokeRequest{Reason: r.reason, WaitMs: new(uint32)}
	var plan *incident.Plan
	if epoch == 0 {
		dir := r.folder.Dir
		if dir == "" {
			dir = cacheDir(command.ErrOrStderr())
		}
		meant := incident.Request{Reason: r.reason, Dir: dir, Afresh: r.afresh}
		if plan, request.RequestId = incident.NewUnseenPlan(c, meant, ids[0]); plan == nil || len(ids) > 1 {
			return nil
		}
	}
	health, _ := callCluster(ctx, r.cluster, apiv1.ClusterClient.GetHealth, &apiv1.GetHealthRequest{})
	waits := func(g *apiv1.GroupHealth) bool { return g.Archive.GetSuspect() }
	if !slices.ContainsFunc(health.GetGroups(), waits) {
		return nil
	}
	if revocation.CheckNoSecret("a root's id", strings.Join(ids, " ")) != nil {
		return reason.Unavailable.Errorf("the cluster waits for the archive, so it cannot look up a token; " +
			"name the root by its id, or try again after the wait\nnothing was revoked")
	}
	question := "The cluster waits for the archive, so it cannot show what this hits. Revoke " +
		count(len(ids), "root") + " all the same?"
	if !r.yes {
		if err := confirm(command, question); err != nil {
			return fmt.Errorf("the cluster waits for the archive, and %w\nnothing was revoked", err)
		}
	}
	if plan != nil {
		if err := r.save(command, plan); err != nil {
			return fmt.Errorf("%w\nnothing was revoked", err)
		}
	}
	for _, id := range ids {
		request.Roots = append(request.Roots, &apiv1.RootEpoch{Root: id, Epoch: epoch})
	}
	const next = "run the command again once the wait has ended, for the acknowledgement and the certificates"
	_, err := incident.Patiently(ctx, c.Revoke, request)
	switch why := reason.Of(err); {
	case wasTaken(err):
		return fmt.Errorf("the revoke was taken while the cluster waited for the archive; %s", next)
	case why.Uncertain():
		return fmt.Errorf("%w\n%s", err, next)
	case why.Temporary() && len(ids) > 1 && r.sendOneByOne(ctx, c, ids):
		return fmt.Errorf("%w\nsome of the roots may be revoked, and others may still be live; %s", err, next)
	case plan != nil:
		_ = plan.Refused() // A record that stays only makes the directory ask for this revoke again.
	}
	return nil
}

func wasTaken(err error) bool {
	why := reason.Of(err)
	return err == nil || why == reason.Pending || why == reason.Forced
}

// sendOneByOne follows a call that one shard may have failed for all. It reports whether any root may be revoked.
func (r *revokeCommand) sendOneByOne(ctx context.Context, c *client.Client, ids []string) bool {
	ctx, cancel := context.WithTimeout(ctx, max(r.wait, incident.CallTimeout))
	defer cancel()
	var refs []incident.Ref
	for _, id := range ids {
		refs = append(refs, incident.Ref{Root: id, Epoch: *r.selection.epoch})
	}
	for _, err := range incident.SendEach(ctx, c, refs, r.reason) {
		if wasTaken(err) || reason.Of(err).Uncertain() {
			return true
		}
	}
	return false
}
