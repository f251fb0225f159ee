package generations

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/objectstore"
)

// The place that an archive has left is sound in itself, and a restore from there would lack all that came later.
// So a move begins with a note at the old place, before any node can have left it:
//
//	_moves/to-ID.json     the archive is moving from here to another place
//	_moves/here-ID.json   this is the place that the note with that id names, or the note no longer holds
//
// A note only says that history may have gone on elsewhere. The restore finds out by comparing the places, which the
// operator must name: whoever can write to the store must not choose where the operator's credentials go. No file is
// ever changed, so the notes stay true however the places are copied over each other.
// See journal/restore-looks-first.md.

const (
	notePrefix   = "to-"
	answerPrefix = "here-"
	// lateNoteFile is stored data. The nodes of version 5 wrote it after a move, and it holds for one restore point.
	lateNoteFile = movesFolder + "/left.json"
)

// departure is a note.
type departure struct {
	To string `json:"to"`

	id string
}

func noteFile(prefix, id string) string { return movesFolder + "/" + prefix + id + ".json" }

// noteIDs returns those of the folder's notes that it has no answer to, and those of its answers.
func (f folder) noteIDs() (open, answered []string, err error) {
	names, err := f.store.List(f.name(movesFolder))
	for _, name := range names {
		name, isJSON := strings.CutSuffix(name, ".json")
		if id, found := strings.CutPrefix(name, notePrefix); found && isJSON {
			open = append(open, id)
		} else if id, found := strings.CutPrefix(name, answerPrefix); found && isJSON {
			answered = append(answered, id)
		}
	}
	return slices.DeleteFunc(open, func(id string) bool { return slices.Contains(answered, id) }), answered, err
}

// departures returns the notes that hold, and the ids of those that the folder answers.
func (f folder) departures() (notes []departure, answered []string, err error) {
	open, answered, err := f.noteIDs()
	if err != nil {
		return nil, nil, err
	}
	for _, id := range open {
		note := departure{id: id}
		if err := f.readJSON(noteFile(notePrefix, id), &note); archive.IsLoss(err) {
			note.To = "a place whose note is damaged"
		} else if err != nil {
			return nil, nil, err
		}
		notes = append(notes, note)
	}
	late, err := f.lateNote()
	return append(notes, late...), answered, err
}

func (f folder) lateNote() ([]departure, error) {
	var note struct {
		To   string `json:"to"`
		Last struct {
			Number uint64 `json:"number"`
			TimeMs int64  `json:"timeMs"`
		} `json:"last"`
	}
	if err := f.readJSON(lateNoteFile, &note); err != nil {
		return nil, unlessLoss(err)
	}
	p, err := f.newestPoint()
	if err != nil || p != nil && (p.Number != note.Last.Number || p.TimeMs != note.Last.TimeMs) {
		return nil, err
	}
	return []departure{{To: note.To}}, nil
}

func (f folder) answer(ids []string) error {
	for _, id := range ids {
		if err := f.writeJSON(noteFile(answerPrefix, id), struct{}{}); err != nil {
			return err
		}
	}
	return nil
}

// welcome makes the folder the place that the archive is going to. It answers its own open notes, and those given.
func (f folder) welcome(ids ...string) error {
	open, _, err := f.noteIDs()
	if err != nil {
		return err
	}
	return f.answer(append(open, ids...))
}

// depart leaves a note at the place that the nodes use, and has the folder answer it. With acceptLoss, a place that
// cannot be written goes without.
func (f folder) depart(ctx context.Context, cluster, from, to string, acceptLoss bool) error {
	id := strings.ToLower(rand.Text())
	store, err := objectstore.Open(ctx, from)
	if err == nil {
		err = folder{store, f.generation}.writeNote(cluster, departure{To: to, id: id})
	}
	if err != nil && !acceptLoss {
		return fmt.Errorf("cannot note the move at %s (%w), so a restore from there would silently lack all later "+
			"history; bring that place back or, if it is gone for good, add --accept-loss", from, err)
	}
	return f.welcome(id)
}

// writeNote also ends the earlier notes, since the nodes never left for the places that those name.
func (f folder) writeNote(cluster string, note departure) error {
	// A directory that is not mounted has no record, and would take the note onto this machine's own disk.
	r, err := f.recordByPoint(nil)
	if r == nil || r.Cluster != cluster {
		return err
	}
	earlier, _, err := f.noteIDs()
	if err == nil {
		err = f.writeJSON(noteFile(notePrefix, note.id), note)
	}
	if err != nil {
		return err
	}
	return f.answer(earlier)
}
