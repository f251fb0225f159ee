// Package atomicfile replaces a file so that a crash leaves the old content or the new, never a mixture.
package atomicfile

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
)

// Write creates or replaces the file, and its directory if that is missing. The file is durable on return.
func Write(path string, data []byte, mode fs.FileMode) error {
	return Fill(path, mode, writing(data))
}

// Create is Write for a path that must be new. If it is not, the error is fs.ErrExist.
func Create(path string, data []byte, mode fs.FileMode) error {
	return publish(path, mode, writing(data), os.Link)
}

func writing(data []byte) func(*os.File) error {
	return func(temp *os.File) error {
		_, err := temp.Write(data)
		return err
	}
}

// Fill is Write for content that is streamed. If fill fails, the path is left as it was.
func Fill(path string, mode fs.FileMode, fill func(temp *os.File) error) error {
	return publish(path, mode, fill, os.Rename)
}

func publish(path string, mode fs.FileMode, fill func(*os.File) error, name func(temp, path string) error) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	temp, err := os.CreateTemp(dir, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	if err := cmp.Or(fill(temp), temp.Chmod(mode), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := name(temp.Name(), path); err != nil {
		return err
	}
	parent, err := os.Open(dir)
	if err != nil {
		return err
	}
	return cmp.Or(parent.Sync(), parent.Close())
}
