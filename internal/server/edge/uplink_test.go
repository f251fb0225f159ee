package edge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStrandedAnswerSinceTheLastGoodOneShortensTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uplink
		for _, limit := range []time.Duration{2 * time.Second, time.Second, 2 * time.Second} {
			u.heardAt.Store(new(time.Now()))
			if limit == time.Second {
				u.strandedAfter.Store(u.heardAt.Load())
			}
			if time.Sleep(limit); u.isCutOff(false) {
				t.Errorf("it is cut off within %v", limit)
			}
			if time.Sleep(time.Millisecond); !u.isCutOff(false) {
				t.Errorf("it is not cut off after %v", limit)
			}
		}
	})
}

func TestTheLossOfMostNodesShortensTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uplink
		u.heardAt.Store(new(time.Now()))
		if time.Sleep(time.Second); u.isCutOff(true) {
			t.Error("it is cut off, though a node with a leader has just answered")
		}
		if time.Sleep(time.Millisecond); !u.isCutOff(true) {
			t.Error("it is not cut off after a second")
		}
	})
}
