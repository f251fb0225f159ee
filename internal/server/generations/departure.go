package generations

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// The place that an archive has left is sound in itself, and a restore from there would lack all that came later.
// So the nodes leave a note there, once they have seen that the move is finished and the new place has later history.
//
// A note names the old place's last restore point, and counts only while that is the last. Any use of that place, or
// of a copy, therefore ends it, whenever it was written. A restore never opens the place that a note names.

const (
	departureFile = movesFolder + "/left.json"
	// quickTries outlast the few restore points that finish a move. The pause doubles after each such run.
	quickTries = 15
)

type departure struct {
	To   string    `json:"to"`
	Last pointMark `json:"last"`
}

// pointMark has the time too, since a copy counts on from the same number. It is zero for no point.
type pointMark struct {
	Number uint64 `json:"number"`
	TimeMs int64  `json:"timeMs"`
}

func (f folder) lastMark() (pointMark, error) {
	p, err := f.newestPoint()
	if p == nil || err != nil {
		return pointMark{}, err
	}
	return pointMark{p.Number, p.TimeMs}, nil
}

// movedTo returns the place where the cluster's history went on from this one's end, or "".
func (f folder) movedTo() (string, error) {
	var d departure
	if err := f.readJSON(departureFile, &d); err != nil {
		return "", unlessLoss(err)
	}
	if last, err := f.lastMark(); err != nil || last != d.Last {
		return "", err
	}
	return d.To, nil
}

// checkNotLeft refuses a place that the cluster has left, unless the loss of later history is accepted.
// It then returns where the cluster went.
func (f folder) checkNotLeft(r Restore) (string, error) {
	to, err := f.movedTo()
	switch {
	case err != nil || to == "" || objectstore.Same(to, r.Location): // The old place may have been copied there again.
		return "", err
	case r.Older:
		return to, nil
	}
	return "", fmt.Errorf("the archive was moved to %s, and got later history there; restore from there or, "+
		"if that is lost, add --older-point to take what is here", to)
}

// leave writes the note, unless the old place no longer has the archive. It reports whether nothing is left to do.
func (f folder) leave(old folder, setting *config.Archive) (done bool, err error) {
	// This is read first, so the same place under another name never seems to be behind.
	p, err := f.newestPoint()
	if p == nil || err != nil {
		return false, err
	}
	if r, err := old.recordByPoint(nil); r == nil || r.Cluster != p.Map.ClusterId {
		return r != nil || archive.IsLoss(err), unlessLoss(err)
	}
	if finished := f.checkMove(p) == nil; !finished {
		return false, nil
	}
	last, err := old.lastMark()
	if err != nil || last.TimeMs >= p.KnownUntilMs() {
		return err == nil && last.TimeMs >= p.TimeMs, err // If the old place is not behind at all, it is in use.
	}
	if backup, err := f.isCopiedTo(old, setting.MovedFrom); backup || err != nil {
		return backup, err
	}
	err = old.writeJSON(departureFile, departure{To: setting.Location, Last: last})
	return err == nil, err
}

// isCopiedTo reports that the old place now has a backup of this one. Only this one was given the record of the move.
func (f folder) isCopiedTo(old folder, from string) (bool, error) {
	own, err := f.lastMove()
	if err != nil || own == nil || own.From != from {
		return false, err
	}
	other, err := old.lastMove()
	if err != nil || other == nil {
		return false, unlessLoss(err)
	}
	return other.number == own.number && other.From == own.From && other.Point == own.Point, nil
}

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
	// The note counts too, since the new place may have lost an arrival.
	to, err := folder{old, k.folder.generation}.movedTo()
	if moving, _ := k.folder.isMoving(from, layout); moving && to == "" && err == nil {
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

// leaveOldPlace tries until the archive's old place has its note, or needs none.
func (k *Keeper) leaveOldPlace(ctx context.Context, log *slog.Logger) {
	store := k.oldPlace(ctx)
	if store == nil {
		return
	}
	for tries, warned := 0, false; ; tries++ {
		done, err := k.folder.leave(folder{store, k.folder.generation}, k.node.Archive)
		if done || ctx.Err() != nil {
			return
		}
		if err != nil && !warned {
			warned = true
			log.Warn("cannot note the move at the archive's old place, so a restore from there may not be refused",
				"error", err)
		}
		pause.For(ctx, min(moveRetry, watchInterval<<min(tries/quickTries, 6)))
	}
}
