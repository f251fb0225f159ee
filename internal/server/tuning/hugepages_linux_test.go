package tuning

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/test/must"
)

var garbage []byte

func TestMarkingTheHeapForHugePagesDoesNotTouchIt(t *testing.T) {
	peak := func() uint64 { return must.Get(must.Get(procfs.Self()).NewStatus()).VmHWM }
	garbage = make([]byte, 8<<20)
	garbage = nil
	runtime.GC()
	before := peak()
	if err := UseHugePages(t.Context(), 16<<30); err != nil {
		t.Logf("this system has no huge pages: %v", err)
	}
	if grown := peak() - before; grown > 512<<20 {
		t.Errorf("the peak of memory in use grew by %d MiB", grown>>20)
	}
}
