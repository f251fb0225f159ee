package ledger

import (
	"reflect"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/store"
)

// postponed runs background jobs when the test says so.
type postponed struct {
	store.DB
	jobs []func()
}

func (p *postponed) Background(job func()) bool {
	p.jobs = append(p.jobs, job)
	return true
}

func (p *postponed) runJobs() {
	for _, job := range p.jobs {
		job()
	}
	p.jobs = nil
}

func TestAPreparedSummaryReadsNothing(t *testing.T) {
	metered := &meter{DB: memoryDB(t)}
	db := &postponed{DB: metered}
	l := Open(db, 1<<30, secret)
	for _, rows := range [][2]int{{0, 600}, {600, 700}} {
		appendRows(l, bigRoot, rows[0], rows[1])
		save(t, db, l)
	}
	if l.Root(bigRoot).PrepareSummary() {
		t.Fatal("the summary is ready before its job has run")
	}
	db.runJobs()
	appendRows(l, bigRoot, 700, 710)
	var got Summary
	ready := l.Root(bigRoot).PrepareSummary()
	if reads := costOf(&metered.reads, func() { got = l.Root(bigRoot).Summary() }); !ready || reads != 0 {
		t.Errorf("ready is %v, and the summary took %d reads", ready, reads)
	}
	if want := l.Root(bigRoot).Summary(); !reflect.DeepEqual(got, want) {
		t.Errorf("the prepared summary is\n%v, want\n%v", got, want)
	}
}
