package drill

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// meter watches what the product's processes use. It asks the kernel about those
// that the drill started on Linux, and any other's /metrics.
type meter struct {
	*target
	direct bool

	sampling sync.Mutex
	mu       sync.Mutex
	nodes    map[string]*usage
	// peakBytes is the most that the processes of one machine held at once.
	peakBytes float64
}

type usage struct {
	// total goes on across restarts, and counter is the running process's own.
	total, counter float64
	seen           bool
}

func newMeter(t *target) *meter {
	m := &meter{target: t, direct: t.local != nil && runtime.GOOS == "linux", nodes: map[string]*usage{}}
	for _, node := range processesOf(t.file) {
		m.nodes[node.Name] = new(usage)
	}
	return m
}

func (m *meter) watch(ctx context.Context, generators int) {
	// A scrape costs the node far more than a look at /proc does, and every generator scrapes every node.
	every := 3 * time.Second * time.Duration(generators)
	if m.direct {
		every = 250 * time.Millisecond
	}
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			m.sample(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (m *meter) sample(ctx context.Context) {
	m.sampling.Lock()
	defer m.sampling.Unlock()
	var reading sync.WaitGroup
	resident := map[string]float64{}
	for _, node := range processesOf(m.file) {
		reading.Go(func() {
			cpu, bytes, err := m.read(ctx, node)
			if err != nil {
				return // The node is down, which is the faults' business.
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			u, machine := m.nodes[node.Name], hostOf(node)
			if cpu < u.counter {
				u.counter = 0
			}
			*u = usage{total: u.total + cpu - u.counter, counter: cpu, seen: true}
			resident[machine] += bytes
			m.peakBytes = max(m.peakBytes, resident[machine])
		})
	}
	reading.Wait()
}

func hostOf(node client.ClusterNode) string {
	address, err := url.Parse(node.URL)
	if err != nil {
		return node.URL
	}
	return address.Hostname()
}

func (m *meter) read(ctx context.Context, node client.ClusterNode) (cpuSeconds, residentBytes float64, err error) {
	if m.direct {
		process, err := procfs.NewProc(m.local.PID(node.Name))
		if err != nil {
			return 0, 0, err
		}
		stat, err := process.Stat()
		return stat.CPUTime(), float64(stat.ResidentMemory()), err
	}
	s, err := m.scrape(ctx, node, time.Second)
	return s.value("process_cpu_seconds_total"), s.value("process_resident_memory_bytes"), err
}

func (t *target) get(ctx context.Context, node client.ClusterNode, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+t.file.OperatorKey)
	response, err := t.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return read(response.Body)
}

// cpuBetween returns the processor time that the product and the drill use in timed traffic.
func (m *meter) cpuBetween(ctx context.Context, rec *record.Record) (product, own measure.Value) {
	rec.SleepUntil(ctx, rec.Start)
	own = -ownCPU()
	m.sample(ctx)
	m.mu.Lock()
	for _, u := range m.nodes {
		u.total = 0
	}
	m.mu.Unlock()

	rec.SleepUntil(ctx, rec.End)
	own += ownCPU()
	m.sample(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, u := range m.nodes {
		product += measure.Value(u.total)
		if !u.seen {
			product = measure.Unmeasured()
		}
	}
	return product, own
}

func ownCPU() measure.Value {
	var used syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &used) != nil {
		return measure.Unmeasured()
	}
	return seconds(time.Duration(used.Utime.Nano() + used.Stime.Nano()))
}

// cpuOf returns a node's processor time since timed traffic began or, before that, since it started.
func (m *meter) cpuOf(node string) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.nodes[node].total
}

func (m *meter) peakGiB() measure.Value {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.peakBytes == 0 {
		return measure.Unmeasured()
	}
	return measure.Value(m.peakBytes / (1 << 30))
}

// diskBytes returns the space that all nodes' data takes, if all are on this machine.
func (m *meter) diskBytes() (total measure.Value) {
	const blockBytes = 512
	for _, node := range m.file.Processes() {
		if _, err := os.Stat(node.DataDir); err != nil || !net.ParseIP(hostOf(node)).IsLoopback() {
			return measure.Unmeasured()
		}
		// Files come and go under a running node, so errors are no reason to stop.
		_ = filepath.Walk(node.DataDir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				total += measure.Value(info.Sys().(*syscall.Stat_t).Blocks * blockBytes)
			}
			return nil
		})
	}
	return total
}
