package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestARestoreSaysWhetherItTookTheArchiveOver(t *testing.T) {
	s := startSite(t, payments())
	s.awaitPoint()
	if said := s.exits(0, "archive set archive/ --dir "+s.spec.Dir); strings.Contains(said, "Keep") {
		t.Errorf("it moves to the same place: %s", said)
	}
	s.copyArchive("moved")
	s.Must(s.Cluster.Stop())
	s.exits(0, "archive set moved --dir "+s.spec.Dir)
	s.Must(os.RemoveAll(s.archive))
	restore := func(status int, out, place, text string) {
		s.Must(os.WriteFile(filepath.Join(s.d.dir, "next.json"), fmt.Appendf(nil,
			`{"version": 1, "dataDir": "data", "colocate": true, "machines": [{"host": "127.0.0.1"}],
			"services": [{"name": "payments", "handler": "payments"}], "archive": {"location": %q}}`,
			s.d.dir+"/"+place), 0o600))
		s.exits(status, "init next.json --restore-from moved --trust trust.json --older-point --out "+out, text)
	}
	restore(1, "refused", "archive", "from which the cluster has moved")
	restore(0, "rehearsal", "copy", "moved was NOT taken over")
	restore(0, "next", "moved/", "moved was taken over. Old nodes stop only if it is still their archive")
}

func TestARestoreDuringAMoveStopsTheNodesThatHaveMoved(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "second"), os.DirFS(s.archive)))
	s.exits(0, "archive set second --dir "+s.spec.Dir)
	// One node moves, and the others are yet to be started.
	serve := func() (ended chan string) {
		ended = make(chan string, 1)
		settings := config.SettingsPath(s.spec.Dir, s.Nodes("authority")[0])
		node := exec.CommandContext(t.Context(), s.d.binary, "serve", "--config", settings)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() {
			said, _ := node.CombinedOutput()
			ended <- string(said)
		})
		return ended
	}
	isStopped := func(ended chan string) {
		t.Helper()
		s.Until("the node has stopped", func() bool { return len(ended) > 0 })
		if said := <-ended; !strings.Contains(said, "has taken this one's place") {
			t.Fatalf("the node ended with %s", said)
		}
	}
	moved := serve()
	s.Until("the node has moved", func() bool {
		return len(moved) > 0 || len(must.Get(filepath.Glob(s.d.dir+"/second/generation-1/_moves/*-*.json"))) > 0
	})
	s.exits(0, initNext+"next")
	isStopped(moved)
	isStopped(serve())
}

func TestARestoreRefusesThePlaceThatTheArchiveHasLeft(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	copyOf := func(from, to string) {
		s.Must(os.CopyFS(filepath.Join(s.d.dir, to), os.DirFS(filepath.Join(s.d.dir, from))))
	}
	// A restore takes its place over, so each is from a backup.
	backups := 0
	restore := func(status int, place, flags string, texts ...string) {
		t.Helper()
		backups++
		name := fmt.Sprint("backup-", backups)
		copyOf(place, name)
		s.exits(status, "init next.json --trust trust.json --restore-from "+name+" --out out-"+name+flags, texts...)
	}
	set := func(place string) { s.exits(0, "archive set "+place+" --dir "+s.spec.Dir) }
	finishMove := func(from, to string) {
		s.spec.Archive = ""
		s.start()
		s.d.await("is sound", "archive", "check", to, "--trust", "trust.json")
		s.Until("the nodes have noted the move", func() bool {
			note, _ := os.ReadFile(filepath.Join(s.d.dir, from, "generation-1", "_moves", "left.json"))
			return strings.Contains(string(note), filepath.Join(s.d.dir, to))
		})
		s.Must(s.Cluster.Stop())
	}
	second := filepath.Join(s.d.dir, "second")

	copyOf("archive", "second")
	set("second")
	restore(0, "archive", "") // No node has moved yet, so it has all history.
	set("archive")
	restore(0, "archive", "")

	set("second")
	finishMove("archive", "second")
	s.exits(1, initNext+"refused", "nothing was restored", "moved to "+second, "--older-point")
	restore(1, "archive", "", "moved to "+second)
	restore(0, "archive", " --older-point", "had been moved to "+second)
	restore(0, "second", "")

	set("archive")
	finishMove("second", "archive")
	restore(1, "second", "", "moved to "+s.archive)
	restore(0, "archive", "") // It still has its note.
}
