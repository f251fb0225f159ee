package edge

import (
	"context"
	"net"
	"net/url"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/server/config"
)

const (
	// minThreads lets callers be read and answered while the collector runs.
	minThreads    = 4
	lookUpTimeout = time.Second
)

// ShareCores keeps an edge to its share of a machine that also has nodes, unless the environment sets GOMAXPROCS.
// With an idle thread at hand Go wakes one for each call, and its collector takes every core.
// journal/the-real-fleet-through-edges.md has the figures.
func ShareCores(ctx context.Context, c *config.Edge) {
	cores := runtime.GOMAXPROCS(0)
	if cores <= minThreads || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	if threads := threadsFor(cores, nodesHere(ctx, c.Nodes)); threads != cores {
		runtime.GOMAXPROCS(threads)
	}
}

// threadsFor divides the cores, taking each two nodes to come with an edge. An edge gets two shares, since it gives way
// to the nodes, and its loops then spend half of their time waiting for a core. See journal/an-edges-threads.md.
func threadsFor(cores, nodes int) int {
	processes := nodes + max(nodes/2, 1)
	return min(max((2*cores+processes-1)/processes, minThreads), cores)
}

// nodesHere counts the URLs that lead to this machine. One that cannot be resolved is taken to lead elsewhere.
func nodesHere(ctx context.Context, urls map[string]string) int {
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	own, _ := net.InterfaceAddrs()
	isOwn := func(ip net.IP) bool {
		return ip.IsLoopback() || slices.ContainsFunc(own, func(address net.Addr) bool {
			network, ok := address.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	}
	var count atomic.Int64
	var lookUps sync.WaitGroup
	for _, text := range urls {
		if address, err := url.Parse(text); err == nil {
			lookUps.Go(func() {
				ips, _ := net.DefaultResolver.LookupIP(ctx, "ip", address.Hostname())
				if slices.ContainsFunc(ips, isOwn) {
					count.Add(1)
				}
			})
		}
	}
	lookUps.Wait()
	return int(count.Load())
}
