package port

import (
	"cmp"
	"context"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rootfence/rootfence/internal/server/load"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// maxScrapes bounds the readers of /metrics at one time on each port, since it needs no key.
const maxScrapes = 8

// NewMetrics returns a registry of those metrics, the timings, the runtime's and the process's.
func NewMetrics(own ...prometheus.Collector) *prometheus.Registry {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics.MustRegister(unchecked(collectTimings), unchecked(new(load.Cores).Collect))
	metrics.MustRegister(own...)
	return metrics
}

// HandleInsight serves /metrics to all, and profiles to operators: one shows the memory, and a trace costs time.
func HandleInsight(mux *http.ServeMux, metrics *prometheus.Registry, isOperator func(context.Context, string) error) {
	forOperators := func(handler http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if err := isOperator(r.Context(), rpc.BearerKey(r.Header.Get(rpc.KeyHeader))); err != nil {
				w.Header().Set(reason.Header, string(reason.Of(err)))
				http.Error(w, err.Error(), rpc.HTTPStatus(reason.Of(err)))
				return
			}
			handler(w, r)
		}
	}
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.Handle("GET /debug/pprof/", forOperators(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", forOperators(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", forOperators(pprof.Trace))
}

// CallCounter has only labels whose values the cluster chooses, never a caller.
type CallCounter struct{ *prometheus.CounterVec }

// NewCallCounter returns a counter of no calls.
func NewCallCounter() CallCounter {
	return CallCounter{prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "rootfence_api_calls_total", Help: "Calls and streams that have ended, by method and by reason, or OK.",
	}, []string{"method", "reason"})}
}

// Observe is an rpcserver.Observer.
func (c CallCounter) Observe(method string, err error) {
	c.WithLabelValues(strings.TrimPrefix(method, "/rootfence.v1."), cmp.Or(string(reason.Of(err)), "OK")).Inc()
}
