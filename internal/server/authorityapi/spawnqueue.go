package authorityapi

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Spawns wait here, by the rule of a group's own queue, before most of their tokens' MACs are checked. So an excess
// costs little, and the shard only ever has a few short requests, which a revoke's steps do not wait long behind.

const (
	// What the scheduler gives out at once, up to 2,048 spawns, is checked and sent in requests of spawnsPerRequest.
	// It gives out no more while windowCost is under way.
	spawnsPerRequest = 512
	windowCost       = 384 << 10
	// A shard that has answered nothing for silenceLimit is electing a leader, and more requests cost it nothing.
	// Until it answers, a request holds up the next for only silentTurn.
	silenceLimit = 100 * time.Millisecond
	silentTurn   = 5 * time.Millisecond
)

var errTooManySpawns = reason.Overloaded.Errorf(
	"too many spawns are waiting, for this root or in all; slow down and try again")

// spawnQueue is this node's for one shard.
type spawnQueue struct {
	began time.Time
	send  func([]*spawn)

	mu        sync.Mutex
	scheduler *schedule.Scheduler[*spawn]
	timer     *time.Timer
	// turns has the requests that the scheduler is waiting for, oldest first. Heard is when the shard
	// last answered, or was asked after a pause.
	turns []*turn
	heard time.Duration
	// asking counts the requests under way.
	asking int
}

type turn struct {
	began time.Duration
	cost  int
	end   func()
}

// newSpawnQueue returns a queue that calls send, on a goroutine of its own, with each request's spawns.
func newSpawnQueue(shard topology.GroupID, send func(topology.GroupID, []*spawn)) *spawnQueue {
	q := &spawnQueue{began: time.Now(), send: func(spawns []*spawn) { send(shard, spawns) }}
	q.timer = time.AfterFunc(time.Hour, func() { q.step(func() {}) })
	q.timer.Stop()
	q.scheduler = schedule.New(q.start, func(late []*spawn) { refuse(late, errTooManySpawns) })
	return q
}

func (s *spawn) cost() int { return schedule.Cost(1+len(s.children)/4, 0) }

func (q *spawnQueue) start(all []*spawn, ended func()) {
	now, left := time.Since(q.began), len(all)
	if q.asking == 0 {
		q.heard = now
	}
	if left == 0 {
		ended()
	}
	for spawns := range slices.Chunk(all, spawnsPerRequest) {
		t := &turn{began: now, end: func() {
			if left -= len(spawns); left == 0 {
				ended()
			}
		}}
		for _, s := range spawns {
			t.cost += s.cost()
		}
		q.turns, q.asking = append(q.turns, t), q.asking+1
		go func() {
			q.send(spawns)
			q.step(func() {
				q.asking, q.heard = q.asking-1, time.Since(q.began)
				q.endTurn(t)
			})
		}()
	}
	q.holdIfFull()
}

// holdIfFull uses the scheduler's own way to wait for work on other goroutines.
func (q *spawnQueue) holdIfFull() {
	cost, drafts := 0, 0
	for _, t := range q.turns {
		cost += t.cost
	}
	if cost >= windowCost {
		drafts = math.MaxInt32
	}
	q.scheduler.Drafting(drafts)
}

func (q *spawnQueue) endTurn(t *turn) {
	if at := slices.Index(q.turns, t); at >= 0 {
		q.turns = slices.Delete(q.turns, at, at+1)
		t.end()
		q.holdIfFull()
	}
}

// givenUpAt returns when the oldest turn ends without an answer.
func (q *spawnQueue) givenUpAt() time.Duration {
	if len(q.turns) == 0 {
		return math.MaxInt64
	}
	return max(q.heard+silenceLimit, q.turns[0].began+silentTurn)
}

func (q *spawnQueue) add(spawns []*spawn, arrived time.Time) {
	var refused []*spawn
	q.step(func() {
		for _, s := range spawns {
			if !q.scheduler.Add(s.parent.Carrier.Birth, s.cost(), arrived.Sub(q.began), s) {
				refused = append(refused, s)
			}
		}
	})
	refuse(refused, errTooManySpawns)
}

// step makes a change, and then sends and sheds what is due.
func (q *spawnQueue) step(change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	change()
	now := time.Since(q.began)
	for now >= q.givenUpAt() {
		q.endTurn(q.turns[0])
	}
	q.scheduler.Hurry() // The shard gathers spawns into entries, so they need not wait for each other here too.
	wake := q.scheduler.Step(now)
	if wait := min(wake, q.givenUpAt()) - now; wait < time.Hour {
		q.timer.Reset(wait)
	}
}
