package relay

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/reason"
)

// offer has each of some streams get a batch every interval for 10 s. One worker needs 1 ms for a batch.
// It returns how many were served and refused, and the longest that any was left without either.
func offer(t *testing.T, streams int, interval time.Duration) (served, refused int, longest time.Duration) {
	var mu sync.Mutex
	var reading sync.WaitGroup
	workers, start := NewWorkers(2), time.Now()
	for range streams {
		reading.Go(func() {
			var budget WaitBudget
			for due := start; due.Sub(start) < 10*time.Second; due = due.Add(interval) {
				time.Sleep(time.Until(due))
				err := budget.Enter(t.Context(), workers)
				mu.Lock()
				longest = max(longest, time.Since(due))
				if errors.Is(err, reason.Overloaded) {
					refused++
				} else {
					served++
					time.AfterFunc(time.Millisecond, workers.Leave)
				}
				mu.Unlock()
			}
		})
	}
	reading.Wait()
	time.Sleep(time.Millisecond)
	return served, refused, longest
}

func TestStreamsRefuseTheirExcessRatherThanFallBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served, refused, longest := offer(t, 12, 4*time.Millisecond)
		if served < 9500 || longest > 250*time.Millisecond {
			t.Errorf("at three times the capacity, %d were served and %d refused, within %v", served, refused, longest)
		}
		if _, refused, _ := offer(t, 4, 8*time.Millisecond); refused > 0 {
			t.Errorf("at half the capacity, %d were refused", refused)
		}
	})
}
