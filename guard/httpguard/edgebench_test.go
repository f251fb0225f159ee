package httpguard_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/measure"
	"github.com/rootfence/rootfence/test/must"
)

// BenchmarkEdge sends POSTs of 64 bytes, each a new effect, over many TLS connections to an edge with two
// processors. It reports the edge's CPU for each call that was served, and how long a permit was open, on average.
func BenchmarkEdge(b *testing.B) {
	r := newRigOn(b, local.Spec{Edges: 1, TLS: true, Partitions: 3}, http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.Copy(w, r.Body)
		}), true)
	b.Setenv("GOMAXPROCS", "2")
	must.Do(b, errors.Join(r.Kill(r.File.Edges[0].Name), r.Restart(r.File.Edges[0].Name), r.WaitReady(b.Context())))
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var tokens []string
	for range 64 {
		tokens = append(tokens, r.root(b).Token)
	}
	const callers = 3000
	conns, security := make(chan *bufio.ReadWriter, callers), must.Get(r.File.Config()).TLS
	for range callers {
		conn := must.Get(tls.Dial("tcp", strings.TrimPrefix(r.File.Edges[0].URL, "https://"), security))
		defer conn.Close()
		conns <- bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn))
	}
	sink := localtest.Connect(b, r.File).Sink(service, client.Options{})
	var served atomic.Int64
	send := func(i int) bool {
		conn := <-conns
		defer func() { conns <- conn }()
		_, _ = conn.WriteString(request{
			line: "POST /orders", host: service, token: tokens[i%len(tokens)], key: rand.Text(),
			body: `{"order":"` + strings.Repeat("x", 52) + `"}`, headers: []string{"Content-Type: application/json"},
		}.text())
		_ = conn.Flush() // A failure shows as a missing answer.
		answer, err := http.ReadResponse(conn.Reader, nil)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK && served.Add(1) > 0
	}
	for _, load := range []measure.Load{
		{Name: "512-callers", Callers: 512},
		{Name: "8000-a-second", Callers: 512, Gap: time.Second / 8000},
		{Name: "3000-callers", Callers: callers},
	} {
		b.Run(load.Name, func(b *testing.B) {
			edge := []int{r.PID(r.File.Edges[0].Name)}
			served.Store(0)
			before, began := cpuSeconds(b, edge), time.Now()
			var open, samples float64
			var sampling sync.WaitGroup
			ctx, stop := context.WithCancel(b.Context())
			sampling.Go(func() {
				pause.Every(ctx, 100*time.Millisecond, func() {
					if page, err := sink.ListPermits(ctx, &apiv1.ListPermitsRequest{Root: "root-1"}); err == nil {
						open, samples = open+float64(len(page.Permits)*len(tokens)), samples+1
					}
				})
			})
			load.Run(b, send)
			stop()
			sampling.Wait()
			rate := float64(served.Load()) / time.Since(began).Seconds()
			b.ReportMetric(1000*open/max(samples, 1)/rate, "permit-ms")
			spent := cpuSeconds(b, edge) - before
			b.ReportMetric(spent*1e6/float64(served.Load()), "edge-us/call")
			b.ReportMetric(float64(served.Load())/spent, "calls/core-s")
			b.ReportMetric(rate, "served/s")
		})
	}
}
