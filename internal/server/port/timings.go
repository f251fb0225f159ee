package port

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rootfence/rootfence/internal/base/timing"
)

// collectTimings leaves out the steps that this process has never taken.
func collectTimings(out chan<- prometheus.Metric) {
	for _, family := range timing.Families {
		for _, step := range family.Steps {
			counts, labels := step.Read(), prometheus.Labels{}
			if counts.Count() == 0 {
				continue
			}
			if step.Name != "" {
				labels["step"] = step.Name
			}
			within, buckets := uint64(0), map[float64]uint64{}
			for i, n := range counts.Buckets[:timing.Buckets-1] {
				within += n
				buckets[float64(timing.Bound(i).Microseconds())/1e6] = within
			}
			described := prometheus.NewDesc(family.Metric, family.Help, nil, labels)
			out <- prometheus.MustNewConstHistogram(described, counts.Count(), float64(counts.Micros)/1e6, buckets)
		}
	}
}

// unchecked is a collector whose series come and go.
type unchecked func(chan<- prometheus.Metric)

func (unchecked) Describe(chan<- *prometheus.Desc)       {}
func (u unchecked) Collect(out chan<- prometheus.Metric) { u(out) }
