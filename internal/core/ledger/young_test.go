package ledger

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

const testBudget = 1 << 20

func saveWithin(t testing.TB, db store.DB, l *Ledger, budget int64) {
	t.Helper()
	c := l.CheckpointWithin(budget)
	must.Do(t, db.Commit(c.Write))
	c.Done()
}

func keysWith(db store.Reader, prefix byte) (n int) {
	db.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, _ []byte) bool { n++; return true })
	return n
}

func TestRowsStayYoungOnlyWhileThatPays(t *testing.T) {
	db := memoryDB(t)
	l := Open(db, 1<<20, secret)
	for _, step := range []struct {
		roots, rows int
		young       bool
	}{
		{10, 10, true}, {10, 10, true}, {1000, 10, false}, // The budget is full.
		{10, 10, true}, {1, 1, false}, {10, 10, true}, {0, 0, false}, // It is quiet.
		{1, 20, true}, {1, 200, false}, // The root fills a chunk.
	} {
		for i := range step.roots {
			root := bigRoot
			if i > 0 {
				root = ident.NewRoot(fmt.Sprint("run-", i), 1)
			}
			appendRows(l, root, int(l.Rows()), int(l.Rows())+step.rows)
		}
		saveWithin(t, db, l, testBudget)
		// Release 0.7.0 refuses any format above 2, and would not see the copies.
		record, _ := db.Get(metaKey)
		format := record[0]
		if HasYoungRows(db) != step.young || keysWith(db, youngPrefix) > 0 != step.young || format > 2 != step.young {
			t.Fatalf("at row %d the store has format %d, and %d copies", l.Rows(), format, keysWith(db, youngPrefix))
		}
		rows := l.Rows()
		if l = Open(db, 1<<20, []byte("a new key")); l.Rows() != rows || matches(l, bigRoot, nthRow(bigRoot, 7)) != 1 {
			t.Fatalf("a start finds %d of %d rows, or not their keys", l.Rows(), rows)
		}
	}
}

func TestAStartRemembersWhatYoungCheckpointsErasedAndMoved(t *testing.T) {
	db, erased := memoryDB(t), ident.NewRoot("erased", 1)
	l := Open(db, 1<<20, secret)
	appendRows(l, erased, 0, 10)
	appendRows(l, bigRoot, 0, 1000)
	save(t, db, l)
	appendRows(l, erased, 10, 100)
	l.Erase(erased)
	l.Root(bigRoot).Move(500)
	saveWithin(t, db, l, testBudget)
	if !HasYoungRows(db) {
		t.Fatal("the rows were filed")
	}
	l = Open(db, 1<<20, secret)
	save(t, db, l)
	if moved, heads := l.Root(bigRoot).indexed().moved, keysWith(db, headPrefix); moved != 500 || heads != 1 {
		t.Errorf("rows have moved through %d, and the store has %d roots", moved, heads)
	}
}

func TestALostOrShortCopyIsDamage(t *testing.T) {
	for number := range uint64(4) {
		for name, damage := range map[string]func(w store.Writer, key, value []byte){
			"lost":  func(w store.Writer, key, _ []byte) { w.Delete(key) },
			"short": func(w store.Writer, key, value []byte) { w.Set(key, value[:len(value)-1]) },
		} {
			db := memoryDB(t)
			l := Open(db, 1<<20, secret)
			appendRows(l, bigRoot, 0, 40)
			if saveWithin(t, db, l, testBudget); l.meta.copies != 4 {
				t.Fatalf("there are %d copies", l.meta.copies)
			}
			value, _ := db.Get(youngKey(number))
			must.Do(t, db.Commit(func(w store.Writer) { damage(w, youngKey(number), value) }))
			if !panicsWithReadError(func() { Open(db, 1<<20, secret) }) {
				t.Errorf("copy %d is %s, and the ledger opens", number, name)
			}
		}
	}
}

// BenchmarkFullBudget fills the largest budget that a partition can have, as a follower does, and times what that
// could stall: its longest checkpoint, a start, a new leader's first lookup, and the filing's two parts.
func BenchmarkFullBudget(b *testing.B) {
	const budget, rowsAtOnce = 64 << 20, 25_000
	roots := make([]ident.Root, 40_000)
	for i := range roots {
		roots[i] = ident.NewRoot(fmt.Sprint("run-", i), 1)
	}
	longest := map[string]time.Duration{}
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		longest[what] = max(longest[what], time.Since(began))
	}
	for b.Loop() {
		db, zipf := diskDBs(b, 1)[0], rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 50, uint64(len(roots)-1))
		l := Open(db, 256<<20, secret)
		checkpoint := func(kind string, begin func() store.Checkpoint) {
			var c store.Checkpoint
			timed(kind+"-on-group", func() { c = begin() })
			timed(kind+"-write", func() { must.Do(b, db.Commit(c.Write)) })
			timed(kind+"-on-group", c.Done)
		}
		for n := 0; l.active.weight() < budget; n += rowsAtOnce {
			for i := range rowsAtOnce {
				root := roots[zipf.Uint64()]
				l.Root(root).Append(nthRow(root, n+i))
			}
			checkpoint("copy", func() store.Checkpoint { return l.CheckpointWithin(2 * budget) })
		}
		timed("first-lookup", func() { matches(l, roots[0], nthRow(roots[0], -1)) })
		timed("start", func() { l = Open(db, 256<<20, secret) })
		checkpoint("filing", l.Checkpoint)
		b.ReportMetric(float64(l.Rows()), "rows")
	}
	for what, took := range longest {
		b.ReportMetric(took.Seconds()*1000, what+"-ms")
	}
}

// BenchmarkFilingPeriods gives a ledger one partition's share of a wide fleet: 8,000 rows of 13,000 roots in each
// checkpoint. It reports the processor time of a row over whole periods, with the store's own work.
func BenchmarkFilingPeriods(b *testing.B) {
	const rowsAtOnce, checkpoints = 8000, 68
	roots := make([]ident.Root, 13_000)
	for i := range roots {
		roots[i] = ident.NewRoot(fmt.Sprint("run-", i), 1)
	}
	used := func() time.Duration {
		var usage syscall.Rusage
		must.Do(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, period := range []int{1, 4, 17, 34} {
		b.Run(fmt.Sprint("period=", period), func(b *testing.B) {
			for b.Loop() {
				db, zipf := diskDBs(b, 1)[0], rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 50, uint64(len(roots)-1))
				l, before := Open(db, 256<<20, secret), used()
				for n := range checkpoints {
					for i := range rowsAtOnce {
						root := roots[zipf.Uint64()]
						l.Root(root).Append(nthRow(root, n*rowsAtOnce+i))
					}
					if (n+1)%period == 0 {
						save(b, db, l)
					} else {
						saveWithin(b, db, l, 64<<20)
					}
				}
				b.ReportMetric(float64(used()-before)/rowsAtOnce/checkpoints, "cpu-ns/row")
			}
		})
	}
}
