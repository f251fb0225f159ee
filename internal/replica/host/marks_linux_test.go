package host

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// The null device takes writes, and cannot be synced.
func TestABatchFailsIfItsMarkCannotBeSynced(t *testing.T) {
	k := &marks{lastBatch: must.Get(os.OpenFile(os.DevNull, os.O_WRONLY, 0))}
	defer k.lastBatch.Close()
	if err := k.Synced(1, nil); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("the batch got %v", err)
	}
}
