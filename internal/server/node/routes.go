package node

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/console"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// maxScrapes bounds the readers of /metrics at one time on each port, since it needs no key.
const maxScrapes = 8

func (n *node) metrics() *prometheus.Registry {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collector{n}, n.front,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if n.config.Authority {
		metrics.MustRegister(n.providers)
	}
	return metrics
}

func (n *node) routes(api http.Handler, metrics *prometheus.Registry) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", api)
	if n.config.Authority {
		mux.Handle("GET "+console.Path, console.Handler())
		n.providers.Register(mux)
	}
	mux.HandleFunc("GET /readyz", n.serveReadiness)
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.Handle("GET /debug/pprof/", n.forOperators(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", n.forOperators(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", n.forOperators(pprof.Trace))
	return mux
}

// forOperators needs the node's lease on the keys, since a profile shows its memory and a trace costs it time.
func (n *node) forOperators(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, err := n.cache.Authorize(rpc.BearerKey(r.Header.Get(rpc.KeyHeader)), access.Operator)
		if err != nil {
			w.Header().Set(reason.Header, string(reason.Of(err)))
			http.Error(w, err.Error(), rpc.HTTPStatus(reason.Of(err)))
			return
		}
		handler(w, r)
	}
}
