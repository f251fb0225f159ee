package ledger

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// checkDirectory holds each listing against the root's own records, and returns how many there are.
func checkDirectory(t *testing.T, l *Ledger) (roots int) {
	t.Helper()
	tags := func(all []byte) map[string]bool {
		set := map[string]bool{}
		for tag := range slices.Chunk(all, tagBytes) {
			set[string(tag)] = true
		}
		return set
	}
	for bucket := range directoryBuckets {
		var listed listings
		listed.read(l.state, bucket)
		for _, entry := range listed.all {
			if len(entry.head) == 0 {
				continue
			}
			roots++
			got, want := entry.rootState(), l.readRoot(entry.root)
			if !reflect.DeepEqual(got.head, want.head) || len(got.tags) != len(want.tags) ||
				!maps.Equal(tags(got.tags), tags(want.tags)) {
				t.Fatalf("%s is listed as %v, and has %v", entry.root, got, want)
			}
		}
	}
	return roots
}

func nthRoot(n int) ident.Root { return ident.NewRoot(fmt.Sprint("run-", n), 1) }

func TestAStartReadsNothingForEachRoot(t *testing.T) {
	const roots, checkpoints = 500, 2 * maxBucketRecords
	db := &meter{DB: memoryDB(t)}
	l := Open(db, 1<<30, secret)
	for round := range checkpoints {
		for n := range roots {
			appendRows(l, nthRoot(n), round, round+1)
		}
		save(t, db, l)
	}
	if read := costOf(&db.read, func() { l = Open(db, 1<<30, secret) }); read > 20*roots*checkpoints {
		t.Errorf("Open read %d bytes for %d rows", read, roots*checkpoints)
	}
	reads := costOf(&db.reads, func() {
		for n := range roots {
			if matches(l, nthRoot(n), nthRow(nthRoot(n), checkpoints)) != 0 {
				t.Fatal("a new key was found")
			}
		}
	})
	if listed := checkDirectory(t, l); reads != 0 || listed != roots {
		t.Errorf("new keys took %d reads, and %d roots are listed", reads, listed)
	}
	for n := range roots {
		if matches(l, nthRoot(n), nthRow(nthRoot(n), n%checkpoints)) != 1 {
			t.Fatalf("a key of root %d was not found once", n)
		}
	}
}

func TestTheDirectoryFollowsWhatIsInMemory(t *testing.T) {
	const roots = 1000
	db := memoryDB(t)
	l := Open(db, 1<<30, secret)
	for n := range roots {
		appendRows(l, nthRoot(n), 0, 3)
		if n%2 == 0 {
			l.Root(nthRoot(n)).Retire()
		}
	}
	save(t, db, l)
	save(t, db, l)
	if listed := checkDirectory(t, l); listed != roots/2 {
		t.Errorf("%d roots are listed, want the %d that are not retired", listed, roots/2)
	}
	l = Open(db, 32<<10, secret)
	save(t, db, l)
	if listed := checkDirectory(t, l); listed != int(l.cache.byHash.used) || listed > roots/4 {
		t.Errorf("%d roots are listed, and a smaller memory holds %d", listed, l.cache.byHash.used)
	}
}

func TestALostRecordOfTheDirectoryIsAReadError(t *testing.T) {
	db := memoryDB(t)
	l := Open(db, 1<<30, secret)
	for n := range 3 {
		appendRows(l, bigRoot, n, n+1)
		save(t, db, l)
	}
	err := db.Commit(func(w store.Writer) {
		for bucket := range directoryBuckets {
			w.Delete(directoryKey(bucket, 1))
		}
	})
	if err != nil || !panicsWithReadError(func() { Open(db, 1<<30, secret) }) {
		t.Errorf("the loss went unnoticed (%v)", err)
	}
}

func TestASummaryReadsOnlyWhatTheRootHasStored(t *testing.T) {
	db := &meter{DB: memoryDB(t)}
	l := Open(db, 1<<30, secret)
	appendRows(l, nthRoot(1), 0, 3)
	appendRows(l, nthRoot(2), 0, int(defaultTuning.indexRows))
	save(t, db, l)
	appendRows(l, nthRoot(0), 0, 3)
	for n, want := range []int{0, 1, 1} {
		if reads := costOf(&db.reads, func() { l.Root(nthRoot(n)).Rows().Summary() }); reads != want {
			t.Errorf("the summary of root %d took %d reads, want %d", n, reads, want)
		}
	}
}
