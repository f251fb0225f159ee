package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/reason"
)

// shownRows is how many carriers and open calls `root show` names.
const shownRows = 10

func newRootActivityCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.GetActivityRequest{}
	command := &cobra.Command{
		Use:   "activity ROOT",
		Short: "Show what a live root's carriers have done, and are doing",
		Long: `Show what a live root's carriers have done: each one's counts and last call, the calls that are open,
and the latest that have ended. If a partition does not answer, it prints the rest and exits 1.`,
		Example: "  rootfence root activity run-42\n  rootfence root activity run-42 --carrier run-42/1/3",
	}
	command.Flags().Var((*onceFlag)(&request.Carrier), "carrier", "only the carrier with this `id`")
	return newEpochCommand(command, cluster, func(command *cobra.Command, epoch *apiv1.RootEpoch) error {
		request.Root, request.Epoch = epoch.Root, epoch.Epoch
		activity, err := call(command.Context(), cluster, (*client.Client).GetActivity, request)
		if err != nil {
			return err
		}
		return errors.Join(output.print(command, activity, func(w io.Writer) error {
			return writeActivity(w, activity, len(activity.Carriers)+len(activity.Open))
		}), incomplete(activity.Unreachable))
	})
}

// activityOf is for a command that can do without. It returns nil for an epoch that is final, and says
// on standard error if something is missing.
func (f *clusterFlags) activityOf(command *cobra.Command, epoch *apiv1.RootEpoch) *apiv1.Activity {
	c, err := f.connect(command.Context())
	if err != nil {
		return nil
	}
	request := &apiv1.GetActivityRequest{Root: epoch.Root, Epoch: epoch.Epoch}
	activity, err := incident.Patiently(command.Context(), c.GetActivity, request)
	if err = cmp.Or(err, incomplete(activity.GetUnreachable())); err != nil && !errors.Is(err, reason.Invalid) {
		say(command.ErrOrStderr(), "Some effects are not shown: %v", err)
	}
	return activity
}

// countsText is "" for a carrier that has made no call.
func countsText(c *apiv1.CarrierActivity) string {
	var parts []string
	add := func(n uint64, what string) {
		if n > 0 {
			parts = append(parts, fmt.Sprint(n, " ", what))
		}
	}
	add(c.GetCommitted(), "committed")
	add(c.GetUnknown(), "unknown")
	add(c.GetAbandoned(), "abandoned")
	add(c.GetRefused(), "refused")
	add(c.GetRead(), "read")
	add(c.GetNotProcessed(), "not processed")
	add(uint64(c.GetOpenPermits()), "open")
	return strings.Join(parts, ", ")
}

func lastEffect(c *apiv1.CarrierActivity) *apiv1.Effect {
	if len(c.GetLatest()) == 0 {
		return nil
	}
	return c.Latest[0]
}

func effectText(e *apiv1.Effect) string {
	if e == nil {
		return ""
	}
	return fmt.Sprintf("%s: %s, %s at %s", e.Service, cmp.Or(e.Operation, "key "+e.Key), e.Status, e.Time)
}

// writeActivity names at most that many carriers, the last to have acted first, and that many open calls.
func writeActivity(w io.Writer, a *apiv1.Activity, most int) error {
	active := slices.DeleteFunc(slices.Clone(a.Carriers), func(c *apiv1.CarrierActivity) bool {
		return countsText(c) == "" && len(c.Latest) == 0
	})
	slices.SortStableFunc(active, func(a, b *apiv1.CarrierActivity) int {
		return cmp.Or(cmp.Compare(min(b.OpenPermits, 1), min(a.OpenPermits, 1)),
			cmp.Compare(lastEffect(b).GetTime(), lastEffect(a).GetTime()))
	})
	say(w, "%d of %s made a call.", len(active), count(len(a.Carriers), "carrier"))
	if a.Shared > 0 {
		say(w, "Not shown: the calls of %s under other roots.", count(int(a.Shared), "shared carrier"))
	}
	if len(active) == 0 {
		return nil
	}
	names, open := map[string]string{}, 0
	carriers := newTable(w, "CARRIER", "ID", "CALLS", "LAST CALL")
	for i, c := range active {
		names[c.Id], open = c.Name, open+int(c.OpenPermits)
		if i < most {
			carriers.row(c.Name, c.Id, countsText(c), effectText(lastEffect(c)))
		}
	}
	err := carriers.flush()
	if len(active) > most {
		say(w, "and %d more, which `rootfence root activity` shows", len(active)-most)
	}
	say(w, "")
	calls, shown := newTable(w, "TIME", "CARRIER", "SERVICE", "OPERATION", "KEY", "STATUS"), min(len(a.Open), most)
	for _, e := range slices.Concat(a.Open[:shown], a.Latest) {
		calls.row(e.Time, cmp.Or(names[e.Carrier], e.Carrier), e.Service, e.Operation, e.Key, e.Status)
	}
	err = cmp.Or(err, calls.flush())
	if open > shown {
		say(w, "and %s, which `rootfence permit list` shows", count(open-shown, "more open call"))
	}
	return err
}
