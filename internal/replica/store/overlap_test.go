package store

import (
	"errors"
	"sync"
	"testing"
	"time"
)

func TestJobsAfterASlowOneRunTogetherAndPassOnAFailedRead(t *testing.T) {
	failed := &ReadError{Err: errors.New("damaged")}
	defer func() {
		if got := recover(); got != any(failed) {
			t.Fatalf("recovered %v", got)
		}
	}()
	var met sync.WaitGroup
	met.Add(3)
	pebbleReader{}.Overlap(4, func(i int) {
		if i == 0 {
			time.Sleep(2 * slowJob)
			return
		}
		met.Done()
		met.Wait()
		if i == 2 {
			panic(failed)
		}
	})
}
