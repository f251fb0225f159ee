package connlimit

import (
	"container/list"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// startsPerProcessor is how many connections start in a second, as if there were at least minProcessors.
	startsPerProcessor = 250
	minProcessors      = 4
	// shortDivisor divides that while the pool is short, since the callers that it closes may come straight back.
	shortDivisor = 4
	// startsAtOnce may start together after a quiet time.
	startsAtOnce, leastAtOnce = 64, 2
	startTick                 = time.Millisecond
)

// StartsForProcessors returns a rate of new connections whose handshakes take a small part of this process's CPU.
func StartsForProcessors() int { return startsPerProcessor * max(minProcessors, runtime.GOMAXPROCS(0)) }

// startQueue spaces the first work on new connections, such as TLS handshakes. Addresses take turns. An address's
// newest connection goes first, so that a newcomer does not wait behind a flood from its own machine.
type startQueue struct {
	perSecond rate.Limit

	mu         sync.Mutex
	limiter    *rate.Limiter
	shortUntil time.Time
	// spare is nil unless the server has asked for it.
	spare     *spareTime
	byAddress map[string]*waitingAddress
	// turns has each *waitingAddress, the next one first. ticking is set while a call of tick is due.
	turns   list.List
	ticking bool
}

// waitingAddress has a channel for each of its waiting connections, oldest first, which is closed to start it.
type waitingAddress struct {
	name    string
	waiting list.List
	turn    *list.Element
}

// newStartQueue returns nil, which makes nobody wait, for a rate of 0.
func newStartQueue(perSecond int) *startQueue {
	if perSecond == 0 {
		return nil
	}
	return &startQueue{
		perSecond: rate.Limit(perSecond), limiter: rate.NewLimiter(rate.Limit(perSecond), startsAtOnce),
		byAddress: map[string]*waitingAddress{},
	}
}

// slow lowers the rate for a while.
func (q *startQueue) slow() {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.shortUntil = time.Now().Add(shortFor)
}

// await returns true in the connection's turn, or false if left is closed before that.
func (q *startQueue) await(address string, left <-chan struct{}) bool {
	if q == nil {
		return true
	}
	started := make(chan struct{})
	q.mu.Lock()
	from, place := q.add(address, started)
	q.startDue()
	q.mu.Unlock()
	select {
	case <-started:
		return true
	case <-left:
		q.mu.Lock()
		defer q.mu.Unlock()
		q.remove(from, place)
		return false
	}
}

func (q *startQueue) tick() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.ticking = false
	q.startDue()
}

// The methods below need the lock.

func (q *startQueue) add(address string, started chan struct{}) (*waitingAddress, *list.Element) {
	from := q.byAddress[address]
	if from == nil {
		from = &waitingAddress{name: address}
		from.turn, q.byAddress[address] = q.turns.PushBack(from), from
	}
	return from, from.waiting.PushBack(started)
}

// remove does nothing the second time.
func (q *startQueue) remove(from *waitingAddress, place *list.Element) {
	from.waiting.Remove(place)
	if from.waiting.Len() == 0 && q.byAddress[from.name] == from {
		q.turns.Remove(from.turn)
		delete(q.byAddress, from.name)
	}
}

func (q *startQueue) startDue() {
	now, limit := time.Now(), q.perSecond
	if now.Before(q.shortUntil) {
		limit /= shortDivisor
	}
	if q.spare != nil {
		limit = min(limit, q.spare.rate(q.perSecond, now))
		q.limiter.SetBurstAt(now, max(int(startsAtOnce*limit/q.perSecond), leastAtOnce))
	}
	q.limiter.SetLimitAt(now, limit)
	for q.turns.Len() > 0 && q.limiter.TokensAt(now) >= 1 {
		q.limiter.ReserveN(now, 1)
		next := q.turns.Front().Value.(*waitingAddress)
		q.turns.MoveToBack(next.turn)
		newest := next.waiting.Back()
		close(newest.Value.(chan struct{}))
		q.remove(next, newest)
	}
	if q.turns.Len() > 0 && !q.ticking {
		q.ticking = true
		time.AfterFunc(startTick, q.tick)
	}
}
