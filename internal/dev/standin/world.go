package standin

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// fate is what became of an attempt.
type fate uint8

const (
	undecided fate = iota
	happened
	void
)

// fates takes about a byte for each attempt, since a partition numbers its attempts in order.
type fates map[fatePage]*[pageSize]fate

const pageSize = 256

type fatePage struct {
	partition string
	number    uint64
}

func (f fates) of(attempt string) *fate {
	partition, number, err := ident.ParseAcceptanceID(attempt)
	if err != nil {
		partition = attempt
	}
	page := f[fatePage{partition, number / pageSize}]
	if page == nil {
		page = new([pageSize]fate)
		f[fatePage{strings.Clone(partition), number / pageSize}] = page
	}
	return &page[number%pageSize]
}

// incoming is a request, and where its reply goes.
type incoming struct {
	request
	replies recipient
}

// recipient takes replies without blocking.
type recipient interface{ put(...reply) }

// tick is how finely the ends of slow calls are timed.
const tick = 500 * time.Microsecond

// delayed is a call that is taking its time.
type delayed struct {
	incoming
	entry Entry
}

// running is an attempt whose calls are taking their time.
type running struct {
	calls     int
	resolvers []incoming
}

// world is what is true at an upstream. One lock orders every act against every
// voiding. It refuses a void attempt and nothing else: a key or an attempt that
// comes twice happens twice, so that a checker can see it.
type world struct {
	// failed is told when the record cannot be written.
	failed func(error)

	mu       sync.Mutex
	stopped  bool
	record   *record
	fates    fates
	behavior Behavior
	random   *rand.Rand
	running  map[string]*running
	held     []incoming
	// ending has the running calls, by the time since opened at which they end.
	ending map[time.Duration][]delayed
	opened time.Time
	// unsent waits for the record to be written.
	unsent []outgoing
}

type outgoing struct {
	reply
	to recipient
}

func openWorld(dir string, failed func(error)) (w *world, err error) {
	w = &world{failed: failed, fates: fates{}, running: map[string]*running{}, random: rand.New(rand.NewPCG(0, 0))}
	w.ending, w.opened = map[time.Duration][]delayed{}, time.Now()
	w.record, err = openRecord(dir, w.note)
	return w, err
}

func (w *world) note(e *Entry) {
	if e.Real {
		*w.fates.of(e.AttemptID) = happened
	} else if e.isVoid() {
		*w.fates.of(e.AttemptID) = void
	}
}

// step changes the world, writes the record, and only then replies.
func (w *world) step(change func(now int64)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped {
		return
	}
	change(time.Now().UnixNano())
	if err := w.record.write(); err != nil {
		w.stopped = true
		w.failed(err)
		return
	}
	for _, out := range w.unsent {
		out.to.put(out.reply)
	}
	w.unsent = w.unsent[:0]
}

func (w *world) take(in incoming, now int64) {
	switch isAct := in.Carrier != ""; {
	case isAct && w.behavior.HoldActs || !isAct && w.behavior.HoldResolves:
		w.held = append(w.held, in)
	case isAct:
		w.begin(in, now)
	default:
		w.resolve(in, now)
	}
}

func (w *world) begin(in incoming, now int64) {
	entry := Entry{AttemptID: in.Attempt, Carrier: in.Carrier, Key: in.Key, Began: now}
	if *w.fates.of(in.Attempt) != void {
		entry.Delay = w.drawDelay()
		entry.LostReply = w.behavior.LostReplies > 0 && w.random.Float64() < w.behavior.LostReplies
		entry.Real = !entry.LostReply || w.random.IntN(2) == 0
	}
	if entry.Delay == 0 {
		w.end(in, entry, now)
		return
	}
	w.endLater(in, entry)
}

// endLater ends the call at the first tick after its delay. Calls that end together share a write and a reply.
func (w *world) endLater(in incoming, entry Entry) {
	r := w.running[in.Attempt]
	if r == nil {
		r = &running{}
		w.running[in.Attempt] = r
	}
	r.calls++
	due := (time.Since(w.opened) + entry.Delay + tick).Truncate(tick)
	if w.ending[due] == nil {
		time.AfterFunc(time.Until(w.opened.Add(due)), func() { w.step(func(now int64) { w.endDue(due, now) }) })
	}
	w.ending[due] = append(w.ending[due], delayed{in, entry})
}

func (w *world) endDue(due time.Duration, now int64) {
	calls := w.ending[due]
	delete(w.ending, due)
	for _, call := range calls {
		w.end(call.incoming, call.entry, now)
		r := w.running[call.Attempt]
		r.calls--
		if r.calls == 0 {
			delete(w.running, call.Attempt)
			for _, resolver := range r.resolvers {
				w.take(resolver, now)
			}
		}
	}
}

func (w *world) end(in incoming, entry Entry, now int64) {
	entry.Ended = now
	w.record.add(&entry)
	w.note(&entry)
	if entry.LostReply {
		time.AfterFunc(2*w.behavior.P99-entry.Delay, func() { in.replies.put(reply{ID: in.ID, TimedOut: true}) })
		return
	}
	w.unsent = append(w.unsent, outgoing{reply{ID: in.ID, Real: entry.Real}, in.replies})
}

// resolve finds or voids. A call that has begun cannot be stopped, so the answer waits for its end.
func (w *world) resolve(in incoming, now int64) {
	if r := w.running[in.Attempt]; r != nil {
		r.resolvers = append(r.resolvers, in)
		return
	}
	fate := w.fates.of(in.Attempt)
	if *fate == undecided {
		*fate = void
		w.record.add(&Entry{AttemptID: in.Attempt, Began: now, Ended: now})
	}
	w.unsent = append(w.unsent, outgoing{reply{ID: in.ID, Real: *fate == happened}, in.replies})
}

func (w *world) drawDelay() time.Duration {
	const z99 = 2.3263478740 // the standard normal's 99th percentile
	b := w.behavior
	if b.Median == 0 {
		return 0
	}
	sigma := math.Log(float64(b.P99)/float64(b.Median)) / z99
	return time.Duration(min(float64(b.Median)*math.Exp(sigma*w.random.NormFloat64()), 2*float64(b.P99)))
}

// behave also lets go of the calls that are no longer held.
func (w *world) behave(b Behavior, now int64) error {
	if b.Median < 0 || b.P99 < b.Median || b.P99 > time.Hour || !(b.LostReplies >= 0 && b.LostReplies <= 1) {
		return errors.New("the behavior is impossible; keep 0 <= median <= p99 <= 1 hour, and lost replies from 0 to 1")
	}
	w.behavior, w.random = b, rand.New(rand.NewPCG(b.Seed, 0))
	held := w.held
	w.held = nil
	for _, in := range held {
		w.take(in, now)
	}
	return nil
}

func (w *world) status(now int64) Status {
	s := Status{Now: now, Running: len(w.running)}
	for _, in := range w.held {
		if in.Carrier != "" {
			s.Held++
		}
	}
	return s
}

func (w *world) close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
	return w.record.close()
}
