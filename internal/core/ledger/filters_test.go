package ledger

import (
	"testing"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

func TestAStartReadsFiltersInGroups(t *testing.T) {
	const rows = 100_000
	db := &meter{DB: memoryDB(t)}
	l := Open(db, 1<<30, secret)
	appendRows(l, bigRoot, 0, rows)
	save(t, db, l)
	l = Open(db, 1<<30, secret)
	groups := rows/entriesPerPage/pagesPerGroup + 1
	// About one lookup in a thousand passes its filter, and reads a page.
	if reads := costOf(&db.reads, func() { lookUpNew(t, l, rows, 2000) }); reads > groups+10 {
		t.Errorf("%d groups took %d reads", groups, reads)
	}
}

// Format 1 stored no filters, and paused a merge at any page.
func TestAMergeResumesWithinAGroupOfFilters(t *testing.T) {
	const interval = 1000
	db, small := memoryDB(t), defaultTuning
	small.mergeEntries = 1
	l, rows := open(db, 1<<30, secret, small), 0
	var paused *run
	grow := func() {
		appendRows(l, bigRoot, rows, rows+interval)
		save(t, db, l)
		rows, paused = rows+interval, nil
		runs := l.Root(bigRoot).indexed().runs
		for i := range runs {
			if !runs[i].finished() {
				paused = &runs[i]
			}
		}
	}
	for paused == nil {
		grow()
	}
	paused.writtenPages -= 3
	must.Do(t, db.Commit(func(w store.Writer) {
		w.Set(rootKey(headPrefix, bigRoot), appendHead(nil, &l.Root(bigRoot).indexed().head))
		db.Scan([]byte{directoryPrefix}, []byte{filtersPrefix + 1}, func(key, _ []byte) bool {
			w.Delete(key)
			return true
		})
	}))
	for l = open(db, 1<<30, secret, small); paused != nil; {
		grow()
	}
	l = open(db, 1<<30, secret, small)
	for n := 0; n < rows; n += 7 {
		if matches(l, bigRoot, nthRow(bigRoot, n)) != 1 {
			t.Fatalf("row %d of %d was not found once", n, rows)
		}
	}
}
