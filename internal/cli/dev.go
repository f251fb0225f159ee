package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/console"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const isolateUsage = "give every service three processes, and keys, of its own"

func newDevCommand() *cobra.Command {
	var spec local.Spec
	var services []string
	var restore generations.Restore
	var proxies protectFlags
	var declarations devDeclarationFlags
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a cluster on this machine",
		Long: `Run three authority processes, three sinks that the services share and an edge,
on loopback ports, until SIGINT or SIGTERM. DIR/cluster.json appears once the
cluster is ready. On a DIR that has a cluster, it brings that one back.

The name of a stand-in gets that stand-in. Any other name is an external service
that serves Admit and Settle, for your own code to act under. --protect adds a
service whose nodes are reverse proxies to an HTTP API.

A node that dies is not restarted. Running its argv from cluster.json does that.`,
		Example: `  rootfence dev --dir /tmp/fence
  rootfence dev --dir /tmp/fence --services payments,billing --partitions 2
  rootfence dev --dir /tmp/fence --protect crm=http://127.0.0.1:8080 --credential-file crm=crm.headers \
    --final-status crm=500 --reads-have-no-effects crm --finished-within crm=30s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			spec.SetRestore(restore)
			isBlank := !local.Exists(spec.Dir) && spec.RestoreFrom == "" && !command.Flags().Changed("protect")
			if command.Flags().Changed("services") || isBlank {
				for _, name := range services {
					spec.Services = append(spec.Services, local.StandIn(name))
				}
			}
			if !command.Flags().Changed("edges") && local.Exists(spec.Dir) {
				spec.Edges = 0
			}
			if err := proxies.addTo(&spec); err != nil {
				return err
			}
			if err := declarations.addTo(&spec); err != nil {
				return err
			}
			return runDev(command, spec)
		},
	}
	flags := command.Flags()
	flags.StringVar(&spec.Dir, "dir", "", "the `DIR` for the cluster's configuration, data and logs")
	services = []string{"payments", "tickets", "mail", "jobs"}
	flags.Var(namesOf(&services), "services",
		"the services' `names`; with --protect, none by default")
	proxies.register(command)
	declarations.register(command)
	flags.IntVar(&spec.Shards, "shards", 0, fmt.Sprintf("shards of the authority (default %d)", config.DefaultShards))
	flags.IntVar(&spec.Partitions, "partitions", 0,
		fmt.Sprintf("partitions of each service (default %d, %d for a lone service, or 1 with --isolate)",
			config.PartitionsPerTrio, config.PartitionsOfALoneService))
	flags.IntVar(&spec.Edges, "edges", 1, "edges, which each serve every call at one URL")
	flags.BoolVar(&spec.Isolate, "isolate", false, isolateUsage)
	flags.StringVar(&spec.Archive, "archive", "", "a `DIR` or s3:// URL that history leaves the nodes for")
	flags.DurationVar(&spec.ArchiveAfter, "archive-after", 0, archiveAfterUsage)
	addRestoreFlags(command, &restore)
	flags.StringVar(&spec.Webhook, "webhook", "", "a `URL` for events, signed with cluster.json's webhookSecret")
	requireFlags(command, "dir")
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	return command
}

func runDev(command *cobra.Command, spec local.Spec) error {
	ctx := command.Context()
	spec.Log = slog.New(slog.NewTextHandler(serverLog(command), nil))
	isNew := !local.Exists(spec.Dir)
	cluster, err := local.Start(ctx, spec)
	if errors.Is(err, context.Canceled) {
		spec.Log.Info("stopped before the cluster was ready")
		return nil
	}
	if err != nil {
		return err
	}
	writeRestored(command.OutOrStdout(), cluster.Restored)
	if isNew {
		err = writeProxiesDeclarations(command.OutOrStdout(), spec.Services)
	}
	err = errors.Join(err, printLocalCluster(command.OutOrStdout(), cluster))
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, cluster.Stop())
}

func printLocalCluster(w io.Writer, cluster *local.Cluster) error {
	nodes := newTable(w, "NODE", "SERVICE", "PID", "URL")
	for _, n := range cluster.File.Nodes {
		nodes.row(n.Name, n.Service, n.PID, n.URL)
	}
	for _, e := range cluster.File.Edges {
		nodes.row(e.Name, e.Service, e.PID, e.URL)
	}
	err := nodes.flush()
	say(w, "")
	say(w, "The cluster is ready. Ctrl-C stops it.")
	for _, n := range cluster.File.Nodes {
		if n.ProxyURL != "" {
			say(w, "  proxy:        %s for %s on %s", n.ProxyURL, n.Service, n.Name)
		}
	}
	hasProxy := slices.ContainsFunc(cluster.File.Nodes, func(n client.ClusterNode) bool { return n.ProxyURL != "" })
	if edges := cluster.EdgeURLs(""); hasProxy && len(edges) > 0 {
		say(w, "  by an edge:   %s", strings.Replace(edges[0], "127.0.0.1", "SERVICE.localhost", 1))
	}
	authority := slices.IndexFunc(cluster.File.Nodes, func(n client.ClusterNode) bool {
		return n.Role == topology.KindAuthority
	})
	say(w, "  console:      %s%s (sign in with the cluster file's operatorKey)",
		cluster.File.Nodes[authority].URL, console.Path)
	say(w, "  cluster file: %s (set ROOTFENCE_CLUSTER to it)", cluster.Path)
	say(w, "  logs:         %s", cluster.LogPath("NODE"))
	return err
}
