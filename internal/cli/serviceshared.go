package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// addSharedService changes the map only once every node has loaded the service, so that each can open its partitions.
func addSharedService(
	command *cobra.Command, e *keyEdit, output *outputFlags, service config.ServiceDescription, entry *apiv1.Service,
) error {
	ctx := command.Context()
	service.Listener = false // A proxy is reached through the edges.
	if _, err := builtInFor(service); err != nil {
		return err
	}
	c, err := e.cluster.connect(ctx)
	if err != nil {
		return err
	}
	m, err := topology.New(c.Map())
	if err != nil {
		return err
	}
	nodes, err := e.plan.AddSharedService(service, m)
	if err != nil {
		return err
	}
	if err := e.register(ctx); err != nil {
		return err
	}
	if err := e.plan.SaveSharedService(e.dir, service.Name, nodes); err != nil {
		return err
	}
	if err := errors.Join(config.DiscardStaged(e.dir), awaitLoaded(command, e, service.Name, nodes)); err != nil {
		return fmt.Errorf("%s is not added yet, and the same command goes on from here: %w", service.Name, err)
	}
	request := &apiv1.AddServiceRequest{Service: entry, Beside: e.plan.Neighbor(m, service.Name)}
	change, err := callCluster(ctx, e.cluster, apiv1.ClusterClient.AddService, request)
	if err != nil {
		return err
	}
	if err := e.plan.Follow(e.dir, change.Map); err != nil {
		return err
	}
	if err := awaitService(command, e.cluster, change.Map, service.Name); err != nil {
		return fmt.Errorf("%s is added, and the same command waits for it to start: %w", service.Name, err)
	}
	return output.print(command, entry, func(w io.Writer) error {
		say(w, "Added %s to the shared sinks. Give verifiers the new trust.json.", entry.Name)
		if !entry.External {
			return nil
		}
		return writeDeclarations(w, entry)
	})
}

// loadPatience is longer than a node takes to notice its new files.
const loadPatience = 3 * time.Second

// awaitLoaded waits until each of the nodes hosts the service.
func awaitLoaded(command *cobra.Command, e *keyEdit, service string, nodes []*config.Placement) error {
	for explainAt := time.Now().Add(loadPatience); ; time.Sleep(movePollInterval) {
		health, err := e.cluster.health(command.Context())
		if err != nil {
			return err
		}
		var missing []string
		for _, node := range nodes {
			hasLoaded := func(n *apiv1.NodeHealth) bool {
				return n.Node.Name == node.Name && slices.Contains(n.Status.GetServices(), service)
			}
			if !slices.ContainsFunc(health.Nodes, hasLoaded) {
				missing = append(missing, node.Name)
			}
		}
		if missing == nil {
			return nil
		}
		if time.Now().After(explainAt) {
			say(command.ErrOrStderr(), "Waiting for %s. Copy keys.json and then node.json from %s to each one's "+
				"machine. No node needs a restart.", strings.Join(missing, ", "), e.dir+"/nodes/NAME")
			writeList(command.ErrOrStderr(), health.Problems)
			explainAt = time.Now().Add(explainEvery)
		}
	}
}
