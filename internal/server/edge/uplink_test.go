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
			if time.Sleep(limit); u.isCutOff() {
				t.Errorf("it is cut off within %v", limit)
			}
			if time.Sleep(time.Millisecond); !u.isCutOff() {
				t.Errorf("it is not cut off after %v", limit)
			}
		}
	})
}
