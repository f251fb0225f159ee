package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// pauseFlags are those that suspend and resume share.
type pauseFlags struct {
	cluster   *clusterFlags
	output    *outputFlags
	selection *selectionFlags
	waitMs    *uint32
	services  []string
	all       bool
}

func addPauseFlags(command *cobra.Command) *pauseFlags {
	f := &pauseFlags{cluster: addClusterFlags(command), output: addOutputFlags(command), waitMs: addWaitFlag(command)}
	f.selection = addSelectionFlags(command, f.cluster)
	command.Flags().StringArrayVar(&f.services, "service", nil,
		"the whole service with this `name`, for every root; repeat it for several")
	command.Flags().BoolVar(&f.all, "all", false, "every service, for every root")
	return f
}

// connect returns the epochs that are listed. Labels and an issuer are left to the cluster.
func (f *pauseFlags) connect(command *cobra.Command, ids []string) (*client.Client, []*apiv1.RootEpoch, error) {
	selection, err := f.selection.read(command, f.cluster, ids)
	if err != nil {
		return nil, nil, err
	}
	c, err := f.cluster.connect(command.Context())
	if err != nil || selection.List == nil {
		return c, nil, err
	}
	set, err := selection.Find(command.Context(), c)
	writeListNotes(command, selection.List)
	var epochs []*apiv1.RootEpoch
	for _, state := range set.WithoutStops() {
		epochs = append(epochs, &apiv1.RootEpoch{Root: state.Root, Epoch: state.Epoch})
	}
	return c, epochs, err
}

func newSuspendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "suspend [ROOT...] --reason TEXT",
		Short: "Pause roots or whole services, and wait until nothing can commit",
		Long: `Pause roots, and wait until nothing can commit under them. Their agents get SUSPENDED until
"rootfence resume", or until a revoke. A root that is created later is not suspended. The report names
what still acts: a carrier that another live root holds, and a service in observe mode.

With --service or --all it pauses whole services, for every root, also those that are created later.

Exit status: 0 if all have stopped; 3 if effects may still land; 1 otherwise.`,
		Example: `  rootfence suspend run-42 --reason "looking at its refunds"
  rootfence suspend --label team=billing --reason "bad deploy"
  rootfence suspend --service payments --reason "double charges"
  rootfence suspend --all --reason "incident 17"`,
	}
	flags := addPauseFlags(command)
	why := command.Flags().String("reason", "", "why; it goes into the audit log (required)")
	command.Flags().BoolP("yes", "y", false, "accepted as for revoke; a suspension never asks")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if err := limits.Text("--reason", *why, limits.Reason); err != nil {
			return err
		}
		if flags.namesServices() {
			return flags.suspendServices(command, ids, *why)
		}
		return flags.suspend(command, ids, *why)
	}
	return command
}

// suspendReport also has the fields of the API's answer.
type suspendReport struct {
	*stopReport
	Suspensions messages[*apiv1.Suspension] `json:"suspensions"`
	Revoked     messages[*apiv1.RootEpoch]  `json:"revoked"`
}

func (f *pauseFlags) suspend(command *cobra.Command, ids []string, why string) error {
	ctx := command.Context()
	selection, err := f.selection.read(command, f.cluster, ids)
	if err != nil {
		return err
	}
	c, err := f.cluster.connect(ctx)
	if err != nil {
		return err
	}
	reached, err := selection.Reach(ctx, c)
	set := reached.Epochs
	writeListNotes(command, selection.List)
	if err == nil && len(set) == 0 {
		err = reason.NotFound.Errorf("no live root matches that this key can see; " +
			"check the labels and the issuer with `rootfence root list`")
	}
	if err != nil {
		return fmt.Errorf("%w\nnothing was suspended", err)
	}
	failure := incident.Suspend(ctx, c, set, why, f.waitMs)
	report := suspendReport{stopReport: f.cluster.report(ctx, set)}
	report.Unreached = reached.Unreached
	defer warnNotRevocable(command, reached.NotRevocable)
	for _, r := range set {
		if !incident.IsLive(r) {
			report.Revoked = append(report.Revoked, &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch})
		} else if r.Suspension.GetState() == revocation.HoldAcknowledged {
			report.Suspensions = append(report.Suspensions, r.Suspension)
		}
	}
	return errors.Join(f.output.print(command, report, report.writeText), report.conclude(failure),
		report.checkList(ctx, c, selection.List))
}

