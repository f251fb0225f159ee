package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/fleet"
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
	restore := func(status int, outAndFlag, place, text string) {
		s.Must(os.WriteFile(filepath.Join(s.d.dir, "next.json"), fmt.Appendf(nil,
			`{"version": 1, "dataDir": "data", "colocate": true, "machines": [{"host": "127.0.0.1"}],
			"services": [{"name": "payments", "handler": "payments"}], "archive": {"location": %q}}`,
			s.d.dir+"/"+place), 0o600))
		s.exits(status, "init next.json --restore-from moved --trust trust.json --older-point --out "+outAndFlag, text)
	}
	restore(1, "refused --old-nodes-stopped", "archive", "from which the cluster has moved")
	restore(0, "rehearsal --rehearse", "copy", "moved was NOT taken over")
	restore(0, "next --old-nodes-stopped --without-claim", "moved/", "moved was taken over")
}

func TestARestoreDuringAMoveStopsTheNodesThatHaveMoved(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "second"), os.DirFS(s.archive)))
	s.exits(0, "archive set second --dir "+s.spec.Dir)
	// One node moves, and the others are yet to be started.
	var node *exec.Cmd
	serve := func() (ended chan string) {
		ended = make(chan string, 1)
		settings := config.SettingsPath(s.spec.Dir, s.Nodes("authority")[0])
		node = exec.CommandContext(t.Context(), s.d.binary, "serve", "--config", settings)
		var said strings.Builder
		node.Stdout, node.Stderr = &said, &said
		s.Must(node.Start())
		started := node
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() {
			_ = started.Wait()
			ended <- said.String()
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
		return len(moved) > 0 || len(must.Get(filepath.Glob(s.d.dir+"/second/generation-1/_moves/0*-*.json"))) > 0
	})
	s.exits(1, initNext+"refused --older-point", "still runs")
	// The operator is wrong that it has stopped, and does not name the place that it has moved to.
	s.Must(node.Process.Signal(syscall.SIGSTOP))
	s.exits(0, initNext+"next --older-point")
	s.Must(node.Process.Signal(syscall.SIGCONT))
	isStopped(moved)
	isStopped(serve())
}

func TestARestoreFromAFormerPlaceNeedsTheNewOneToo(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	s.copyArchive("second")
	s.pay("before", "payments", 2)
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	second, set := filepath.Join(s.d.dir, "second"), "archive set second --dir "+s.spec.Dir
	const both = "--trust trust.json --restore-from second --also-from archive"

	s.Must(os.Rename(s.archive, s.archive+".away"))
	s.exits(1, set, "cannot note the move", "--accept-loss")
	s.Must(os.Rename(s.archive+".away", s.archive))
	s.exits(0, set)
	s.rehearse(paymentsOnly, both, "with "+s.archive+", which was restored") // No node has moved yet.
	s.exits(0, "archive set archive --dir "+s.spec.Dir)
	s.rehearse(paymentsOnly, "--trust trust.json --restore-from archive")

	// The nodes never see the old place again.
	s.exits(0, set)
	s.Must(os.Rename(s.archive, s.archive+".away"))
	s.spec.Archive = ""
	s.start()
	s.pay("after", "payments", 3)
	s.d.await("is sound", "archive", "check", "second", "--trust", "trust.json")
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	s.Must(os.Rename(s.archive+".away", s.archive))
	s.exits(1, initNext+"refused", "nothing was restored", "to "+second, "--also-from", "--older-point")
	s.rehearse(paymentsOnly, "--trust trust.json --restore-from archive --older-point", "being moved to "+second)

	s.Fleet = fleet.Start(t, local.Spec{RestoreFrom: s.archive, RestoreAlso: []string{second}, RestoreTrust: s.trust})
	s.exports("before", 3, 2)
	s.exports("after", 3, 3)
	s.exits(1, initNext+"again", "took the archive over")
}

func TestARestoreIsRefusedWhileAnOldNodeMayRun(t *testing.T) {
	spec := payments()
	spec.TLS = true
	s := startSite(t, spec)
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	// The cluster cannot reach its store, so no claim would stop it.
	s.Must(os.Rename(s.archive, s.d.dir+"/copy"))
	const from = "--restore-from copy --trust trust.json"
	nodes := s.Nodes("authority")
	s.exits(1, initFromCopy, "nothing was restored or changed", "still runs", nodes[0])
	s.rehearse(paymentsOnly, from, "This is a rehearsal")
	s.pay("old", "payments", 1)

	s.Each(s.Cluster.Kill, nodes[:2]...)
	s.exits(1, initFromCopy, "still runs", nodes[2])
	s.Must(s.Cluster.Pause(nodes[2]))
	s.exits(1, "init next.json --out next "+from, "may only be out of reach", nodes[0], "--old-nodes-stopped")
	s.exits(1, "dev --dir dev "+from, "may only be out of reach", "("+nodes[2])
	if claims := must.Get(filepath.Glob(s.d.dir + "/copy/generation-*")); len(claims) != 1 {
		t.Fatalf("a refused restore has left %v", claims)
	}
	s.Must(s.Cluster.Kill(nodes[2]))
	s.exits(0, initFromCopy, "was taken over")
}

func TestARestoreIntoANewPlaceKeepsTheOldNodesFromStarting(t *testing.T) {
	s := startSite(t, payments())
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	s.describeNext(paymentsOnly)
	const from = " --restore-from archive --trust trust.json --out next"
	s.exits(1, "init next.json --rehearse"+from, "another archive")
	s.Must(os.WriteFile(filepath.Join(s.d.dir, "next.json"), fmt.Appendf(nil,
		`{"version": 1, "dataDir": "data", "machines": [{"host": "127.0.0.1"}], "services": [%s],
		"archive": {"location": %q}}`, paymentsOnly, s.d.dir+"/new"), 0o600))
	s.exits(1, "init next.json"+from, "nothing was restored", "--rehearse", "--old-nodes-stopped")
	s.exits(1, initStopped+"--rehearse"+from, "leave one out")
	s.exits(0, initStopped+from, "was copied to", "archive was taken over")
	// The old place never gets the new cluster's history, which --older-point there would lose.
	s.exits(1, initStopped+from+"-again", "took the archive over", "restore from that cluster's own archive")
	s.exits(1, "serve --config "+config.SettingsPath(s.spec.Dir, s.Nodes("authority")[0]), "has taken this one's place")
}

func TestARestoreFromABackupNeedsTheClustersOwnArchive(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "copy"), os.DirFS(s.archive)))
	const fromBackup = initStopped + "--restore-from copy --trust trust.json --out next"
	s.exits(1, fromBackup, "nothing was restored or changed", s.archive, "--also-from")
	s.Must(os.Rename(s.archive, s.archive+".away"))
	const withUnmounted = fromBackup + " --also-from archive --older-point"
	s.exits(1, withUnmounted, "nothing was restored or changed", "--without-claim")
	s.exits(0, withUnmounted+" --without-claim", s.archive+" was NOT taken over")
}
