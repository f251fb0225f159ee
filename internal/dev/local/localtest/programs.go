package localtest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// program is the import path of the rootfence program.
const program = "github.com/rootfence/rootfence/cmd/rootfence"

// ProgramsVariable names a directory in which test processes share the programs that they build.
// Whoever sets it must empty the directory whenever the source changes.
const ProgramsVariable = "ROOTFENCE_TEST_PROGRAMS"

// Binary returns the path of the rootfence program, built from this tree with the flags, such as "-tags=faults".
func Binary(t testing.TB, flags ...string) string {
	t.Helper()
	return Build(t, program, flags...)
}

// Build returns the path of a main package's executable, which the test must not change.
func Build(t testing.TB, importPath string, flags ...string) string {
	t.Helper()
	// GOFLAGS can have -race.
	key := strings.Join(slices.Concat([]string{os.Getenv("GOFLAGS"), importPath}, flags), " ")
	return obtain(t, key, filepath.Base(importPath), func(path string) error {
		build := []string{"go", "build", "-buildvcs=false", "-o", path}
		return run("", slices.Concat(build, flags, []string{importPath})...)
	})
}

// Release returns the path of the rootfence program, built from a commit in this repository's history.
func Release(t testing.TB, commit string) string {
	t.Helper()
	return obtain(t, commit, "rootfence", func(path string) error {
		top, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
		if err == nil {
			err = run("", "git", "cat-file", "-e", commit+"^{commit}")
		}
		if err != nil {
			return fmt.Errorf("this test builds a release from commit %s, and git does not have that here (%w); "+
				"run it in a full clone, or run `git fetch --unshallow`", commit, err)
		}
		source, err := os.MkdirTemp(filepath.Dir(path), "source")
		if err != nil {
			return err
		}
		defer os.RemoveAll(source)
		const unpack = `git archive "$0" | tar -x -C "$1"`
		if err := run(strings.TrimSpace(string(top)), "sh", "-c", unpack, commit, source); err != nil {
			return err
		}
		return run(source, "go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/rootfence")
	})
}

func run(dir string, argv ...string) error {
	// Other tests may wait for this build, so it outlasts the test that began it.
	command := exec.CommandContext(context.Background(), argv[0], argv[1:]...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, output)
	}
	return nil
}

// obtain builds a program once for all processes that share a directory, and otherwise once in this process.
func obtain(t testing.TB, key, name string, build func(path string) error) (path string) {
	t.Helper()
	var err error
	if shared := os.Getenv(ProgramsVariable); shared != "" {
		path = filepath.Join(shared, fmt.Sprintf("%.8x", sha256.Sum256([]byte(key))), name)
		err = buildShared(path, build)
	} else {
		path = filepath.Join(t.TempDir(), name)
		err = buildPrivate(key, path, build)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func buildShared(path string, build func(path string) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	lock, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	// A builder that is killed must leave no half of a program under the name.
	if err := build(path + ".new"); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// builds maps a key to its *executable.
var builds sync.Map

// buildPrivate keeps the program in memory, so a test's file is all there is to clean up.
func buildPrivate(key, path string, build func(path string) error) error {
	built, _ := builds.LoadOrStore(key, &executable{build: sync.OnceValues(func() ([]byte, error) {
		if err := build(path); err != nil {
			return nil, err
		}
		defer os.Remove(path)
		return os.ReadFile(path)
	})})
	return built.(*executable).putAt(path)
}

// executable is a built program, and the files that tests have been given of it.
type executable struct {
	build func() ([]byte, error)

	mu    sync.Mutex
	files []string
}

// putAt links to another test's file while there is one. Many copies at once would stall every node's syncs.
func (e *executable) putAt(path string) error {
	content, err := e.build()
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.files) > 0 && os.Link(e.files[0], path) != nil {
		e.files = e.files[1:]
	}
	if len(e.files) == 0 {
		// A process that a parallel test forked now would hold the file open for writing, and it could not be run.
		syscall.ForkLock.RLock()
		err = os.WriteFile(path, content, 0o700)
		syscall.ForkLock.RUnlock()
	}
	if err == nil {
		e.files = append(e.files, path)
	}
	return err
}
