package authorityapi

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

// withCallersLabels adds the labels that an identity's trusts take from its token. The caller cannot give such a label
// another value, under any spelling that a selector or a block would match.
func withCallersLabels(r *apiv1.CreateRootRequest, fixed map[string]string) (*apiv1.CreateRootRequest, error) {
	if len(fixed) == 0 {
		return r, nil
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
