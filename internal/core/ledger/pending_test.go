package ledger

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/rootfence/rootfence/ident"
)

func TestAScanOfPendingRowsResumesAfterAnySequence(t *testing.T) {
	const rows = 3*rowsPerSkip + 10
	l := Open(memoryDB(t), 1<<30, secret)
	var sequences []uint64
	check := func() {
		t.Helper()
		for after := range l.Rows() + 2 {
			var got []uint64
			l.Root(bigRoot).Rows().Scan(after, func(row *Row) bool {
				got = append(got, row.Sequence)
				return true
			})
			if first, _ := slices.BinarySearch(sequences, after+1); !slices.Equal(got, sequences[first:]) {
				t.Fatalf("the scan after %d gave %v, want %v", after, got, sequences[first:])
			}
		}
	}
	// The second round has a frozen generation too.
	for range 2 {
		for n := range rows {
			if n%5 == 0 {
				appendRows(l, ident.NewRoot("other", 1), n, n+1)
			}
			appendRows(l, bigRoot, n, n+1)
			sequences = append(sequences, l.Rows())
		}
		check()
		if l.frozen == nil {
			l.Checkpoint()
		}
	}
}

func TestTheCacheIsChargedForWhatARootGrowsBy(t *testing.T) {
	for name, grows := range map[string]struct {
		indexRows, hotRows uint64
		least              int64
	}{
		"its tail":    {indexRows: 512, hotRows: 4096, least: 4 * carriersPerRoot},
		"its tallies": {indexRows: 1, hotRows: 1, least: tallyBytes * carriersPerRoot / 2},
	} {
		t.Run(name, func(t *testing.T) {
			tuned, db := defaultTuning, memoryDB(t)
			tuned.indexRows, tuned.hotRows = grows.indexRows, grows.hotRows
			l := open(db, 1<<30, secret, tuned)
			appendRows(l, bigRoot, 0, 1)
			before := l.cache.used
			for n := 1; n < carriersPerRoot; n++ {
				lookUpNew(t, l, n, 1)
				appendRows(l, bigRoot, n, n+1)
				if n%50 == 49 {
					save(t, db, l)
				}
				checkAccounts(t, l)
			}
			if growth := l.cache.used - before; growth < grows.least {
				t.Fatalf("the root grew by %d bytes, want at least %d", growth, grows.least)
			}
		})
	}
}

func TestAFollowerKeepsNoIndexOrTalliesUntilItLeads(t *testing.T) {
	const rows = 3 * 4096
	db := memoryDB(t)
	l := Open(db, 1<<30, secret)
	appendRows(l, bigRoot, 0, rows)
	if l.active.newest != nil || l.Root(bigRoot).hot {
		t.Fatal("a ledger that nobody searches has indexed or summed its pending rows")
	}
	if matches(l, bigRoot, nthRow(bigRoot, 7)) != 1 {
		t.Fatal("a row from before the first lookup was not found once")
	}
	n := rows
	for ; l.Root(bigRoot).currentTallies() == nil; n++ {
		appendRows(l, bigRoot, n, n+1)
	}
	if steps := n - rows; steps < rows/rowsPerSkip || steps > 2*rows/rowsPerSkip {
		t.Errorf("the tallies caught up with %d rows in %d steps", rows, steps)
	}
	var sum uint64
	for _, tally := range l.Root(bigRoot).Rows().Summary().Tallies {
		sum += tally.Committed
	}
	if sum != uint64(n) {
		t.Errorf("the tallies add up to %d of %d", sum, n)
	}
	save(t, db, l)
	if save(t, db, l); l.active.newest == nil {
		t.Error("a ledger that was searched would have to index its pending rows again")
	}
}

func TestARootWithAUsualNameFillsThreeCacheLines(t *testing.T) {
	var rl RootLedger
	if size := unsafe.Sizeof(rl); size != 3*cacheLine {
		t.Errorf("a root takes %d bytes", size)
	}
	root := ident.NewRoot("nightly-invoices-0194f3a2-7c1e-7b52-9d3a-5f6e8a1b2c4d", 1)
	if rl.setName(root); rl.longName != nil || rl.name() != root {
		t.Errorf("the root %s is not kept in place", root)
	}
}
