package relay

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/core/schedule"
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
func TestWorkersLeaveHalfTheProcessorsAndRefuseLateWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, ctx := NewWorkers(4), t.Context()
		if err := errors.Join(w.Enter(ctx), w.Enter(ctx)); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if err := w.Enter(ctx); !errors.Is(err, reason.Overloaded) || time.Since(began) != schedule.MaxWait {
			t.Errorf("a third got %v after %v", err, time.Since(began))
		}
		time.AfterFunc(time.Minute, w.Leave)
		w.Do(func() { began = time.Time{} })
		if !began.IsZero() {
			t.Error("work that was let in was not done")
		}
	})
}

func TestWorkersDropWorkWhoseCallerHasGone(t *testing.T) {
	w := NewWorkers(1)
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	if w.Enter(gone) == nil {
		t.Fatal("new work was taken")
	}
	if err := w.Enter(t.Context()); err != nil {
		t.Fatal(err)
	}
}
