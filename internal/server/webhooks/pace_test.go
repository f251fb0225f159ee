package webhooks

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

// deliver has three nodes with four shards each send the events to a receiver, on a simulated clock.
func deliver(t *testing.T, events int, receive func() error) (requests int64, took time.Duration) {
	var tried atomic.Int64
	var lanes sync.WaitGroup
	began := time.Now()
	for range 3 {
		s := &Sender{}
		for range 4 {
			lanes.Go(func() {
				for left := events / 12; left > 0 && time.Since(began) < time.Hour; {
					post := func([]byte) error { tried.Add(1); return receive() }
					for _, err := range s.postInTurn(t.Context(), lane{}, make([][]byte, min(left, 32)), post) {
						if err == nil {
							left--
						}
					}
				}
			})
		}
	}
	lanes.Wait()
	return tried.Load(), time.Since(began)
}

// serving is a receiver with so many workers, which also does the requests whose senders have given up.
func serving(workers int, each time.Duration) func() error {
	var mu sync.Mutex
	free, next := make([]time.Time, workers), 0
	return func() error {
		mu.Lock()
		takes := max(time.Until(free[next]), 0) + each
		free[next], next = time.Now().Add(takes), (next+1)%workers
		mu.Unlock()
		if time.Sleep(min(takes, postTimeout)); takes > postTimeout {
			return deliveryError{error: context.DeadlineExceeded, stops: true}
		}
		return nil
	}
}

func limiting(perSecond, status int) func() error {
	limit := rate.NewLimiter(rate.Limit(perSecond), perSecond)
	return func() error {
		if time.Sleep(time.Millisecond); limit.Allow() {
			return nil
		}
		pause, asked := pauseAfter(&http.Response{StatusCode: status})
		return deliveryError{errors.New("too many"), pause, asked}
	}
}

func TestAReceiverGetsEventsAboutAsFastAsItCanTakeThem(t *testing.T) {
	const events = 2400
	for name, c := range map[string]struct {
		receiver   func() func() error
		perSecond  float64
		maxRepeats float64
	}{
		"one at a time":      {func() func() error { return serving(1, 200*time.Millisecond) }, 5, 0},
		"a slow one":         {func() func() error { return serving(4, 3*time.Second) }, 1.3, 0},
		"slow, and parallel": {func() func() error { return serving(1000, 6*time.Second) }, 25, 0},
		"fast":               {func() func() error { return serving(1000, 10*time.Millisecond) }, 10_000, 0},
		"429":                {func() func() error { return limiting(20, http.StatusTooManyRequests) }, 20, 0.5},
		"503":                {func() func() error { return limiting(20, http.StatusServiceUnavailable) }, 20, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			requests, took := deliver(t, events, c.receiver())
			t.Logf("%s: %d requests for %d events in %v", name, requests, events, took)
			if float64(requests) > events*(1+c.maxRepeats) || took.Seconds() > 1.5*events/c.perSecond {
				t.Errorf("%s: that is too many, or too slow", name)
			}
		})
	}
}

func TestRetryAfterIsHonouredWithinALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for header, want := range map[string]time.Duration{
			"7": 7 * time.Second, "86400": maxRetryAfter, "0": limitedPause, "-1": limitedPause, "soon": limitedPause,
			time.Now().Add(time.Minute).UTC().Format(http.TimeFormat): time.Minute,
		} {
			answer := &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{}}
			answer.Header.Set("Retry-After", header)
			if got, _ := pauseAfter(answer); got != want {
				t.Errorf("Retry-After: %s gives %v", header, got)
			}
		}
	})
}
