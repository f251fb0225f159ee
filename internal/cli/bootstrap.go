package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/node"
)

func newBootstrapCommand() *cobra.Command {
	var configPath, service string
	command := &cobra.Command{
		Use:   "bootstrap --config FILE",
		Short: "Create the first state of a node's groups",
		Long: `Create the first state of the groups that a node's configuration puts on it.

Run it once on each node of a new cluster, while the node is stopped. It refuses
a group that the data directory already has. Do not run it on a node that has
lost its disk, or that joins groups that exist: just serve, and the node catches
up from its peers.`,
		Example: `  rootfence bootstrap --config /etc/rootfence/sink-0/node.json
  rootfence bootstrap --config /etc/rootfence/authority-0/node.json --service billing`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := config.Load(configPath)
			if err != nil {
				return err
			}
			groups, err := node.Bootstrap(c, service)
			if err != nil {
				return err
			}
			if len(groups) == 0 {
				groups = []string{"no group"}
			}
			_, err = fmt.Fprintf(command.OutOrStdout(),
				"%s starts with %s, in %s\n", c.Name, strings.Join(groups, ", "), c.DataDir)
			return err
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().StringVar(&service, "service", "", "create only the partitions of this new service")
	return command
}
