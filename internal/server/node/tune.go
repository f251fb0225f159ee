package node

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/tuning"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// minThreads lets a busy partition's stages, its log and the collector all run at once.
const minThreads = 6

// tune applies the settings that the environment does not override, until ctx ends.
func tune(ctx context.Context, c *config.Node, log *slog.Logger) {
	settings := c.Runtime
	limit, _ := tuning.MemoryLimit() // The node reports the error when it adopts the limit.
	if settings.HugePages && hasRoomForHugePages(c.Authority, limit) {
		const maxHugeHeap = 16 << 30
		if err := tuning.UseHugePages(ctx, maxHugeHeap); err != nil {
			log.Warn("running without huge pages, which costs more CPU", "error", err)
		}
	}
	cores := runtime.GOMAXPROCS(0)
	sharing := neighbours(c.Map.Proto.Nodes, c.Map.Node(c.ID))
	threads := cmp.Or(settings.MaxProcs, threadsFor(cores, sharing, c.Authority))
	if threads != cores && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(threads)
	}
	switch {
	case os.Getenv("GOGC") != "":
	case settings.GCPercent > 0:
		debug.SetGCPercent(settings.GCPercent)
	default:
		tuning.PaceCollector(ctx)
	}
}

// hasRoomForHugePages is false for an authority node with little memory. A mass revoke fills that to the collector's
// limit, which leaves out the pages that are touched ahead of the heap.
func hasRoomForHugePages(authority bool, limit int64) bool {
	const leastLimit = 2 << 30
	return !authority || limit == 0 || limit >= leastLimit
}

// threadsFor returns GOMAXPROCS for one of several nodes on a machine. Go's collector works on every idle thread, so
// with a thread for each core any one node's collection would keep the leaders of all the others waiting.
// See journal/the-steps-of-a-revoke.md.
func threadsFor(cores, nodes int, authority bool) int {
	threads := max((cores+nodes-1)/nodes, minThreads)
	if authority {
		threads *= 2 // It does most of the work of a mass revoke.
	}
	return min(threads, cores)
}

// processorsFor returns how many cores a node's tokens and certificates may count on. Authority nodes that share
// a machine are all busy at the same time, and would together keep their own shards and the sinks from a core.
func processorsFor(c *config.Node) int {
	threads := runtime.GOMAXPROCS(0)
	if !c.Authority || len(c.Services) > 0 {
		return threads
	}
	authorities := slices.DeleteFunc(slices.Clone(c.Map.Proto.Nodes), func(n *apiv1.Node) bool {
		return !slices.ContainsFunc(c.Map.Shards, func(shard *topology.Group) bool {
			return slices.Contains(shard.Members, topology.NodeID(n.Id))
		})
	})
	sharing := neighbours(authorities, c.Map.Node(c.ID))
	return min((runtime.NumCPU()+sharing-1)/sharing, threads)
}

// neighbours counts the nodes whose peer address has the same host as self's, and is at least 1.
func neighbours(nodes []*apiv1.Node, self *apiv1.Node) (count int) {
	hostOf := func(n *apiv1.Node) string {
		host, _, _ := net.SplitHostPort(n.GetPeerAddress())
		if limits.IsLoopback(host) {
			return "localhost"
		}
		return host
	}
	for _, n := range nodes {
		if !n.Removed && hostOf(n) == hostOf(self) {
			count++
		}
	}
	return max(count, 1)
}
