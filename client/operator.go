package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// operatorTimeout is how long a call waits for a connection to a node's operator port.
const operatorTimeout = 100 * time.Millisecond

// keyedConn returns the connection for a call that needs a key: the one to the node's operator port if that is
// open, and otherwise the ordinary one.
func (n *node) keyedConn(ctx context.Context) *grpc.ClientConn {
	if n.operator == nil {
		return n.conn
	}
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	for state := n.operator.GetState(); state != connectivity.Ready; state = n.operator.GetState() {
		n.operator.Connect()
		if state == connectivity.TransientFailure || n.operatorSlow.Load() {
			return n.conn
		}
		if !n.operator.WaitForStateChange(ctx, state) {
			// A firewall may drop the port's packets, and the next call should not wait as well.
			n.operatorSlow.Store(true)
			return n.conn
		}
	}
	n.operatorSlow.Store(false)
	return n.operator
}
