package temporalguard

import (
	"context"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// patience is how long a sweep waits to hear what one root has withdrawn.
const patience = 100 * time.Millisecond

// withdrawn is the carriers that a root no longer holds: all if it is cut, and else those that it has stopped.
type withdrawn struct {
	all     bool
	stopped map[string]bool
	// suspended says that the root is live, and lets none of its carriers act for now.
	suspended bool
	// active says that the root is known to be live and not suspended.
	active bool
}

func (w withdrawn) has(carrier ident.Carrier) bool { return w.all || w.stopped[carrier.String()] }

// questions asks about each root once in a sweep. An answer that is late is used in the next one,
// so that the roots of a silent shard do not hold up the cancellation of all the others.
type questions struct {
	ask    func(context.Context, ident.Root) (withdrawn, error)
	byRoot map[ident.Root]*question
}

type question struct {
	answered chan struct{}
	answer   withdrawn
	err      error
	// used is set once a sweep has had the answer, and wanted once this sweep has come to the root.
	used, wanted bool
}

// beginSweep keeps the questions whose answers the last sweep went without, and the cuts, which are for good.
func (q *questions) beginSweep() {
	kept := map[ident.Root]*question{}
	for root, one := range q.byRoot {
		if one.wanted && (!one.used || one.answer.all) {
			one.wanted, kept[root] = false, one
		}
	}
	q.byRoot = kept
}

// withdrawnBy returns nobody while the answer is outstanding.
func (q *questions) withdrawnBy(ctx context.Context, root ident.Root) (withdrawn, error) {
	one := q.byRoot[root]
	if one == nil {
		one = &question{answered: make(chan struct{})}
		q.byRoot[root] = one
		go func() {
			defer close(one.answered)
			one.answer, one.err = q.ask(ctx, root)
		}()
		select {
		case <-one.answered:
		case <-time.After(patience):
		}
	}
	one.wanted = true
	select {
	case <-one.answered:
		one.used = true
		return one.answer, one.err
	default:
		return withdrawn{}, nil
	}
}
