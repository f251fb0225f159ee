package ledger

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// Rows is one root's rows at one moment. Another goroutine may read it while the ledger
// goes on, until a checkpoint that begins after that moment is written.
type Rows struct {
	root    ident.Root
	stored  history
	plan    storedPlan
	pending [2]pendingRows
	// running is a copy of a busy root's tallies, or nil.
	running *tallySet
	// index is nil for a root that was not in memory. The hasher has no buffer yet, so each copy gets its own.
	index  *rootIndex
	hasher hasher
}

// storedPlan says which of a root's records a sum has to read.
type storedPlan struct{ tallies, rows bool }

// Rows reads nothing from the store.
func (rl *RootLedger) Rows() *Rows {
	l := rl.ledger
	rl.loadIfNew()
	folded := rl.indexed().folded
	rows := &Rows{
		root: cloneRoot(rl.name()), stored: l.storedHistory(),
		pending: [2]pendingRows{l.frozen.rowsOf(rl), l.active.rowsOf(rl)},
		plan:    storedPlan{tallies: !rl.loaded || folded.rows > 0, rows: rl.storedAfter(folded)},
		hasher:  newHasher(l.meta.hashKey, l.tuning.hashMask),
	}
	if rl.loaded {
		rows.index = rl.indexed()
	}
	if set := rl.currentTallies(); set != nil {
		rows.running = set.snapshot()
	}
	return rows
}

// Scan visits the rows with a sequence above after, ascending, until visit returns
// false. A row is valid only during its visit.
func (r *Rows) Scan(after uint64, visit func(*Row) bool) {
	_ = r.stored.scanStored(r.root, after, visit) && r.scanPending(after, visit)
}

func (r *Rows) scanPending(after uint64, visit func(*Row) bool) bool {
	return r.pending[0].scan(r.root, after, visit) && r.pending[1].scan(r.root, after, visit)
}

// Summary sums the rows. Its cost follows the number of carriers, and not the number of rows.
func (r *Rows) Summary() Summary {
	if r.running != nil {
		return r.running.summary()
	}
	set, through := r.stored.tallyStored(r.root, r.plan)
	r.scanPending(through, set.add)
	return set.summary()
}

// SummaryOf sums the rows of some carriers, as the leaf of their stop has them. It adds to a sum that has all of their
// moved rows. If they have others, it reads the root's rows up to their last.
func (r *Rows) SummaryOf(moved *Sum, wanted func(ident.Carrier) bool) Summary {
	whole, left := r.Summary(), uint64(0)
	own := whole.Counts(wanted)
	for i := range own.Chains {
		left += own.Chains[i].Total()
	}
	for i := range own.Tallies {
		left += own.Tallies[i].Total()
	}
	// No tally says who has such a row.
	readsAll := slices.ContainsFunc(whole.Grounds, func(g Ground) bool { return !g.Outcome.Accepted() })
	set := moved.set
	if left -= moved.exported; left > 0 || readsAll {
		r.Scan(moved.Through, func(row *Row) bool {
			if wanted(row.Carrier) && set.add(row) && row.Exported() {
				left--
			}
			return left > 0 || readsAll
		})
	}
	set.amendments = own.Amendments
	return set.summary()
}
