package edge

import (
	"cmp"
	"context"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const forwardedScheme = "X-Forwarded-Proto"

// GetMap needs no node, so a fleet that starts at once costs the nodes nothing for it.
func (c cluster) GetMap(ctx context.Context, request *apiv1.GetMapRequest) (*apiv1.GetMapResponse, error) {
	m := c.uplink.Map()
	reply := &apiv1.GetMapResponse{
		Map: &apiv1.ClusterMap{ClusterId: m.ClusterId, Version: m.Version}, Edge: c.config.Name,
		MoveId: c.config.MoveID,
	}
	if known := request.GetKnownVersion(); known == 0 || known < m.Version {
		reply.Map = proto.CloneOf(m)
		url := c.urlOf(ctx)
		for _, n := range reply.Map.Nodes {
			n.Url = url
		}
		reply.Map.Groups, reply.AddedPartitions = topology.SplitAdded(reply.Map.Groups)
	}
	return reply, nil
}

// origin is where a caller believes that it has sent a request. It is believed only for that caller's own map.
type origin struct{ scheme, host string }

type originKey struct{}

func withOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from := origin{r.Header.Get(forwardedScheme), r.Host}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), originKey{}, from)))
	})
}

// urlOf returns the URL at which the caller reaches the edges.
func (e *edge) urlOf(ctx context.Context) string {
	from, overHTTP := ctx.Value(originKey{}).(origin)
	if !overHTTP {
		from = origin{rpc.Header(ctx, forwardedScheme), rpc.Header(ctx, ":authority")}
	}
	if from.scheme != "http" && from.scheme != "https" {
		if from.scheme = "http"; e.config.TLS != nil {
			from.scheme = "https"
		}
	}
	return cmp.Or(e.config.PublicURL, from.scheme+"://"+cmp.Or(from.host, e.config.Listen))
}
