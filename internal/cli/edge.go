package cli

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/edge"
)

func newEdgeCommand() *cobra.Command {
	var configPath string
	var level slog.Level
	command := &cobra.Command{
		Use:   "edge --config FILE",
		Short: "Run an edge, which holds callers' connections, or add, remove and check edges",
		Long: `Run one edge until SIGINT or SIGTERM, logging to standard error.

An edge serves every call at one URL, and sends its callers' calls to the leaders in a few large
batches. It decides nothing, and has no key that checks tokens or signs. See docs/edges.md.`,
		Example: "  rootfence edge --config /etc/rootfence/edge-0/edge.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			slog.SetDefault(slog.New(slog.NewTextHandler(serverLog(command), &slog.HandlerOptions{Level: level})))
			c, err := config.LoadEdge(configPath)
			if err != nil {
				return err
			}
			if err := edge.GiveWay(); err != nil {
				slog.Warn("running at the usual priority, so a busy edge may delay this machine's nodes", "error", err)
			}
			edge.ShareCores(command.Context(), c)
			edge.UseHugePages(command.Context(), slog.Default())
			return edge.Run(command.Context(), c, slog.Default())
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the edge's edge.json `FILE`")
	requireFlags(command, "config")
	cobra.CheckErr(command.MarkFlagFilename("config", "json"))
	addLogLevelFlag(command, &level)
	command.AddCommand(newEdgeAddCommand(), newEdgeRemoveCommand(), newEdgeStatusCommand())
	return command
}

func newEdgeAddCommand() *cobra.Command {
	var wanted config.NewEdge
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Write the configuration and the certificate of one more edge",
		Long: `Write the configuration and the certificate of one more edge beside the cluster file.
No node has to restart. Start the edge with "rootfence edge --config".`,
		Example: "  rootfence edge add edge-3 --host 10.0.0.7 --public-url https://fence.example.com",
		Args:    cobra.ExactArgs(1),
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		check := (*config.Plan).CheckRevision
		return cluster.editPlan(command.Context(), check, func(plan *config.Plan, dir string) error {
			wanted.Name = args[0]
			if plan.IsProxiedAtSharedEdges(wanted.Only) {
				if err := checkNoSharedCalls(command.Context(), cluster, wanted.Only); err != nil {
					return err
				}
			}
			e, err := plan.AddEdgeIn(dir, wanted)
			if err != nil {
				return err
			}
			if err := plan.SaveEdges(dir); err != nil {
				return err
			}
			if err := createEdgeKey(command, cluster, plan.EdgeKey(e)); err != nil {
				return err
			}
			added := addedNode{Name: e.Name, Host: e.Host, URL: e.URL(), Config: config.EdgePath(dir, e.Name)}
			return output.print(command, added, func(w io.Writer) error {
				say(w, "Added %s at %s. Copy its directory to %s, and start it there:", e.Name, added.URL, e.Host)
				say(w, "  rootfence edge --config %s", added.Config)
				if e.Only != "" {
					say(w, "The shared edges refuse %s once they run with their current edges/NAME/edge.json.", e.Only)
				}
				return nil
			})
		})
	}
	flags := command.Flags()
	flags.StringVar(&wanted.Host, "host", "", "the name or address of its machine (default: the cluster's first)")
	flags.IntVar(&wanted.Port, "port", 0, "its port (default: the host's next)")
	flags.StringVar(&wanted.Only, "service", "", "the isolated service that it belongs to (default: all the others)")
	flags.StringVar(&wanted.PublicURL, "public-url", "", "the `URL` of the load balancer in front of it")
	return command
}

func newEdgeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Forget an edge, and revoke the key with which it serves proxies",
		Example: "  rootfence edge remove edge-3",
		Args:    cobra.ExactArgs(1),
	}
	cluster := addClusterFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		return cluster.editPlan(command.Context(), nil, func(plan *config.Plan, dir string) error {
			if err := revokeEdgeKey(command, cluster, plan, dir, args[0]); err != nil {
				return err
			}
			if err := plan.RemoveEdge(dir, args[0]); err != nil {
				return err
			}
			say(command.OutOrStdout(), "Removed %s. Its certificate is valid until `rootfence rotate tls`.", args[0])
			return nil
		})
	}
	return command
}
