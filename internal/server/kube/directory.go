package kube

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/server/config"
)

// snapshot returns the files of a cluster's directory as they were at one moment, though a command may be writing.
func snapshot(dir string) (files, error) {
	var previous files
	for {
		current, err := readDirectory(dir)
		if err != nil || current.equal(previous) {
			return current, err
		}
		previous = current
	}
}

// readDirectory leaves out temporary files, whose names begin with a dot.
func readDirectory(dir string) (found files, err error) {
	found = files{}
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), ".") {
			var content []byte
			if content, err = os.ReadFile(path); err == nil {
				found[strings.TrimPrefix(path, dir+"/")] = content
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	for _, path := range append(config.Outputs(dir), config.ClusterFilePath(dir)) {
		err = cmp.Or(err, filepath.WalkDir(path, visit))
	}
	return found, err
}

// pack returns the files as a compressed tar archive.
func (f files) pack() (packed []byte, err error) {
	var out bytes.Buffer
	compressed := gzip.NewWriter(&out)
	archive := tar.NewWriter(compressed)
	for _, name := range slices.Sorted(maps.Keys(f)) {
		headerErr := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(f[name]))})
		_, writeErr := archive.Write(f[name])
		err = cmp.Or(err, headerErr, writeErr)
	}
	err = cmp.Or(err, archive.Close(), compressed.Close())
	return out.Bytes(), err
}

func unpack(packed []byte, dir string) error {
	compressed, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	for archive := tar.NewReader(compressed); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case header.Typeflag != tar.TypeReg:
			continue
		case !filepath.IsLocal(header.Name):
			return fmt.Errorf("%q is outside the directory", header.Name)
		}
		content, err := io.ReadAll(archive)
		if err != nil {
			return err
		}
		if err := atomicfile.Write(filepath.Join(dir, header.Name), content, 0o600); err != nil {
			return err
		}
	}
}
