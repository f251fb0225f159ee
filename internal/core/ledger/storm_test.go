//go:build unix

package ledger

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStorm is one node's part of the storm: twelve ledgers of uneven load take turns, so each finds the
// processor's caches cold. It leads every third. Give it a number of rows, as in -benchtime 4500000x.
func BenchmarkStorm(b *testing.B) {
	const ledgers, rowsPerRound, roundsPerCheckpoint, followerRounds = 12, 750, 2000, 5
	dbs := diskDBs(b, ledgers)
	var all [ledgers]*Ledger
	for i := range all {
		all[i] = Open(dbs[i], 256<<20, secret)
	}
	roots, random := make([]ident.Root, 40_000), rand.New(rand.NewPCG(1, 1))
	for i := range roots {
		roots[i] = ident.NewRoot(fmt.Sprintf("run-%032x", i), 1) // As long as a UUID.
	}
	var rows [WarmBatch]Row
	var lookups [WarmBatch]Lookup
	var replays []replay
	file := func(l *Ledger, n int, leads bool) {
		for i := range n {
			row, root := &rows[i], roots[int(math.Pow(float64(len(roots)), random.Float64()))]
			for at := 0; at < len(row.PayloadDigest); at += 8 {
				binary.LittleEndian.PutUint64(row.PayloadDigest[at:], random.Uint64())
			}
			row.Carrier = ident.Carrier{Birth: root, Ordinal: 1 + random.Uint32N(carriersPerRoot)}
			row.Key, row.Outcome = hex.AppendEncode(row.Key[:0], row.PayloadDigest[:8]), ident.Committed
			row.PayloadDigest[0], row.TimeMs = 0, 1_800_000_000_000+int64(l.Rows()/8)
			lookups[i] = Lookup{Carrier: row.Carrier, Key: row.Key}
		}
		if leads {
			l.WarmFinds(lookups[:n])
			for i := range n {
				matches(l, rows[i].Carrier.Birth, &rows[i])
			}
		}
		l.WarmAppends(lookups[:n], func(ident.Root) bool { return false })
		for i := range n {
			l.Root(rows[i].Carrier.Birth).Append(&rows[i])
			if leads && rows[i].Sequence%100 == 0 {
				replays = append(replays, replay{l, rows[i].Clone()})
			}
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	began, saving, pauses := cpuTime(), time.Duration(0), []time.Duration{0}
	for round, filed := 1, 0; filed < b.N; round++ {
		for i, l := range all {
			leads, n := i%3 == 1, rowsPerRound*10/31/(i+1)
			if !leads {
				n *= followerRounds
			}
			for ; n > 0 && (leads || round%followerRounds == 0); n -= WarmBatch {
				file(l, min(n, WarmBatch), leads)
				filed += min(n, WarmBatch)
			}
			if (round+i*roundsPerCheckpoint/ledgers)%roundsPerCheckpoint == 0 {
				before, frozen := cpuTime(), time.Now()
				c := l.Checkpoint()
				pause := time.Since(frozen)
				if err := dbs[i].Commit(c.Write); err != nil {
					b.Fatal(err)
				}
				written := time.Now()
				c.Done()
				pauses, saving = append(pauses, pause+time.Since(written)), saving+cpuTime()-before
			}
		}
	}
	b.ReportMetric(float64(cpuTime()-began)/float64(b.N), "cpu-ns/row")
	b.ReportMetric(float64(saving)/float64(b.N), "saving-ns/row")
	slices.Sort(pauses)
	b.ReportMetric(float64(pauses[len(pauses)/2].Microseconds()), "median-pause-µs")
	b.StopTimer()
	b.ReportMetric(float64(timeReplays(b, replays)), "ns/replay")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
	runtime.KeepAlive(all)
}

type replay struct {
	ledger *Ledger
	row    Row
}

func timeReplays(b *testing.B, replays []replay) (each time.Duration) {
	began := cpuTime()
	for _, r := range replays {
		if matches(r.ledger, r.row.Carrier.Birth, &r.row) != 1 {
			b.Fatal("a row was not found once")
		}
	}
	return (cpuTime() - began) / time.Duration(max(len(replays), 1))
}
