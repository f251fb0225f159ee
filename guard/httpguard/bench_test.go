package httpguard_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/measure"
	"github.com/rootfence/rootfence/test/must"
)

// BenchmarkProxy sends POSTs of 64 bytes, each a new effect, to an upstream that answers at once:
// directly, through a plain reverse proxy, through one node of a replicated service, and through all three in turn.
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
	plain, plainPID := startPlainProxy(b, r.upstream.URL)
	var nodes []int
	for _, node := range r.nodes {
		nodes = append(nodes, r.PID(node))
	}
	targets := []struct {
		name string
		urls []string
		pids []int
	}{
		{"direct", []string{r.upstream.URL}, nil}, {"plain", []string{plain}, []int{plainPID}},
		{"one-node", r.proxies[:1], nodes}, {"all-three", r.proxies, nodes},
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
				before := cpuSeconds(b, target.pids)
				load.Run(b, func(i int) bool {
					return post(web, target.urls[i%len(target.urls)], tokens[i%len(tokens)]) == nil
				})
				b.ReportMetric((cpuSeconds(b, target.pids)-before)*1e6/float64(b.N), "cpu-us/request")
			})
			web.CloseIdleConnections()
		}
	}
}

func startPlainProxy(b *testing.B, upstream string) (url string, pid int) {
	program := localtest.Build(b, "github.com/rootfence/rootfence/experiments/plainproxy")
	command := exec.CommandContext(b.Context(), program, upstream)
	output := must.Get(command.StdoutPipe())
	must.Do(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	must.Get(fmt.Fscanln(output, &url))
	return url, command.Process.Pid
}

// cpuSeconds returns what the processes have used. It needs Linux.
func cpuSeconds(b *testing.B, pids []int) (total float64) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		must.Do(b, err)
		total += must.Get(process.Stat()).CPUTime()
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