func (r suspendReport) writeText(w io.Writer) error {
	for _, s := range r.Suspensions {
		say(w, "%s/%d is suspended (suspension %d)", s.Root, s.Epoch, s.Number)
	}
	sayOfEach(w, r.Revoked, "was revoked already")
	return r.stopReport.writeText(w)
}

func (r suspendReport) conclude(failure error) error {
	waiting := r.set().Where(func(epoch *apiv1.Revocation) bool {
		return len(epoch.WaitingOn) > 0 || epoch.Stop != nil && incident.IsPending(epoch)
	})
	switch {
	case len(r.Unreached) > 0:
		return errors.Join(failure, fmt.Errorf("the roots at %s are not suspended; "+
			"see `rootfence status`, and run this again", strings.Join(r.Unreached, ", ")))
	case failure != nil:
		return failure
	case len(waiting) > 0:
		return notAcknowledged(reason.Pending.Errorf("effects may still land under %s; the suspension goes on, "+
			"and `rootfence revocation` shows how far it has come", waiting.Some()))
	case r.Live+r.Suspending+r.Forced > 0:
		return notAcknowledged(reason.Forced.Errorf("no new effect starts, but one of an abandoned permit may land"))
	}
	return nil
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume [ROOT...]",
		Short: "Let suspended roots or services go on, with the same tokens",
		Long: `Let suspended roots go on, with the same tokens. It never undoes a revoke.

It ends only your own key's suspensions. A root that another key has suspended stays so,
unless you name that suspension or that key.

--all ends only "suspend --all". A service or a root that was suspended by name stays so.

Exit status: 0 if every service takes the tokens again; 3 if some have yet to hear, or if
a service of a resumed root is itself suspended; 1 otherwise.`,
		Example: `  rootfence resume run-42 --suspension 1
  rootfence resume --label team=billing
  rootfence resume --service payments`,
	}
	flags := addPauseFlags(command)
	number := command.Flags().Uint32("suspension", 0,
		"with one root: end the suspension with this `number`, whoever made it")
	var owner string
	command.Flags().Var(single(&owner), "suspended-by",
		"end the suspensions of the key with this `name`, and not yours")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if *number == 0 && command.Flags().Changed("suspension") {
			return errors.New("--suspension counts from 1; give a suspension's number, or leave it out")
		}
		if flags.namesServices() {
			return flags.resumeServices(command, ids, owner)
		}
		c, epochs, err := flags.connect(command, ids)
		if err != nil {
			return err
		}
		done, err := c.Resume(command.Context(), &apiv1.ResumeRequest{
			Roots: epochs, Labels: flags.selection.labels, Issuer: string(flags.selection.issuer),
			Suspension: *number, SuspendedBy: owner, WaitMs: flags.waitMs,
		})
		if err != nil {
			return notAcknowledged(err)
		}
		err = flags.output.print(command, done, func(w io.Writer) error {
			sayOfEach(w, done.Resumed, "is live")
			sayOfEach(w, done.Revoked, "is revoked, and stays so")
			return nil
		})
		return errors.Join(err, checkServicesResumed(command.Context(), c, done.Resumed))
	}
	return command
}

func sayOfEach(w io.Writer, epochs []*apiv1.RootEpoch, what string) {
	for _, e := range epochs {
		say(w, "%s/%d %s", e.Root, e.Epoch, what)
	}
}
