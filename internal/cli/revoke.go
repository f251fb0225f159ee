package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// exitNotAcknowledged is the status when every epoch is cut, and some are pending or forced.
	exitNotAcknowledged = 3
	// previewPatience is how long the cut waits for a preview to learn which carriers two of its roots share.
	previewPatience = 200 * time.Millisecond
	// progressInterval is how long one round of a revoke waits before it reports.
	progressInterval = time.Second
)

type revokeCommand struct {
	cluster   *clusterFlags
	output    *outputFlags
	selection *selectionFlags

	reason, carrier     string
	yes, dryRun, afresh bool
	block               bool
	// blocked has the labels, once they are blocked.
	blocked map[string]string
	// cutByBlock, if set, takes the place of the selection.
	cutByBlock *incident.List
	wait       time.Duration
	trust      *string
	folder     incident.Folder
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke [ROOT...] --reason TEXT",
		Short: "Revoke roots, wait until they have stopped, and save their certificates",
		Long: `Revoke roots, wait until they have stopped, and save their certificates.

It shows the epochs that it will hit, and asks. If any root is unknown, it names each one and
revokes nothing. Then it cuts exactly those epochs, and names what it waits for. If a shard of the
authority does not answer, it cuts the other roots at once, and that shard's when it does.
A leaked token may stand for its root.

With --carrier it stops one carrier and its descendants, under each root that holds it. The other
carriers run on, as do descendants that were rebound. Each stop gets an id, such as stop-3fa9c2d41b07,
which "revocation", "certificate" and "ledger" take in place of a root.

Interrupt it at any time: what is cut stays cut. The same command then goes on with the same
epochs, and leaves alone any that began since. The set is kept in --out, or else in your cache
directory until the revoke has finished.

Each certificate is verified, and then written into --out as *.dsse.json. One that is not final
when the wait ends is written as *.provisional.json, until a later run replaces it.

Exit status: 0 if all are acknowledged; 3 if all are cut, but some are pending or forced; 1 otherwise.`,
		Example: `  rootfence revoke run-42 --reason "runaway refunds"
  rootfence revoke --from leaked.csv --reason "credential leaked" --yes --out incident
  rootfence revoke --carrier run-42/1/7 --reason "this sub-agent loops"
  rootfence revoke --issuer ci-bot --label env=prod --dry-run`,
	}
	r := &revokeCommand{
		cluster: addClusterFlags(command), output: addOutputFlags(command), trust: addTrustFlag(command),
	}
	r.selection = addSelectionFlags(command, r.cluster)
	flags := command.Flags()
	flags.StringVar(&r.reason, "reason", "", "why; it goes into the certificates and the audit log (required)")
	flags.Func("carrier", "in place of roots: stop only the carrier with this `id`, and its descendants", r.setCarrier)
	flags.BoolVarP(&r.yes, "yes", "y", false, "do not ask")
	flags.BoolVar(&r.dryRun, "dry-run", false, "list every epoch that would be revoked, and stop")
	flags.StringVar(&r.folder.Dir, "out", "", "write the certificates into this `directory`")
	flags.DurationVar(&r.wait, "wait", time.Minute, "stop waiting after this long; the revoke goes on in the cluster")
	flags.BoolVar(&r.afresh, "afresh", false, "take the epochs that are the newest now, not those of an earlier run")
	flags.BoolVar(&r.block, "block", false, "with --label: also refuse new roots with the labels, until \"unblock\"")
	command.RunE = r.run
	return command
}

func (r *revokeCommand) run(command *cobra.Command, ids []string) error {
	if r.carrier != "" {
		return r.runForCarrier(command, ids)
	}
	c, plan, err := r.plan(command, ids)
	if r.block && c != nil && errors.Is(err, reason.NotFound) {
		return r.blockAhead(command, c)
	}
	if c != nil && len(ids) > 0 && !r.dryRun && incident.IsPassing(err) {
		if sent := r.revokeUnseen(command, c, ids); sent != nil {
			return sent
		}
	}
	if err == nil {
		defer warnNotRevocable(command, plan.NotRevocable)
	}
	if err == nil && r.dryRun {
		report := r.cluster.report(command.Context(), plan.Epochs)
		return errors.Join(r.output.print(command, report, func(w io.Writer) error {
			err := writePreview(w, plan, report.known, len(plan.Epochs))
			for _, line := range report.known.Carriers() {
				say(w, "  %s", line)
			}
			return err
		}), incomplete(plan.Unreached()))
	}
	if err == nil {
		err = r.confirm(command, plan)
	}
	if err != nil {
		return fmt.Errorf("%w\nnothing was revoked", err)
	}
	progress := newProgress(command.ErrOrStderr())
	unblocked := r.blockAndExtend(command, c, plan)
	endSending := plan.SendToSilent(command.Context(), c)
	began := time.Now()
	failure := r.drive(command.Context(), c, plan, progress)
	endSending()
	explainWait(command, c, plan.Epochs, time.Since(began))
	report := r.cluster.report(command.Context(), plan.Epochs)
	if failure == nil && report.Live+report.Pending+len(plan.Unreached()) == 0 {
		failure = plan.Finish(r.folder.Dir != "")
	}
	report.LeftOut, report.Certificates = messages[*apiv1.Revocation](plan.LeftOut), r.folder.Saved(plan.Epochs)
	report.Unreached, report.shown = plan.Unreached(), progress.shownOn(command.OutOrStdout())
	report.dir, report.reason, report.Blocked = r.folder.Dir, revocation.Reason(r.reason), r.blocked
	return errors.Join(r.output.print(command, report, report.writeText), unblocked, report.conclude(plan, failure),
		report.checkList(command.Context(), c, plan.List()))
}

