package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/selector"
)

const (
	clusterVariable = "ROOTFENCE_CLUSTER"
	keyVariable     = "ROOTFENCE_KEY"
	keyFileVariable = "ROOTFENCE_KEY_FILE"

	callTimeout = incident.CallTimeout
)

// clusterFlags says which cluster a command talks to, and as whom.
type clusterFlags struct {
	cluster, key string
	// first names a node to connect through, if the cluster file has it and it answers.
	first string
	// security, if set, is for a cluster that is named by its URLs.
	security  *tls.Config
	connected *client.Client
}

// addClusterFlags gives --cluster and --key to a command and its subcommands.
func addClusterFlags(command *cobra.Command) *clusterFlags {
	f := &clusterFlags{}
	flags := command.PersistentFlags()
	flags.StringVar(&f.cluster, "cluster", "",
		"the cluster's cluster.json, or URLs of its nodes separated by commas (default $"+clusterVariable+")")
	flags.StringVar(&f.key, "key", "", "an API key; other users can see a flag, so prefer the variable (default $"+
		keyVariable+", then the cluster file's)")
	return f
}

// target returns the cluster file, or else the URLs.
func (f *clusterFlags) target() (file string, urls []string, err error) {
	switch target := cmp.Or(f.cluster, os.Getenv(clusterVariable)); {
	case target == "":
		return "", nil, errors.New("no cluster is named; give --cluster FILE, or set " + clusterVariable)
	case strings.Contains(target, "://"):
		urls, err = selector.ParseNames(target)
		return "", urls, err
	default:
		return target, nil, nil
	}
}

func (f *clusterFlags) config() (client.Config, error) {
	path, urls, err := f.target()
	settings := client.Config{URLs: urls, TLS: f.security}
	if path != "" {
		var file *client.ClusterFile
		if file, err = client.ReadClusterFile(path); err == nil {
			settings, err = file.Config()
			isFirst := func(n client.ClusterNode) bool { return f.first != "" && n.Name == f.first }
			if at := slices.IndexFunc(file.Nodes, isFirst); at >= 0 {
				settings.URLs = slices.Insert(settings.URLs, 0, file.Nodes[at].URL)
			}
		}
	}
	if file := os.Getenv(keyFileVariable); file != "" && cmp.Or(f.key, os.Getenv(keyVariable)) == "" {
		settings.Key, settings.KeyFile = "", file
	}
	settings.Key = strings.TrimSpace(cmp.Or(f.key, os.Getenv(keyVariable), settings.Key))
	return settings, err
}

// connect returns the command's one client. It is closed when ctx, the command's context, ends.
func (f *clusterFlags) connect(ctx context.Context) (*client.Client, error) {
	if f.connected != nil {
		return f.connected, nil
	}
	settings, err := f.config()
	if err == nil && settings.Key+settings.KeyFile == "" {
		settings.KeyFile, err = f.resumeSession(ctx)
	}
	if err != nil {
		return nil, err
	}
	connecting, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c, err := client.New(connecting, settings)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { c.Close() })
	f.connected = c
	return c, nil
}

// clusterMethod is a method of apiv1.ClusterClient, such as apiv1.ClusterClient.GetHealth.
type clusterMethod[Request, Reply any] func(
	apiv1.ClusterClient, context.Context, *Request, ...grpc.CallOption,
) (*Reply, error)

// callCluster makes one call of the Cluster service, on any node that answers.
func callCluster[Request, Reply any](
	ctx context.Context, f *clusterFlags, method clusterMethod[Request, Reply], request *Request,
) (*Reply, error) {
	return callNode(ctx, f, "", method, request)
}

// callNode is callCluster on the node with that name.
func callNode[Request, Reply any](
	ctx context.Context, f *clusterFlags, node string, method clusterMethod[Request, Reply], request *Request,
) (*Reply, error) {
	f.first = node // The map may have an address that it has left.
	c, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	return method(c.Cluster(client.Options{Node: node, Timeout: callTimeout}), ctx, request)
}

// changeService is callCluster for a change that may have to wait out the lease of a silent node.
// Allowing a header that was left out waits twice: for its hold, and for the change.
func changeService[Request, Reply any](
	ctx context.Context, f *clusterFlags, method clusterMethod[Request, Reply], request *Request,
) (*Reply, error) {
	c, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	return method(c.Cluster(client.Options{Timeout: callTimeout + 2*control.KeyLease}), ctx, request)
}

// call makes one call of the client, such as (*client.Client).CreateRoot.
func call[Request, Reply any](
	ctx context.Context, f *clusterFlags, method func(*client.Client, context.Context, Request) (Reply, error),
	request Request,
) (reply Reply, err error) {
	c, err := f.connect(ctx)
	if err != nil {
		return reply, err
	}
	return incident.Patiently(ctx,
		func(ctx context.Context, request Request) (Reply, error) { return method(c, ctx, request) }, request)
}

func (f *clusterFlags) health(ctx context.Context) (*apiv1.Health, error) {
	return callCluster(ctx, f, apiv1.ClusterClient.GetHealth, &apiv1.GetHealthRequest{})
}
