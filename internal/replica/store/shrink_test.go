package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRemovingATableSparesItsOtherLinks(t *testing.T) {
	dir, content := t.TempDir(), bytes.Repeat([]byte("row"), shrinkStep)
	table, link := filepath.Join(dir, "000001"+tableSuffix), filepath.Join(dir, "copy"+tableSuffix)
	if err := errors.Join(os.WriteFile(table, content, 0o600), os.Link(table, link)); err != nil {
		t.Fatal(err)
	}
	files := pebbleFS{FS: vfs.Default}
	if err := files.Remove(table); err != nil {
		t.Fatal(err)
	}
	if kept, err := os.ReadFile(link); err != nil || !bytes.Equal(kept, content) {
		t.Fatalf("the other link has %d bytes of %d: %v", len(kept), len(content), err)
	}
	if err := files.Remove(link); err != nil {
		t.Fatal(err)
	}
	if err := files.Remove(link); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("removing it again gave %v", err)
	}
}
