package control

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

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
	return &apiv1.AuditEvent{Action: "retire-secrets", Target: fmt.Sprint("revision ", next.Revision), Detail: detail}, nil
}
