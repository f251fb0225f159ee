package operator

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// Command is the subcommand of "rootfence drill" that calls Serve.
const Command = "operator"

const connectTimeout = 30 * time.Second

// The drill sends a setup and then orders. The operator answers with an empty event once it is connected,
// and then with each order's events.
type (
	setup struct {
		Cluster string
		Origin  time.Duration
	}
	numberedOrder struct {
		Number int
		Order  Order
	}
	numberedEvent struct {
		Number int
		Event  Event
	}
)

// Serve carries out the orders that it reads, until ctx or the input ends, as the input does when the drill dies.
// A read cannot be interrupted, so one may outlast the call.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	ended := make(chan error, 1)
	go func() { ended <- serve(ctx, input, output) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func serve(ctx context.Context, input io.Reader, output io.Writer) error {
	orders := gob.NewDecoder(input)
	var s setup
	if err := orders.Decode(&s); err != nil {
		return err
	}
	origin, err := fromMachineClock(s.Origin)
	if err != nil {
		return err
	}
	c, err := connect(ctx, s.Cluster)
	if err != nil {
		return err
	}
	defer c.Close()

	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	events := &outbox{filled: make(chan struct{}, 1)}
	running.Go(func() { events.send(ctx, gob.NewEncoder(output)) })
	events.put(numberedEvent{})
	for {
		var next numberedOrder
		if err := orders.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		t := &task{
			Order: next.Order, client: c, now: func() record.Time { return time.Since(origin) },
			report: func(e Event) { events.put(numberedEvent{next.Number, e}) },
		}
		running.Go(func() { t.run(ctx) })
	}
}

// connect returns a client whose connections are open, as those of an operator at work are.
func connect(ctx context.Context, path string) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	file, err := client.ReadClusterFile(path)
	if err != nil {
		return nil, err
	}
	c, err := file.Connect(ctx)
	if err != nil {
		return nil, err
	}
	// These names reach every shard. No such root exists, so the answers do not matter.
	for n := range 8 * len(c.Map().Nodes) {
		nobody := &apiv1.RootEpoch{Root: fmt.Sprint("drill-nobody-", n), Epoch: record.Epoch}
		_, _ = c.Revoke(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{nobody}, Reason: "connect", DryRun: true})
		_, _ = c.GetCertificate(ctx, nobody)
	}
	return c, nil
}

// outbox holds events while the drill is slow to read them, so that no task waits for the drill.
// It is bounded by the orders that the drill has given.
type outbox struct {
	mu sync.Mutex
	// Prompt events go first, since a root sends traffic until the drill hears of its acknowledgement.
	prompt, bulky []numberedEvent
	filled        chan struct{}
}

func (o *outbox) put(e numberedEvent) {
	o.mu.Lock()
	if kind := e.Event.Kind; kind == Provisional || kind == Final || kind == Done {
		o.bulky = append(o.bulky, e)
	} else {
		o.prompt = append(o.prompt, e)
	}
	o.mu.Unlock()
	select {
	case o.filled <- struct{}{}:
	default:
	}
}

func (o *outbox) take() (e numberedEvent, found bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, queue := range []*[]numberedEvent{&o.prompt, &o.bulky} {
		if len(*queue) > 0 {
			e, (*queue)[0], *queue = (*queue)[0], numberedEvent{}, (*queue)[1:]
			return e, true
		}
	}
	return e, false
}

func (o *outbox) send(ctx context.Context, to *gob.Encoder) {
	for {
		for e, found := o.take(); found; e, found = o.take() {
			if to.Encode(e) != nil {
				return // The drill has gone, so the input ends too.
			}
		}
		select {
		case <-o.filled:
		case <-ctx.Done():
			return
		}
	}
}
