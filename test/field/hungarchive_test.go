//go:build unix

package field

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/archivestory"
)

// A named pipe stands in for a mount whose server is gone.
func TestANodeStopsWhileItsArchiveHangs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := archivestory.Begin(t, dir)
	pipe := filepath.Join(dir, "generation-2", "generation.json")
	s.Must(os.Mkdir(filepath.Dir(pipe), 0o700))
	s.Must(syscall.Mkfifo(pipe, 0o600))
	// Each node looks for that file every second.
	time.Sleep(3 * time.Second)
	rescue := time.AfterFunc(time.Minute, func() {
		if writer, err := os.OpenFile(pipe, os.O_RDWR, 0); err == nil {
			_, _ = os.Remove(pipe), writer.Close()
		}
	})
	defer func() {
		if !rescue.Stop() {
			t.Error("a node has waited for the store")
		}
	}()
	for _, node := range s.Nodes("authority") {
		s.Must(s.Cluster.Terminate(node))
	}
}
