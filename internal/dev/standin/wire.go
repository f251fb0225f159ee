package standin

import (
	"encoding/gob"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"
)

// A connection opens with one of these lines, which have the same length. Then
// each side sends gob values: batches of requests and replies, or single commands.
const (
	helloCalls   = "rootfence upstream v1 calls\n"
	helloControl = "rootfence upstream v1 admin\n"
)

// request is an act or, without a carrier, a question to find or void the attempt.
type request struct {
	ID                    uint64
	Attempt, Carrier, Key string
}

// reply says whether the attempt is real. If not, it is void for good.
type reply struct {
	ID   uint64
	Real bool
	// TimedOut stands for a lost reply, and says nothing about the attempt. It comes
	// once the longest time is over, when a caller that knew that time would give up.
	TimedOut bool
}

type command struct {
	Set *Behavior
	// Record asks for the record's bytes, which follow the answer.
	Record bool
}

type commandAnswer struct {
	Status      Status
	RecordBytes int64
	Err         string
}

// Behavior is how an upstream treats calls from now on. The zero value answers each at once.
type Behavior struct {
	// Median and P99 give a log-normal time, cut off at twice P99. An effect becomes real at its end.
	Median, P99 time.Duration
	// LostReplies is the fraction of calls whose callers time out at twice P99. Half of those become real.
	LostReplies float64
	Seed        uint64
	// HoldActs keeps calls from beginning, as if they were stuck on their way. A resolver can void them.
	HoldActs bool
	// HoldResolves keeps resolvers waiting.
	HoldResolves bool
}

// Status is an upstream's state.
type Status struct {
	// Now is its wall clock, in Unix nanoseconds.
	Now int64
	// Held and Running count the acts that wait to begin, and to end.
	Held, Running int
}

// outbox sends what has gathered since its last write as one batch. Its
// senders bound it: each waits for an answer to what it has put in.
type outbox[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
	// writing is held from taking a batch until it is written.
	writing sync.Mutex
}

func newOutbox[T any]() *outbox[T] { return &outbox[T]{ready: make(chan struct{}, 1)} }

func (o *outbox[T]) put(items ...T) {
	o.mu.Lock()
	first := len(o.items) == 0
	o.items = append(o.items, items...)
	o.mu.Unlock()
	if first {
		select {
		case o.ready <- struct{}{}:
		default:
		}
	}
}

// withdraw returns once the items that match are written, or never will be. It closes a connection that is stuck.
func (o *outbox[T]) withdraw(conn net.Conn, matches func(T) bool) {
	defer time.AfterFunc(maxSilence, func() { conn.Close() }).Stop()
	o.writing.Lock()
	defer o.writing.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.items = slices.DeleteFunc(o.items, matches)
}

// run writes until stop is closed. It closes the connection when it ends.
func (o *outbox[T]) run(conn net.Conn, stop <-chan struct{}) {
	defer conn.Close()
	encoder := gob.NewEncoder(conn)
	for batch := []T(nil); ; {
		select {
		case <-stop:
			return
		case <-o.ready:
		}
		// Senders come in bursts, so letting them run first saves most writes.
		runtime.Gosched()
		o.writing.Lock()
		o.mu.Lock()
		batch, o.items = o.items, batch[:0]
		o.mu.Unlock()
		err := encoder.Encode(batch)
		o.writing.Unlock()
		if err != nil {
			return
		}
	}
}

// receive passes on each batch until the connection fails.
func receive[T any](conn net.Conn, take func([]T)) error {
	decoder := gob.NewDecoder(conn)
	for batch := []T(nil); ; {
		// gob leaves the fields that are zero on the wire as they were.
		clear(batch)
		if err := decoder.Decode(&batch); err != nil {
			return err
		}
		take(batch)
	}
}
