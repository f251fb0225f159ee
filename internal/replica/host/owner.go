package host

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// ownerPrefix begins the name of an empty file that says whose data a directory holds. No damage can change a name
// into another cluster's, as it could the content.
const ownerPrefix = "cluster-"

// claim refuses the data of another cluster, or of the one that this was restored from. Raft takes entries with equal
// terms and indexes for equal, so such a disk would join, and could lead.
func claim(root disk.Dir, m *topology.Map) error {
	own := fmt.Sprintf("%s%s-generation-%d", ownerPrefix, m.Proto.ClusterId, max(m.Proto.Generation, 1))
	names, err := root.List()
	if err != nil {
		return err
	}
	const advice = "give the node its own data directory, or an empty one"
	for _, name := range names {
		if strings.HasPrefix(name, ownerPrefix) && strings.Contains(name, "-generation-") && name != own {
			return fmt.Errorf("%s holds the data of %s, and this node belongs to %s; %s", root, name, own, advice)
		}
	}
	if slices.Contains(names, own) {
		return nil
	}
	// A cluster rises to the fifth version only when every node has run a program that marks its directory.
	if slices.Contains(names, storesDir) && m.ClusterVersion() >= topology.FifthVersion {
		return fmt.Errorf("%s holds data that names no cluster, so it is from before release 0.5.0, and either "+
			"another cluster's or out of date; %s", root, advice)
	}
	mark, _, err := root.Open(own)
	if err != nil {
		return err
	}
	return mark.Close()
}
