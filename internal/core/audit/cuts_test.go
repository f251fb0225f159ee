package audit

import (
	"fmt"
	"maps"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestCutsAreFoundByWhoAndWhyAcrossRestarts(t *testing.T) {
	db, err := store.NewMemory().Open("state")
	if err != nil {
		t.Fatal(err)
	}
	const pauseAt = 3500
	l, want := Open(db), map[string]string{}
	for n := range 5200 {
		event := &apiv1.AuditEvent{TimeMs: int64(n), Actor: "bot", Target: fmt.Sprint("a/", n, "/2")}
		if n >= pauseAt {
			event.TimeMs += PauseMs + 100
		}
		if n%3 == 0 {
			event.Action, event.Detail = Revoke, fmt.Sprint("reason ", n%2)
			want[event.Target] = event.Detail
		}
		l.Append(event)
		if n%700 == 0 {
			commit(t, db, l.Checkpoint().Write)
			l = Open(db)
		}
	}
	list := func(request *pb.ListCuts) map[string]string {
		got := map[string]string{}
		for request.Epochs = true; ; {
			var page *pb.CutRuns
			l.ReadCuts(nil, request, func(runs *pb.CutRuns, _ error) { page = runs })
			for _, run := range page.Runs {
				if run.LastMs-run.FirstMs > PauseMs || int(run.Cuts) != len(run.Epochs) {
					t.Errorf("a run of %d cuts lasts from %d to %d", run.Cuts, run.FirstMs, run.LastMs)
				}
				for _, e := range run.Epochs {
					got[fmt.Sprint(e.Root, "/", e.Epoch)] = run.Reason
				}
			}
			if request.Before = page.Next; request.Before == 0 {
				return got
			}
		}
	}
	if got := list(&pb.ListCuts{}); !maps.Equal(got, want) {
		t.Errorf("it has %d cuts, want %d", len(got), len(want))
	}
	before, after := list(&pb.ListCuts{UntilMs: PauseMs}), list(&pb.ListCuts{SinceMs: PauseMs})
	if len(before) != pauseAt/3+1 || len(before)+len(after) != len(want) {
		t.Errorf("it has %d cuts before the pause, and %d after", len(before), len(after))
	}
	maps.DeleteFunc(want, func(_, reason string) bool { return reason != "reason 1" })
	for _, request := range []*pb.ListCuts{{Contains: "SON 1"}, {Tag: Tag("bot", "reason 1")}} {
		if got := list(request); !maps.Equal(got, want) {
			t.Errorf("%v has %d cuts, want %d", request, len(got), len(want))
		}
	}
}
