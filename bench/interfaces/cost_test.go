package interfaces

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

// BenchmarkGoClientCost offers a steady rate from a few busy clients or from many quiet ones, and reports
// this process's CPU for each call. The cluster's processes are not counted.
func BenchmarkGoClientCost(b *testing.B) {
	const perSecond, carriers = 25_000, 256
	cluster := localtest.Start(b, local.Spec{
		Services: []local.Service{local.StandIn(atomic)}, TLS: true, Colocate: true, Edges: 1,
	})
	operator, tokens := localtest.Connect(b, cluster.File), make([]string, carriers)
	for i := range tokens {
		tokens[i] = localtest.Carrier(b, operator, fmt.Sprint("root-", i), atomic)
	}
	access := must.Get(cluster.File.Config())
	for _, to := range []string{"nodes", "edge"} {
		config := client.Config{URLs: access.URLs, TLS: access.TLS}
		if to == "edge" {
			config.URLs = cluster.EdgeURLs("")
		}
		for _, count := range []int{1, perSecond / 50} {
			clients := make([]*client.Client, count)
			for i := range clients {
				clients[i] = must.Get(client.New(b.Context(), config))
			}
			offer(b, clients, tokens, 20*count, perSecond/10) // This opens the connections.
			b.Run(fmt.Sprint(to, "/clients=", count), func(b *testing.B) {
				before := cpuTime()
				latencies := offer(b, clients, tokens, b.N, perSecond)
				b.ReportMetric((cpuTime()-before).Seconds()*1e6/float64(b.N), "client-cpu-µs/op")
				slices.Sort(latencies)
				b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
				b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
			})
			for _, c := range clients {
				c.Close()
			}
		}
	}
}

// offer makes the calls that are due once each millisecond, and returns how long each took.
func offer(b *testing.B, clients []*client.Client, tokens []string, calls, perSecond int) []time.Duration {
	latencies, prefix, began := make([]time.Duration, calls), rand.Text(), time.Now()
	var open sync.WaitGroup
	open.Add(calls)
	for i := range calls {
		due := time.Duration(i) * time.Second / time.Duration(perSecond)
		time.Sleep(time.Until(began.Add(due.Truncate(time.Millisecond))))
		request := &apiv1.CommitRequest{Token: tokens[i%len(tokens)], Key: prefix + strconv.Itoa(i), Payload: payload}
		sent := time.Now()
		done := func(_ *apiv1.CommitResponse, err error) {
			if latencies[i] = time.Since(sent); err != nil {
				b.Error(err)
			}
			open.Done()
		}
		clients[i%len(clients)].CommitFunc(b.Context(), atomic, request, client.Options{}, done)
	}
	open.Wait()
	return latencies
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must.Get(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
