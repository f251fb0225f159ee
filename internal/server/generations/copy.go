package generations

import (
	"context"
	"errors"
	"path"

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

// copyArchive copies every object of one archive to an empty place.
func copyArchive(ctx context.Context, location string, to archive.Store) error {
	from, err := objectstore.Open(ctx, location)
	if err != nil {
		return err
	}
	if _, err := newestGeneration(to); err == nil {
		return errors.New("the new archive has a cluster's history already; choose an empty place")
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(copiesAtOnce)
	var walk func(name string, depth int) error
	walk = func(name string, depth int) (err error) {
		var inside []string
		isPoint := path.Base(path.Dir(path.Dir(name))) == archive.PointsFolder
		if depth < maxDepth && path.Ext(name) != ".json" && !isPoint {
			inside, err = from.List(name)
		} else {
			copies.Go(func() error {
				data, err := from.Get(name, 0, archive.MaxObject)
				if err != nil {
					return err
				}
				return archive.PutChecked(to, name, data)
			})
		}
		for i := 0; err == nil && ctx.Err() == nil && i < len(inside); i++ {
			err = walk(path.Join(name, inside[i]), depth+1)
		}
		return err
	}
	newest, err := newestGeneration(from)
	for generation := uint32(1); err == nil && generation <= newest; generation++ {
		err = walk(archive.GenerationFolder(generation), 1)
	}
	if copyErr := copies.Wait(); copyErr != nil {
		return copyErr
	}
	return err
}
