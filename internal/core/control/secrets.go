package control

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// CheckTokenKey refuses a token key that is retired. One that is older than the node's active
// key may be retired at any moment, so it is honoured only under the lease on the state.
// A node that has had no lease since it started honours none, since its keys and its map may both be old.
func (c *Cache) CheckTokenKey(id, active uint16) error {
	if c.lease.Load().asked.IsZero() {
		c.awaitLease() // No call is held up that would have been served.
	}
	// The lease is read first: the state that it covers was stored before it.
	unconfirmed := c.lease.Load().asked.IsZero() || id < active && !c.Current()
	if uint32(id) < c.Map().Proto.Retired.GetOldestTokenKey() {
		return reason.Unauthenticated.Errorf("the token's key %d is retired; get a new token from the issuer", id)
	}
	if unconfirmed {
		return reason.StaleView.Errorf("this node has not heard from the control group lately, so it cannot tell " +
			"whether the token's key was retired; try again, or try another node")
	}
	return nil
}

// retireSecrets only ever adds to what is retired.
func (d *draft) retireSecrets(retire *apiv1.RetiredSecrets) (*apiv1.AuditEvent, error) {
	old := d.Map.Retired
	next := &apiv1.RetiredSecrets{
		Revision:       max(old.GetRevision(), retire.GetRevision()),
		OldestTokenKey: max(old.GetOldestTokenKey(), retire.GetOldestTokenKey()),
		Authorities:    slices.Concat(old.GetAuthorities(), retire.GetAuthorities()),
	}
	slices.Sort(next.Authorities)
	next.Authorities = slices.Compact(next.Authorities)
	if proto.Equal(old, next) {
		return nil, nil
	}
	if err := limits.Count("retired CAs", len(next.Authorities), limits.Nodes); err != nil {
		return nil, err
	}
	for _, digest := range next.Authorities {
		if err := limits.Text("the digest of a CA", digest, 2*sha256.Size); err != nil {
			return nil, err
		}
	}
	d.Map.Retired = next
	detail := fmt.Sprintf("token keys before %d, and %d CAs", next.OldestTokenKey, len(next.Authorities))
	return &apiv1.AuditEvent{
		Action: "retire-secrets",
		Target: fmt.Sprint("revision ", next.Revision),
		Detail: detail,
	}, nil
}
