package audit

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const (
	events = 50*pageSize + 500
	// The clock is far ahead at one event, and behind for a stretch near the end.
	aheadAt, aheadMs     = 7_777, 1 << 50
	behindFrom, behindTo = events - 3000, events - 200
	sinceMs              = events - 3100
)

func timeOf(event int) int64 {
	switch {
	case event == aheadAt:
		return aheadMs
	case event >= behindFrom && event < behindTo:
		return 5
	}
	return int64(event)
}

func commit(t *testing.T, db store.DB, fill func(store.Writer)) {
	t.Helper()
	if err := db.Commit(fill); err != nil {
		t.Fatal(err)
	}
}

// checkRecent requires every event since sinceMs, from a few pages.
func checkRecent(t *testing.T, l *Log) {
	t.Helper()
	var got, want []int64
	for event := range events {
		if timeOf(event) >= sinceMs {
			want = append(want, timeOf(event))
		}
	}
	pages := 0
	for after, more := uint64(0), true; more; pages++ {
		page := l.List(&pb.ListAudit{After: after, SinceMs: sinceMs})
		for _, event := range page.Events {
			if event.TimeMs >= sinceMs {
				got = append(got, event.TimeMs)
			}
		}
		after, more = page.After+uint64(len(page.Events)), page.More
	}
	if !slices.Equal(got, want) || pages > 3 {
		t.Errorf("%d pages had %d recent events, want %d", pages, len(got), len(want))
	}
	if page := l.List(&pb.ListAudit{SinceMs: aheadMs + 1}); len(page.Events) > 0 || page.More || page.After != events {
		t.Errorf("with no recent event, a page has %d after %d", len(page.Events), page.After)
	}
}

func TestRecentEventsAreFoundWhateverTheClockDid(t *testing.T) {
	db, err := store.NewMemory().Open("state")
	if err != nil {
		t.Fatal(err)
	}
	// Version 1 stored the events and their number, and no index.
	const old = events - 100
	commit(t, db, func(w store.Writer) {
		for event := range old {
			key := append([]byte("y"), encode(uint64(event+1))...)
			w.Set(key, store.Encode(&apiv1.AuditEvent{TimeMs: timeOf(event)}))
		}
		w.Set([]byte("zevents"), encode(old))
	})
	l := Open(db)
	for event := old; event < events; event++ {
		l.Append(&apiv1.AuditEvent{TimeMs: timeOf(event)})
	}
	checkRecent(t, l)

	commit(t, db, l.Checkpoint().Write)
	counted := &countingReader{Reader: db}
	l = Open(counted)
	if counted.keys > events/pageSize+1 {
		t.Errorf("the second start read %d keys", counted.keys)
	}
	checkRecent(t, l)
}

type countingReader struct {
	store.Reader
	keys int
}

func (r *countingReader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(from, to, func(key, value []byte) bool {
		r.keys++
		return visit(key, value)
	})
}
