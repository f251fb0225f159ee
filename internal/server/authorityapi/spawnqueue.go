package authorityapi

import (
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Spawns wait here, by the rule of a group's own queue, before most of their tokens' MACs are checked. So an excess
// costs little, and the shard only ever has a few short requests, which a revoke's steps do not wait long behind.

const (
	// costFactor makes a request a third of what the scheduler would put in an entry: about 700 single spawns.
	costFactor = 3
	// turnLimit is how long a request keeps the next from being sent. One that takes
	// longer is waiting for an election or for another shard, which costs nothing.
	turnLimit = 40 * time.Millisecond
)

var errTooManySpawns = reason.Overloaded.Errorf(
	"too many spawns are waiting, for this root or in all; slow down and try again")

// spawnQueue is this node's for one shard.
type spawnQueue struct {
	began time.Time

	mu        sync.Mutex
	scheduler *schedule.Scheduler[*spawn]
	timer     *time.Timer
}

// newSpawnQueue returns a queue that calls send, on a goroutine of its own, with each request's spawns.
func newSpawnQueue(shard topology.GroupID, send func(topology.GroupID, []*spawn)) *spawnQueue {
	q := &spawnQueue{began: time.Now()}
	q.timer = time.AfterFunc(time.Hour, func() { q.step(func() {}) })
	q.timer.Stop()
	start := func(spawns []*spawn, ended func()) {
		endTurn := sync.OnceFunc(func() { q.step(ended) })
		go func() {
			defer endTurn()
			defer time.AfterFunc(turnLimit, endTurn).Stop()
			send(shard, spawns)
		}()
	}
	q.scheduler = schedule.New(start, func(late []*spawn) { refuse(late, errTooManySpawns) })
	return q
}

func (q *spawnQueue) add(spawns []*spawn, arrived time.Time) {
	var refused []*spawn
	q.step(func() {
		for _, s := range spawns {
			cost := costFactor * schedule.Cost(1+len(s.children)/4, 0)
			if !q.scheduler.Add(s.parent.Carrier.Birth, cost, arrived.Sub(q.began), s) {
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
	q.scheduler.Hurry() // The shard gathers spawns into entries, so they need not wait for each other here too.
	now := time.Since(q.began)
	if wait := q.scheduler.Step(now) - now; wait < time.Hour {
		q.timer.Reset(wait)
	}
}
