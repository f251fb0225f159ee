package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func memoryPath(t testing.TB) string {
	memory := must.Get(os.MkdirTemp("/dev/shm", "keepsakes")) //nolint:usetesting // It must be on a tmpfs.
	t.Cleanup(func() { os.RemoveAll(memory) })
	return filepath.Join(memory, "user", "node")
}

func TestAKeepsakeIsFoundOnceAndOnlyWhole(t *testing.T) {
	path, dataDir := memoryPath(t), t.TempDir()
	start := func(want string) *keepsakes {
		t.Helper()
		k := must.Get(openKeepsakes(path, dataDir))
		t.Cleanup(func() { must.Do(t, k.close()) })
		if found := string(k.Take()); found != want {
			t.Fatalf("found %q, want %q", found, want)
		}
		return k
	}
	first := start("")
	must.Do(t, first.Keep([]byte("a longer one")))
	must.Do(t, first.Keep([]byte("the last")))
	start("the last")
	must.Do(t, first.Keep([]byte("from a process that was replaced")))
	torn := start("")
	must.Do(t, torn.Keep([]byte("torn")))
	must.Get(torn.file.WriteAt([]byte("w"), int64(len(torn.buffer)-8)))
	must.Do(t, start("").Keep([]byte("of a directory that is gone")))

	must.Do(t, os.Remove(dataDir))
	must.Do(t, must.Get(openKeepsakes(path+"-other", t.TempDir())).close())
	start("")

	must.Do(t, os.Chmod(filepath.Dir(path), 0o777))
	if _, err := openKeepsakes(path, dataDir); err == nil {
		t.Error("a directory that others can write to was trusted")
	}
}

func BenchmarkKeep(b *testing.B) {
	k, content := must.Get(openKeepsakes(memoryPath(b), b.TempDir())), make([]byte, 20*20)
	defer k.close() //nolint:errcheck // Nothing is read again.
	for b.Loop() {
		must.Do(b, k.Keep(content))
	}
}
