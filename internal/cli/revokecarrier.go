package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// carrierPreviewPatience is how long a shard that does not answer the preview may delay the stop.
const carrierPreviewPatience = 2 * time.Second

// runForCarrier is `revoke --carrier`.
func (r *revokeCommand) runForCarrier(command *cobra.Command, ids []string) error {
	c, shown, err := r.confirmCarrier(command, ids)
	if err != nil {
		return fmt.Errorf("%w\nnothing was revoked", err)
	} else if r.dryRun {
		return nil
	}
	plan, err := incident.ConfirmStop(r.folder.Dir, c.Map().ClusterId, r.carrier, r.reason)
	if err != nil {
		return fmt.Errorf("the stop cannot be saved (%w); give --out a directory that you can write to\n"+
			"nothing was revoked", err)
	}
	ctx, request := command.Context(), &apiv1.RevokeCarrierRequest{Carrier: r.carrier, Reason: r.reason}
	request.OnlyUnder = shown
	request.WaitMs = new(uint32(min(max(r.wait, 0), progressInterval).Milliseconds()))
	bounded, cancel := context.WithTimeout(ctx, max(r.wait, callTimeout))
	defer cancel()
	stopped, err := c.RevokeCarrier(bounded, request)
	states, isForced := stopped.GetRevocations(), errors.Is(err, reason.Forced)
	switch {
	case isForced, errors.Is(err, reason.Pending):
		states = reason.ToProto(err).Revocations
	case errors.Is(err, reason.Revoked):
		return errors.Join(err, plan.Refused())
	case errors.Is(err, reason.NotFound):
		return errors.Join(fmt.Errorf("%w\nthe carrier may still act", err), r.forgetStop(c))
	case errors.Is(err, reason.Invalid):
		return errors.Join(fmt.Errorf("%w\nthe carrier may still act", err), plan.Refused())
	case err != nil:
		return fmt.Errorf("%w\nthe carrier may still act", err)
	}
	unsaved := plan.Answered(states)
	progress := newProgress(command.ErrOrStderr())
	failure := r.drive(ctx, c, plan, progress)
	report := r.cluster.reportOf(incident.ReportOnCarrier(ctx, c, plan.Epochs, r.carrier))
	report.Certificates, report.shown = r.folder.Saved(plan.Epochs), progress.shownOn(command.OutOrStdout())
	report.dir, report.reason = r.folder.Dir, revocation.Reason(r.reason)
	if open := report.Pending + report.Forced; open > 0 && (failure == nil || errors.Is(failure, errInterrupted)) {
		failure = ExitError{exitNotAcknowledged, errors.New(
			"the carrier is cut, and its stop is not acknowledged; run the same command to see how far it has come")}
	} else if isForced && failure == nil {
		failure = ExitError{exitNotAcknowledged, err}
	}
	return errors.Join(r.output.print(command, report, report.writeText), failure, unsaved)
}

// confirmCarrier does everything that can fail before the carrier is touched. It is all of a dry run.
// If it has asked a question with a preview, it returns the epochs that were shown.
func (r *revokeCommand) confirmCarrier(
	command *cobra.Command, ids []string,
) (_ *client.Client, shown []*apiv1.RootEpoch, _ error) {
	ofRoots := []string{"from", "incident-id", "label", "issuer", "epoch", "block", "afresh"}
	if len(ids) > 0 || slices.ContainsFunc(ofRoots, command.Flags().Changed) {
		return nil, nil, errors.New("--carrier names all that is to stop; leave out roots, and flags that choose them")
	}
	if err := checkReason(r.reason); err != nil && !r.dryRun {
		return nil, nil, err
	}
	c, err := r.cluster.connect(command.Context())
	if err == nil && r.folder.Dir != "" {
		r.folder.Trust, err = r.cluster.trust(command.Context(), *r.trust)
	}
	if err != nil {
		return nil, nil, err
	}
	patience := carrierPreviewPatience
	if r.dryRun {
		patience = callTimeout
	}
	soon, cancel := context.WithTimeout(command.Context(), patience)
	defer cancel()
	preview, err := c.RevokeCarrier(soon, &apiv1.RevokeCarrierRequest{Carrier: r.carrier, DryRun: true})
	if errors.Is(err, reason.NotFound) && !r.dryRun {
		return nil, nil, errors.Join(err, r.forgetStop(c))
	}
	if err != nil && (r.dryRun || soon.Err() == nil && !incident.IsPassing(err) || command.Context().Err() != nil) {
		return nil, nil, err
	} else if err != nil {
		say(command.ErrOrStderr(), "There is no preview, since a root of %s did not answer in time. "+
			"The stop cuts the carrier under the others first.", r.carrier)
	}
	write := func(w io.Writer) error {
		for _, state := range preview.GetRevocations() {
			if state.Stop != nil {
				say(w, "%s: %s.", revocation.DescribeStop(state), revocation.Describe(state))
			} else {
				say(w, "All of %s is revoked already: %s.", revocation.Name(state), revocation.Describe(state))
			}
		}
		return nil
	}
	if r.dryRun {
		return c, nil, r.output.print(command, preview, write)
	}
	if err = write(command.ErrOrStderr()); err == nil && !r.yes {
		err = confirm(command, "Revoke this carrier and its descendants?")
		shown = epochsBehind(preview)
	}
	if err == nil && len(shown) > 0 {
		err = r.checkNotRebound(command.Context(), c, shown)
	}
	if err == nil && r.folder.Dir != "" {
		err = os.MkdirAll(r.folder.Dir, 0o755)
	}
	return c, shown, err
}

// epochsBehind returns the epochs whose authority the stops withdraw.
func epochsBehind(preview *apiv1.RevokeResponse) (epochs []*apiv1.RootEpoch) {
	for _, state := range preview.GetRevocations() {
		epoch := &apiv1.RootEpoch{Root: state.Root, Epoch: state.Epoch}
		if state.Stop != nil {
			epoch = &apiv1.RootEpoch{Root: state.Stop.Root, Epoch: state.Stop.Epoch}
		}
		epochs = append(epochs, epoch)
	}
	return epochs
}

// checkNotRebound looks again after the question, since a node's refusal is that of an outage, and a node of release
// 0.6.0 makes none. A look that fails does not hold the stop up.
func (r *revokeCommand) checkNotRebound(ctx context.Context, c *client.Client, shown []*apiv1.RootEpoch) error {
	soon, cancel := context.WithTimeout(ctx, carrierPreviewPatience)
	defer cancel()
	now, _ := c.RevokeCarrier(soon, &apiv1.RevokeCarrierRequest{Carrier: r.carrier, DryRun: true})
	for _, epoch := range epochsBehind(now) {
		if !slices.ContainsFunc(shown, func(e *apiv1.RootEpoch) bool { return proto.Equal(e, epoch) }) {
			return fmt.Errorf("the carrier was rebound to %s while the question was open; "+
				"run the command again to see what it would stop now", revocation.Name(epoch))
		}
	}
	return nil
}

// setCarrier refuses a second --carrier, which would otherwise leave the first one running.
func (r *revokeCommand) setCarrier(id string) error {
	if r.carrier != "" || id == "" {
		return errors.New("give one carrier's id, and run the command again for another")
	}
	r.carrier = id
	return nil
}

func (r *revokeCommand) forgetStop(c *client.Client) error {
	return incident.ForgetStop(r.folder.Dir, c.Map().ClusterId, r.carrier)
}
