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

func giveSpaceBack(t *testing.T, busy bool) {
	const commits, roots, chunkBytes = 100, 50, 4 << 10
	disk := vfs.NewMem()
	v := onDisk(t, disk, "/stores")
	db := opened(t, v, "s")
	key := func(root, n int) []byte { return fmt.Appendf(nil, "%c%03d/%03d", store.Permanent, root, n) }
	kept := map[string]string{}
	for n := range commits {
		must.Do(t, db.Commit(func(w store.Writer) {
			for root := range roots {
				chunk := make([]byte, chunkBytes)
				rand.Read(chunk)
				if w.Set(key(root, n), chunk); root == 0 {
					kept[string(key(root, n))] = string(chunk)
				}
			}
		}))
	}
	full := bytesIn(disk, "/stores/s")
	deleteMost := func(w store.Writer) { w.DeleteRange(key(1, 0), key(roots, 0)) }
	must.Do(t, db.Commit(deleteMost))
	for deadline := time.Now().Add(time.Minute); bytesIn(disk, "/stores/s") > full/4; {
		if time.Now().After(deadline) {
			t.Fatalf("the store had %d bytes, and still has %d", full, bytesIn(disk, "/stores/s"))
		}
		must.Do(t, db.Commit(func(w store.Writer) {
			if busy {
				deleteMost(w)
			}
		}))
	}
	must.Do(t, db.Close())
	expect(t, v, "s", kept)
}
