package ledger

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

func TestStamps(t *testing.T) {
	for key, want := range map[string]int64{
		"01a3185c-507b-7000-8000-000000000000":        0x01a3185c507b,
		"01A3185C-507B-7000-8000-000000000000/refund": 0x01a3185c507b,
		"01a3185c-507b-4000-8000-000000000000":        0,
		"01a3185g-507b-7000-8000-000000000000":        0,
		"01a3185c-507b-7000":                          0,
		"000000010Z0000000000000000":                  1<<10 + 31,
		"000000010z0000000000000000-2":                1<<10 + 31,
		"000000010U0000000000000000":                  0,
		"invoice-7":                                   0,
	} {
		if got := StampOf([]byte(key)); got != want {
			t.Errorf("%s has the stamp %d, want %d", key, got, want)
		}
	}
}

// Moves, checkpoints in flight, evictions and restarts come in any order, beside a ledger that keeps all in memory.
func TestMovesLoseNoKeyAndChangeNoTally(t *testing.T) {
	small := tuning{indexRows: 8, chunkBytes: 200, mergeEntries: 16, hotRows: 40, hashMask: defaultTuning.hashMask}
	root, other := ident.NewRoot("run", 1), ident.NewRoot("other", 1)
	for seed := range uint64(12) {
		random, db := rand.New(rand.NewPCG(seed, 0)), must.Get(store.NewMemory().Open("state"))
		start := func() *Ledger {
			l := open(db, []int64{1, 1 << 20}[seed%2], nil, small)
			l.RowsMove = true
			return l
		}
		l, whole := start(), Open(must.Get(store.NewMemory().Open("state")), 1<<20, nil)
		var rows []Row
		var moved uint64
		var written store.Checkpoint
		for range 300 {
			switch action := random.IntN(8); {
			case action < 3 || len(rows) == 0:
				for range 1 + random.IntN(1<<random.IntN(7)) {
					n := int64(len(rows))
					row := Row{
						Carrier: ident.Carrier{Birth: root, Ordinal: 1 + random.Uint32N(20)}, Outcome: ident.Committed,
						TimeMs: (1 + n) << 16,
						Key:    fmt.Appendf(nil, "%08x-0000-%d000-8000-%012x", 1+n, 6+random.IntN(2), n),
					}
					whole.Root(root).Append(&row)
					l.Root(root).Append(&row)
					rows = append(rows, row)
				}
			case action == 3 && moved < uint64(len(rows)):
				plan := IndexPlan{After: moved, Through: moved + 1 + random.Uint64N(uint64(len(rows))-moved), Pages: 3}
				checkIndex(t, l, root, plan, rows[plan.After:plan.Through])
				moved = plan.Through
				l.Root(root).Move(moved)
			case action < 7 && written == nil:
				written = l.Checkpoint()
				must.Do(t, db.Commit(written.Write))
			case written != nil:
				if written.Done(); action == 7 && l.rows == l.stored && len(l.active.moves) == 0 {
					l = start()
				}
				written = nil
			}
			if head := l.Root(root).Rows().storedHead(); !l.Root(root).isPending() && head.moved != moved {
				t.Fatalf("seed %d: the store says that %d rows have moved, and %d have", seed, head.moved, moved)
			}
			l.Root(other)
			row, shown := rows[random.IntN(len(rows))], false
			l.Root(root).Find(row.Carrier, row.Key, func(found *Row) bool {
				shown = shown || found.Sequence == row.Sequence && (row.Sequence <= moved || found.Outcome != 0)
				return true
			})
			if !shown && (row.Sequence > moved || row.TimelyStamp() == 0) {
				t.Fatalf("seed %d: row %d is not found, and %d have moved", seed, row.Sequence, moved)
			}
			if !reflect.DeepEqual(l.Root(root).Rows().Summary(), whole.Root(root).Rows().Summary()) {
				t.Fatalf("seed %d: the tallies differ, once %d rows have moved", seed, moved)
			}
		}
		kept := 0
		l.Root(root).Rows().Scan(0, func(*Row) bool { kept++; return true })
		if prints := int(l.Root(root).Rows().Fingerprints()); kept > len(rows)/2 || prints > len(rows)*9/10 {
			t.Errorf("seed %d: of %d rows, it still has %d, and %d fingerprints", seed, len(rows), kept, prints)
		}
	}
}

func checkIndex(t *testing.T, l *Ledger, root ident.Root, plan IndexPlan, rows []Row) {
	var pages [][]byte
	total := 0
	l.Root(root).Rows().IndexPages(plan, 0, func(page []byte, entries, _ int) bool {
		pages, total = append(pages, page), total+entries
		return true
	})
	for _, row := range rows {
		q := l.QueryIndex(l.HashKey(), plan.Pages, row.Carrier, row.Key)
		if !slices.Contains(q.Sequences(pages[q.Page]), row.Sequence) || total != len(rows) {
			t.Fatalf("an index of %d rows has %d entries, or lacks row %d", len(rows), total, row.Sequence)
		}
	}
}
