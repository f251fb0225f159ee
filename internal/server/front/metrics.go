package front

import (
	"cmp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// metrics has only labels whose values the cluster chooses, never a caller.
type metrics struct {
	calls      *prometheus.CounterVec
	operations *prometheus.CounterVec
	spawned    prometheus.Counter
}

func newMetrics() *metrics {
	return &metrics{
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rootfence_api_calls_total", Help: "Calls and streams that have ended, by method and by reason, or OK.",
		}, []string{"method", "reason"}),
		operations: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rootfence_sink_operations_total",
			Help: "Operations sent to partitions, by result: a new receipt's outcome, replayed, permitted, checked, or a reason.",
		}, []string{"service", "result"}),
		spawned: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rootfence_tokens_minted_total", Help: "Carriers' tokens that Spawn has returned.",
		}),
	}
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	m.calls.Describe(out)
	m.operations.Describe(out)
	m.spawned.Describe(out)
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	m.calls.Collect(out)
	m.operations.Collect(out)
	m.spawned.Collect(out)
}

func (m *metrics) countCall(method string, err error) {
	m.calls.WithLabelValues(strings.TrimPrefix(method, "/rootfence.v1."), cmp.Or(string(reason.Of(err)), "OK")).Inc()
}

// tally counts a run of like answers with one look-up of the counter.
type tally struct {
	counters        *prometheus.CounterVec
	service, result string
	run             int
}

func (m *metrics) tally(service string) tally { return tally{counters: m.operations, service: service} }

func (t *tally) add(answer *apiv1.SinkAnswer) {
	result := "checked"
	switch {
	case answer.Error != nil:
		result = answer.Error.Reason
	case answer.Replayed:
		result = "replayed"
	case answer.Receipt != nil:
		result = answer.Receipt.Outcome
	case answer.Permit != "":
		result = "permitted"
	}
	if result != t.result {
		t.flush()
		t.result = result
	}
	t.run++
}

func (t *tally) flush() {
	if t.run > 0 {
		t.counters.WithLabelValues(t.service, t.result).Add(float64(t.run))
		t.run = 0
	}
}
