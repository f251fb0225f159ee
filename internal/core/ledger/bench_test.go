package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

const rowsPerCheckpoint = 200_000

func diskDBs(b *testing.B, n int) (dbs []store.DB) {
	volume := must.Get(store.OpenVolume(b.TempDir(), store.Options{}))
	for i := range n {
		db := must.Get(volume.Open(fmt.Sprint("ledger-", i)))
		b.Cleanup(func() { _ = db.Close() })
		dbs = append(dbs, db)
	}
	return dbs
}

// BenchmarkEffect includes checkpoints, but not compactions. experiments/duplicateindex measures the whole cost.
func BenchmarkEffect(b *testing.B) {
	db, roots := diskDBs(b, 1)[0], make([]ident.Root, 40_000)
	for i := range roots {
		roots[i] = ident.NewRoot(fmt.Sprint("run-", i), 1)
	}
	l, zipf := Open(db, 256<<20, secret), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 1, uint64(len(roots)-1))
	for n := 1; b.Loop(); n++ {
		root := roots[zipf.Uint64()]
		row := nthRow(root, n)
		matches(l, root, row)
		l.Root(root).Append(row)
		if n%rowsPerCheckpoint == 0 {
			save(b, db, l)
		}
	}
}

func BenchmarkRootWithAMillionRows(b *testing.B) {
	const rows = 1_000_000
	db := diskDBs(b, 1)[0]
	l := Open(db, 256<<20, secret)
	for n := 0; n < rows; n += rowsPerCheckpoint {
		appendRows(l, bigRoot, n, n+rowsPerCheckpoint)
		save(b, db, l)
	}
	n := 0
	for _, c := range []struct {
		name string
		run  func()
	}{
		{"replay", func() { matches(l, bigRoot, nthRow(bigRoot, n*7919%rows)) }},
		{"tallies", func() { l.Root(bigRoot).Rows().Summary() }},
		{"tallies after a restart", func() { Open(db, 256<<20, secret).Root(bigRoot).Rows().Summary() }},
		{
			"first lookup after a restart", func() {
				matches(Open(db, 256<<20, secret), bigRoot, nthRow(bigRoot, rows+n))
			},
		},
		{"scan", func() { l.Root(bigRoot).Rows().Scan(0, func(*Row) bool { return true }) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for ; b.Loop(); n++ {
				c.run()
			}
		})
	}
}
