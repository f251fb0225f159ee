package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica/host"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Adoption is what an operator must know or decide before a directory is adopted.
type Adoption struct {
	// Needed is false for a directory that the node can start on as it is.
	Needed bool
	// Proven says that the directory itself names this cluster. Otherwise only the operator can know whose it is.
	Proven bool
	// KeptFormerKeys says that the cluster's proxies have stored each upstream key that was replaced.
	KeptFormerKeys bool
}

// checkData refuses a directory that is another cluster's or needs adoption, before the node has changed anything.
func checkData(c *config.Node, m *topology.Map) error {
	err := host.Check(c.DataDir, m)
	if errors.Is(err, host.ErrNeedsAdoption) {
		return fmt.Errorf("%w, from below cluster version %d, and nothing was changed; stop every node that is still "+
			"below that version, and run `rootfence adopt --config %s` (see docs/upgrading.md)",
			err, topology.LowestVersion, filepath.Join(c.Dir, "node.json"))
	}
	return err
}

// Adopt makes the data that an earlier release left usable by a stopped node, if accept returns no error.
// It refuses a directory that is known to be another cluster's.
func Adopt(c *config.Node, accept func(Adoption) error) error {
	if _, err := os.Stat(c.DataDir); err != nil {
		return fmt.Errorf("%w; mount the node's volume, or start the node if it is meant to be empty", err)
	}
	// This refuses a control.state that names another cluster.
	cache, err := control.NewCache(c.State, c.DataDir, c.HighestVersion)
	if err != nil {
		return err
	}
	err = control.Load(filepath.Join(c.DataDir, "control.state"), &pb.ControlState{})
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, control.ErrCorrupt) {
		return err
	}
	hasState, m := err == nil, cache.Map()
	reachedFifth := m.RecordedVersion() >= topology.FifthVersion
	return host.Adopt(c.DataDir, m, func(standing host.Standing) error {
		// Release 0.5.0 saved its own cluster's control.state into any directory, before it had judged the log.
		proven := standing == host.Usable || standing == host.HeldBack || standing == host.Unnamed && hasState
		if !proven && reachedFifth {
			// The cluster got there only once each node had named its directory, or it began there.
			return fmt.Errorf("%s names no cluster, and this node's cluster is at version %d already, so it "+
				"is an old backup or another cluster's; give the node its own, or a new one, and erase nothing",
				c.DataDir, m.RecordedVersion())
		}
		return accept(Adoption{Needed: standing != host.Usable, Proven: proven, KeptFormerKeys: reachedFifth})
	})
}
