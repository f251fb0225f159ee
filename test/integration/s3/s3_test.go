//go:build integration

package s3

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
)

func TestTheGuide(t *testing.T) { guides.Run(t, "docs/archive.md") }

// They share a server, since a new one takes 15 s to accept writes.
func TestWithSeaweedFS(t *testing.T) {
	store := startServer(t)
	t.Run("the whole story", func(t *testing.T) { archivestory.Tell(t, store.newLocation()) })
	t.Run("a bucket behaves like a directory", store.behavesLikeADirectory)
	t.Run("wrong credentials are never taken for an empty store", store.namesWrongCredentials)
	t.Run("reads of many archived roots", store.readsManyRoots)
	t.Run("a restore and an export from a store that is slow and throttles", store.restoresThroughABadBalancer)
	t.Run("a private bucket behind the proxy", store.isBehindTheProxy)
	t.Run("the guide to credentials", store.runsTheCredentialsGuide)
	t.Run("a store that hangs delays no revoke, and a restart only until a vouch", store.hangs)
}

func (store *server) behavesLikeADirectory(t *testing.T) {
	for _, location := range []string{store.newLocation(), t.TempDir()} {
		objects := must.Get(objectstore.Open(t.Context(), location))
		must.Do(t, errors.Join(objects.Put("a/b/c", []byte("0123456789")), objects.Put("a/d", []byte("x"))))
		got := fmt.Sprintf("%s %s %q %v %v %v",
			must.Get(objects.Get("a/b/c", 2, 3)), must.Get(objects.Get("a/b/c", 8, 100)),
			must.Get(objects.Get("a/b/c", 50, 1)),
			must.Get(objects.List("")), must.Get(objects.List("a")), must.Get(objects.List("z")))
		if want := `234 89 "" [a] [b d] []`; got != want {
			t.Errorf("%s: got %s, want %s", location, got, want)
		}
		must.Do(t, errors.Join(objects.Create("a/f", []byte("x")), objects.Create("a/f", []byte("x"))))
		if err := objects.Create("a/f", []byte("y")); !errors.Is(err, archive.ErrExists) {
			t.Errorf("%s: a second creator gets %v", location, err)
		}
		if _, err := objects.Get("a/e", 0, 1); !errors.Is(err, archive.ErrMissing) {
			t.Errorf("%s: a missing object gives %v", location, err)
		}
	}
}

func (store *server) namesWrongCredentials(t *testing.T) {
	location := store.newLocation()
	t.Setenv("AWS_SECRET_ACCESS_KEY", "another key")
	_, err := must.Get(objectstore.Open(t.Context(), location)).Get("a", 0, 1)
	if err == nil || errors.Is(err, archive.ErrMissing) || !strings.Contains(err.Error(), "signature") {
		t.Errorf("got %v", err)
	}
}

func (store *server) hangs(t *testing.T) {
	s := archivestory.Begin(t, store.newLocation())
	s.Acknowledge("small")
	replay := archivestory.Deposit(s.Small, "one")
	envelope, first := s.Envelope("small"), s.Commit("payments", replay).Receipt
	s.Restart()
	s.AwaitArchived(1)

	s.Must(store.Process.Signal(syscall.SIGSTOP))
	s.Must(local.AwaitStopped(store.Process.Pid))
	s.Restart()
	_, err := s.CommitAt(s.Nodes("payments")[0], "payments", archivestory.Deposit(s.Live, "unvouched"))
	s.Want(err, reason.Unavailable)
	s.Vouch()
	_, err = s.CommitAt(s.Nodes("payments")[0], "payments", replay)
	s.Want(err, reason.Unavailable)
	s.Commit("payments", archivestory.Deposit(s.Live, "two"))
	// A node that restarts alone needs no vouch.
	for _, node := range append(s.Nodes("authority"), s.Nodes("payments")...) {
		s.Must(errors.Join(s.Cluster.Terminate(node), s.Cluster.Restart(node), s.Cluster.WaitReady(s.Ctx)))
	}
	s.Acknowledge("small", "live")
	s.RefusedEverywhere("payments", archivestory.Deposit(s.Live, "three"))
	s.Certificate("live")

	s.Must(store.Process.Signal(syscall.SIGCONT))
	s.AwaitArchived(2)
	s.ReplayedEverywhere("payments", replay, first)
	if s.Envelope("small") != envelope {
		t.Error("the certificate has changed its bytes")
	}
}

// readsManyRoots reads each root once, so that no cache answers, and logs how long that took.
func (store *server) readsManyRoots(t *testing.T) {
	const roots, carriers, rows = 300, 100, 400
	s := archivestory.Begin(t, store.newLocation())
	var replays []*apiv1.CommitRequest
	for i := range roots {
		spawned := s.Root(fmt.Sprint("r", i), carriers, "payments")
		s.Concurrently(rows, func(row int) error {
			_, err := s.Client.Commit(s.Ctx, "payments", archivestory.Deposit(spawned[row%carriers], fmt.Sprint(row)))
			return err
		})
		replays = append(replays, archivestory.Deposit(spawned[0], "0"))
		s.Acknowledge(fmt.Sprint("r", i))
		s.Envelope(fmt.Sprint("r", i))
	}
	s.Restart()
	s.AwaitArchived(roots)
	measure := func(what string, read func(i int)) {
		var took []time.Duration
		for i := range roots {
			began := time.Now()
			read(i)
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		t.Logf("%s: median %v, p99 %v", what, took[roots/2], took[roots*99/100])
	}
	measure("a replay", func(i int) {
		if !s.Commit("payments", replays[i]).Replayed {
			t.Errorf("the key of root %d was not replayed", i)
		}
	})
	measure("a certificate", func(i int) {
		if effects := s.Certificate(fmt.Sprint("r", i)).Counts.Effects; effects != rows {
			t.Errorf("the certificate of root %d has %d effects", i, effects)
		}
	})
}
