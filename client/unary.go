package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// unary is a grpc.ClientConnInterface that makes calls through a group, so that
// they are routed, moved off a silent node and retried like batched ones.
type unary struct {
	group   *group
	options Options
	// reads is set for calls that change nothing, so that no failure of theirs is uncertain.
	reads bool
	// wait is how long the node has been asked to hold its answer back.
	wait time.Duration
	// spares can serve the call when no member of the group is awake.
	spares []*node
	// anyNode says that a node answers the call whether or not the group has a leader.
	anyNode bool
	// anyPort says that each of a node's ports answers it alike, also one that is a single service's own.
	anyPort bool
	// at, if set, is the node to ask.
	at *node
	// relayedKey, if set, is sent in place of the client's key.
	relayedKey *string
	// agent is the root of a relayed call's token, if it has one.
	agent ident.Root
}

// clusterReads has the calls of the Cluster service that change nothing. One connection makes all of its calls.
var clusterReads = map[string]bool{
	apiv1.Cluster_GetMap_FullMethodName: true, apiv1.Cluster_GetNodeStatus_FullMethodName: true,
	apiv1.Cluster_GetHealth_FullMethodName: true, apiv1.Cluster_CheckRestart_FullMethodName: true,
	apiv1.Cluster_ListKeys_FullMethodName: true, apiv1.Cluster_ListAuditEvents_FullMethodName: true,
	apiv1.Cluster_ListWebhooks_FullMethodName: true, apiv1.Cluster_ListProviders_FullMethodName: true,
	apiv1.Cluster_ListTrusts_FullMethodName: true, apiv1.Cluster_ListSignIns_FullMethodName: true,
	apiv1.Cluster_GetCaller_FullMethodName: true,
}

func (u *unary) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	if key, ok := request.(*apiv1.CreateKeyRequest); ok && key.GetSecret() == "" {
		// A node would draw another for each attempt, and call the name taken by the key that the first has made.
		request = &apiv1.CreateKeyRequest{Name: key.GetName(), Roles: key.GetRoles(), Secret: access.NewKey()}
	}
	request, err := u.withChangeID(ctx, request)
	if err != nil {
		return err
	}
	body, err := encode(request.(proto.Message), limits.Message)
	if err != nil {
		return err
	}
	if clusterReads[method] {
		reader := *u
		u, reader.reads = &reader, true
	}
	c := u.newCall(ctx, method, body)
	answer, err := u.group.await(c)
	if err != nil {
		return err
	}
	if err := decode(answer, reply.(proto.Message)); err != nil {
		return c.verdict(err)
	}
	// The errors inside this reply must be true of the earlier attempts too.
	if batch, ok := reply.(*apiv1.RebindBatchResponse); ok {
		for _, a := range batch.Answers {
			if a.Error != nil {
				a.Error = reason.ToProto(c.verdict(reason.FromProto(a.Error)))
			}
		}
	}
	return nil
}

func (u *unary) newCall(ctx context.Context, method string, body []byte) *call {
	c := &call{ctx: ctx, options: u.options, body: body, unary: u, method: method, pinned: u.at}
	if u.relayedKey != nil {
		c.key, c.relayed = *u.relayedKey, true
	}
	return c
}

// pages yields the items of every page. After an error it stops.
func pages[T any](fetch func(pageToken string) (items []T, next string, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for pageToken := ""; ; {
			items, next, err := fetch(pageToken)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if err != nil {
				var none T
				yield(none, err)
			}
			pageToken = next
			if err != nil || next == "" {
				return
			}
		}
	}
}

// clone returns a copy that the client may change, also of a nil request.
func clone[T any, M interface {
	*T
	proto.Message
}](request M) M {
	if request == nil {
		return new(T)
	}
	return proto.CloneOf(request)
}
