// Command duplicateindex runs one partition's traffic through the ledger, or through
// a rival way to find a key, on a real disk. journal/duplicate-index.md has its results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica/store"
)

var (
	design = flag.String("design", "ledger", "ledger, segments (its rows in files of their own), "+
		"memory (every fingerprint in memory) or keys (a stored key for each effect)")
	effects  = flag.Int("effects", 4_800_000, "effects in all")
	reports  = flag.Int("reports", 4, "lines to print on the way")
	interval = flag.Int("interval", 200_000, "effects between checkpoints")
	roots    = flag.Int("roots", 40_000, "live roots, with Zipf weights")
	lifetime = flag.Int("lifetime", 0, "effects after which a root is tallied, retired and replaced; 0 is never")
	keyBytes = flag.Int("key", 36, "length of a key, in hexadecimal digits")
	limit    = flag.Int64("limit", 256, "the ledger's memory limit, in MiB")
	profile  = flag.String("profile", "", "file for a CPU profile")
)

func main() {
	flag.Parse()
	dir, err := os.MkdirTemp("", "duplicateindex")
	if err == nil {
		err = errors.Join(run(dir), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(dir string) error {
	if *profile != "" {
		file, err := os.Create(*profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	p := &partition{dir: dir, traffic: newTraffic()}
	if err := p.open(); err != nil {
		return err
	}
	for range *reports {
		p.measure("", *effects / *reports)
	}
	p.timeTallies("cached", 0, 8)
	if err := dropFromPageCache(dir); err != nil {
		log.Print(err)
	} else {
		p.timeTallies("from disk", 4, 80)
	}

	if err := p.db.Close(); err != nil {
		return err
	}
	start := time.Now()
	if err := p.open(); err != nil {
		return err
	}
	fmt.Printf("reopened in %v\n", time.Since(start).Round(time.Millisecond))
	p.measure(" (cold)", *interval)
	if oldest := p.traffic.first; !p.index.has(oldest.root, &oldest.row) {
		return errors.New("the oldest key was not found")
	}
	return p.db.Close()
}

// partition applies effects on one goroutine, and writes checkpoints on another.
type partition struct {
	dir     string
	db      store.DB
	index   index
	traffic *traffic
	applied int

	checkpoint store.Checkpoint
	written    chan error
	// These are for the current report: the time spent applying, the time spent
	// making up traffic, and the longest batch and the longest Checkpoint or Done.
	applying, generating, worstBatch, worstSwitch time.Duration
}

func (p *partition) open() error {
	volume, err := store.OpenVolume(p.dir, store.Options{})
	if err != nil {
		return err
	}
	if p.db, err = volume.Open("partition"); err != nil {
		return err
	}
	if *design == "segments" {
		if p.db, err = openSegmented(p.db, p.dir); err != nil {
			return err
		}
	}
	p.index, err = openIndex(*design, p.db)
	return err
}

func (p *partition) measure(note string, count int) {
	p.applying, p.generating, p.worstBatch, p.worstSwitch = 0, 0, 0, 0
	before := cpuTime()
	for range count / batchSize {
		p.applyBatch()
	}
	p.finishCheckpoint()
	each := func(d time.Duration) float64 { return d.Seconds() * 1e6 / float64(count) }
	cpu := each(cpuTime() - before - p.generating)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%5.1fM%s: apply %.2f µs, CPU %.2f µs, disk %.1f B, heap %d MiB, "+
		"worst batch of %d %.1f ms, worst switch %.1f ms\n",
		float64(p.applied)/1e6, note, each(p.applying), cpu, float64(diskBytes(p.dir))/float64(p.applied),
		memory.HeapAlloc>>20, batchSize, p.worstBatch.Seconds()*1e3, p.worstSwitch.Seconds()*1e3)
}

func (p *partition) applyBatch() {
	start := time.Now()
	batch := p.traffic.next()
	p.generating += time.Since(start)

	start = time.Now()
	for i := range batch {
		e := &batch[i]
		if l, ok := p.index.(product); ok && i%ledger.WarmBatch == 0 {
			l.warm(batch[i:min(i+ledger.WarmBatch, len(batch))])
		}
		if p.index.has(e.root, &e.row) {
			panic("a new key was found")
		}
		p.index.add(e.root, &e.row)
		if l, ok := p.index.(product); ok && e.last {
			l.Root(e.root).Rows().Summary()
			l.Root(e.root).Retire()
		}
	}
	took := time.Since(start)
	p.applying, p.worstBatch = p.applying+took, max(p.worstBatch, took)

	p.applied += batchSize
	if p.applied%*interval == 0 {
		p.finishCheckpoint()
		p.timeSwitch(func() { p.checkpoint = p.index.Checkpoint() })
		p.written = make(chan error, 1)
		go func(c store.Checkpoint, done chan<- error) { done <- p.db.Commit(c.Write) }(p.checkpoint, p.written)
	} else if len(p.written) > 0 {
		p.finishCheckpoint()
	}
}

func (p *partition) finishCheckpoint() {
	if p.checkpoint == nil {
		return
	}
	if err := <-p.written; err != nil {
		panic(err)
	}
	p.timeSwitch(p.checkpoint.Done)
	p.checkpoint = nil
}

func (p *partition) timeSwitch(step func()) {
	start := time.Now()
	step()
	took := time.Since(start)
	p.applying, p.worstSwitch = p.applying+took, max(p.worstSwitch, took)
}

// timeTallies times some roots, from the busier to the quieter.
func (p *partition) timeTallies(note string, firstRank, step int) {
	l, ok := p.index.(product)
	if !ok {
		return
	}
	var first, worst time.Duration
	start := time.Now()
	for rank := firstRank; rank < *roots; rank += step {
		began := time.Now()
		l.Root(p.traffic.roots[rank]).Rows().Summary()
		worst = max(worst, time.Since(began))
		if rank == firstRank {
			first = worst
		}
	}
	fmt.Printf("tallies, %s: busiest root %v, %d roots %v, worst %v\n",
		note, first, (*roots-firstRank+step-1)/step, time.Since(start), worst)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// diskBytes ignores errors, which come from files that a compaction has just removed.
func diskBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil {
			total += info.Size()
		}
		return nil
	})
	return total
}
