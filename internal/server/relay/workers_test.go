package relay

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/reason"
)

// waits is for a caller that has not gone.
func waits() bool { return false }

func TestWorkersLeaveHalfTheProcessorsAndRefuseLateWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorkers(4)
		if err := errors.Join(w.Enter(waits), w.Enter(waits)); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if err := w.Enter(waits); !errors.Is(err, reason.Overloaded) || time.Since(began) != schedule.MaxWait {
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
	if w.Enter(func() bool { return true }) == nil {
		t.Fatal("new work was taken")
	}
	if err := w.Enter(waits); err != nil {
		t.Fatal(err)
	}
}
