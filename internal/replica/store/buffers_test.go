package store

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

const keysPerFill = 2 * minLentBytes / 1000

func fillWith(round byte) func(Writer) {
	return func(w Writer) {
		for n := range keysPerFill {
			w.Set(fmt.Appendf(nil, "k%04d", n), bytes.Repeat([]byte{round}, 1000))
		}
		w.DeleteRange([]byte{'x', round}, []byte{'x', round + 1})
	}
}

func twoStores(t *testing.T) (a, b DB, buffers *batchBuffers) {
	volume := must.Get(OpenVolume(t.TempDir(), Options{}))
	a, b = must.Get(volume.Open("a")), must.Get(volume.Open("b"))
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return a, b, &volume.(*diskVolume).buffers
}

func TestABatchsBufferIsUsedAgainOnlyOnceNoIteratorIsOpen(t *testing.T) {
	a, b, buffers := twoStores(t)
	must.Do(t, a.Commit(fillWith(1)))
	must.Do(t, b.Commit(fillWith(2)))
	if len(buffers.spare) != 1 {
		t.Fatalf("two commits in turn left %d buffers, want one", len(buffers.spare))
	}
	a.Scan(nil, nil, func(_, _ []byte) bool {
		if must.Do(t, a.Commit(fillWith(3))); len(buffers.spare) != 0 {
			t.Error("a buffer was given back during a scan")
		}
		return false
	})
	if len(buffers.spare) != 1 {
		t.Error("the buffer was not given back after the scan")
	}
}

func TestAScanNeverSeesAnotherStoresBatch(t *testing.T) {
	a, b, _ := twoStores(t)
	must.Do(t, a.Commit(fillWith(1)))
	var scanning sync.WaitGroup
	done := make(chan struct{})
	scanning.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
			}
			keys := 0
			a.Scan(nil, nil, func(_, value []byte) bool {
				keys += bytes.Count(value, []byte{1}) / 1000
				return true
			})
			if keys != keysPerFill {
				t.Errorf("a scan saw %d sound values, want %d", keys, keysPerFill)
				return
			}
		}
	})
	for range 10 {
		must.Do(t, a.Commit(fillWith(1)))
		must.Do(t, b.Commit(fillWith(2)))
	}
	close(done)
	scanning.Wait()
}

func TestSpareBuffersAreFewAndBounded(t *testing.T) {
	b := batchBuffers{limit: DefaultSpareBytes}
	for bytes := minLentBytes; bytes < 8<<20; bytes *= 2 {
		b.give(b.take(bytes))
	}
	if len(b.spare) != 1 {
		t.Errorf("growing batches, one at a time, left %d buffers", len(b.spare))
	}
	for range 3 {
		b.give(make([]byte, 0, DefaultSpareBytes/2))
	}
	if len(b.spare) != 2 || b.bytes != DefaultSpareBytes {
		t.Errorf("%d buffers of %d bytes are kept", len(b.spare), b.bytes)
	}
}

func TestAVolumeKeepsNoMoreSpareBuffersThanItMay(t *testing.T) {
	volume := must.Get(OpenVolume(t.TempDir(), Options{SpareBytes: minLentBytes}))
	db := must.Get(volume.Open("a"))
	defer db.Close()
	must.Do(t, db.Commit(fillWith(1)))
	if kept := volume.(*diskVolume).buffers.bytes; kept > minLentBytes {
		t.Errorf("%d bytes are kept", kept)
	}
}
