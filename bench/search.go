package main

import (
	"context"
	"fmt"
	"os"
)

// A search halves the range of rates searchSteps times, which leaves under 40,000 effects a second.
const (
	searchCeiling = 2_400_000
	searchSteps   = 6
)

// bisect returns the run with the highest rate that met the workload's limits or, if none did, the last.
func (b *bench) bisect(ctx context.Context, r row) (best *result, err error) {
	low, high := 0.0, float64(searchCeiling)
	for range searchSteps {
		step := *b
		step.rate = (low + high) / 2
		tried, err := step.run(ctx, r)
		if err != nil || len(tried.Violations) > 0 {
			return tried, err
		}
		fmt.Fprintf(os.Stderr, "at %.0f: %s\n", step.rate, tried.line(r))
		if tried.Passed || low == 0 {
			best = tried
		}
		if tried.Passed {
			low = step.rate
		} else {
			high = step.rate
		}
	}
	return best, nil
}
