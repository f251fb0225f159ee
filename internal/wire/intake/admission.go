package intake

import (
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/credit"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// This file has the limit of an edge as a whole. It begins when most leaders answer late.
// One late leader has a limit of its own, in the forwarder. A node's door gets no verdicts.

// leastCredit is what an edge may have under way however late its leaders are, so that a small fleet on a slow machine
// is never refused.
const leastCredit = 512

// Work that has begun may pass the limit by about a begunPart.
const begunPart = 4

// An edge is overloaded from a backlog of lastingBacklog, which takes five periods. A stall, or the calls that
// callers have saved up while they connected, leave one that is gone sooner.
const lastingBacklog, mostBacklog = 2 * credit.LastingPeriods, 13

var epoch = time.Now()

// ErrBusy refuses new work that is beyond an edge's limit.
var ErrBusy = reason.Overloaded.Errorf("this edge has more calls than are answered in time; slow down and try again")

// Manner is how a batch's caller calls, which decides how readily an overloaded edge refuses it.
type Manner uint8

const (
	// Pipelined callers have any number of calls under way.
	Pipelined Manner = iota
	// Sole is the one call of an HTTP/1.1 connection.
	Sole
	// Begun is for work that has been admitted: the effect that follows its spawn, or a proxied call's admission.
	Begun
)

// admission is guarded by the door's lock, apart from its atomic fields and the drawing of lots.
type admission struct {
	limit                   credit.Limit
	odds                    credit.Odds
	isLimited, isOverloaded atomic.Bool
	// Refused counts the calls that have got ErrBusy.
	Refused atomic.Uint64
	// firsts is the weight of the calls that found no other of their root under way.
	firsts int
	// verdicts and hasBacklog are of the present period, which began at beganAt, in nanoseconds from the epoch.
	verdicts   credit.Tally
	hasBacklog bool
	beganAt    atomic.Int64
	// backlog rises by two for each period with a backlog, and falls by one for each without.
	backlog int
}

// isStrained reports that the edge refuses calls of all roots, or reads them late. It also ends a period that is due,
// since no verdict may come while every call is refused.
func (d *Door) isStrained() bool {
	if !d.isOverloaded.Load() {
		return false
	}
	if since := time.Since(epoch) - time.Duration(d.beganAt.Load()); since >= credit.Period {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.judge(time.Now())
	}
	return d.isOverloaded.Load()
}

// NoteVerdict takes one on a leader's answers.
func (d *Door) NoteVerdict(v credit.Verdict, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.verdicts.Add(v)
	d.judge(now)
}

// NoteBacklog says that a loop's sockets wait long.
func (d *Door) NoteBacklog(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hasBacklog = true
	d.judge(now)
}

// judge ends a period if that is due. It needs the lock.
func (d *Door) judge(now time.Time) {
	verdict, hasEnded := d.verdicts.End(now)
	if !hasEnded {
		return
	}
	began := time.Duration(d.beganAt.Swap(int64(now.Sub(epoch))))
	if !d.odds.AreEven() {
		d.limit.NoteRefusal(now)
	}
	d.limit.Judge(verdict == credit.Late, leastCredit, d.used(), now)
	if d.hasBacklog {
		d.backlog = min(d.backlog+2, mostBacklog)
		d.odds.Adjust()
	} else {
		for range min((now.Sub(epoch)-began)/credit.Period, mostBacklog) { // Several may have passed with no call.
			d.backlog = max(d.backlog-1, 0)
			d.odds.Adjust()
		}
	}
	d.isLimited.Store(d.limit.Bound() > 0)
	d.isOverloaded.Store(d.backlog >= lastingBacklog || !d.odds.AreEven())
	d.hasBacklog = false
}

// used needs the lock.
func (d *Door) used() int { return d.roots.Used() + d.unproven.Used() }

// chanceOf returns that of the batch's new work. soleToken is called only for a Sole call, and seldom.
func (d *Door) chanceOf(batch *Batch, soleToken func() string) credit.Chance {
	if batch.Manner == Begun {
		return credit.Chance{}
	}
	if batch.Manner == Sole && batch.Conn.ShortensQueue(func() string { return rootIn(soleToken()) }) {
		return credit.NoChance
	}
	if !d.isStrained() {
		return credit.Chance{}
	}
	// To refuse a sole call costs the edge half as much as to serve it, and its caller can send no other meanwhile.
	if loop, onLoop := batch.Worker.(Refuser); onLoop && batch.Manner == Pipelined {
		return d.odds.For(loop.Waited())
	}
	return d.odds.For(0)
}

// rootIn returns "" for a malformed token.
func rootIn(text string) string {
	parsed, err := token.Parse(text)
	if err != nil {
		return ""
	}
	return parsed.Carrier.Birth.String()
}

func (b *Batch) soleToken() string {
	text, _ := b.Calls[0].Credential()
	return string(text)
}

// wins draws two lots for a spawn, which is wasted if its effect is then refused.
func wins(op framing.Op, c credit.Chance) bool { return c.Wins() && (op != framing.Spawn || c.Wins()) }

// withinLimit needs the lock. The call's root has own under way. A root's only call competes only with others like
// it, so it need not wait until a flood has drained.
func (d *Door) withinLimit(manner Manner, own int, now time.Time) bool {
	used := d.firsts
	if own > 0 {
		used = d.used()
	}
	if manner == Begun {
		used -= used / begunPart
	}
	admitted := d.limit.Admits(own, used, now)
	if own == 0 {
		d.odds.Note(admitted)
	}
	return admitted
}

// AdmitsProxied decides on a proxied request before anything is spent on it. Its admission then comes as Begun.
// findToken returns the request's token, or "".
func (d *Door) AdmitsProxied(conn *connlimit.Conn, findToken func() string) bool {
	if !d.chanceOf(&Batch{Manner: Sole, Conn: conn}, findToken).Wins() {
		d.Refused.Add(1)
		return false
	}
	return true
}
