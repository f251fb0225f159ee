package store

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rootfence/rootfence/test/must"
)

func TestBackgroundJobsAreBoundedAndCloseWaitsForThem(t *testing.T) {
	db := must.Get(must.Get(OpenVolume("/stores", Options{FS: vfs.NewMem()})).Open("s"))
	release, ran := make(chan struct{}), atomic.Int32{}
	job := func() {
		<-release
		db.Get([]byte("k"))
		ran.Add(1)
		panic(&ReadError{Err: errors.New("damaged")})
	}
	for n := range maxJobs + 1 {
		if started := db.Background(job); started != (n < maxJobs) {
			t.Errorf("job %d started: %v", n, started)
		}
	}
	close(release)
	if err := db.Close(); err != nil || ran.Load() != maxJobs {
		t.Errorf("Close returned %v after %d jobs", err, ran.Load())
	}
}
