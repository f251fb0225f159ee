package cli

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

func newRebindCommand() *cobra.Command {
	request := &apiv1.RebindRequest{}
	command := &cobra.Command{
		Use:   "rebind CARRIER... --to-root ROOT --to-epoch N",
		Short: "Put carriers under another root, so that they outlive a revoke of theirs",
		Long: `Put carriers under another root, so that they outlive a revoke of theirs. Their tokens stay the same.
A carrier takes its steps along, such as a workflow's activities. A step cannot be rebound alone.
If only some are rebound, it lists those and exits 1.`,
		Example: "  rootfence rebind run-42/1/3 --to-root night-shift --to-epoch 1",
		Args:    cobra.MinimumNArgs(1),
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.Flags().StringVar(&request.ToRoot, "to-root", "", "the `root` that takes them")
	command.Flags().Uint32Var(&request.ToEpoch, "to-epoch", 0, "its live epoch")
	completeFlag(command, "to-root", cluster.completeRoots)
	requireFlags(command, "to-root", "to-epoch")
	command.RunE = func(command *cobra.Command, carriers []string) error {
		request.Carriers = carriers
		response, err := call(command.Context(), cluster, (*client.Client).Rebind, request)
		if err != nil {
			response = &apiv1.RebindResponse{Rebound: reason.ToProto(err).Rebound}
		}
		return errors.Join(err, output.print(command, response, func(w io.Writer) error {
			for _, carrier := range response.Rebound {
				say(w, "%s is rebound to %s/%d.", carrier, request.ToRoot, request.ToEpoch)
			}
			for _, step := range response.StepsLeftBehind {
				say(w, "The step %s is left behind: it had ended, or the new root is revoked.", step)
			}
			return nil
		}))
	}
	return command
}
