package cli

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

const noteUsage = "how you know; the audit log and the certificate keep it with the name of your key"

func newSettleCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.SettlePermitRequest{}
	var result string
	var asHolder bool
	command := &cobra.Command{
		Use:   "settle PERMIT... --outcome OUTCOME --note TEXT",
		Short: "End permits with what happened, and print the receipts",
		Long: `End permits on your word, and print the receipts. Name each by its permit, or by the attempt id that
a revoke or "permit list" prints. It needs the revoker role. The first settlement stands. One permit that
is refused stops no other.

  committed  the effect happened, and the upstream has finished
  failed     it did not happen, and cannot any more; refused while the holder may be alive
  unknown    the upstream has finished, and the result is lost; needs --upstream-finished

A script that got the permit from "permit admit" gives --as-holder in place of --note, with the service's
role. It may also settle as refused or not_processed, or say with open that it has stopped sending.
That is refused for a permit that a proxy, a gateway or another guard holds.

Exit status: 0 if each receipt has this outcome; 3 if an earlier settlement gave one another; 1 otherwise.`,
		Example: `  rootfence permit settle "$ATTEMPT" --outcome committed --note "the CRM's log has it as crm-88213"
  rootfence permit settle "$PERMIT" --outcome committed --as-holder --external-ref crm-88213`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, permits []string) error {
			request.Result = []byte(result)
			switch {
			case !asHolder && request.Note == "":
				return errors.New("--note is missing; say how you know, or give --as-holder if you hold the permit")
			case len(permits) > 1 && (result != "" || request.ExternalRef != ""):
				return errors.New("--result and --external-ref belong to one call; settle each by itself")
			}
			if _, err := cluster.connect(command.Context()); err != nil {
				return err
			}
			receipts, failure := settleEach(permits, func(permit string) (*apiv1.Receipt, error) {
				one := proto.CloneOf(request)
				one.Permit = permit
				return settle(command.Context(), cluster, one, asHolder)
			})
			failure = errors.Join(failure, printSettled(command, output, receipts, len(permits) == 1))
			for _, receipt := range receipts {
				failure = withOutcome(failure, receipt, request.Outcome)
			}
			return failure
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.Outcome, "outcome", "", "committed, failed or unknown")
	flags.StringVar(&request.Note, "note", "", noteUsage)
	flags.BoolVar(&asHolder, "as-holder", false, "you admitted this attempt, and have stopped acting on it")
	flags.StringVar(&request.ExternalRef, "external-ref", "", "the upstream's own id for the effect")
	flags.StringVar(&result, "result", "", "what the upstream answered; a replay gets it too")
	flags.BoolVar(&request.UpstreamFinished, "upstream-finished", false, "you know that the call can no longer land")
	command.MarkFlagsMutuallyExclusive("note", "as-holder")
	completeFlag(command, "outcome", oneOf(ident.Committed.String(), ident.Failed.String(), ident.Unknown.String()))
	requireFlags(command, "outcome")
	return command
}

// settleEach is doEach, with a second try for permits that were refused while others were settled.
// A hold is refused until its carrier's calls have ended, and the list may name those too.
func settleEach(permits []string, send func(permit string) (*apiv1.Receipt, error)) ([]*apiv1.Receipt, error) {
	type try struct {
		permit  string
		receipt *apiv1.Receipt
		err     error
	}
	tries, _ := doEach(permits, func(permit string) string { return permit }, func(permit string) (try, error) {
		receipt, err := send(permit)
		return try{permit, receipt, err}, nil
	})
	anySettled := slices.ContainsFunc(tries, func(t try) bool { return t.err == nil })
	return doEach(tries, func(t try) string { return t.permit }, func(t try) (*apiv1.Receipt, error) {
		if anySettled && errors.Is(t.err, reason.Invalid) {
			return send(t.permit)
		}
		return t.receipt, t.err
	})
}

// printSettled prints a lone permit's whole receipt, or a line for each.
func printSettled(command *cobra.Command, output *outputFlags, receipts []*apiv1.Receipt, lone bool) error {
	var responses []*apiv1.SettleResponse
	for _, receipt := range receipts {
		responses = append(responses, &apiv1.SettleResponse{Receipt: receipt})
	}
	switch {
	case len(receipts) == 0:
		return nil
	case lone:
		return output.print(command, responses[0], func(w io.Writer) error {
			return writeReceipt(w, receipts[0], false)
		})
	}
	return printList(command, output, responses, func(rows *table, r *apiv1.SettleResponse) {
		rows.row(r.Receipt.AttemptId, r.Receipt.Service, r.Receipt.Carrier, r.Receipt.Key, r.Receipt.Outcome)
	}, "ATTEMPT", "SERVICE", "CARRIER", "KEY", "OUTCOME")
}

func settle(
	ctx context.Context, cluster *clusterFlags, r *apiv1.SettlePermitRequest, asHolder bool,
) (*apiv1.Receipt, error) {
	if !asHolder {
		return call(ctx, cluster, (*client.Client).SettlePermit, r)
	}
	sink, err := cluster.sinkOf(ctx, r.Permit)
	if err != nil {
		return nil, err
	}
	response, err := sink.Settle(ctx, &apiv1.SettleRequest{
		Permit: r.Permit, Outcome: r.Outcome, ExternalRef: r.ExternalRef, Result: r.Result,
		UpstreamFinished: r.UpstreamFinished,
	})
	return response.GetReceipt(), err
}
