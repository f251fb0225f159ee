package ledger

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// maxPrepared bounds the summaries that are kept for a caller who may never come.
const maxPrepared = 256

// preparation is the sum of a root's stored rows, made off the ledger's goroutine.
type preparation struct {
	root ident.Root
	// done is closed once set and through are final. The set is nil if a read failed.
	done    chan struct{}
	set     *tallySet
	through uint64
}

func (p *preparation) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// PrepareSummary starts to read and sum the root's stored rows in the background, and reports whether
// the next Summary can do without the disk. It changes no answer, and Summary never waits for it.
func (rl *RootLedger) PrepareSummary() (ready bool) {
	l := rl.ledger
	if rl.running != nil || l.stored == 0 || !rl.storedAfter(point{}) {
		return true
	}
	if at := l.findPrepared(rl.root); at >= 0 {
		return l.prepared[at].isDone()
	}
	p := &preparation{root: rl.root, done: make(chan struct{})}
	stored, plan := &history{state: l.state, stored: l.stored, lastChained: l.lastChained}, rl.storedPlan()
	started := l.state.Background(func() {
		defer close(p.done)
		p.set, p.through = stored.tallyStored(p.root, plan)
	})
	if started {
		if len(l.prepared) == maxPrepared {
			l.prepared = slices.Delete(l.prepared, 0, 1)
		}
		l.prepared = append(l.prepared, p)
	}
	return p.isDone()
}

func (l *Ledger) findPrepared(root ident.Root) int {
	return slices.IndexFunc(l.prepared, func(p *preparation) bool { return p.root == root })
}

// storedPlan says which of a root's records a sum has to read.
type storedPlan struct{ tallies, rows bool }

func (rl *RootLedger) storedPlan() storedPlan {
	return storedPlan{tallies: !rl.loaded || rl.head.folded.rows > 0, rows: rl.storedAfter(rl.head.folded)}
}

// tally sums all the rows of a root.
func (l *Ledger) tally(rl *RootLedger) *tallySet {
	var set *tallySet
	var through uint64
	if at := l.findPrepared(rl.root); at >= 0 {
		if p := l.prepared[at]; p.isDone() {
			set, through = p.set, p.through
		}
		l.prepared = slices.Delete(l.prepared, at, at+1)
	}
	if set == nil {
		set, through = l.tallyStored(rl.root, rl.storedPlan())
	}
	set.lastChained = &l.lastChained
	l.scan(rl, through, set.add)
	return set
}
