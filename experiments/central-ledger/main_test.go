package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// TestMain lets the test binary be the nodes too.
func TestMain(m *testing.M) {
	if os.Getenv(designVariable) != "" {
		main()
		return
	}
	m.Run()
}

func TestBothDesignsAnswerRightlyThroughAFailover(t *testing.T) {
	workload := filepath.Join(t.TempDir(), "workload.json")
	err := os.WriteFile(workload,
		[]byte(`{"name": "small", "roots": 1000, "carriers_per_root": 5, "start_carriers": [5, 5],
		"services": 2, "sinks_per_service": 3, "duration_s": 1, "effects_per_second": 1, "payload_bytes": [64, 64]}`),
		0o600)
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range []design{sinkSide, central} {
		o := options{
			design: d, workload: workload, phases: "shard-leader", shards: 1, inFlight: 64, rate: 1000,
			duration: time.Second,
		}
		r, err := run(t.Context(), o)
		if err != nil || r.Phases[0].Effects == 0 {
			t.Errorf("%s: %+v, %v", d, r, err)
		}
	}
}
