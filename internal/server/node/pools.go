package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
	"github.com/rootfence/rootfence/token"
)

// docs/deploy.md states the memory that these add up to.
const (
	defaultClientConnections = 16_384
	defaultClientMemoryMiB   = 1024
	// anonymousPart of that again is for the callers that have shown no token or key.
	anonymousPart = 4

	operatorBytes          = 512 << 20
	operatorAnonymousBytes = 16 << 20
	// operatorKeyWait is how long the operators' port keeps a connection that has shown no valid key.
	operatorKeyWait = 5 * time.Second
)

// pools bound the node's connections. The client port and the services' own ports share one.
type pools struct{ clients, operators *connlimit.Pool }

func newPools(c *config.Node, files fileBudget, memory *memory) pools {
	// Under any memory limit, one request fits. A token is in the body, so its caller is anonymous until that is read.
	share := func(size int64, part int) int64 { return max(memory.within(size, part), rpcserver.LargestRequestBytes) }
	const defaultBytes = defaultClientMemoryMiB << 20
	set := int64(c.ClientMemoryMiB) << 20
	return pools{
		clients: connlimit.New(connlimit.Limits{
			Connections:     connlimit.WithinOpenFiles(cmp.Or(c.ClientConnections, defaultClientConnections)),
			KnownBytes:      cmp.Or(set, share(defaultBytes, clientsPart)),
			AnonymousBytes:  cmp.Or(set/anonymousPart, share(defaultBytes/anonymousPart, clientsPart*anonymousPart)),
			StartsPerSecond: connlimit.StartsForProcessors(),
		}),
		operators: connlimit.New(connlimit.Limits{
			Connections: files.operators, KnownBytes: share(operatorBytes, operatorsPart),
			AnonymousBytes: operatorAnonymousBytes, AnonymousLife: operatorKeyWait,
		}),
	}
}

// usage returns each pool's state, by the name of its port.
func (p pools) usage() map[string]connlimit.Usage {
	return map[string]connlimit.Usage{"client": p.clients.Usage(), "operator": p.operators.Usage()}
}

func (p pools) problems(node string) (problems []string) {
	usage := p.usage()
	for _, port := range slices.Sorted(maps.Keys(usage)) {
		u := usage[port]
		if u.ShortOfConnections {
			problems = append(problems, fmt.Sprintf(
				"node %s is short of connections on its %s port: of %d, %d have shown a token or key and %d have not",
				node, port, u.Limits.Connections, u.KnownConnections, u.AnonymousConnections))
		}
		if u.ShortOfBytes {
			problems = append(problems, fmt.Sprintf(
				"node %s is short of memory for calls on its %s port: callers with a token or key hold %d of %d MiB, "+
					"and the others %d of %d", node, port,
				u.KnownBytes>>20, u.Limits.KnownBytes>>20, u.AnonymousBytes>>20, u.Limits.AnonymousBytes>>20))
		}
	}
	return problems
}

func (p pools) collect(out chan<- prometheus.Metric) {
	for port, u := range p.usage() {
		labelled := func(name, value string) series { return series{out, prometheus.Labels{"port": port, name: value}} }
		callers := func(kind string, connections int, bytes, limit int64) {
			s := labelled("callers", kind)
			s.gauge("port_connections", "Open connections.", uint64(connections))
			s.gauge("port_bytes", "Bytes held for open calls, unfinished requests and unread replies.", uint64(bytes))
			s.gauge("port_bytes_limit", "The bytes past which connections are closed.", uint64(limit))
		}
		callers("known", u.KnownConnections, u.KnownBytes, u.Limits.KnownBytes)
		callers("anonymous", u.AnonymousConnections, u.AnonymousBytes, u.Limits.AnonymousBytes)
		resource := func(name string, short bool, closed uint64) {
			s := labelled("resource", name)
			s.flag("port_short", "Whether the port is nearly full, or has lately had to make room.", short)
			s.counter("port_evictions_total", "Connections that were closed to make room.", closed)
		}
		resource("connections", u.ShortOfConnections, u.ClosedForConnections)
		resource("memory", u.ShortOfBytes, u.ClosedForBytes)
		series{out, prometheus.Labels{"port": port}}.gauge(
			"port_connections_limit", "The most connections that the port keeps.", uint64(u.Limits.Connections))
	}
}

// clientCallers knows a caller by a key or a token. That only decides whose share a connection counts towards,
// so the last keys known will do, and a revoked root's token is still that root's.
func clientCallers(c *config.Node, cache *control.Cache, keyring *token.Keyring) rpcserver.Callers {
	audiences := c.ServiceNames()
	if c.Authority {
		audiences = append(audiences, token.Authority)
	}
	return rpcserver.Callers{
		ByKey: func(key string) connlimit.Caller {
			if name := cache.KeyName(key); name != "" {
				return connlimit.Caller{Name: name, IsKey: true}
			}
			return connlimit.Caller{}
		},
		ByToken: func(text string) connlimit.Caller {
			t, err := token.Parse(text)
			valid := func(audience string) bool { return keyring.Verify(t, audience) == nil }
			if err != nil || !slices.ContainsFunc(audiences, valid) {
				return connlimit.Caller{}
			}
			return connlimit.Caller{Name: t.Carrier.Birth.String()}
		},
	}
}
