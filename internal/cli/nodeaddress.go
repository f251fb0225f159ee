package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func newSetAddressCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var site config.Site
	var offline, stopped, upgraded bool
	command := &cobra.Command{
		Use:   "set-address NODE --host HOST",
		Short: "Give a node a new host or new ports, and keep its data",
		Long: `Give a node a new host or new ports, and keep its data. It rewrites the node's files beside the
cluster file, and changes the cluster map. The node need not be running. It refuses a port that
is in use, and a node without which one of its groups would stop, so move those one at a time.

If the authority's own nodes have moved, the map cannot change until they meet. Then run it with
--offline for each node that has moved, copy the files of every node and edge, restart them all,
and run the same commands again without --offline.

--offline gives the directory's files a new moveId. Nodes, edges and commands with these files
act only with each other, so a copy of a cluster that is moved this way leaves the original alone.`,
		Example: "  rootfence node set-address sink-0 --host 10.0.9.7",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if site == (config.Site{}) {
			return errors.New("give the node's new --host, --port or --operator-port")
		}
		edit := func(plan *config.Plan, dir string) error {
			if version := topology.Version(plan.Map.ClusterVersion); offline && !upgraded &&
				version < topology.SeventhVersion {
				return fmt.Errorf("this directory last saw the cluster at version %d, and a node or edge before "+
					"release 0.7.0 cannot start with the files of this move; nothing was changed: add --upgraded if "+
					"all of them have 0.7.0, or else run this command with their own program", version)
			}
			relocation, err := plan.Relocate(dir, args[0], site)
			if err != nil {
				return err
			}
			// A node whose offline move is taken back may never have left its address.
			isOwn := offline && relocation.IsListed() ||
				cluster.answersAs(command.Context(), relocation.Entry.Url, plan.Node(args[0]).ID)
			if !isOwn {
				if err := relocation.CheckFree(command.Context()); err != nil {
					return err
				}
			}
			var change *apiv1.MapChange
			if !offline {
				request := &apiv1.SetAddressRequest{Node: relocation.Entry, Stopped: stopped}
				if change, err = changeService(
					command.Context(),
					cluster,
					apiv1.ClusterClient.SetAddress,
					request,
				); err != nil {
					return err
				}
			}
			if err := plan.SaveRelocation(dir, relocation, change.GetMap()); err != nil {
				return err
			}
			moved := describeNewcomer(dir, config.Newcomer{Placement: plan.Node(args[0]), Entry: relocation.Entry})
			return output.print(command, moved, func(w io.Writer) error { return writeRelocation(w, moved, offline) })
		}
		if offline {
			return cluster.editPlanOffline(edit)
		}
		return cluster.editPlan(command.Context(), (*config.Plan).CheckRevision, edit)
	}
	command.Flags().StringVar(&site.Host, "host", "", "the name or address of its machine (default: the one it has)")
	command.Flags().IntVar(&site.Port, "port", 0, "the first of its consecutive ports (default: those it has)")
	command.Flags().IntVar(&site.OperatorPort, "operator-port", 0,
		"an authority node's port for operators (default: the one it has, or with --port the last of its ports)")
	command.Flags().BoolVar(&offline, "offline", false, "only write files, because the authority is out of reach")
	command.Flags().BoolVar(&upgraded, "upgraded", false,
		"with --offline, say that every node and edge has release 0.7.0 or later")
	addStoppedFlag(command, &stopped)
	return command
}

// answersAs reports that the node runs at the URL already, as when a wrong address is being corrected.
func (f *clusterFlags) answersAs(ctx context.Context, url string, node topology.NodeID) bool {
	settings, err := f.config()
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	answer, err := client.AskNode(ctx, url, settings.TLS)
	return err == nil && topology.NodeID(answer.Node) == node
}

func writeRelocation(w io.Writer, moved addedNode, offline bool) error {
	say(w, "%s is now at %s. Copy its node.json and keys.json to %s, and start it there:",
		moved.Name, moved.URL, moved.Host)
	say(w, "  rootfence serve --config %s", moved.Config)
	if offline {
		say(w, "The map is unchanged. After the last move, give every node its node.json and every edge its "+
			"edge.json, and restart them. Then run this again without --offline.")
		say(w, "This directory's cluster.json no longer reaches nodes that run with their old files. To take the "+
			"moves back, run this with --offline and each node's old host and first port.")
	} else {
		say(w, "Give every edge its edge.json before its next start.")
	}
	return nil
}
