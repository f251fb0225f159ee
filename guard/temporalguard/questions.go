package temporalguard

import (
	"context"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// patience is how long a sweep waits to hear whether one root is cut.
const patience = 100 * time.Millisecond

// questions asks about each root once in a sweep. An answer that is late is used in the next one,
// so that the roots of a silent shard do not hold up the cancellation of all the others.
type questions struct {
	ask    func(context.Context, ident.Root) (cut bool, err error)
	byRoot map[ident.Root]*question
}

type question struct {
	answered chan struct{}
	cut      bool
	err      error
	// used is set once a sweep has had the answer, and wanted once this sweep has come to the root.
	used, wanted bool
}

// beginSweep keeps the questions whose answers the last sweep went without, and the cuts, which are for good.
func (q *questions) beginSweep() {
	kept := map[ident.Root]*question{}
	for root, one := range q.byRoot {
		if one.wanted && (!one.used || one.cut) {
			one.wanted, kept[root] = false, one
		}
	}
	q.byRoot = kept
}

// isCut returns false while the answer is outstanding.
func (q *questions) isCut(ctx context.Context, root ident.Root) (bool, error) {
	one := q.byRoot[root]
	if one == nil {
		one = &question{answered: make(chan struct{})}
		q.byRoot[root] = one
		go func() {
			defer close(one.answered)
			one.cut, one.err = q.ask(ctx, root)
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
		return one.cut, one.err
	default:
		return false, nil
	}
}
