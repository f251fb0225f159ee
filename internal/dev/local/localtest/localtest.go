// Package localtest gives a test a cluster of real processes, and cleans up after it.
package localtest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// program is the import path of the rootfence program.
const program = "github.com/rootfence/rootfence/cmd/rootfence"

// builds maps a command line to its *executable.
var builds sync.Map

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

// Binary returns the path of the rootfence program, built from this tree with the flags, such as "-tags=faults".
func Binary(t testing.TB, flags ...string) string {
	t.Helper()
	return Build(t, program, flags...)
}

// Build returns the path of a main package's executable. It is linked once in
// each test process and kept in memory, so a test's file is all there is to clean up.
func Build(t testing.TB, importPath string, flags ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), filepath.Base(importPath))
	args := slices.Concat(flags, []string{importPath})
	built, _ := builds.LoadOrStore(strings.Join(args, " "), &executable{build: sync.OnceValues(func() ([]byte, error) {
		output, err := exec.Command(
			"go", append([]string{"build", "-buildvcs=false", "-o", path}, args...)...).CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("building %s: %w: %s", importPath, err, output)
		}
		defer os.Remove(path)
		return os.ReadFile(path)
	})})
	if err := built.(*executable).putAt(path); err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a cluster, by default in a new directory, and stops it when the test ends.
// The test fails if a process ends without being told to. A failed test shows the nodes' logs.
func Start(t testing.TB, spec local.Spec) *local.Cluster {
	t.Helper()
	if spec.Dir == "" {
		spec.Dir = t.TempDir()
	}
	if spec.Binary == "" {
		spec.Binary = Binary(t)
	}
	// With GOFLAGS=-race the nodes are checked too, and a race in one must fail the test.
	spec.Env = append(slices.Clip(spec.Env), "GORACE="+os.Getenv("GORACE")+" halt_on_error=1")
	// A restore asks at the addresses of a cluster that has stopped, so no other test may get those.
	spec.KeepPorts = func(claim io.Closer) { t.Cleanup(func() { _ = claim.Close() }) }
	cluster, err := local.Start(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range cluster.File.Processes() {
				t.Logf("the log of %s ends with:\n%s", node.Name, local.Tail(cluster.LogPath(node.Name)))
			}
			for _, edge := range cluster.File.Edges {
				t.Logf("the log of %s ends with:\n%s", edge.Name, local.Tail(cluster.LogPath(edge.Name)))
			}
		}
		if err := errors.Join(cluster.Crashes(), cluster.Stop()); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// Connect returns the operator's client, which is closed when the test ends.
func Connect(t testing.TB, file *client.ClusterFile) *client.Client {
	t.Helper()
	operator, err := file.Connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { operator.Close() })
	return operator
}

// Carrier creates a root that reaches the services, and returns the token of one carrier under it.
func Carrier(t testing.TB, operator *client.Client, root string, services ...string) string {
	t.Helper()
	grant, err := operator.CreateRoot(t.Context(), &apiv1.CreateRootRequest{Root: root, Services: services})
	if err != nil {
		t.Fatal(err)
	}
	spawned, err := operator.Spawn(t.Context(), &apiv1.SpawnRequest{
		Token: grant.Token, Carriers: []*apiv1.CarrierSpec{{Name: "worker", Kind: "task", Services: services}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return spawned.Carriers[0].Token
}

// Eventually calls try until it returns nil, and fails the test with its last error after two minutes.
func Eventually(t testing.TB, try func() error) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting: %v", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
