package pause_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
)

func TestAPaceHoldsAllItsUsersToOneRateAndSavesNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pace := &pause.Pace{BytesPerSecond: 1000}
		pace.After(t.Context(), 1)
		time.Sleep(time.Hour)
		began := time.Now()
		var users sync.WaitGroup
		for range 4 {
			users.Go(func() {
				for range 1000 {
					pace.After(t.Context(), 1)
				}
			})
		}
		users.Wait()
		if took := time.Since(began); took < 3900*time.Millisecond || took > 4*time.Second {
			t.Errorf("4,000 bytes took %v", took)
		}
	})
}
