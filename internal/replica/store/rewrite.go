package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1 panics on its own goroutine if the rewrite of a blob file cannot read a block, and would do so again at
// every start. So the file is read once before, when the rewrite creates its output, which may fail without harm.
// A store has one rewrite at a time.

const rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// A blob file's index has a header, and a column with the offset of each block and of the last one's end.
const (
	blobIndexHeaderBytes = 4
	blobOffsetsColumn    = 1
)

func (h *health) beginRewrite(info pebble.BlobFileRewriteInfo) {
	h.rewriting.Store(new(info.Input.DiskFileNum.String() + blobSuffix))
}

// endRewrite takes a failure, which Pebble does not count as a BackgroundError.
func (h *health) endRewrite(info pebble.BlobFileRewriteInfo) {
	if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		h.stopWrites(info.Err)
	}
}

// checkRewrite reads the file that is about to be rewritten.
func (p pebbleFS) checkRewrite(dir string) error {
	path := p.PathJoin(dir, *p.health.rewriting.Load())
	err := p.readBlob(path, readEveryBlock)
	if err != nil && isDamage(err) {
		return p.damaged(path, err)
	}
	return err
}

// damaged marks the store. Wrapping a missing file's or a checksum's error would let Pebble recognize it.
// EIO is kept, since it tells the replica that the store may be read later.
func (p pebbleFS) damaged(path string, cause error) error {
	p.health.markCorrupt(fmt.Errorf("%s: %w", path, cause))
	if errors.Is(cause, syscall.EIO) {
		return fmt.Errorf("%s cannot be read: %w", path, syscall.EIO)
	}
	return fmt.Errorf("%s is damaged: %s", path, cause.Error())
}

// readBlob reads a blob file's footer, and then calls more.
func (p pebbleFS) readBlob(path string, more func(*blob.FileReader) error) error {
	file, err := p.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	return more(reader)
}

func readEveryBlock(reader *blob.FileReader) error {
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), blobIndexHeaderBytes)
	offsets := colblk.DecodeColumn(
		&columns, blobOffsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
