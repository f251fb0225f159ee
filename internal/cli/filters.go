package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

// A reader takes an empty list for "this never happened". So a command whose list is empty checks that each filter
// names something that exists. A list with a row needs no check, and a name from before a restore or from a newer
// program still finds its rows.

// auditActions has every action that an audit log records.
var auditActions = []string{
	"abandon", "add-node", "add-service", "amend", "attest-exit",
	"block", "confirm-ended", "create-key", "create-root", "declare", "end-secrets", "grow-service",
	"hold-requests", "late-stop", "lost", "move-replica", "observe", "raise-version", "reauthorize", "rebind",
	"register-keys", "release-requests", "remove-node", "remove-provider", "remove-service", "remove-webhook",
	"repair-replica", "replace-node", "restore", "set-repair", "spread-leader", "spread-replica",
	"resume", "retire-secrets", "revoke", "revoke-key", "set-address", "set-leader-zones",
	"remove-trust", "resume-service", "set-provider", "set-service", "set-trust", "set-webhook", "suspend-service",
	"settle", "signal-missed", "signal-revoked", "stop", "suspend", "tool-server", "unblock", "use-root", "vouch",
}

// keylessActors act with no API key. So does each provider, as provider:NAME.
var keylessActors = []string{revocation.ByItself, revocation.ByExpiry, revocation.ByRestore}

// checkAuditFilter is for a list of no event.
func checkAuditFilter(command *cobra.Command, cluster *clusterFlags, filter *apiv1.ListAuditEventsRequest) error {
	if filter.Action != "" && !slices.Contains(auditActions, filter.Action) {
		return fmt.Errorf("there is no action %q; the actions are %s", filter.Action, strings.Join(auditActions, ", "))
	}
	if filter.Actor == "" || slices.Contains(keylessActors, filter.Actor) {
		return nil
	}
	if name, isProvider := strings.CutPrefix(filter.Actor, "provider:"); isProvider {
		say(command.ErrOrStderr(), "No event matches. Check that `rootfence provider list` has the name %q.", name)
		return nil
	}
	return checkKeyName(command, cluster, filter.Actor)
}

// checkRootFilter is for a list of no root.
func checkRootFilter(command *cobra.Command, cluster *clusterFlags, filter *apiv1.ListRootsRequest) error {
	if len(filter.Labels) > 0 {
		// This is only a hint, so the list stands without it.
		if similar, _ := incident.Resembling(command.Context(), cluster.connected, filter.Labels); len(similar) > 0 {
			say(command.ErrOrStderr(), "No root matches, but the live root %s has similar labels: %s",
				revocation.Name(similar[0]), selector.Spell(similar[0].Labels))
		}
	}
	if filter.Issuer == "" {
		return nil
	}
	return checkKeyName(command, cluster, filter.Issuer)
}

// checkKeyName fails if no key has ever had the name, and warns if that cannot be known.
func checkKeyName(command *cobra.Command, cluster *clusterFlags, name string) error {
	if access.IsIdentity(name) {
		say(command.ErrOrStderr(), "Nothing matches. Check the spelling of %q, since identities are not listed.", name)
		return nil
	}
	list, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.ListKeys, &apiv1.ListKeysRequest{})
	switch {
	case slices.ContainsFunc(list.GetKeys(), func(key *apiv1.Key) bool { return key.Name == name }):
	case errors.Is(err, reason.Forbidden):
		say(command.ErrOrStderr(), "Nothing matches. Check the spelling of %q, since this key may not list keys.", name)
	case err != nil:
		return fmt.Errorf("nothing matches, and it is not known whether a key has the name %q: %w", name, err)
	case len(cluster.connected.Map().Restored) > 0:
		say(command.ErrOrStderr(), "Nothing matches, and no key has had the name %q since the restore.", name)
	default:
		return fmt.Errorf("no key has ever had the name %q; `rootfence key list` shows the names", name)
	}
	return nil
}

// checkRootName fails if no root has the id. It is for an empty list of things, such as permits.
func checkRootName(ctx context.Context, cluster *clusterFlags, root, things string) error {
	if root == "" {
		return nil
	}
	state, err := call(ctx, cluster, (*client.Client).GetRevocation, &apiv1.RootEpoch{Root: root})
	if stop := state.GetStop(); stop != nil {
		return fmt.Errorf("%s is the stop of a carrier, whose %s are under the root %q; name that",
			root, things, stop.Root)
	}
	if errors.Is(err, reason.NotFound) {
		return err
	}
	return nil // The services have said that it has none, whatever its shard can say.
}

// checkPeriod refuses times between which nothing can lie. 0 stands for a flag that was not given.
func checkPeriod(sinceMs, untilMs int64) error {
	if untilMs != 0 && sinceMs >= untilMs {
		return fmt.Errorf("--since (%s) is not before --until (%s), so nothing can match",
			timeText(sinceMs), timeText(untilMs))
	}
	return nil
}
