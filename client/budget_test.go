package client

import (
	"testing"
	"time"
)

func TestRetriesAreAShareOfWhatIsServed(t *testing.T) {
	var budget budget
	takeAll := func(now instant) (retries int) {
		for budget.take(retryPace, now) {
			retries++
		}
		return retries
	}
	if got := takeAll(time.Hour); got != retryPace.burst {
		t.Errorf("a full budget allowed %d retries", got)
	}
	for range 50 * retryPace.answers {
		budget.earn(retryPace, 1)
	}
	if got := takeAll(time.Hour); got != 50 {
		t.Errorf("%d served calls allowed %d retries", 50*retryPace.answers, got)
	}
	if got := takeAll(time.Hour + 7*retryPace.period); got != 7 {
		t.Errorf("a group that serves nothing got %d retries, want 7", got)
	}
}
