package relay

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/reason"
)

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

func TestAMarkerSaysWhetherABatchHasJustWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorkers(2)
		for _, step := range []struct {
			pause, waited time.Duration
			want          reason.Reason
		}{
			{0, 0, reason.Invalid}, {0, 2 * crowdedWait, reason.Overloaded},
			{crowdedFor / 2, 0, reason.Overloaded}, {crowdedFor, 0, reason.Invalid},
		} {
			time.Sleep(step.pause)
			if got := w.AnswerMarker(time.Now().Add(-step.waited)); got.Reason != string(step.want) {
				t.Errorf("%+v: it says %v", step, got)
			}
		}
	})
}
