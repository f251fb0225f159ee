package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/core/archive"
)

// directory keeps each object in a file.
type directory string

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

const (
	privateFolder fs.FileMode = 0o700
	sharedFolder  fs.FileMode = 0o770 | fs.ModeSetgid
	fileBits      fs.FileMode = 0o666
)

// folderMode lets nodes with users of their own share a directory that was set up for its group.
func (d directory) folderMode() fs.FileMode {
	if top, err := os.Stat(string(d)); err == nil && top.Mode()&sharedFolder == sharedFolder {
		return sharedFolder
	}
	return privateFolder
}

func (d directory) Put(name string, data []byte) error {
	path, mode := d.path(name), d.folderMode()
	if err := makeDurable(filepath.Dir(path), mode); err != nil {
		return err
	}
	return atomicfile.Write(path, data, mode&fileBits)
}

func (d directory) Create(name string, data []byte) error {
	path, mode := d.path(name), d.folderMode()
	if err := makeDurable(filepath.Dir(path), mode); err != nil {
		return err
	}
	if err := atomicfile.Create(path, data, mode&fileBits); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := holds(d, name, data); err != nil {
		return err
	}
	return d.Put(name, data) // The call that made it may have failed before its sync.
}

// makeDurable makes a folder that outlives a loss of power. It syncs the parent even if the
// folder exists, since whoever made it may not have got that far.
func makeDurable(folder string, mode fs.FileMode) error {
	err := os.Mkdir(folder, mode.Perm())
	if errors.Is(err, fs.ErrNotExist) {
		if err = makeDurable(filepath.Dir(folder), mode); err == nil {
			err = os.Mkdir(folder, mode.Perm())
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if mode == sharedFolder {
		// The umask may have kept the group out. Only the owner can mend that, and for others the write will fail.
		if info, err := os.Stat(folder); err == nil && info.Mode()&mode != mode {
			_ = os.Chmod(folder, info.Mode()|mode)
		}
	}
	parent, err := os.Open(filepath.Dir(folder))
	if err != nil {
		return err
	}
	return cmp.Or(parent.Sync(), parent.Close())
}

func (d directory) Get(name string, offset, length int64) ([]byte, error) {
	file, err := os.Open(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", name, archive.ErrMissing)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(0, min(length, info.Size()-offset)))
	n, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:n], nil
}

func (d directory) List(folder string) (names []string, err error) {
	entries, err := os.ReadDir(d.path(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") { // A file has such a name until it is whole.
			names = append(names, entry.Name())
		}
	}
	return names, err
}
