package audit

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func deed(n int) *apiv1.AuditEvent {
	event := &apiv1.AuditEvent{TimeMs: int64(n), Actor: "bot", Action: "create-root", Target: fmt.Sprint(n)}
	if n%97 == 0 || n%pageSize == pageSize-1 {
		event.Actor = "on-call"
	}
	if n%7 == 0 {
		event.Action = "revoke"
	}
	return event
}

func TestAnActorsEventsAreFoundWithoutReadingTheOthers(t *testing.T) {
	db, err := store.NewMemory().Open("state")
	if err != nil {
		t.Fatal(err)
	}
	// An earlier program, which keeps no such index, wrote the first events.
	const old = 20*pageSize + 300
	commit(t, db, func(w store.Writer) {
		for n := range old {
			w.Set(append([]byte{eventPrefix}, encode(uint64(n+1))...), store.Encode(deed(n)))
		}
		w.Set(append([]byte{countPrefix}, countKey...), encode(old))
	})
	l := Open(db)
	for n := old; n < events; n++ {
		l.Append(deed(n))
		if n%777 == 0 {
			commit(t, db, l.Checkpoint().Write)
			l = Open(db)
		}
	}
	for range 2 {
		for _, filter := range []*pb.ListAudit{
			{Actor: "on-call"}, {Action: "revoke"}, {Actor: "on-call", Action: "revoke"}, {Actor: "on"},
			{Actor: "revoke"}, {Actor: "on-call", SinceMs: 40 * pageSize},
		} {
			var got, want []string
			for n := int(filter.SinceMs); n < events; n++ {
				e := deed(n)
				if cmp.Or(filter.Actor, e.Actor) == e.Actor && cmp.Or(filter.Action, e.Action) == e.Action {
					want = append(want, e.Target)
				}
			}
			pages := 0
			for more := true; more; pages++ {
				page := l.List(filter)
				filter.After, more = page.After, page.More
				for i, event := range page.Events {
					got, filter.After = append(got, event.Target), page.Numbers[i]
				}
			}
			if !slices.Equal(got, want) || pages > len(want)/matchesPerPage+1 {
				t.Errorf("%v: %d pages had %d events, want %d", filter, pages, len(got), len(want))
			}
		}
		commit(t, db, l.Checkpoint().Write)
		l = Open(db)
	}
}
