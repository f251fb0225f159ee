package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/phrase"
)

func newServiceGrowCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.GrowServiceRequest{}
	command := &cobra.Command{
		Use:   "grow NAME --partitions N",
		Short: "Add partitions to a running service",
		Long: `Add partitions to a running service until it has N, and wait until they take roots.

New roots are spread over all N. A root that exists stays where it is, in its later epochs too.
A partition cannot be removed. If you interrupt the wait, the same command waits again.`,
		Example: `  rootfence service grow payments --partitions 4
  rootfence service grow payments --partitions 8 --node payments-3,payments-4,payments-5`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			request.Service = args[0]
			change, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.GrowService, request)
			if err != nil {
				return err
			}
			if err := awaitService(command, cluster, change.Map, request.Service); err != nil {
				return fmt.Errorf("%s has grown, and the same command waits for its partitions again: %w",
					request.Service, err)
			}
			return output.printLine(command, change, "%s has %s, and new roots are spread over them.",
				request.Service, phrase.Count(int(request.Partitions), "partition"))
		},
	}
	command.Flags().Uint32Var(&request.Partitions, "partitions", 0, "how many it should have in all")
	command.Flags().Var(namesOf(&request.Nodes), "node",
		"the nodes for the new partitions, at least three (default: those that hold the service)")
	requireFlags(command, "partitions")
	return command
}

// explainEvery is how long a wait lasts before it gives the cluster's problems, and then between repeats.
const explainEvery = 10 * time.Second

// awaitService waits until the service's partitions take roots, as far as every node that answers knows.
func awaitService(command *cobra.Command, cluster *clusterFlags, m *apiv1.ClusterMap, service string) error {
	explained := time.Now()
	for reported := false; ; time.Sleep(movePollInterval) {
		health, err := cluster.health(command.Context())
		if err != nil {
			return err
		}
		var starting []string
		for _, g := range health.Groups {
			if g.Service == service && g.Starting {
				starting = append(starting, g.Name)
			}
		}
		behind := slices.ContainsFunc(health.Nodes, func(n *apiv1.NodeHealth) bool {
			return n.Status.GetKeysCurrent() && n.Status.MapVersion < health.MapVersion
		})
		if len(starting) == 0 && !behind && health.MapVersion >= m.Version {
			return nil
		}
		if len(starting) > 0 && !reported {
			say(command.ErrOrStderr(), "Waiting for %s to start.", strings.Join(starting, ", "))
			reported = true
		}
		if time.Since(explained) > explainEvery && len(health.Problems) > 0 {
			say(command.ErrOrStderr(), "Still waiting. The cluster needs attention:")
			for _, problem := range health.Problems {
				say(command.ErrOrStderr(), "  - %s", problem)
			}
			explained = time.Now()
		}
	}
}
