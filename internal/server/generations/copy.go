package generations

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/objectstore"
)

const (
	// copiesAtOnce is how many objects are copied at a time.
	copiesAtOnce = 16
	// maxDepth is that of a pack or a batch.
	maxDepth = 5
)

// copyFile is the first object of a copy, and has the digest of what is being copied.
const copyFile = "copy.json"

// beginCopy refuses a place that has history, unless an interrupted copy of the same archive has left it. A claim of
// either place ends that, since it raises the place's newest generation.
func beginCopy(source folder, location string, to archive.Store) error {
	record, err := source.recordByPoint(nil)
	if record == nil {
		return err
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", location, record.Cluster, source.generation))
	note := fmt.Appendf(nil, "{\"of\": \"%x\"}\n", digest)
	newest, err := newestGeneration(to)
	if errors.Is(err, errNoArchive) {
		return archive.PutChecked(to, copyFile, note)
	} else if err != nil {
		return err
	}
	found, err := to.Get(copyFile, 0, maxFileBytes)
	if unlessLoss(err) != nil {
		return err
	}
	if newest > source.generation || !bytes.Equal(found, note) {
		return errors.New("the new archive has a cluster's history already; choose an empty place")
	}
	return nil
}

// copyArchive copies every object of one archive to an empty place, or finishes such a copy.
func copyArchive(ctx context.Context, location string, to archive.Store) error {
	from, err := objectstore.Open(ctx, location)
	if err != nil {
		return err
	}
	newest, err := newestGeneration(from)
	if err == nil {
		err = beginCopy(folder{from, newest}, location, to)
	}
	for generation := uint32(1); err == nil && generation <= newest; generation++ {
		err = copyFolder(ctx, from, to, archive.GenerationFolder(generation))
	}
	return err
}

// copyFolder copies the objects in a folder that the other store lacks.
func copyFolder(ctx context.Context, from, to archive.Store, folder string) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(copiesAtOnce)
	var walk func(folder string) error
	walk = func(folder string) error {
		inside, err := from.List(folder)
		if err != nil || len(inside) == 0 {
			return err
		}
		there, err := to.List(folder)
		for i := 0; err == nil && ctx.Err() == nil && i < len(inside); i++ {
			name := path.Join(folder, inside[i])
			if _, copied := slices.BinarySearch(there, inside[i]); !isObject(name) {
				err = walk(name)
			} else if !copied {
				copies.Go(func() error {
					data, err := from.Get(name, 0, archive.MaxObject)
					if err != nil {
						return err
					}
					return archive.PutChecked(to, name, data)
				})
			}
		}
		return cmp.Or(err, ctx.Err())
	}
	err := walk(folder)
	return cmp.Or(copies.Wait(), err)
}

// isObject goes by the layout, since a listing does not tell objects from folders.
func isObject(name string) bool {
	parts := strings.Split(name, "/")
	return len(parts) == maxDepth || path.Ext(name) == ".json" ||
		len(parts) == maxDepth-1 && parts[1] == archive.PointsFolder
}
