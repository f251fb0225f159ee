package httpguard_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/measure"
)

// BenchmarkProxy sends POSTs of 64 bytes, each a new effect, to an upstream that answers at once:
// directly, through the leader of a replicated service, through a follower, and through all three in turn.
func BenchmarkProxy(b *testing.B) {
	r := newRig(b, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.Copy(w, r.Body)
	}), false)
	// This process is the agents and the upstream. With its small heap it would do little but collect.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var tokens []string
	for range 16 {
		tokens = append(tokens, r.root(b).Token)
	}
	const callers = 3000
	targets := []struct {
		name string
		urls []string
	}{
		{"direct", []string{r.upstream.URL}}, {"leader", r.proxies[:1]}, {"follower", r.proxies[1:2]},
		{"all-three", r.proxies},
	}
	for _, load := range []measure.Load{
		{Name: "one-caller", Callers: 1},
		{Name: "10000-a-second", Callers: 256, Gap: 100 * time.Microsecond},
		{Name: "1024-callers", Callers: 1024},
		{Name: "60000-a-second", Callers: callers, Gap: time.Second / 60_000},
		{Name: "3000-callers", Callers: callers},
	} {
		for _, target := range targets {
			web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callers}}
			b.Run(load.Name+"/"+target.name, func(b *testing.B) {
				before := r.cpuSeconds(b)
				load.Run(b, func(i int) bool {
					return post(web, target.urls[i%len(target.urls)], tokens[i%len(tokens)]) == nil
				})
				b.ReportMetric((r.cpuSeconds(b)-before)*1e6/float64(b.N), "cpu-us/request")
			})
			web.CloseIdleConnections()
		}
	}
}

// cpuSeconds returns what the service's three nodes have used.
func (r *rig) cpuSeconds(b *testing.B) (total float64) {
	for _, node := range r.nodes {
		total += r.metric(b, node, "process_cpu_seconds_total")
	}
	return total
}

func post(web *http.Client, url, token string) error {
	request, err := http.NewRequest(http.MethodPost, url+"/orders", strings.NewReader(strings.Repeat("x", 64)))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Rootfence-Token": {token}, "Idempotency-Key": {rand.Text()}}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if size, _ := io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK || size != 64 {
		return fmt.Errorf("status %d with %d bytes", response.StatusCode, size)
	}
	return nil
}
