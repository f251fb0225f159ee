package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/node"
)

// adoptAnswers are the facts that no disk shows, and that only the operator can state.
type adoptAnswers struct {
	ownData, formerKeysHandled bool
}

func newAdoptCommand() *cobra.Command {
	var configPath string
	var answers adoptAnswers
	command := &cobra.Command{
		Use:   "adopt --config FILE",
		Short: "Take over a node's data from below cluster version 7",
		Long: `Take over the data that an earlier release left below cluster version 7.

Stop every node of the cluster. Run this once for each node, on its machine and
as its user, and then start them all with this program. It only adds two empty
files to the data directory, and it refuses one that names another cluster.

It asks for --own-data if the directory names no cluster. Check the volume
first: another cluster's data could replace this one's.

It asks for --former-keys-handled if the node runs a proxy. Earlier releases
stored no upstream key that had been replaced, so the proxy cannot mask one that
an answer quotes. End each such key at its API, or add a line "secret = KEY" to
the credential file.`,
		Example: "  rootfence adopt --config /etc/rootfence/sink-0/node.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := config.Load(configPath)
			if err != nil {
				return err
			}
			outcome := "needs no adoption"
			err = node.Adopt(c, func(adoption node.Adoption) error {
				if !adoption.Needed {
					return nil
				}
				outcome = "is adopted"
				return answers.check(c, adoption)
			})
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s %s. Start %s once no node runs below cluster version 7.\n",
				c.DataDir, outcome, c.Name)
			return err
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().BoolVar(&answers.ownData, "own-data", false,
		"state that a data directory which names no cluster is this node's")
	command.Flags().BoolVar(&answers.formerKeysHandled, "former-keys-handled", false,
		"state that each replaced upstream key has ended or is in the credential file, or that there is none")
	return command
}

// check returns every question that is still open.
func (a adoptAnswers) check(c *config.Node, adoption node.Adoption) error {
	var open []error
	if !adoption.Proven && !a.ownData {
		open = append(open, fmt.Errorf("%s names no cluster, and another cluster's data could replace this one's; "+
			"check that it is the volume of %s, and add --own-data", c.DataDir, c.Name))
	}
	var proxies []string
	for _, service := range c.Services {
		if service.Handler == local.HandlerHTTP {
			proxies = append(proxies, service.Name)
		}
	}
	if len(proxies) > 0 && !adoption.KeptFormerKeys && !a.formerKeysHandled {
		open = append(open, fmt.Errorf("was an upstream key of %s ever replaced? The earlier release did not store "+
			"it, so an answer that quotes it would show it to an agent; end each such key at its API, or add "+
			"`secret = KEY` to the credential file, and then add --former-keys-handled", strings.Join(proxies, " or ")))
	}
	return errors.Join(open...)
}
