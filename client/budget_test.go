package client

import (
	"testing"
	"time"
)

func TestRetriesAreAShareOfWhatIsServed(t *testing.T) {
	var budget budget
	var served int64
	takeAll := func(now instant) (retries int) {
		for budget.take(retryPace, served, now) {
			retries++
		}
		return retries
	}
	if got := takeAll(time.Hour); got != retryPace.burst {
		t.Errorf("a full budget allowed %d retries", got)
	}
	served += int64(20 * retryPace.answers)
	if got := takeAll(time.Hour); got != 20 {
		t.Errorf("%d served calls allowed %d retries", served, got)
	}
	if got := takeAll(time.Hour + 7*retryPace.period); got != 7 {
		t.Errorf("a group that serves nothing got %d retries, want 7", got)
	}
}
