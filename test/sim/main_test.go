package sim

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// A run's heap is small, and a larger one saves a quarter of the processor time.
	debug.SetGCPercent(400)
	m.Run()
}
