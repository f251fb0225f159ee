package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABlockedCallerEndsACrowdedLinger(t *testing.T) {
	for _, c := range []struct {
		awaited      bool
		linger, want time.Duration
	}{
		{false, crowdedLinger, crowdedLinger},
		{true, crowdedLinger, time.Millisecond},
		{true, maxLinger, maxLinger}, // A busy client keeps to its rounds.
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBatcher(nil, nil, false)
			time.AfterFunc(time.Millisecond, func() { (&lane{batcher: b}).signal(c.awaited) })
			began := time.Now()
			if b.linger(c.linger); time.Since(began) != c.want {
				t.Errorf("%+v: it lingers for %v", c, time.Since(began))
			}
		})
	}
}
