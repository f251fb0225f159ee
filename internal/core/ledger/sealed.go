package ledger

import (
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// Seal lets the ledger keep one tally for all of a root's sealed carriers, under the ordinal 0. That keeps the tallies
// from growing with the root's age. It does so when it suits it, so a Summary may have a sealed carrier either way,
// until Sealed is called on it. No row changes, and neither does the digest.
//
// Any goroutine may call isSealed. With nil, the ledger sums up no more.
func (l *Ledger) Seal(root ident.Root, isSealed func(ident.Carrier) bool) {
	if isSealed == nil {
		delete(l.sealed, root)
		return
	}
	if l.sealed == nil {
		l.sealed = map[ident.Root]func(ident.Carrier) bool{}
	}
	l.sealed[cloneRoot(root)] = isSealed
	if running := l.cache.running[l.InMemory(root)]; running != nil {
		running.seal(isSealed)
		l.cache.reweighRunning(running)
	}
}

// Sealed returns the summary with one tally for all the sealed carriers.
func (s Summary) Sealed(root ident.Root, isSealed func(ident.Carrier) bool) Summary {
	s.Tallies = sumSealed(root, s.Tallies, isSealed)
	slices.SortFunc(s.Tallies, byCarrier)
	return s
}

func (s *tallySet) seal(isSealed func(ident.Carrier) bool) {
	if isSealed == nil {
		return
	}
	left := sumSealed(s.root, s.tallies, isSealed)
	s.tallies, s.native, s.others = nil, nil, nil
	for i := range left {
		s.of(left[i].Carrier).Outcomes = left[i].Outcomes
	}
}

func sumSealed(root ident.Root, all []certificate.Tally, isSealed func(ident.Carrier) bool) (left []certificate.Tally) {
	sum := certificate.Tally{Carrier: ident.Carrier{Birth: root}}
	for i := range all {
		if t := &all[i]; t.Carrier == sum.Carrier || isSealed(t.Carrier) {
			sum.Add(&t.Outcomes)
		} else {
			left = append(left, *t)
		}
	}
	if sum.Total() > 0 {
		left = append(left, sum)
	}
	return left
}
