package authorityapi

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

// withCallersLabels adds the labels that an identity's trusts take from its token. The caller cannot give such a label
// another value, under any spelling that a selector or a block would match.
func (a *Server) withCallersLabels(ctx context.Context, r *apiv1.CreateRootRequest) (*apiv1.CreateRootRequest, error) {
	fixed, err := a.config.Access.Labels(rpc.Key(ctx))
	if err != nil || len(fixed) == 0 {
		return r, err
	}
	for _, name := range slices.Sorted(maps.Keys(fixed)) {
		if selector.Has(r.Labels, name, func(value string) bool { return value != fixed[name] }) {
			return nil, reason.Forbidden.Errorf("this identity's token sets the label %s to %q; leave that label out",
				name, fixed[name])
		}
	}
	labelled := proto.CloneOf(r)
	labelled.Labels = maps.Clone(fixed)
	maps.Copy(labelled.Labels, r.Labels)
	return labelled, nil
}
