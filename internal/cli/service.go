package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/sinknode"
)

func newServiceCommand() *cobra.Command {
	command := newParentCommand("service", "Add, change, grow or remove a service, or declare facts about one")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(
		newServiceAddCommand(cluster, output), newServiceSetCommand(cluster, output),
		newServiceGrowCommand(cluster, output), newServiceRemoveCommand(cluster, output),
		newDeclareCommand(cluster, output), newServiceObserveCommand(cluster, output),
		newEndSecretsCommand(cluster, output))
	return command
}

func newServiceAddCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var service config.ServiceDescription
	var hosts []string
	var port int
	var shared bool
	var proxy config.Proxy
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a service to a running cluster",
		Long: `Add a service to a running cluster. It writes the nodes' configuration and keys beside the
cluster file, and adds the service's signing key to trust.json. No running node restarts.

With --shared it joins the shared sinks, and the command waits until they have loaded their new files.
Otherwise it gets new nodes: bootstrap each once, and then start it.
Whether a service is external cannot be changed.`,
		Example: `  rootfence service add crm --external --shared
  rootfence service add refunds --handler payments --partitions 4 --host 10.0.0.7,10.0.0.8,10.0.0.9`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			service.Name, service.Proxy = args[0], proxy.OrNil()
			completeProxy(&service)
			entry, err := service.Entry()
			if err := errors.Join(err, checkWayOfCommitting(command, service)); err != nil {
				return err
			}
			check := planCheck((*config.Plan).CheckCurrent).andArchive()
			return cluster.editKeys(command.Context(), check, func(e *keyEdit) error {
				if err := e.plan.CheckSignersAreTrusted(e.dir); err != nil {
					return err
				}
				if shared {
					return addSharedService(command, e, output, service, entry)
				}
				nodes, err := e.plan.AddService(service, hosts, port)
				if err != nil {
					return err
				}
				m, err := registerService(command, e, entry, service.Partitions, nodes)
				if err != nil {
					return err
				}
				if err := e.plan.Follow(e.dir, m, nodes...); err != nil {
					return err
				}
				if err := config.DiscardStaged(e.dir); err != nil {
					return err
				}
				var added []addedNode
				for _, n := range nodes {
					added = append(added, describeNewcomer(e.dir, n))
				}
				return output.print(command, added, func(w io.Writer) error { return writeNextSteps(w, entry, added) })
			})
		},
	}
	flags := command.Flags()
	flags.BoolVar(&service.External, "external", false, "its effects happen outside the cluster, under permits")
	flags.StringVar(&service.Handler, "handler", "",
		"what implements it inside its nodes, as in the cluster's description")
	flags.StringVar(&service.Upstream, "upstream", "", "where the handler acts")
	flags.StringVar(&service.CredentialFile, "credential-file", "",
		"the `FILE` on each node's machine with the upstream's credential")
	flags.StringVar(&service.Resolver, "resolver", "", "the `URL` that finds or voids an attempt at the upstream")
	registerProxyFlags(command, &proxy)
	flags.BoolVar(&service.Listener, "listener", false,
		"give it a port of its own on each node, for a handler that serves HTTP")
	addDeclarationFlags(command, &service.Declarations)
	flags.IntVar(&service.Partitions, "partitions", 1, "how many groups share its load")
	flags.Var(namesOf(&hosts), "host",
		"the machine of each new node, at least three (default: those of the first authority nodes)")
	flags.IntVar(&port, "port", 0, "the first port to use on each host (default: the host's next)")
	flags.BoolVar(&shared, "shared", false,
		"put it on the shared sinks, with no new node or port; each of them then holds its keys")
	for _, ofOwnNodes := range []string{"listener", "partitions", "host", "port"} {
		command.MarkFlagsMutuallyExclusive("shared", ofOwnNodes)
	}
	return command
}

// completeProxy sets what is true of every proxy. Without it the service's nodes could never start.
func completeProxy(service *config.ServiceDescription) {
	if service.Handler == local.HandlerHTTP {
		service.External, service.Listener = true, true
	}
}

func builtInFor(service config.ServiceDescription) (sinknode.Implementation, error) {
	return implementBuiltIn(sinknode.Service{
		Name: service.Name, External: service.External, Handler: service.Handler, Upstream: service.Upstream,
		Resolver: service.Resolver, Listens: service.Listener, Proxy: service.Proxy,
	})
}

// checkWayOfCommitting catches the mistakes that could not be undone. A handler's name can be, in node.json.
func checkWayOfCommitting(command *cobra.Command, service config.ServiceDescription) error {
	builtIn, err := builtInFor(service)
	switch {
	case service.External && builtIn.Atomic != nil:
		return fmt.Errorf("the handler %q commits atomically; leave out --external", service.Handler)
	case !service.External && (service.Handler == "" || service.Upstream != "" || builtIn.Upstream != nil):
		return errors.New("an atomic service needs a --handler, and has no upstream; " +
			"give --external if its effects happen outside the cluster")
	case err != nil:
		say(command.ErrOrStderr(), "rootfence serve will not run its nodes: %v.", err)
	}
	return nil
}

func registerService(
	command *cobra.Command, e *keyEdit, service *apiv1.Service, partitions int, nodes []config.Newcomer,
) (*apiv1.ClusterMap, error) {
	cluster, plan := e.cluster, e.plan
	var entries []*apiv1.Node
	for _, n := range nodes {
		entries = append(entries, n.Entry)
	}
	c, err := cluster.connect(command.Context())
	if err != nil {
		return nil, err
	}
	// Only the plan has the peer addresses, and only the cluster knows of every removal.
	old := proto.CloneOf(plan.Map).GetNodes()
	for _, planned := range old {
		n, err := control.FindNode(c.Map(), planned.Name)
		planned.Removed = err != nil || n.Removed
	}
	// A node that is added keeps its name for good, so none is added if another would be refused.
	if err := cmp.Or(control.CheckNewNodes(old, entries), plan.CheckPorts(c.Map(), nodes...)); err != nil {
		return nil, err
	}
	if err := e.register(command.Context()); err != nil {
		return nil, err
	}
	request := &apiv1.AddServiceRequest{Service: service, Partitions: uint32(partitions), NewNodes: true}
	m, err := addNodesAndService(command.Context(), cluster, request, nodes)
	if why := reason.Of(err); why == reason.Invalid || why == reason.TooLarge {
		// The service will never exist, so no copy of the directory needs its key.
		err = errors.Join(err, e.withdraw(command.Context()))
	}
	return m, err
}

func addNodesAndService(
	ctx context.Context, cluster *clusterFlags, request *apiv1.AddServiceRequest, nodes []config.Newcomer,
) (*apiv1.ClusterMap, error) {
	for _, n := range nodes {
		add := &apiv1.AddNodeRequest{Node: n.Entry}
		if _, err := callCluster(ctx, cluster, apiv1.ClusterClient.AddNode, add); err != nil {
			return nil, err
		}
		request.Nodes = append(request.Nodes, n.Name)
	}
	change, err := callCluster(ctx, cluster, apiv1.ClusterClient.AddService, request)
	return change.GetMap(), err
}

func writeNextSteps(w io.Writer, service *apiv1.Service, nodes []addedNode) error {
	say(w,
		"Added %s. Give verifiers the new trust.json. Copy each node's directory to its host, and run:", service.Name)
	for _, n := range nodes {
		say(w, "  # on %s", n.Host)
		say(w, "  rootfence bootstrap --config %s", n.Config)
		say(w, "  rootfence serve --config %s", n.Config)
	}
	if !service.External {
		return nil
	}
	return writeDeclarations(w, service)
}
