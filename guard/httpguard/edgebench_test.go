package httpguard_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/measure"
	"github.com/rootfence/rootfence/test/must"
)

const edgeCallers = 3000

// BenchmarkEdge sends POSTs of 64 bytes, each a new effect, over many TLS connections to an edge with two
// processors. It reports the edge's CPU for each call that was served, and how long a permit was open, on average.
// If nginx is installed, each load then goes to two workers of that, which only pass the calls on.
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
	sink := localtest.Connect(b, r.File).Sink(service, client.Options{})
	var served atomic.Int64
	sendTo := func(address string, security *tls.Config) func(int) bool {
		conns := make(chan *bufio.ReadWriter, edgeCallers)
		connect := func() *bufio.ReadWriter {
			conn := must.Get(tls.Dial("tcp", address, security))
			b.Cleanup(func() { conn.Close() })
			return bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn))
		}
		for range edgeCallers {
			conns <- connect()
		}
		send := func(i int) bool {
			conn := <-conns
			defer func() { conns <- conn }()
			_, _ = conn.WriteString(request{
				line: "POST /orders", host: service, token: tokens[i%len(tokens)], key: rand.Text(),
				body:    `{"order":"` + strings.Repeat("x", 52) + `"}`,
				headers: []string{"Content-Type: application/json"},
			}.text())
			_ = conn.Flush() // A failure shows as a missing answer.
			answer, err := http.ReadResponse(conn.Reader, nil)
			isRead := err == nil && answer.Body.Close() == nil
			if !isRead || answer.Close { // An edge asks each caller to connect again after a while.
				conn = connect()
			}
			return isRead && answer.StatusCode == http.StatusOK && served.Add(1) > 0
		}
		var warming sync.WaitGroup // An edge soon closes a connection that has shown no token.
		for range 100 {
			warming.Go(func() {
				for i := range 3 * edgeCallers / 100 {
					send(i)
				}
			})
		}
		warming.Wait()
		return send
	}
	send := sendTo(strings.TrimPrefix(r.File.Edges[0].URL, "https://"), must.Get(r.File.Config()).TLS)
	address, security, workers := startNginx(b, r.upstream.Listener.Addr().String())
	var sendToNginx func(int) bool
	if workers != nil {
		sendToNginx = sendTo(address, security)
	}
	for _, load := range []measure.Load{
		{Name: "512-callers", Callers: 512},
		{Name: "8000-a-second", Callers: 512, Gap: time.Second / 8000},
		{Name: "3000-callers", Callers: edgeCallers},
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
		if workers != nil {
			b.Run(load.Name+"-at-nginx", func(b *testing.B) {
				before := cpuSeconds(b, workers)
				load.Run(b, sendToNginx)
				b.ReportMetric((cpuSeconds(b, workers)-before)*1e6/float64(b.N), "nginx-us/call")
			})
		}
	}
}

const nginxSettings = `daemon off; worker_processes 2; pid nginx.pid; error_log stderr error;
events { worker_connections 8192; }
http {
	access_log off; keepalive_requests 1000000; keepalive_timeout 600;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path a; uwsgi_temp_path b; scgi_temp_path c;
	upstream api { server %s; keepalive 3000; keepalive_requests 1000000; }
	server {
		listen %s ssl reuseport; ssl_certificate both.pem; ssl_certificate_key both.pem; ssl_protocols TLSv1.3;
		location / {
			proxy_pass http://api/v1/; proxy_http_version 1.1; proxy_set_header Connection "";
			proxy_set_header Rootfence-Token ""; proxy_set_header Authorization "Bearer ` + secret + `";
		}
	}
}`

// startNginx returns the ids of its workers, or nil if it is not installed.
func startNginx(b *testing.B, upstream string) (address string, security *tls.Config, workers []int) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		return "", nil, nil
	}
	model := httptest.NewTLSServer(nil) // Its certificate and its port are nginx's afterwards.
	model.Close()
	dir, pair := b.TempDir(), model.TLS.Certificates[0]
	address, security = model.Listener.Addr().String(), model.Client().Transport.(*http.Transport).TLSClientConfig
	key := must.Get(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))
	both := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	must.Do(b, os.WriteFile(filepath.Join(dir, "both.pem"), both, 0o600))
	settings := fmt.Appendf(nil, nginxSettings, upstream, address)
	must.Do(b, os.WriteFile(filepath.Join(dir, "nginx.conf"), settings, 0o600))
	command := exec.CommandContext(b.Context(), program, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(syscall.SIGTERM) }
	must.Do(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() }) // The context has ended it.
	localtest.Eventually(b, func() error {
		workers = nil
		for _, process := range must.Get(procfs.AllProcs()) {
			if stat, err := process.Stat(); err == nil && stat.PPID == command.Process.Pid {
				workers = append(workers, process.PID)
			}
		}
		if len(workers) < 2 {
			return errors.New("nginx has not started its workers")
		}
		return nil
	})
	return address, security, workers
}
