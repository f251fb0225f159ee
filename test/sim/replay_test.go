package sim

import (
	"io"
	"testing"
)

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for seed := range uint64(16) {
		first, again := Run(seed, nil), Run(seed, io.Discard)
		if first.Trace != again.Trace || seen[first.Trace] {
			t.Errorf("seed %d has the traces %x and %x, which should be equal and its own",
				seed, first.Trace, again.Trace)
		}
		seen[first.Trace] = true
	}
}
