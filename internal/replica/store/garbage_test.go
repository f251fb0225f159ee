package store_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

func bytesIn(files vfs.FS, dir string) (total int64) {
	for _, name := range must.Get(files.List(dir)) {
		if info, err := files.Stat(files.PathJoin(dir, name)); err == nil { // A compaction may have removed it.
			total += info.Size()
		}
	}
	return total
}

// One root that stays has a chunk in every file, so that no file becomes garbage as a whole.
func TestDeletedChunksGiveTheirSpaceBack(t *testing.T) {
	t.Run("among later deletions", func(t *testing.T) { giveSpaceBack(t, true) })
	t.Run("in a store that has gone quiet", func(t *testing.T) { giveSpaceBack(t, false) })
}

const roots = 50

func chunkKey(root, n int) []byte { return fmt.Appendf(nil, "%c%03d/%03d", store.Permanent, root, n) }

func deleteMost(w store.Writer) { w.DeleteRange(chunkKey(1, 0), chunkKey(roots, 0)) }

// fillWithChunks returns those that deleteMost leaves.
func fillWithChunks(t *testing.T, db store.DB) map[string]string {
	const commits, chunkBytes = 100, 4 << 10
	kept := map[string]string{}
	for n := range commits {
		must.Do(t, db.Commit(func(w store.Writer) {
			for root := range roots {
				chunk := make([]byte, chunkBytes)
				rand.Read(chunk)
				if w.Set(chunkKey(root, n), chunk); root == 0 {
					kept[string(chunkKey(root, n))] = string(chunk)
				}
			}
		}))
	}
	return kept
}

// deleteUntilSmall deletes most chunks, and then commits later until their space is free.
func deleteUntilSmall(db store.DB, disk vfs.FS, later func(store.Writer)) error {
	full := bytesIn(disk, "/stores/s")
	err := db.Commit(deleteMost)
	for deadline := time.Now().Add(time.Minute); err == nil && bytesIn(disk, "/stores/s") > full/4; {
		if time.Now().After(deadline) {
			return fmt.Errorf("the store had %d bytes, and still has %d", full, bytesIn(disk, "/stores/s"))
		}
		err = db.Commit(later)
	}
	return err
}

func flipBlobs(t *testing.T, disk vfs.FS) {
	for _, path := range filesEndingIn(disk, ".blob") {
		content := readFile(t, disk, path)
		content[100] ^= 1
		writeFile(t, disk, path, content)
	}
}

func giveSpaceBack(t *testing.T, busy bool) {
	disk := vfs.NewMem()
	v := onDisk(t, disk, "/stores")
	db := opened(t, v, "s")
	kept := fillWithChunks(t, db)
	later := func(store.Writer) {}
	if busy {
		later = deleteMost
	}
	must.Do(t, deleteUntilSmall(db, disk, later))
	must.Do(t, db.Close())
	expect(t, v, "s", kept)
}

// Only the rewrite of a blob file reads the bad block, and no parity can undo the damage.
func TestARewriteThatMeetsACorruptBlockIsAReadError(t *testing.T) {
	disk := vfs.NewMem()
	v := onDisk(t, disk, "/stores")
	db := opened(t, v, "s")
	fillWithChunks(t, db)
	must.Do(t, db.Close())
	flipBlobs(t, disk)
	for _, path := range filesEndingIn(disk, ".parity") {
		must.Do(t, disk.Remove(path))
	}
	db = opened(t, v, "s")
	var err error
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); {
		err = db.Commit(deleteMost)
	}
	if !isReadError(err) {
		t.Errorf("the commits ended with %v", err)
	}
	must.Do(t, db.Close())
}
