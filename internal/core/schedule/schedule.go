// Package schedule decides which waiting work goes into a group's next entry, and which is refused.
//
// Invariants:
//   - Work that is added is later either proposed or shed, exactly once.
//   - Urgent work goes first and is never shed, but leaves a quarter of each entry to live work.
//   - A root's excess waits behind the work of roots that have little, and takes turns with other roots' excess.
//   - That excess gets a bounded rate while others have work, so that their entries stay small.
//   - Live work waits at most about MaxWait, and what waits has a bounded cost.
//
// Like the cores that use it, it has no clock or goroutine of its own.
package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
)

const (
	// MaxWait is the time in the queue after which live work is shed. It outlasts a disk's usual stalls.
	MaxWait = 250 * time.Millisecond

	// operationCost is the number of bytes that take about as long to replicate as an operation takes to apply.
	operationCost = 512
	entryCost     = 1 << 20
	// maxWaitingCost bounds the live work, and separately the urgent work.
	maxWaitingCost = 64 << 20

	// maxInFlight bounds how many entries a fence or a cut can find ahead of it.
	maxInFlight = 3
	// maxDrafts lets a leader choose the work of one entry while the one before is put together.
	maxDrafts = 2

	never time.Duration = math.MaxInt64
)

// Cost returns what a number of operations cost, which together have that many bytes.
func Cost(operations, bytes int) int { return operations*operationCost + bytes }

// Scheduler gathers one leader's work into entries. Its times are on any one clock that never goes back.
//
// An entry costs a sync and several wake-ups on each replica, whatever its size.
// So one that is not full, and that no revoke waits for, waits for the node's next round.
type Scheduler[T any] struct {
	propose func(work []T, applied func())
	shed    func(work []T)
	round   func() bool

	urgent fifo[T]
	live   fairQueue[T]

	// patientCost is that of the work which would rather share an entry. The first of it is due at patientUntil.
	patientCost  int
	patientUntil time.Duration

	// hurried lets the next entry go without a round.
	hurried bool

	// spare has slices for take.
	spare [][]T

	// inFlight counts the drafts too.
	inFlight, drafts int
	window           *Window
}

// New returns an empty scheduler. Its functions are called only by Step. Propose and shed own the slice.
// Propose makes one entry of the work, and calls applied once that has been applied.
// Round is replica.Leader's, or AtOnce.
func New[T any](propose func(work []T, applied func()), shed func(work []T), round func() bool) *Scheduler[T] {
	return &Scheduler[T]{
		propose: propose, shed: shed, round: round, live: fairQueue[T]{backlogs: map[ident.Root]*backlog[T]{}},
		window: &Window{},
	}
}

// AtOnce stands for the rounds of work that makes no entry, and so gains nothing by waiting.
func AtOnce() bool { return true }

// Add queues a root's live work, whose deadline runs from when it arrived at the node.
// It returns false if the root has no room, and the work must be refused.
func (s *Scheduler[T]) Add(root ident.Root, cost int, arrived time.Duration, work T) bool {
	return s.live.add(root, item[T]{cost: cost, arrived: arrived, work: work})
}

// Overloaded reports that work which is in no backlog has been running late.
func (s *Scheduler[T]) Overloaded() bool { return s.live.limit > 0 }

// HasBacklog reports whether the root has more waiting than it may put in the common queue.
func (s *Scheduler[T]) HasBacklog(root ident.Root) bool { return s.live.backlogs[root] != nil }

// AddUrgent queues work that a revoke may wait for. It returns false if there is no room.
func (s *Scheduler[T]) AddUrgent(cost int, work T) bool {
	if s.urgent.cost+cost > maxWaitingCost {
		return false
	}
	s.urgent.push(item[T]{cost: cost, work: work})
	return true
}

// AddRequired queues urgent work whose amount the caller bounds. The work goes in the next entry.
// If no other work has caused one by the time until, it causes one then.
func (s *Scheduler[T]) AddRequired(cost int, until time.Duration, work T) {
	if s.patientCost == 0 || until < s.patientUntil {
		s.patientUntil = until
	}
	s.patientCost += cost
	s.urgent.push(item[T]{cost: cost, work: work})
}

// Hurry lets the work that waits go at once. It is for when a revoke waits for it.
func (s *Scheduler[T]) Hurry() { s.hurried = true }

// Drafting says how many of the entries that Step has asked for are still being put together on other goroutines.
func (s *Scheduler[T]) Drafting(entries int) { s.drafts = entries }

// Step sheds and proposes what is due. It returns when it should run again, if nothing is added or applied before.
func (s *Scheduler[T]) Step(now time.Duration) (wake time.Duration) {
	if late := s.live.removeLate(now); len(late) > 0 {
		s.shed(late)
	}
	for s.urgent.cost+s.live.cost > 0 {
		if due := s.due(now); now < due {
			return min(due, s.live.nextSweep())
		}
		s.inFlight, s.hurried = s.inFlight+1, false
		waiting := s.urgent.cost + s.live.cost
		work := s.take(now)
		cost := waiting - s.urgent.cost - s.live.cost
		s.window.cost += cost
		s.propose(work, func() {
			s.inFlight--
			s.window.cost -= cost
		})
	}
	s.hurried = false
	return never
}

func (s *Scheduler[T]) due(now time.Duration) time.Duration {
	waiting, due := s.urgent.cost+s.live.cost, time.Duration(0)
	switch {
	case s.drafts >= maxDrafts, s.inFlight-s.drafts >= maxInFlight:
		return never
	case s.urgent.cost+s.live.ready(now) == 0 && s.inFlight > 0:
		return never // Each entry takes some of the backlogs, which would then pass their rate.
	case s.urgent.cost+s.live.ready(now) >= s.window.room():
		return 0
	case waiting == s.patientCost:
		due = s.patientUntil
	}
	if due <= now && !s.hurried && !s.round() {
		return never
	}
	return due
}

// Recycle takes back a slice that Step has handed over. One that is far too long for today's entries is dropped.
func (s *Scheduler[T]) Recycle(work []T) {
	if cap(work) <= 8*len(work)+32 {
		clear(work[:cap(work)])
		s.spare = append(s.spare, work[:0])
	}
}

// take removes the work of one entry.
func (s *Scheduler[T]) take(now time.Duration) []T {
	live := s.live.ready(now)
	var work []T
	if last := len(s.spare) - 1; last >= 0 {
		work, s.spare = s.spare[last], s.spare[:last]
	}
	work = slices.Grow(work, min(s.urgent.len()+s.live.common.len(), entryCost/operationCost)+len(s.live.turns)*8)
	size := s.window.room()
	room := size
	s.patientCost = 0
	for s.urgent.len() > 0 && room > min(live, size/4) {
		if len(work) > 0 && s.urgent.head().cost > entryCost {
			break // So large an item shares its entry with no other urgent one.
		}
		room -= s.urgent.head().cost
		work = s.urgent.moveHead(work)
	}
	return s.live.take(work, max(room, size/4), now)
}
