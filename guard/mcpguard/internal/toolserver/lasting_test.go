package toolserver

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/ident"
)

// admittingSink admits each hold, and lists no permits.
type admittingSink struct{ Sink }

func (admittingSink) Hold(_ context.Context, _ string, _ HoldKind, while func(Held) HoldEnd) error {
	while(Held{})
	return nil
}

func (admittingSink) ListOpen(context.Context) (func(string) Permit, bool) { return nil, false }

func TestFailedReadsCostARootOnlyItsNewReads(t *testing.T) {
	for _, shared := range []bool{false, true} {
		table := &rootProcesses{server: &Server{life: t.Context(), sink: admittingSink{}}}
		root := ident.NewRoot("root", 1)
		p := newRootProcess(t.Context(), root)
		p.shared = shared
		clientOf := func(birth ident.Root, n int) Client {
			return Client{Agent: Agent{Carrier: ident.Carrier{Birth: birth, Ordinal: uint32(n)}}}
		}
		admits := func(client Client, isRead bool) bool {
			_, err := table.spareBefore(p, client, Request{Attempt: "a", HoldsRevoke: true, IsDeclaredRead: isRead})
			table.releaseSpare(t.Context(), "a")
			return !errors.Is(err, ErrNotSent)
		}
		var spares sync.WaitGroup
		for n := 1; n <= maxLastingSpares+1; n++ {
			client, waits := clientOf(root, n), make(chan struct{})
			held := Held{Fence: func() context.Context {
				close(waits)
				return context.Background()
			}}
			spares.Go(func() { table.outlastRead(p, client, held, failedReads{client.Carrier, root, afterError}) })
			<-waits
		}
		newcomer := clientOf(root, 2*maxLastingSpares)
		if admits(newcomer, true) {
			t.Error("a read that could add a spare is admitted")
		}
		if !admits(newcomer, false) || !admits(clientOf(root, 1), true) || !admits(clientOf("other", 1), true) {
			t.Error("a tool's call is refused, or the read of a carrier that has a spare, or another root's")
		}
		if table.endIfSpent(p); p.ending {
			t.Error("the process ends")
		}
		for _, end := range p.lastingSpares.Range {
			close(end.(chan struct{}))
		}
		spares.Wait()
		if !admits(newcomer, true) {
			t.Error("a read is refused after the spares have ended")
		}
		table.server.workers.Wait()
	}
}
