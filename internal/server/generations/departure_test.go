package generations

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/test/must"
)

// onLog runs a function for each line of a log.
type onLog func()

func (do onLog) Write(line []byte) (int, error) {
	do()
	return len(line), nil
}

func TestANodeNotesAMoveAtTheOldPlaceOnceItCan(t *testing.T) {
	oldPlace, newPlace, layout := t.TempDir(), t.TempDir(), mapWith(t, 1)
	from := folder{must.Get(objectstore.Open(t.Context(), oldPlace)), 1}
	to := folder{must.Get(objectstore.Open(t.Context(), newPlace)), 1}
	node := &config.Node{Settings: config.Settings{Archive: &config.Archive{Location: newPlace, MovedFrom: oldPlace}}}
	node.Map = layout
	obstacle := filepath.Join(oldPlace, from.name(departureFile(0)))
	start := func(when, want string) {
		t.Helper()
		mend := onLog(func() { _ = syscall.Rmdir(obstacle) }) // A slow disk may be logged too.
		ctx, cancel := context.WithTimeout(t.Context(), 5*moveRetry)
		defer cancel()
		(&Keeper{node: node, folder: to}).leaveOldPlace(ctx, slog.New(slog.NewTextHandler(mend, nil)))
		if got, _, err := from.movedTo(); got != want || err != nil {
			t.Fatalf("%s, the old place names %q, and should name %q: %v", when, got, want, err)
		}
	}

	start("with no archive there", "")
	must.Do(t, from.claim(&Record{Version: recordVersion, Cluster: layout.Proto.ClusterId}))
	must.Do(t, os.MkdirAll(obstacle, 0o700))
	start("after a failure, in an earlier release's move", newPlace)

	must.Do(t, to.writeJSON(moveFile(1), move{From: oldPlace}))
	must.Do(t, from.cancelDeparture())
	start("after the move was taken back", "")
	must.Do(t, from.writeJSON(moveFile(1), move{From: newPlace}))
	start("after a move back", "")
}
