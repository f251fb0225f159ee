package generations

import (
	"context"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// oldPlace returns the one that the archive has moved from, or nil. It is followMove that reports an error.
func (k *Keeper) oldPlace(ctx context.Context) archive.Store {
	if k.node.Archive.MovedFrom == "" {
		return nil
	}
	store, err := objectstore.OpenForNode(ctx, k.node.Archive.MovedFrom)
	if err != nil {
		return nil
	}
	return store
}

// checkOldPlace stops the node if a restore has taken the old place over during the move, as that stops the nodes which
// are still there. Once all have arrived, the old place is only a backup, and it reports that the watch has ended.
func (k *Keeper) checkOldPlace(old archive.Store, layout *topology.Map) (ended bool) {
	if old == nil {
		return true
	}
	from := k.node.Archive.MovedFrom
	// A place that has been left may hang, so it is not asked for nothing.
	if moving, err := k.folder.isMoving(from, layout); !moving {
		return err == nil
	}
	replaced := k.successorIn(old)
	if replaced == nil {
		return false
	}
	if moving, _ := k.folder.isMoving(from, layout); moving {
		k.stop(replaced)
	}
	return false
}

// isMoving reports that a node has yet to arrive from that place.
func (f folder) isMoving(from string, layout *topology.Map) (bool, error) {
	m, err := f.lastMove()
	if err != nil || m == nil || m.From != from {
		return false, err
	}
	arrivals, err := f.arrivals(m)
	return err == nil && len(m.absent(layout, arrivals)) > 0, err
}