// warnNotRevocable follows a report whose "3 of 3" could be taken for all that match.
func warnNotRevocable(command *cobra.Command, epochs int) {
	if epochs > 0 {
		say(command.ErrOrStderr(), "Left out: %s.", incident.NotRevocable(epochs))
	}
}

// plan does everything that can fail before a root is touched.
func (r *revokeCommand) plan(command *cobra.Command, ids []string) (*client.Client, *incident.Plan, error) {
	request := incident.Request{Reason: r.reason, Dir: r.folder.Dir, Afresh: r.afresh, DryRun: r.dryRun}
	var err error
	if request.Selection, err = r.selection.read(command, r.cluster, ids); err != nil {
		return nil, nil, err
	}
	if r.cutByBlock != nil {
		request.Selection = incident.Selection{List: r.cutByBlock}
	}
	if r.block && (len(request.Labels) == 0 || request.Issuer != "") {
		return nil, nil, errors.New("--block goes with --label alone")
	}
	if err := checkReason(r.reason); err != nil && !r.dryRun {
		return nil, nil, err
	}
	c, err := r.cluster.connect(command.Context())
	if err != nil {
		return nil, nil, err
	}
	if request.Dir == "" {
		request.Dir = cacheDir(command.ErrOrStderr())
	} else if r.folder.Trust, err = r.cluster.trust(command.Context(), *r.trust); err != nil {
		return nil, nil, err
	}
	plan, err := incident.NewPlan(command.Context(), c, request)
	writeListNotes(command, request.List)
	if err == nil && r.block {
		plan.Include(plan.LeftOut) // A block revokes them too, so the preview must show them.
	}
	return c, plan, err
}

// cacheDir returns where sets of epochs are kept without --out, or "" if there is no such place.
func cacheDir(notes io.Writer) string {
	dir, err := os.UserCacheDir()
	if err == nil {
		dir = filepath.Join(dir, "rootfence")
		_, err = os.ReadDir(dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		warnUnsaved(notes, err)
		return ""
	}
	return dir
}

func warnUnsaved(notes io.Writer, cause error) {
	say(notes, "The set of epochs cannot be saved (%v), so another run takes those that are the newest then.", cause)
}

func checkReason(text string) error {
	if text != "" && strings.TrimSpace(text) == "" {
		return errors.New("--reason is blank; say why, since it goes into the certificates")
	}
	return limits.Text("--reason", text, limits.Reason)
}

func (r *revokeCommand) confirm(command *cobra.Command, plan *incident.Plan) error {
	known := stopreport.Report{Epochs: plan.Epochs}
	if len(plan.Epochs.Where(revocation.MayShare)) > 1 {
		soon, cancel := context.WithTimeout(command.Context(), previewPatience)
		known = incident.Report(soon, r.cluster.connected, plan.Epochs)
		cancel()
	}
	err := writePreview(command.ErrOrStderr(), plan, known, previewRows)
	if err == nil && !r.yes {
		question := "Revoke " + count(len(plan.Epochs), "root")
		if len(plan.Unreached()) > 0 {
			question += ", and the rest when their shards answer"
		}
		if r.block {
			question += ", and block their labels"
		}
		err = confirm(command, question+"?")
	}
	if err != nil {
		return err
	}
	return r.save(command, plan)
}

// save only warns if the set was to go into the cache directory.
func (r *revokeCommand) save(command *cobra.Command, plan *incident.Plan) error {
	if err := plan.Confirm(); err != nil && r.folder.Dir != "" {
		return fmt.Errorf("the set of epochs cannot be saved (%w); give --out a directory that you can write to", err)
	} else if err != nil {
		warnUnsaved(command.ErrOrStderr(), err)
	}
	return nil
}

// round revokes the set, and then the roots of each shard that has begun to answer.
func (r *revokeCommand) round(ctx context.Context, c *client.Client, plan *incident.Plan, deadline time.Time) error {
	revoke := func() error {
		wait := min(max(time.Until(deadline), 0), progressInterval)
		// Before version 7, only a revoke puts a root that had finished into the stop's incident.
		if r.carrier != "" && topology.Version(c.Map().ClusterVersion) >= topology.SeventhVersion {
			return plan.RepeatStop(ctx, c, r.reason, wait)
		}
		return r.folder.Revoke(ctx, c, plan.Epochs, r.reason, wait)
	}
	err := revoke()
	if len(plan.Unreached()) == 0 || time.Now().After(deadline) {
		return err
	}
	added, searchErr := plan.Extend(ctx, c)
	if added > 0 {
		err = cmp.Or(plan.Confirm(), revoke())
	}
	return cmp.Or(searchErr, err)
}

// drive repeats the revoke until all are final or the wait is over, and saves each certificate as it becomes final.
func (r *revokeCommand) drive(ctx context.Context, c *client.Client, plan *incident.Plan, progress *progress) error {
	deadline := time.Now().Add(r.wait)
	for failures := 0; ; {
		err := r.round(ctx, c, plan, deadline)
		set := plan.Epochs
		progress.report(set, plan.Unreached())
		over := time.Now().After(deadline)
		if r.folder.Dir != "" {
			// An epoch that may be acknowledged already has no provisional certificate.
			due := set.Where(func(r *apiv1.Revocation) bool { return incident.IsFinal(r) || over && !r.Unconfirmed })
			err = cmp.Or(err, r.folder.Save(ctx, c, due))
		}
		switch {
		case ctx.Err() != nil:
			return errInterrupted
		case over, err == nil && len(set.Where(incident.IsFinal)) == len(set) && len(plan.Unreached()) == 0:
			return err
		case err == nil:
			failures = 0
		case !incident.IsPassing(err):
			return err
		default:
			say(progress.out, "Trying again after %v", err)
			failures++
			backoff.Wait(ctx, failures)
		}
	}
}
