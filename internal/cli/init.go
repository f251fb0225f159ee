package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/generations"
)

func newInitCommand() *cobra.Command {
	var out string
	var restore generations.Restore
	command := &cobra.Command{
		Use:   "init DESCRIPTION --out DIR",
		Short: "Turn a description of machines and services into each node's configuration and keys",
		Long: `Turn a description of machines and services into each node's configuration and
keys, with the replicas of every group in different zones. A description is JSON:

  {"version": 1, "dataDir": "/var/lib/rootfence",
   "machines": [{"host": "10.0.0.1", "zone": "a", "cores": 8},
                {"host": "10.0.1.1", "zone": "b", "cores": 8},
                {"host": "10.0.2.1", "zone": "c", "cores": 8}],
   "services": [{"name": "billing", "external": true}]}

docs/configuration.md has every field. It never overwrites a cluster.`,
		Example: "  rootfence init description.json --out cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			dir, err := filepath.Abs(out)
			if err != nil {
				return err
			}
			plan, err := initOrRestore(command, args[0], dir, restore)
			if err != nil {
				return err
			}
			return printPlan(command.OutOrStdout(), plan, out)
		},
	}
	command.Flags().StringVar(&out, "out", "", "the `DIR` to write to")
	addRestoreFlags(command, &restore)
	requireFlags(command, "out")
	cobra.CheckErr(command.MarkFlagDirname("out"))
	return command
}

func initOrRestore(
	command *cobra.Command, descriptionPath, dir string, restore generations.Restore,
) (plan *config.Plan, err error) {
	var description config.Description
	if err := config.ReadJSON(descriptionPath, &description); err != nil {
		return nil, err
	}
	for i := range description.Services {
		completeProxy(&description.Services[i])
	}
	ctx := command.Context()
	if restore.Location == "" {
		return initCluster(ctx, description, descriptionPath, dir, nil)
	}
	if restore.Interrupted, err = interruptedRestore(dir, description); err != nil {
		return nil, err
	}
	source, err := generations.FindSource(ctx, restore)
	if err != nil {
		return nil, err
	}
	if plan = restore.Interrupted; plan == nil {
		plan, err = initCluster(ctx, description, descriptionPath, dir, source)
	} else if err = generations.Finish(ctx, plan, source); err == nil {
		err = config.WriteClusterFile(dir, plan.ClusterFile(dir))
	}
	if err != nil {
		return nil, err
	}
	writeRestored(command.OutOrStdout(), source)
	return plan, os.Remove(unfinishedPath(dir))
}

func initCluster(
	ctx context.Context, description config.Description, descriptionPath, dir string, source *generations.Source,
) (*config.Plan, error) {
	clusterFile := config.ClusterFilePath(dir)
	if err := config.CheckAbsent(append(config.Outputs(dir), clusterFile)...); err != nil {
		return nil, err
	}
	mark, err := unfinishedRestoreOf(description)
	if err != nil {
		return nil, err
	}
	plan, claimArchive, err := generations.Begin(ctx, description, source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", descriptionPath, err)
	}
	if err := plan.Write(dir); err != nil {
		return nil, err
	}
	if source != nil {
		if err := config.WriteJSON(unfinishedPath(dir), &mark); err != nil {
			return nil, err
		}
	}
	if err := claimArchive(); err != nil {
		// No node has these keys yet, and leaving them would refuse the next try.
		for _, path := range append([]string{unfinishedPath(dir)}, config.Outputs(dir)...) {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return nil, err
	}
	return plan, config.WriteClusterFile(dir, plan.ClusterFile(dir))
}

func printPlan(w io.Writer, plan *config.Plan, dir string) error {
	nodes := newTable(w, "NODE", "ZONE", "URL", "PEER ADDRESS")
	for _, n := range plan.Map.Nodes {
		nodes.row(n.Name, n.Zone, n.Url, n.PeerAddress)
	}
	err := nodes.flush()
	say(w, "")
	for _, service := range plan.Map.Services {
		if service.External {
			err = cmp.Or(err, writeDeclarations(w, service))
			say(w, "")
		}
	}
	say(w, "Copy each %s to its machine, and there run:", filepath.Dir(config.SettingsPath(dir, "NODE")))
	say(w, "  rootfence bootstrap --config NODE/node.json    # only this once")
	say(w, "  rootfence serve --config NODE/node.json")
	if len(plan.Edges) > 0 {
		say(w, "Agents call the edges. Copy each %s too:", filepath.Dir(config.EdgePath(dir, "EDGE")))
		for _, e := range plan.Edges {
			say(w, "  rootfence edge --config %s/edge.json    # serves %s", e.Name, e.URL())
		}
	}
	say(w, "Then, here: rootfence status --cluster %s", config.ClusterFilePath(dir))
	say(w, "Keep %s safe, and off the nodes. It has every key of the cluster.", filepath.Join(dir, config.SecretsDir))
	return err
}
