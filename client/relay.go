package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/token"
)

// relayedWait outlasts any call that a node holds, so that the caller's own deadline decides.
const relayedWait = time.Hour

// Relay returns a connection on which an edge passes on another's calls, with that caller's API key and never the
// client's own. Each gets one attempt. Service is needed for the Sink's calls, and node may name the node to ask.
func (c *Client) Relay(service, key, node string) grpc.ClientConnInterface {
	return &relay{client: c, service: service, key: key, node: node}
}

type relay struct {
	client             *Client
	service, key, node string
}

func (r *relay) route(ctx context.Context, method string, request any) (*unary, error) {
	routes, u := r.client.routes.Load(), r.client.toShardOf("")
	switch named := request.(type) {
	case interface{ GetRoot() string }:
		u = r.client.toShardOf(named.GetRoot())
	case interface{ GetRoots() []*apiv1.RootEpoch }:
		u = r.client.toShardOf(firstRoot(named.GetRoots()))
	case *apiv1.RebindRequest:
		u = r.client.toShardOf(homeOf(named))
	case interface{ GetToken() string }:
		if t, err := token.Parse(named.GetToken()); err == nil {
			u = r.client.toShardOf(t.Carrier.Birth.Name())
			u.agent = t.Carrier.Birth
		}
	}
	switch api, _, _ := strings.Cut(method[1:], "/"); api {
	case apiv1.Sink_ServiceDesc.ServiceName:
		g, err := r.client.findPartition(ctx, r.service, seat{})
		if err != nil {
			return nil, err
		}
		u = &unary{group: g, spares: routes.members(routes.Partitions(r.service)...), anyNode: true}
	case apiv1.Cluster_ServiceDesc.ServiceName:
		spares := slices.Concat(routes.hosts, routes.all)
		u = &unary{group: routes.groups[routes.Groups[0].ID], spares: spares, anyNode: true}
	}
	u.options, u.relayedKey = Options{Once: true, Node: r.node}, &r.key
	u.wait = relayedWait
	return u, nil
}

func (r *relay) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	u, err := r.route(ctx, method, request)
	if err != nil {
		return err
	}
	return u.Invoke(ctx, method, request, reply)
}

// NewStream opens one of the Authority's streams.
func (r *relay) NewStream(
	ctx context.Context, stream *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	u, err := r.route(ctx, method, nil)
	if err != nil {
		return nil, err
	}
	u.anyNode = true
	return u.NewStream(ctx, stream, method, options...)
}

// RefreshMap asks for a newer map, and fails if no node answers. A client that makes calls does this by itself.
func (c *Client) RefreshMap(ctx context.Context) error {
	return c.refresh(ctx, c.routes.Load().shuffled())
}

// CheckURL returns why keys and tokens may not be sent to the URL, or nil.
func CheckURL(url string) error {
	_, err := parseURL(url)
	return err
}
