package port

import (
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rootfence/rootfence/internal/base/connlimit"
)

// Pools has a process's pools of connections, by the names of their ports.
type Pools map[string]*connlimit.Pool

// Problems says which pools are short. The process is named as in "node a1".
func (p Pools) Problems(process string) (problems []string) {
	for _, port := range slices.Sorted(maps.Keys(p)) {
		u := p[port].Usage()
		if u.ShortOfConnections {
			problems = append(problems, fmt.Sprintf(
				"%s is short of connections on its %s port: of %d, %d have shown a token or key and %d have not",
				process, port, u.Limits.Connections, u.KnownConnections, u.AnonymousConnections))
		}
		if u.OutOfFiles {
			problems = append(problems, fmt.Sprintf(
				"%s cannot accept connections on its %s port; raise its limit on open files", process, port))
		}
		if u.ShortOfBytes {
			problems = append(problems, fmt.Sprintf(
				"%s is short of memory for calls on its %s port: callers with a token or key hold %d of %d MiB, "+
					"and the others %d of %d", process, port,
				u.KnownBytes>>20, u.Limits.KnownBytes>>20, u.AnonymousBytes>>20, u.Limits.AnonymousBytes>>20))
		}
	}
	return problems
}

// Collect sends the pools' metrics.
func (p Pools) Collect(out chan<- prometheus.Metric) {
	for port, pool := range p {
		u := pool.Usage()
		send := func(kind prometheus.ValueType, labels prometheus.Labels, name, help string, value int64) {
			description := prometheus.NewDesc("rootfence_port_"+name, help, []string{"port"}, labels)
			out <- prometheus.MustNewConstMetric(description, kind, float64(value), port)
		}
		const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
		callers := func(kind string, connections int, bytes, limit int64) {
			labels := prometheus.Labels{"callers": kind}
			send(gauge, labels, "connections", "Open connections.", int64(connections))
			send(gauge, labels, "bytes", "Bytes held for open calls, unfinished requests and unread replies.", bytes)
			send(gauge, labels, "bytes_limit", "The bytes past which connections are closed.", limit)
		}
		callers("known", u.KnownConnections, u.KnownBytes, u.Limits.KnownBytes)
		callers("anonymous", u.AnonymousConnections, u.AnonymousBytes, u.Limits.AnonymousBytes)
		resource := func(name string, short bool, closed uint64) {
			labels, flag := prometheus.Labels{"resource": name}, int64(0)
			if short {
				flag = 1
			}
			send(gauge, labels, "short", "Whether the port is nearly full, or has lately had to make room.", flag)
			send(counter, labels, "evictions_total", "Connections that were closed to make room.", int64(closed))
		}
		resource("connections", u.ShortOfConnections, u.ClosedForConnections)
		resource("memory", u.ShortOfBytes, u.ClosedForBytes)
		send(gauge, nil, "connections_limit", "The most connections that the port keeps.", int64(u.Limits.Connections))
	}
}
