// Package objectstore has the places that an archive can be in: a directory, or a bucket of an S3-compatible store.
package objectstore

import (
	"context"
	"strings"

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

// Open returns the store at a directory or an s3:// URL, without touching it. Its calls fail once ctx has ended.
func Open(ctx context.Context, location string) (archive.Store, error) {
	if IsDirectory(location) {
		return directory(location), nil
	}
	return openS3(ctx, location)
}
