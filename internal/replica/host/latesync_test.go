package host

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type unsyncableFile struct{ *os.File }

func (unsyncableFile) WriteAt(b []byte, _ int64) (int, error) { return len(b), nil }
func (unsyncableFile) Sync() error                            { return syscall.EIO }

func TestTheLastBatchIsSyncedSoonAndAFailureStopsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &marks{lastBatch: unsyncableFile{}}
		if err := k.Synced(1, nil); err != nil {
			t.Fatalf("the batch waited for the sync: %v", err)
		}
		time.Sleep(syncDelay)
		synctest.Wait()
		if err := k.Synced(2, nil); !errors.Is(err, syscall.EIO) {
			t.Errorf("the next batch got %v", err)
		}
	})
}
