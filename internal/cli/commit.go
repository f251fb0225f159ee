package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// exitNotCommitted is the status for a receipt with another outcome than the one that was asked for.
const exitNotCommitted = 3

// payloadFlags give an effect's bytes, exactly as they are.
type payloadFlags struct{ text, file string }

func addPayloadFlags(command *cobra.Command) *payloadFlags {
	f := &payloadFlags{}
	command.Flags().StringVar(&f.text, "payload", "", "the effect's payload")
	command.Flags().StringVar(&f.file, "payload-file", "",
		"take the payload from this `file` byte for byte, or from standard input with -")
	command.MarkFlagsMutuallyExclusive("payload", "payload-file")
	return f
}

func (f *payloadFlags) read(command *cobra.Command) ([]byte, error) {
	if f.file == "" {
		return []byte(f.text), nil
	}
	return interruptible(command.Context(), func() ([]byte, error) {
		source := command.InOrStdin()
		if f.file != stdinName {
			file, err := os.Open(f.file)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			source = file
		}
		payload, err := io.ReadAll(io.LimitReader(source, limits.Payload+1))
		if err != nil {
			return nil, err
		}
		return payload, limits.Count("or more bytes of payload", len(payload), limits.Payload)
	})
}

// completeServiceFirst completes the first argument of a command that takes SERVICE KEY.
func (f *clusterFlags) completeServiceFirst(
	command *cobra.Command, args []string, typed string,
) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return f.completeServices(command, args, typed)
}

func newCommitCommand() *cobra.Command {
	request := &apiv1.CommitRequest{}
	command := &cobra.Command{
		Use:   "commit SERVICE KEY",
		Short: "Make an effect at a service, and print its receipt",
		Long: `Make an effect at a service, and print its receipt. It happens at most once for each KEY of a
carrier, so the same command is always safe to run again.

Exit status: 0 if committed; 3 if the receipt has another outcome, such as declined; 1 if there is no receipt.`,
		Example: `  rootfence commit payments refund-1017 --payload '{"to":"alice","cents":500}'`,
		Args:    cobra.ExactArgs(2),
	}
	cluster, output, payload := addClusterFlags(command), addOutputFlags(command), addPayloadFlags(command)
	addTokenFlag(command, &request.Token, "the carrier's")
	command.ValidArgsFunction = cluster.completeServiceFirst
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		request.Key = args[1]
		if request.Payload, err = payload.read(command); err != nil {
			return err
		}
		response, err := call(command.Context(), cluster,
			func(c *client.Client, ctx context.Context, r *apiv1.CommitRequest) (*apiv1.CommitResponse, error) {
				return c.Commit(ctx, args[0], r)
			}, request)
		if err == nil {
			err = output.print(command, response, func(w io.Writer) error {
				return writeReceipt(w, response.Receipt, response.Replayed)
			})
		}
		return withOutcome(err, response.GetReceipt(), ident.Committed.String())
	}
	return command
}

// withOutcome returns err or, without one, the exit status of a receipt.
func withOutcome(err error, receipt *apiv1.Receipt, wanted string) error {
	if err == nil && receipt.GetOutcome() != wanted {
		return ExitError{Code: exitNotCommitted}
	}
	return err
}

func writeReceipt(w io.Writer, r *apiv1.Receipt, replayed bool) error {
	facts := newTable(w, "outcome", r.Outcome)
	facts.row("receipt", r.Id)
	facts.row("root", r.Root)
	facts.row("epoch", r.Epoch)
	facts.row("carrier", r.Carrier)
	facts.row("time", timeText(r.TimeMs))
	for _, optional := range [][2]string{
		{"reference", r.ExternalRef}, {"result", string(r.Result)}, {"replayed", yesOrBlank(replayed)},
		{"relies on", r.Declaration}, {"on the word of", r.SettledBy}, {"note", r.Note}, {"amends", r.Amends},
	} {
		if optional[1] != "" {
			facts.row(optional[0], optional[1])
		}
	}
	return facts.flush()
}
