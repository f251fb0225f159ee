package topology

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

// SplitAdded sets the added partitions apart, as GetMap answers.
func SplitAdded(all []*apiv1.Group) (others, added []*apiv1.Group) {
	for _, g := range all {
		if g.Added {
			added = append(added, g)
		} else {
			others = append(others, g)
		}
	}
	return others, added
}

// Whole returns the map of an answer to GetMap, with its added partitions among its groups.
func Whole(answer *apiv1.GetMapResponse) *apiv1.ClusterMap {
	if answer.GetMap() == nil || len(answer.AddedPartitions) == 0 {
		return answer.GetMap()
	}
	whole := proto.CloneOf(answer.Map)
	whole.Groups = slices.Concat(whole.Groups, answer.AddedPartitions)
	return whole
}
