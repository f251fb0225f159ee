package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/permitid"
)

// exitDoNotAct is the status when the holder has no permit that it may act on.
const exitDoNotAct = 3

func newPermitCommand() *cobra.Command {
	command := newParentCommand("permit", "Admit, check and settle external effects; list, abandon and amend them")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(newAdmitCommand(cluster, output), newCheckPermitCommand(cluster, output),
		newSettleCommand(cluster, output), newAttestCommand(cluster, output),
		newPermitListCommand(cluster, output), newAbandonCommand(cluster, output), newAmendCommand(cluster, output),
		newConfirmEndedCommand(cluster, output))
	return command
}

// sink returns the calls of an external service.
func (f *clusterFlags) sink(ctx context.Context, service string) (*client.Sink, error) {
	c, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	return c.Sink(service, client.Options{Timeout: callTimeout}), nil
}

// sinkOf returns the calls of the service that issued a permit.
func (f *clusterFlags) sinkOf(ctx context.Context, permit string) (*client.Sink, error) {
	c, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	id, err := permitid.Parse(permit, c.Map().ClusterId)
	if err != nil {
		return nil, err
	}
	return f.sink(ctx, id.Service)
}

func newAdmitCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.AdmitRequest{}
	command := &cobra.Command{
		Use:   "admit SERVICE KEY --holder NONCE",
		Short: "Open a permit for an external effect, and print it",
		Long: `Open a permit for an external effect, and print it. A revoke waits for it until it is settled.
If the answer is lost, ask again with the same --holder. Use a new one for each attempt.

Exit status: 0 with a permit; 3 without one, such as when the key has its receipt, which is printed; 1 otherwise.`,
		Example:           `  PERMIT=$(rootfence permit admit crm update-7 --holder "$(uuidgen)" --payload '{"id":7}')`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: cluster.completeServiceFirst,
	}
	payload := addPayloadFlags(command)
	addTokenFlag(command, &request.Token, "the carrier's")
	command.Flags().StringVar(&request.Holder, "holder", "", "a `nonce` that names this attempt")
	command.Flags().StringVar(&request.Operation, "operation", "", "what the effect is, for people")
	command.Flags().BoolVar(&request.GiveUp, "give-up", false,
		"this holder has not acted and never will: fail its attempt, or bar it from opening one")
	command.Flags().BoolVar(&request.Voidable, "voidable", false, "the service's resolver can decide this attempt")
	requireFlags(command, "holder")
	command.RunE = func(command *cobra.Command, args []string) error {
		content, err := payload.read(command)
		if err != nil {
			return err
		}
		digest := sha256.Sum256(content)
		request.Key, request.PayloadDigest = args[1], digest[:]
		sink, err := cluster.sink(command.Context(), args[0])
		if err != nil {
			return err
		}
		response, err := sink.Admit(command.Context(), request)
		if err != nil {
			return err
		}
		err = output.print(command, response, func(w io.Writer) error { return writeAdmission(w, response) })
		if err == nil && response.Permit == "" && !request.GiveUp {
			return ExitError{Code: exitDoNotAct}
		}
		return err
	}
	return command
}

func writeAdmission(w io.Writer, admission *apiv1.AdmitResponse) error {
	if admission.Receipt != nil {
		return writeReceipt(w, admission.Receipt, admission.Replayed)
	}
	if admission.Permit != "" {
		say(w, "%s", admission.Permit)
	}
	return nil
}

func newCheckPermitCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "check PERMIT",
		Short: "Ask, just before acting, whether a permit's holder should go on",
		Long: "Ask, just before acting, whether a permit's holder should go on.\n\n" +
			"Exit status: 0 if it should; 3 if it should not; 1 if there is no answer, so it should not either.",
		Example: `  rootfence permit check "$PERMIT" && ./update-crm`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			sink, err := cluster.sinkOf(command.Context(), args[0])
			if err != nil {
				return err
			}
			response, err := sink.CheckPermit(command.Context(), &apiv1.CheckPermitRequest{Permit: args[0]})
			switch {
			case err != nil:
				return err
			case response.Proceed:
				return output.printLine(command, response, "Proceed.")
			}
			err = output.printLine(command, response, "Do not act. If you have not acted, settle the permit as failed.")
			return cmp.Or[error](err, ExitError{Code: exitDoNotAct})
		},
	}
}

func newPermitListCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	filter := &apiv1.ListPermitsRequest{}
	command := &cobra.Command{
		Use:   "list",
		Short: "List open permits",
		Long: `List open permits. A fenced one holds up a revoke, and an overdue one's holder has gone silent.
With --json it prints one to a line. If a partition does not answer, it prints the rest and exits 1.`,
		Example: "  rootfence permit list --due\n  rootfence permit list --root run-42 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			permits, unreachable, err := listPermits(command.Context(), cluster, filter)
			if err == nil && len(permits) == 0 {
				err = checkRootName(command.Context(), cluster, filter.Root, "permits")
			}
			if err != nil {
				return err
			}
			return errors.Join(printPermits(command, output, permits), incomplete(unreachable))
		},
	}
	flags := command.Flags()
	flags.Var((*onceFlag)(&filter.Service), "service", "only those of the service with this `name`")
	flags.Var((*onceFlag)(&filter.Root), "root", "only those of this `root`")
	flags.BoolVar(&filter.DueOnly, "due", false, "only those that are fenced or overdue")
	completeFlag(command, "service", cluster.completeServices)
	completeFlag(command, "root", cluster.completeRoots)
	return command
}

func listPermits(
	ctx context.Context, cluster *clusterFlags, filter *apiv1.ListPermitsRequest,
) (permits []*apiv1.Permit, unreachable []string, err error) {
	for {
		page, err := call(ctx, cluster, (*client.Client).ListPermits, filter)
		permits, unreachable = append(permits, page.GetPermits()...), append(unreachable, page.GetUnreachable()...)
		filter.PageToken = page.GetNextPageToken()
		if filter.PageToken == "" {
			return permits, unreachable, err
		}
	}
}

func printPermits(command *cobra.Command, output *outputFlags, permits []*apiv1.Permit) error {
	return printList(command, output, permits, func(rows *table, p *apiv1.Permit) {
		rows.row(p.AttemptId, p.Service, fmt.Sprintf("%s/%d", p.Root, p.Epoch), p.Carrier, p.Key, p.Operation, p.Holder,
			p.HolderState, p.WouldEnd, ageText(p.AgeMs), yesOrBlank(p.Fenced), yesOrBlank(p.Overdue), p.Permit)
	}, "ATTEMPT", "SERVICE", "ROOT", "CARRIER", "KEY", "OPERATION", "HOLDER", "STATE", "WOULD END",
		"AGE", "FENCED", "OVERDUE", "PERMIT")
}
