package port

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
	"github.com/rootfence/rootfence/test/must"
)

// testTLS borrows net/http's certificate for 127.0.0.1, and returns both ends' configurations.
func testTLS() (server, client *tls.Config) {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	return &tls.Config{Certificates: donor.TLS.Certificates}, &tls.Config{
		RootCAs: donor.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs,
	}
}

// servePort serves the handler and gRPC's health service, until stop or the end of the test.
func servePort(
	t *testing.T, security *tls.Config, timeout time.Duration, handler http.HandlerFunc,
) (address string, stop func()) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	pool := connlimit.New(connlimit.Limits{Connections: 64, KnownBytes: 16 << 20, AnonymousBytes: 16 << 20})
	p, rpc := New(listener, security, pool), rpcserver.NewGRPCServer(func(string, error) {}, rpcserver.Callers{})
	p.timeout = timeout
	grpc_health_v1.RegisterHealthServer(rpc, health.NewServer())
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { p.Serve(ctx, handler, rpc) })
	stop = func() {
		cancel()
		serving.Wait()
	}
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

func echoProtocol(w http.ResponseWriter, r *http.Request) {
	_, _ = io.WriteString(w, r.Method+" "+r.Proto)
}

func fetch(t *testing.T, web *http.Client, method, url string) string {
	t.Helper()
	reply, err := web.Do(must.Get(http.NewRequest(method, url, nil)))
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	return string(must.Get(io.ReadAll(reply.Body)))
}

func TestOnePortServesHTTPAndGRPC(t *testing.T) {
	serverTLS, clientTLS := testTLS()
	for scheme, c := range map[string]struct {
		security    *tls.Config
		credentials credentials.TransportCredentials
	}{
		"http":  {nil, insecure.NewCredentials()},
		"https": {serverTLS, credentials.NewTLS(clientTLS)},
	} {
		t.Run(scheme, func(t *testing.T) {
			address, _ := servePort(t, c.security, time.Minute, echoProtocol)
			// Like curl or a browser, this client offers HTTP/2 as well.
			web := &http.Client{
				Transport: &http.Transport{
					TLSClientConfig: clientTLS.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true,
				},
			}
			for _, method := range []string{http.MethodGet, http.MethodPost, "PRINT"} {
				if got := fetch(t, web, method, scheme+"://"+address); got != method+" HTTP/1.1" {
					t.Errorf("%s got %q", method, got)
				}
			}
			conn := must.Get(grpc.NewClient(address, grpc.WithTransportCredentials(c.credentials)))
			defer conn.Close()
			_, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			if err != nil {
				t.Errorf("gRPC: %v", err)
			}
		})
	}
}

func TestPlainHTTPToATLSPortIsToldWhy(t *testing.T) {
	serverTLS, _ := testTLS()
	address, _ := servePort(t, serverTLS, time.Minute, echoProtocol)
	got := fetch(t, &http.Client{Transport: &http.Transport{}}, http.MethodGet, "http://"+address)
	if !strings.Contains(got, "use https") {
		t.Errorf("got %q", got)
	}
}

func TestSlowClientsAreDropped(t *testing.T) {
	address, _ := servePort(t, nil, 50*time.Millisecond, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
	})
	for _, sent := range []string{
		"", "PR", "GET / HTTP/1.1\r\nHost: a", "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nhalf",
	} {
		conn := must.Get(net.Dial("tcp", address))
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(conn, sent)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a client that stopped after %q was kept", sent)
		}
		conn.Close()
	}
}

func TestAClientThatTakesNoReplyIsDropped(t *testing.T) {
	failed := make(chan error, 1)
	address, _ := servePort(t, nil, time.Second, func(w http.ResponseWriter, _ *http.Request) {
		var err error
		for err == nil {
			_, err = w.Write(make([]byte, 1<<20))
		}
		failed <- err
	})
	conn := must.Get(net.Dial("tcp", address))
	defer conn.Close()
	must.Get(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	if err := <-failed; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the reply ended with %v", err)
	}
}

func TestStoppingAnswersCallsAndEndsWhateverLingers(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	address, stop := servePort(t, nil, time.Hour, func(w http.ResponseWriter, r *http.Request) {
		close(entered)
		<-release
		echoProtocol(w, r)
	})
	silent := must.Get(net.Dial("tcp", address))
	defer silent.Close()
	conn := must.Get(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	endless := must.Get(grpc_health_v1.NewHealthClient(conn).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{}))
	must.Get(endless.Recv())

	answer := make(chan string)
	go func() {
		answer <- fetch(t, &http.Client{Transport: &http.Transport{}}, http.MethodGet, "http://"+address)
	}()
	<-entered
	go func() {
		// The silent connection is closed as soon as the port begins to stop.
		_, _ = silent.Read(make([]byte, 1))
		close(release)
	}()
	stop()
	if got := <-answer; got != "GET HTTP/1.1" {
		t.Errorf("the call under way got %q", got)
	}
	if _, err := endless.Recv(); err == nil {
		t.Error("the stream outlived the port")
	}
}
