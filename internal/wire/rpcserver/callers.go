// Package rpcserver serves the API over frames, gRPC and Connect.
//
// Every failure carries its reason, as package rpc describes. What a call keeps in memory counts against its
// connection, and the first valid token or key on a connection says whose that is.
package rpcserver

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
)

// Observer is told of every call that ends, with its full method name and its error.
type Observer func(method string, err error)

// Callers says how one port treats its callers. With the zero value it serves every call, and knows nobody.
type Callers struct {
	// ByKey and ByToken return who has a valid API key or token, or the zero value. They must not block.
	ByKey, ByToken func(string) connlimit.Caller
	// OperatorsOnly refuses the calls that agents make.
	OperatorsOnly bool
	// WhyDismiss, if set, returns an error for a connection of frames or gRPC whose caller should connect again.
	// It is asked as calls come and go, and must not block.
	WhyDismiss func(*connlimit.Conn) error
	// WhyEndStreams, if set, returns an error while no gRPC stream of batches can be served. It must not block.
	// Other calls' failures do not end such a stream, since its unread calls would get no answer.
	WhyEndStreams func() error
}

func (c Callers) whyDismiss(ctx context.Context) error {
	if c.WhyDismiss == nil {
		return nil
	}
	return c.WhyDismiss(connlimit.FromContext(ctx))
}

var errOperatorsOnly = reason.Forbidden.Errorf(
	"this is the operators' port, which takes no spawns, commits or streams; send them to the node's url")

func (c Callers) allow(method string) error {
	switch method {
	case apiv1.Authority_Spawn_FullMethodName, apiv1.Authority_SpawnStream_FullMethodName,
		apiv1.Sink_Commit_FullMethodName, apiv1.Sink_Stream_FullMethodName:
		if c.OperatorsOnly {
			return errOperatorsOnly
		}
	}
	return nil
}

// queueFor keeps agents' large requests from holding up an operator's.
func (c Callers) queueFor(ctx context.Context) *decodeQueue {
	if c.OperatorsOnly && !connlimit.FromContext(ctx).Anonymous() {
		return operatorQueue
	}
	return ordinaryQueue
}

// identifyByToken costs nothing once the connection's caller is known.
func (c Callers) identifyByToken(ctx context.Context, request any) {
	withToken, has := request.(interface{ GetToken() string })
	if conn := connlimit.FromContext(ctx); has && conn.Anonymous() && c.ByToken != nil {
		conn.Identify(c.ByToken(withToken.GetToken()))
	}
}

// knowsKey is for a connection that is short of room. An edge's carries strangers' calls along with operators'.
func (c Callers) knowsKey(key string) bool { return key != "" && c.ByKey != nil && c.ByKey(key).IsKey }

// identifyByBatch is identifyByToken for a batch's first call. It also sets KeyIsValid where the door needs that.
func (c Callers) identifyByBatch(batch *intake.Batch) {
	if len(batch.Calls) > 0 && batch.Conn.Anonymous() && c.ByToken != nil {
		token, _ := batch.Calls[0].Credential()
		batch.Conn.Identify(c.ByToken(string(token)))
	}
	batch.KeyIsValid = !batch.Conn.Proven() && c.knowsKey(batch.Key)
}
