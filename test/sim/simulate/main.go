// Command simulate runs seeds of the simulator. One seed prints all that happens; several print a summary.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/test/sim"
)

func main() {
	first := flag.Uint64("seed", 1, "the first seed")
	count := flag.Uint64("count", 1, "how many seeds to run, on GOMAXPROCS cores")
	flag.Parse()
	// A run keeps little alive, so the default would spend most of the time collecting.
	debug.SetGCPercent(800)
	var total summary
	if *count == 1 {
		total.add(sim.Run(*first, os.Stdout))
	} else {
		total.runAll(*first, *count)
	}
	total.print()
	if total.failed > 0 {
		os.Exit(1)
	}
}

type summary struct {
	mu            sync.Mutex
	seeds, failed int
	simulated     time.Duration
	counts        map[string]int
}

func (s *summary) runAll(first, count uint64) {
	seeds := make(chan uint64)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := range seeds {
				s.add(sim.Run(seed, nil))
			}
		})
	}
	for i := range count {
		seeds <- first + i
	}
	close(seeds)
	workers.Wait()
}

func (s *summary) add(report sim.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seeds++
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	s.simulated += report.Simulated
	for what, n := range report.Counts {
		s.counts[what] += n
	}
	if report.Failure != nil {
		s.failed++
		fmt.Println(report.Failure)
	}
	if s.seeds%5000 == 0 {
		fmt.Printf("so far: %d seeds, %d failed\n", s.seeds, s.failed)
	}
}

func (s *summary) print() {
	if s.seeds > 1 {
		for _, what := range slices.Sorted(maps.Keys(s.counts)) {
			fmt.Printf("%12d %s\n", s.counts[what], what)
		}
	}
	fmt.Printf("%d seeds, %v simulated, %d failed\n", s.seeds, s.simulated.Round(time.Second), s.failed)
}
