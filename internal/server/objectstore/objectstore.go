// Package objectstore has the places that an archive can be in: a directory, or a bucket of an S3-compatible store.
package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/rootfence/rootfence/internal/core/archive"
)

// IsDirectory reports whether a location is a path, and no URL.
func IsDirectory(location string) bool { return !strings.Contains(location, "://") }

// Check returns an error if the location is malformed.
func Check(location string) error {
	if IsDirectory(location) {
		return nil
	}
	_, err := parseS3(location)
	return err
}

// Same reports that two locations name one place, however they are spelled.
func Same(a, b string) bool {
	if IsDirectory(a) && IsDirectory(b) {
		infoA, errA := os.Stat(a)
		infoB, errB := os.Stat(b)
		return filepath.Clean(a) == filepath.Clean(b) || errA == nil && errB == nil && os.SameFile(infoA, infoB)
	}
	x, errA := parseS3(a)
	y, errB := parseS3(b)
	return errA == nil && errB == nil && x.bucket == y.bucket && x.prefix == y.prefix &&
		strings.EqualFold(x.endpoint.Host, y.endpoint.Host)
}

// Open returns the store at a directory or an s3:// URL, without touching it. Its calls fail once ctx has ended.
// Each call waits up to two minutes for a store that throttles, which suits a command.
func Open(ctx context.Context, location string) (archive.Store, error) {
	return open(ctx, location, 2*time.Minute)
}

// OpenForNode is Open for a node, which tries again by itself, and has to report a failure soon.
func OpenForNode(ctx context.Context, location string) (archive.Store, error) {
	return open(ctx, location, 2*time.Second)
}

func open(ctx context.Context, location string, patience time.Duration) (archive.Store, error) {
	if IsDirectory(location) {
		return detached{directory(location), ctx}, nil
	}
	return openS3(ctx, location, patience)
}

// holds returns nil if the object has just those bytes. Otherwise its error may be ErrMissing or ErrExists.
func holds(store archive.Store, name string, data []byte) error {
	there, err := store.Get(name, 0, int64(len(data))+1)
	if err == nil && !bytes.Equal(there, data) {
		return fmt.Errorf("%s: %w", name, archive.ErrExists)
	}
	return err
}
