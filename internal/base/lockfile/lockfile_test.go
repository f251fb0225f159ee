package lockfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// A copy that gets the original's inode number differs from it only in when it was written.
func TestACopyWithTheSameInodeIsAnotherLock(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "lock"), []byte("random")
	name := func() string {
		file := must.Get(os.Open(path))
		defer file.Close()
		return must.Get(lockName(int(file.Fd()), text))
	}
	must.Do(t, os.WriteFile(path, text, 0o600))
	original := name()
	if again := name(); again != original {
		t.Fatalf("one file has the names %q and %q", original, again)
	}
	// A file system's clock ticks only every few milliseconds.
	for copies := 0; name() == original; copies++ {
		if copies == 100_000 {
			t.Fatal("a copy has the original's name")
		}
		must.Do(t, os.WriteFile(path, text, 0o600))
	}
}
