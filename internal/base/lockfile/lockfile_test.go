package lockfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/test/must"
)

func stat(t *testing.T, path string) (file unix.Stat_t) {
	must.Do(t, unix.Stat(path, &file))
	return file
}

// chown returns once the file system's clock has ticked, which it does only every few milliseconds.
func chown(t *testing.T, path string) {
	for before := stat(t, path).Ctim; stat(t, path).Ctim == before; {
		must.Do(t, os.Chown(path, os.Getuid(), os.Getgid()))
	}
}

// A copy that gets the original's inode number differs from it only in when it was written.
func TestACopyWithTheSameInodeIsAnotherLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	original := must.Get(Take(path))
	if again := must.Get(Name(path)); again != original {
		t.Fatalf("one file has the names %q and %q", original, again)
	}
	chown(t, path)
	must.Do(t, os.WriteFile(path+".copy", must.Get(os.ReadFile(path)), 0o600))
	afterInode := func(name string) string { return strings.SplitN(name, " ", 4)[3] }
	if copied := must.Get(Take(path + ".copy")); afterInode(copied) == afterInode(original) {
		t.Errorf("the copy %q differs from %q only in its inode", copied, original)
	}
}

func TestALockOfTheLastReleaseKeepsItsNameOverAChown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	must.Do(t, os.WriteFile(path, []byte("random"), 0o600))
	file := stat(t, path)
	want := fmt.Sprintf("%s %d %d %v random", must.Get(os.Hostname()), file.Dev, file.Ino, file.Ctim)
	if name := must.Get(Take(path)); name != want {
		t.Fatalf("it has the name %q, want %q", name, want)
	}
	opened := must.Get(os.Open(path))
	defer opened.Close()
	if BirthTime(int(opened.Fd())) == "" {
		t.Skip("the file has no time of birth")
	}
	chown(t, path)
	if name := must.Get(Name(path)); name != want {
		t.Errorf("after a chown it has the name %q, want %q", name, want)
	}
}

func TestALockOnAnotherMachineIsAnotherLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	t.Setenv("ROOTFENCE_MACHINE", "a")
	original := must.Get(Take(path))
	t.Setenv("ROOTFENCE_MACHINE", "b")
	if must.Get(Name(path)) == original {
		t.Errorf("the lock is %q on both machines", original)
	}
}

func TestAPodsHostNameIsNotEnough(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	t.Setenv("ROOTFENCE_MACHINE", "")
	t.Setenv("KUBERNETES_SERVICE_HOST", "")
	outside := must.Get(Take(path))
	t.Setenv("KUBERNETES_SERVICE_HOST", "unused.invalid")
	if must.Get(Name(path)) == outside {
		t.Error("a Pod's lock would have the same name on another machine")
	}
}
