package ledger

import (
	"bytes"
	"cmp"
	"math"
	"reflect"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// The steps of a trial that read the ledger later, as another goroutine would.

func (x *trial) runJobs() {
	for len(x.jobs) > 0 {
		job := x.jobs[0]
		x.jobs = x.jobs[1:]
		job()
	}
}

// offloadRows checks that a view of the rows stays as it was.
func (x *trial) offloadRows(root ident.Root) {
	rows, then := x.ledger.Root(root).Rows(), x.model.frozenCopy()
	x.jobs = append(x.jobs, func() {
		var got []Row
		rows.Scan(0, collect(&got, math.MaxInt))
		if want := then.where(root, func(*Row) bool { return true }); !reflect.DeepEqual(got, want) {
			x.t.Fatalf("a view of %s has %d rows, and had %d", root, len(got), len(want))
		}
		if got, want := rows.Summary(), then.summary(root, x.lastChained); !reflect.DeepEqual(got, want) {
			x.t.Fatalf("a view of %s sums to\n%v, want\n%v", root, got, want)
		}
	})
}

// offloadFind checks that a Find which needs no more searches is complete, however old those are.
func (x *trial) offloadFind(root ident.Root, like Row, finished ...*Search) {
	var got []Row
	needed := x.ledger.WithoutReads(finished, func() {
		x.ledger.Root(root).Find(like.Carrier, like.Key, collect(&got, math.MaxInt))
	})
	if len(needed) > 0 {
		x.jobs = append(x.jobs, func() {
			needed[0].Run()
			x.ledger.Learn(needed[0])
			x.offloadFind(root, like, append(finished, needed...)...)
		})
		return
	}
	// A search that is out of date may show a row that the next part of the Find shows again.
	slices.SortFunc(got, func(a, b Row) int { return cmp.Compare(a.Sequence, b.Sequence) })
	got = slices.CompactFunc(got, func(a, b Row) bool { return a.Sequence == b.Sequence })
	want := x.model.where(root, func(r *Row) bool { return r.Carrier == like.Carrier && bytes.Equal(r.Key, like.Key) })
	if !reflect.DeepEqual(got, want) {
		x.t.Fatalf("searches in %s found %d rows, want %d", root, len(got), len(want))
	}
}
