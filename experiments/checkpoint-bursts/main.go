// Command checkpoint-bursts times the syncs of a log while a store on the same disk takes checkpoints.
// journal/ledger-storage.md has its results.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/replica/store"
)

const (
	checkpoints, interval = 4, 3 * time.Second
	chunks, chunkBytes    = 2000, 8 << 10
	logBytes, blockBytes  = 1 << 20, 4 << 10
)

func main() {
	dir, err := os.MkdirTemp("", "checkpoint-bursts")
	if err == nil {
		err = errors.Join(run(dir), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(dir string) error {
	file, _, err := disk.Dir(dir).Open("log")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(file.Write(make([]byte, logBytes), 0), file.Sync()); err != nil {
		return err
	}
	var saving atomic.Bool
	finished := make(chan error, 1)
	go func() { finished <- takeCheckpoints(dir+"/stores", &saving) }()
	waits, block := map[bool][]time.Duration{}, make([]byte, blockBytes)
	for n := int64(0); len(finished) == 0; n++ {
		began, during := time.Now(), saving.Load()
		if err := errors.Join(file.Write(block, n*blockBytes%logBytes), file.Sync()); err != nil {
			return err
		}
		waits[during] = append(waits[during], time.Since(began))
		time.Sleep(time.Millisecond)
	}
	fmt.Printf("during checkpoints: %s; between them: %s\n", describe(waits[true]), describe(waits[false]))
	return <-finished
}

func takeCheckpoints(dir string, saving *atomic.Bool) error {
	volume, err := store.OpenVolume(dir, store.Options{})
	if err != nil {
		return err
	}
	db, err := volume.Open("partition")
	if err != nil {
		return err
	}
	chunk := make([]byte, chunkBytes)
	for round := 0; round < checkpoints && err == nil; round++ {
		time.Sleep(interval)
		err = db.Commit(func(w store.Writer) {
			for n := range chunks {
				_, _ = rand.Read(chunk)
				w.Set(binary.BigEndian.AppendUint64([]byte{store.Permanent}, uint64(round*chunks+n)), chunk)
			}
			saving.Store(true)
		})
		saving.Store(false)
	}
	return errors.Join(err, db.Close())
}

func describe(waits []time.Duration) string {
	if len(waits) == 0 {
		return "no syncs"
	}
	slices.Sort(waits)
	at := func(percent int) float64 { return waits[(len(waits)-1)*percent/100].Seconds() * 1e3 }
	return fmt.Sprintf("%d syncs, p50 %.2f ms, p90 %.2f, p99 %.2f, max %.1f",
		len(waits), at(50), at(90), at(99), at(100))
}
