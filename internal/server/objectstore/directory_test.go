//go:build unix

package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

func TestACallToAHungDirectoryEndsWithItsContext(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "hung")
	must.Do(t, syscall.Mkfifo(pipe, 0o600))
	ctx, stop := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer stop()
	store, ended := must.Get(Open(ctx, dir)), make(chan error)
	go func() {
		_, err := store.Get("hung", 0, 1)
		ended <- err
	}()
	select {
	case err := <-ended:
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("the call has outlived its context")
	}
}

func TestOnlyADirectoryThatIsSetUpForItsGroupIsShared(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	for top, want := range map[fs.FileMode][2]fs.FileMode{
		0o775: {0o700, 0o600}, 0o770 | fs.ModeSetgid: {0o770, 0o660}, 0o777 | fs.ModeSetgid: {0o770, 0o660},
	} {
		dir := t.TempDir()
		must.Do(t, os.Chmod(dir, top))
		store := must.Get(Open(t.Context(), dir))
		must.Do(t, errors.Join(store.Put("a/b/put", nil), store.Create("a/c/created", nil)))
		for name, mode := range map[string]fs.FileMode{
			"a": want[0], "a/b": want[0], "a/c": want[0], "a/b/put": want[1], "a/c/created": want[1],
		} {
			if got := must.Get(os.Stat(filepath.Join(dir, name))).Mode().Perm(); got != mode {
				t.Errorf("in a directory with %v, %s has %v", top, name, got)
			}
		}
	}
}
