package load

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/internal/base/crowding"
)

var (
	coreTime = prometheus.NewDesc("rootfence_machine_core_seconds_total",
		"What the cores that this process may run on have done, for any process.", []string{"mode"}, nil)
	coreWait = prometheus.NewDesc("rootfence_core_wait_seconds_total",
		"Time in which this process's threads were ready, and waited for a core.", nil, nil)
)

// Cores exports what Linux says of the machine's processors. Elsewhere it exports nothing.
type Cores struct {
	mu      sync.Mutex
	threads crowding.Threads
	waited  time.Duration
}

// Collect is that of a prometheus.Collector.
func (c *Cores) Collect(out chan<- prometheus.Metric) {
	for mode, seconds := range readCoreModes() {
		out <- prometheus.MustNewConstMetric(coreTime, prometheus.CounterValue, seconds, mode)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if times, known := c.threads.Since(); known {
		c.waited += times.Waited
		out <- prometheus.MustNewConstMetric(coreWait, prometheus.CounterValue, c.waited.Seconds())
	}
}

func readCoreModes() map[string]float64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	self, err := fs.Self()
	if err != nil {
		return nil
	}
	status, _ := self.NewStatus() // Either failure leaves no cores to sum.
	stat, _ := fs.Stat()
	modes := map[string]float64{}
	for _, number := range status.CpusAllowedList {
		if core, online := stat.CPU[int64(number)]; online {
			modes["computing"] += core.User + core.Nice
			modes["kernel"] += core.System + core.IRQ + core.SoftIRQ
			modes["withheld"] += core.Steal
			modes["disk"] += core.Iowait
			modes["idle"] += core.Idle
		}
	}
	return modes
}
