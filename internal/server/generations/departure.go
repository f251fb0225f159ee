package generations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
)

// The place that an archive has left is sound in itself, and a restore from there would lack all that came later.
// So it gets a note. `archive set` writes that, and the nodes do if it could not, or was of an earlier release.
//
// Notes are copied with the rest, so each has the number of its place's last move, and counts only while that is the
// last. A move back, or to a copy, therefore ends it. A restore never opens the place that a note names.

// departurePatience bounds the wait for an old place, which may be gone.
const departurePatience = 10 * time.Second

// departure is _moves/NUMBER-left.json.
type departure struct {
	// To is empty if the move was taken back.
	To string `json:"to"`
}

func departureFile(lastMove uint64) string {
	return fmt.Sprintf("%s/%012d-left.json", movesFolder, lastMove)
}

// movedTo returns the place for which the cluster has left this one, or "", and the file that would say so.
func (f folder) movedTo() (place, file string, err error) {
	number, err := f.highestNumber(movesFolder)
	if err != nil {
		return "", "", err
	}
	var d departure
	file = departureFile(number)
	switch err := f.readJSON(file, &d); {
	case errors.Is(err, archive.ErrDamaged):
		return "another place", file, nil
	case err != nil:
		return "", file, unlessLoss(err)
	}
	return d.To, file, nil
}

// checkNotLeft refuses a place that the cluster has left, unless the loss of later history is accepted.
// It then returns where the cluster went.
func (f folder) checkNotLeft(r Restore) (string, error) {
	to, _, err := f.movedTo()
	switch {
	case err != nil || to == "" || objectstore.Same(to, r.Location): // The old place may have been copied there again.
		return "", err
	case r.Older:
		return to, nil
	}
	return "", fmt.Errorf("the archive was moved to %s, which may have history that this place lacks; restore from "+
		"there or, if that is lost or the move was not finished, add --older-point to take what is here", to)
}

// cancelDeparture is for the place that the cluster is told to use.
func (f folder) cancelDeparture() error {
	to, file, err := f.movedTo()
	if err != nil || to == "" {
		return err
	}
	return f.writeJSON(file, departure{})
}

// leave writes the note at the place that the folder's last move was from, if that still has the cluster's archive.
// Unless the move is being made now, it only adds a note that is missing, since a later command may have ended it.
func (f folder) leave(ctx context.Context, setting *config.Archive, cluster string, now bool) error {
	m, err := f.lastMove()
	if m == nil { // An earlier release recorded none.
		m = &move{From: setting.MovedFrom, number: 1}
	}
	if err != nil || m.From != setting.MovedFrom || objectstore.Same(m.From, setting.Location) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, departurePatience)
	defer cancel()
	store, err := objectstore.OpenForNode(ctx, m.From)
	if err != nil {
		return err
	}
	old := folder{store, f.generation}
	if r, err := old.recordByPoint(nil); r == nil || r.Cluster != cluster {
		return unlessLoss(err)
	}
	number, err := old.highestNumber(movesFolder)
	if err != nil || !now && number >= m.number { // The cluster has moved back there.
		return err
	}
	if !now {
		if err := old.readJSON(departureFile(number), &departure{}); !errors.Is(err, archive.ErrMissing) {
			return unlessLoss(err)
		}
	}
	return old.writeJSON(departureFile(number), departure{To: setting.Location})
}

// leaveOldPlace tries until the archive's old place has its note, or no longer has the archive.
func (k *Keeper) leaveOldPlace(ctx context.Context, log *slog.Logger) {
	for failures := 0; k.node.Archive.MovedFrom != ""; failures++ {
		err := k.folder.leave(ctx, k.node.Archive, k.node.Map.Proto.ClusterId, false)
		if err == nil || ctx.Err() != nil {
			return
		}
		if failures == 0 {
			log.Warn("cannot note the move at the archive's old place, so a restore from there may not be refused",
				"error", err)
		}
		pause.For(ctx, min(moveRetry, arrivalsInterval<<min(failures, 5)))
	}
}
