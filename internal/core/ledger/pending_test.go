package ledger

import (
	"slices"
	"testing"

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

func TestAppendChargesTheCacheForWhatARootGrowsBy(t *testing.T) {
	for name, grows := range map[string]struct {
		indexRows, hotRows uint64
		least              int64
	}{
		"its tail":    {indexRows: 512, hotRows: 4096, least: 4 * carriersPerRoot},
		"its tallies": {indexRows: 1, hotRows: 1, least: tallyBytes * carriersPerRoot / 2},
	} {
		t.Run(name, func(t *testing.T) {
			tuned := defaultTuning
			tuned.indexRows, tuned.hotRows = grows.indexRows, grows.hotRows
			l := open(memoryDB(t), 1<<30, secret, tuned)
			appendRows(l, bigRoot, 0, 1)
			before := l.cache.used
			for n := 1; n < carriersPerRoot; n++ {
				appendRows(l, bigRoot, n, n+1)
				charged := l.cache.used
				l.cache.reweigh(l.Root(bigRoot))
				if l.cache.used != charged {
					t.Fatalf("at row %d the cache counts %d bytes, and has %d", n, charged, l.cache.used)
				}
			}
			if growth := l.cache.used - before; growth < grows.least {
				t.Fatalf("the root grew by %d bytes, want at least %d", growth, grows.least)
			}
		})
	}
}
