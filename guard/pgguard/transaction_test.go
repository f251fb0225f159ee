package pgguard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestACommitLastsAsLongAsItsCallerAndALittleMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		_ = finishAfterCaller(caller, func(ctx context.Context) error {
			<-ctx.Done()
			return nil
		})
		if lasted := time.Since(began); lasted != time.Hour+finishTimeout {
			t.Errorf("the commit was given %s", lasted)
		}
	})
}
