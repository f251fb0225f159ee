package client

import (
	"testing"
	"time"
)

func TestRetriesAreAShareOfWhatIsServed(t *testing.T) {
	var budget retryBudget
	takeAll := func(now instant) (retries int) {
		for budget.take(now) {
			retries++
		}
		return retries
	}
	if got := takeAll(time.Hour); got != maxRetries {
		t.Errorf("a full budget allowed %d retries", got)
	}
	for range 50 * servedPerRetry {
		budget.noteServed()
	}
	if got := takeAll(time.Hour); got != 50 {
		t.Errorf("%d served calls allowed %d retries", 50*servedPerRetry, got)
	}
	if got := takeAll(time.Hour + 7*retryEvery); got != 7 {
		t.Errorf("a group that serves nothing got %d retries, want 7", got)
	}
}
