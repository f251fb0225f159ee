package replica_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

// C lags, so only B can cover what A cannot read.
func TestAfterACleanStopAnUnreadSegmentIsCoveredOnlyByAllThatItHad(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		w := newWorld(t, 1, 3, A, B, C)
		w.mustWrite(1, A, A, B, C)
		disks := w.node(B).clone()
		if w.mustWrite(8, A, A, B); !isOld {
			disks = w.node(B).clone()
		}
		must.Do(t, w.node(A).Close())
		w.restartUnreadable(A, "value-2")
		w.restore(B, disks)
		w.restore(C, w.node(C).disks)
		if isOld {
			w.run(20*time.Second, A, B, C)
			w.expectStopped()
			w.node(A).unreadable = nil
			w.crash(A)
		}
		w.heal(A, B, C)
	}
}
