package load

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/thin"
	"github.com/rootfence/rootfence/internal/dev/standin"
)

const (
	// ProxyConnections is the most that the thin callers of all proxied services have together.
	ProxyConnections = 2048
	callersPatience  = 2 * time.Minute
)

// callers are the workload's thin callers. All of it is empty until Connect, and without the key "connections".
type callers struct {
	pools []*thin.Pool
	// spawns and each service's effects go to one of the pools.
	spawns  *thin.Pool
	effects []*thin.Pool
}

// byThinCaller chooses nine in ten of the effects or of the carriers, without regard to any pattern in their ids.
func byThinCaller[ID ~uint32](id ID) bool { return (uint64(id)*0x9e3779b97f4a7c15>>32)%10 != 0 }

// Edges has the edges' URLs, by the isolated service that they belong to. Those of all the others are under "".
type Edges map[string][]string

// Of returns the edges that serve a service.
func (e Edges) Of(service string) []string {
	if own := e[service]; own != nil {
		return own
	}
	return e[""]
}

// destination is a set of edges, and the share of the calls that go there.
type destination struct {
	urls     []string
	protocol thin.Protocol
	share    float64
	services []int
	spawns   bool
}

// destinations divides the calls by who serves them, since a caller has only one connection.
func (g *Generator) destinations() (direct, proxied []*destination) {
	direct = []*destination{{urls: g.Edges.Of(""), protocol: thin.Frames, share: g.w.OneShotFraction, spawns: true}}
	for i, s := range g.services {
		d := &destination{
			urls: g.Edges.Of(s.name), protocol: thin.Frames, services: []int{i},
			share: weight(i, g.w.ServiceSkew) / g.serviceRanks[len(g.serviceRanks)-1],
		}
		switch shared := direct[0]; {
		case len(s.proxies) > 0:
			d.protocol, proxied = thin.Proxied, append(proxied, d)
		case g.Edges[s.name] != nil:
			direct = append(direct, d)
		default:
			shared.share, shared.services = shared.share+d.share, append(shared.services, i)
		}
	}
	if len(direct[0].urls) == 0 {
		// Every service is isolated. No edge passes on a spawn that reaches two, so Go clients send all to the nodes.
		direct = direct[1:]
	}
	return direct, proxied
}

// Connect opens the thin callers' connections. From then on they carry their share of the calls.
func (g *Generator) Connect() error {
	if g.w.Connections == 0 {
		return nil
	}
	g.callers.effects = make([]*thin.Pool, len(g.services))
	direct, proxied := g.destinations()
	if err := g.openPools(direct, g.w.Connections, g.w.JSONFraction); err != nil {
		return err
	}
	if err := g.openPools(proxied, min(g.w.Connections, ProxyConnections), 0); err != nil {
		return err
	}
	return g.awaitCallers()
}

// openPools gives each destination callers in proportion to its calls, and at least one.
func (g *Generator) openPools(destinations []*destination, connections int, jsonFraction float64) error {
	total := 0.0
	for _, d := range destinations {
		total += d.share
	}
	for _, d := range destinations {
		count := max(int(math.Round(float64(connections)*d.share/total)), 1)
		speakJSON := int(math.Round(float64(count) * jsonFraction))
		var backends []thin.Backend
		for _, url := range d.urls {
			backends = append(backends, thin.Backend{URL: url, Health: url + "/readyz"})
		}
		pool, err := thin.Open(g.life, thin.Config{
			Backends: backends, TLS: g.TLS,
			Callers: map[thin.Protocol]int{d.protocol: count - speakJSON, thin.JSON: speakJSON},
		})
		if err != nil {
			return err
		}
		g.callers.pools = append(g.callers.pools, pool)
		if d.spawns {
			g.callers.spawns = pool
		}
		for _, service := range d.services {
			g.callers.effects[service] = pool
		}
	}
	return nil
}

func (g *Generator) awaitCallers() error {
	ctx, cancel := context.WithTimeout(g.ctx, callersPatience)
	defer cancel()
	for _, pool := range g.callers.pools {
		if err := pool.AwaitConnected(ctx); err != nil {
			return fmt.Errorf("connecting the thin callers: %w", err)
		}
	}
	return nil
}

// startReconnections breaks every thin caller's connection at each of the workload's times.
func (g *Generator) startReconnections() {
	g.rec.Reconnections = make([]record.Request, len(g.w.Reconnections))
	for i, event := range g.w.Reconnections {
		g.busy.Go(func() {
			if !g.rec.SleepUntil(g.ctx, g.rec.Start+event.At.Duration()) {
				return
			}
			g.rec.Reconnections[i].Sent = g.rec.Now()
			for _, pool := range g.callers.pools {
				pool.Disconnect()
			}
			if g.awaitCallers() == nil {
				g.rec.Reconnections[i].Done = g.rec.Now()
			}
		})
	}
}

// thinPool returns the callers that make this delivery, or nil if a Go client does. Only a client can name a node.
func (d *delivery) thinPool() *thin.Pool {
	if d.g.callers.effects == nil || d.node != "" || len(d.service.proxies) == 0 && !byThinCaller(d.id) {
		return nil
	}
	return d.g.callers.effects[d.g.rec.Effects.At(d.id).Service()]
}

func (d *delivery) callThinly(pool *thin.Pool) {
	narrowed, err := client.Narrow(d.request.Token, d.service.name)
	if err != nil {
		d.answered(nil, err)
		return
	}
	d.request.Token = narrowed
	d.call = thin.Call{
		Commit: &d.request, Service: d.service.name, Timeout: d.timeout(d.service.timeout), Done: d.thinCallback,
	}
	if len(d.service.proxies) > 0 {
		d.call.Target = standin.EffectTarget(d.g.rec.Address(d.g.rec.Effects.At(d.id).Carrier), d.request.Key)
	}
	pool.Send(&d.call)
}

var callerKinds = [...]record.CallerKind{
	thin.Frames: record.Frames, thin.JSON: record.JSON, thin.Proxied: record.Proxied,
}

func (d *delivery) answeredThinly(answer thin.Answer, err error) {
	d.sending.Kind, d.sending.Queued = callerKinds[d.call.Protocol], d.sending.Queued+d.call.Queued
	d.answered(answer.Receipt, err)
}
