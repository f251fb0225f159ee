package temporalguard

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/ident"
)

func TestSilentRootsDoNotHoldUpASweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := map[string]time.Duration{"quick": 0, "distant": time.Second}
		q := questions{ask: func(_ context.Context, root ident.Root) (withdrawn, error) {
			delay, answers := delays[root.Name()]
			if !answers {
				delay = callTimeout
			}
			time.Sleep(delay)
			return withdrawn{all: answers}, nil
		}}
		isCut := func(name string) bool {
			cut, _ := q.withdrawnBy(t.Context(), ident.NewRoot(name, 1))
			return cut.all
		}
		began := time.Now()
		for sweep := range 3 {
			q.beginSweep()
			for i := range 10 {
				isCut(fmt.Sprint("silent-", i))
			}
			if quick, distant := isCut("quick"), isCut("distant"); !quick || distant != (sweep > 0) {
				t.Errorf("in sweep %d, the quick root's answer is %v and the distant one's %v", sweep, quick, distant)
			}
			time.Sleep(sweepPause)
		}
		if took := time.Since(began); took >= callTimeout {
			t.Errorf("three sweeps took %v", took)
		}
		time.Sleep(callTimeout)
	})
}
