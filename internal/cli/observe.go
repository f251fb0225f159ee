package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
)

// exitNotYet is the status for a change that goes on in the cluster.
const exitNotYet = 3

var observeStates = map[string]string{
	"off":      "%s is not observed: requests without a token are refused.",
	"starting": "%s will be observed once every shard has answered. Until then, requests without a token are refused.",
	"on":       "%s is observed: requests without a token pass, and certificates say that it is not fully fenced.",
	"ending":   "%s stays observed, for certificates, until every node and shard has confirmed the end.",
}

func newServiceObserveCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "observe NAME [on|off]",
		Short: "Let requests without a token through a proxy or gateway, and count them",
		Long: `Let requests without a token through a service's proxy or gateway, and count them.
With neither on nor off, it shows the mode and the count.

No revoke can stop such requests. So the certificate of every root that can reach the
service, and that lives for any part of that time, says that it is not fully fenced.

Exit status: 0 if it is done; 3 if the change waits for a node, and goes on by itself; 1 otherwise.`,
		Example: `  rootfence service observe crm on
  rootfence service observe crm`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: cluster.completeServiceFirst,
		RunE: func(command *cobra.Command, args []string) error {
			request := &apiv1.ObserveRequest{Service: args[0]}
			if len(args) == 2 {
				if args[1] != "on" && args[1] != "off" {
					return fmt.Errorf("%q is neither on nor off; give one of them", args[1])
				}
				request.On = new(args[1] == "on")
			}
			reply, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.Observe, request)
			if err != nil {
				return err
			}
			err = output.print(command, reply, func(w io.Writer) error {
				say(w, observeStates[reply.State], args[0])
				say(w, "Requests without a token that have passed, since each node started: %d.", reply.Requests)
				if reply.State == "off" && reply.MayStillLand {
					say(w, "Those that passed may still land, so a suspension of %s is forced until you run "+
						"`rootfence permit confirm-ended --unfenced-at %s`.", args[0], args[0])
				}
				if len(reply.Unconfirmed) > 0 {
					say(w, "No answer from %s.", strings.Join(reply.Unconfirmed, ", "))
				}
				return nil
			})
			if err == nil && len(args) == 2 && reply.State != args[1] {
				return ExitError{exitNotYet, errors.New("the change is not complete; see `rootfence status`")}
			}
			return err
		},
	}
}
