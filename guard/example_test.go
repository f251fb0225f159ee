package guard_test

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

// outbox stands for a database table with the attempt's id as its primary key.
// Whoever inserts the row first, the holder or a resolver, decides the attempt.
type outbox struct{ rows sync.Map }

func (o *outbox) Act(_ context.Context, attempt guard.Attempt, payload []byte) (guard.Result, error) {
	if _, taken := o.rows.LoadOrStore(attempt.ID, ident.Committed); taken {
		return guard.Result{}, guard.NotDone(errors.New("a resolver voided this attempt"))
	}
	fmt.Printf("sending %q\n", payload)
	return guard.Result{Body: []byte("queued")}, nil
}

func (o *outbox) Resolve(_ context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	outcome, _ := o.rows.LoadOrStore(attempt.ID, ident.Failed)
	return guard.Resolution{Outcome: outcome.(ident.Outcome)}, nil
}

func (*outbox) VoidScope() string { return "outbox" }

func (o *outbox) Resolves(voidScope string) bool { return voidScope == o.VoidScope() }

func Example() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	// A real service gets its guard from a client: c.Guard("mail").
	g, mail := guard.New(&fakeSink{}, nil), &outbox{}
	defer g.Close(ctx)

	for range 2 {
		welcome := guard.Effect{Token: effect.Token, Key: "welcome", Payload: []byte("hello")}
		done, err := g.Do(ctx, welcome, mail)
		if err != nil {
			fmt.Println(err)
			return
		}
		fmt.Printf("%s: %s (replayed: %t)\n", done.Receipt.Outcome, done.Receipt.Result, done.Replayed)
	}
	// Output:
	// sending "hello"
	// committed: queued (replayed: false)
	// committed: queued (replayed: true)
}
