package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
)

func newNodeCommand() *cobra.Command {
	command := newParentCommand("node", "Add, replace, remove and restart nodes, and move replicas between them")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	for _, newCommand := range []func(*clusterFlags, *outputFlags) *cobra.Command{
		newNodeAddCommand, newNodeMoveCommand, newNodeReplaceCommand, newNodeRemoveCommand,
		newSetAddressCommand, newLeaderZonesCommand, newSafeToRestartCommand, newVouchCommand, newNodeRepairCommand,
	} {
		command.AddCommand(newCommand(cluster, output))
	}
	return command
}

// addedNode tells a script where a new node's files are.
type addedNode struct {
	Name   string `json:"name"`
	Host   string `json:"host"`
	URL    string `json:"url"`
	Config string `json:"config"`
}

func describeNewcomer(dir string, n config.Newcomer) addedNode {
	return addedNode{Name: n.Name, Host: n.Host, URL: n.Entry.Url, Config: config.SettingsPath(dir, n.Name)}
}

func newNodeAddCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var like string
	var site config.Site
	command := &cobra.Command{
		Use:   "add NAME --like NODE",
		Short: "Add an empty node that can hold what another holds",
		Long: `Add an empty node that can hold what another holds, and write its configuration and keys
beside the cluster file. It gets the settings in the other's node.json there, and the files that
those name. Start it with "rootfence serve", and never bootstrap it. After three minutes the
cluster gives it a share of the replicas and leaders, as far as its zone allows. To choose them
yourself, use "rootfence node replace" or "rootfence node move".`,
		Example: "  rootfence node add sink-3 --like sink-0 --host 10.0.0.7 --zone east",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			check := planCheck((*config.Plan).CheckRevision).andArchive()
			return cluster.editPlan(command.Context(), check, func(plan *config.Plan, dir string) error {
				node, err := plan.AddLike(dir, args[0], like, site)
				if err != nil {
					return err
				}
				c, err := cluster.connect(command.Context())
				if err != nil {
					return err
				}
				if err := plan.CheckPorts(c.Map(), node); err != nil {
					return err
				}
				change, err := callCluster(
					command.Context(),
					cluster,
					apiv1.ClusterClient.AddNode,
					&apiv1.AddNodeRequest{Node: node.Entry},
				)
				if err != nil {
					return err
				}
				if err := plan.Follow(dir, change.Map, node); err != nil {
					return err
				}
				added := describeNewcomer(dir, node)
				return output.print(command, added, func(w io.Writer) error {
					say(w, "Added %s at %s. Copy its directory to %s, and start it there:",
						added.Name, added.URL, added.Host)
					say(w, "  rootfence serve --config %s", added.Config)
					return nil
				})
			})
		},
	}
	command.Flags().StringVar(&like, "like", "", "the node whose role, services and settings it takes")
	command.Flags().StringVar(&site.Host, "host", "", "the name or address of its machine (default: that of --like)")
	command.Flags().StringVar(&site.Zone, "zone", "", "the zone of a new machine (default: the machine alone)")
	command.Flags().IntVar(&site.Port, "port", 0, "the first of its consecutive ports (default: the host's next)")
	requireFlags(command, "like")
	return command
}

func newSafeToRestartCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "safe-to-restart NODE",
		Short: "Check that a node's groups go on without it, and that it can rejoin them",
		Long: `Check that a node's groups go on without it, and that it can rejoin them. In a group of
three, both other members must be sound. In a group of five, three must be.

It exits 0 if it is safe, 3 if it is not, and 1 if it could not ask.`,
		Example: `  until rootfence node safe-to-restart mail-1; do sleep 1; done
  ssh mail-1 systemctl restart rootfence`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			check, err := callCluster(
				command.Context(),
				cluster,
				apiv1.ClusterClient.CheckRestart,
				&apiv1.CheckRestartRequest{Node: args[0]},
			)
			if err != nil {
				return err
			}
			if check.Safe {
				return output.printLine(command, check, "It is safe to restart %s.", args[0])
			}
			if err := output.print(command, check, func(w io.Writer) error {
				say(w, "Do not restart %s now:", args[0])
				writeList(w, check.Obstacles)
				return nil
			}); err != nil {
				return err
			}
			return ExitError{Code: exitNotWell}
		},
	}
}

func newVouchCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var note string
	var stopped []string
	command := &cobra.Command{
		Use:   "vouch NODE --note TEXT",
		Short: "Vouch that a node's disk is current, so that it stops waiting for members or the archive",
		Long: `Vouch that a node's disk is current, so that it stops waiting for members or the archive.

A node cannot tell its own disk from an old copy, so after a start it waits to hear from
every other member. If most restarted, the group also waits to hear from the archive.
Vouch only if you know that its disk was not restored, replaced or
wiped: otherwise the cluster may lose effects that it confirmed, or forget a revoke.
It holds for this start only, and goes into the audit log.

Name with --stopped the silent members that you know to have stopped. One that is only cut
off could later let an older copy of this disk join, so the vouch does not pass it.`,
		Example: `  rootfence node vouch mail-1 --stopped mail-2 --note "power cut; mail-2 is lost with its rack"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			reply, err := callNode(
				command.Context(),
				cluster,
				args[0],
				apiv1.ClusterClient.Vouch,
				&apiv1.VouchRequest{Node: args[0], Note: note, Stopped: stopped},
			)
			if err != nil {
				return err
			}
			summary := "no longer waits in " + strings.Join(reply.Groups, ", ")
			if len(reply.Groups) == 0 {
				summary = "is unchanged, with no replica that vouching can start"
			}
			err = output.printLine(command, reply, "%s %s.", args[0], summary)
			if err != nil || len(reply.Incomplete) == 0 {
				return err
			}
			return fmt.Errorf("nobody can vouch for %s on %s, which is empty or has lost entries; "+
				"bring back the members that it waits for or, if they are gone for good, restore from the archive",
				strings.Join(reply.Incomplete, ", "), args[0])
		},
	}
	command.Flags().StringVar(&note, "note", "", "how you know that the disk is current, for the audit log")
	command.Flags().Var(namesOf(&stopped), "stopped",
		"a silent `NODE` that has stopped and is not only cut off, if the vouch asks for that")
	requireFlags(command, "note")
	return command
}
