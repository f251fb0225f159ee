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
	conn  net.Conn
	mu    sync.Mutex
	items []T
	// corks counts the goroutines that are about to call uncork.
	corks int
	ready chan struct{}

	// writing is held from taking a batch until it is written.
	writing sync.Mutex
	encoder *gob.Encoder
	batch   []T
}

func newOutbox[T any](conn net.Conn) *outbox[T] {
	return &outbox[T]{conn: conn, ready: make(chan struct{}, 1), encoder: gob.NewEncoder(conn)}
}

// put never blocks.
func (o *outbox[T]) put(items ...T) {
	o.mu.Lock()
	wakes := len(o.items) == 0 && o.corks == 0
	o.items = append(o.items, items...)
	o.mu.Unlock()
	if wakes {
		o.wake()
	}
}

func (o *outbox[T]) wake() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// cork is for a goroutine that can write what it is about to put in, which spares the writer's wake-up.
func (o *outbox[T]) cork() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.corks++
}

// uncork may wait for the connection, but for no other writer.
func (o *outbox[T]) uncork() {
	o.mu.Lock()
	o.corks--
	o.mu.Unlock()
	if o.writing.TryLock() {
		o.writeAndUnlock()
	} else {
		o.wake()
	}
}

// writeAndUnlock closes a connection that has failed.
func (o *outbox[T]) writeAndUnlock() {
	defer o.writing.Unlock()
	o.mu.Lock()
	o.batch, o.items = o.items, o.batch[:0]
	o.mu.Unlock()
	if len(o.batch) > 0 && o.encoder.Encode(o.batch) != nil {
		o.conn.Close()
	}
}

// withdraw returns once the items that match are written, or never will be. It closes a connection that is stuck.
func (o *outbox[T]) withdraw(matches func(T) bool) {
	defer time.AfterFunc(maxSilence, func() { o.conn.Close() }).Stop()
	o.writing.Lock()
	defer o.writing.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.items = slices.DeleteFunc(o.items, matches)
}

// run writes what nobody else does, until stop is closed.
func (o *outbox[T]) run(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-o.ready:
		}
		// Senders come in bursts, so letting them run first saves most writes.
		runtime.Gosched()
		o.writing.Lock()
		o.writeAndUnlock()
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
