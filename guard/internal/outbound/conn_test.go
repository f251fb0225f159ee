package outbound

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// scripted returns an upstream whose server gives each request's connection to answer.
func scripted(t *testing.T, secure bool, answer func(net.Conn)) (upstream *Upstream, connections *atomic.Int32) {
	connections = new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		connections.Add(1)
		c, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer c.Close()
		for requests := bufio.NewReader(c); err == nil; _, err = http.ReadRequest(requests) {
			answer(c)
		}
	}))
	t.Cleanup(server.Close)
	if !secure {
		server.Start()
		return newUpstream(t, server.URL), connections
	}
	server.StartTLS()
	upstream = newUpstream(t, server.URL)
	upstream.tls.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	return upstream, connections
}

func get(t *testing.T, upstream *Upstream) string {
	t.Helper()
	response, err := upstream.RoundTrip(must.Get(http.NewRequest(http.MethodGet, upstream.URL.String(), nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return string(must.Get(io.ReadAll(response.Body)))
}

func answerWith(text string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(text), text)
}

// A large first answer leaves the second in TLS's buffer, and not in the reader's.
func TestAnAnswerThatNobodyAskedForGoesToNobody(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for _, asked := range []string{"asked", strings.Repeat("asked", 2000)} {
			upstream, _ := scripted(t, secure, func(c net.Conn) {
				_, _ = io.WriteString(c, answerWith(asked)+answerWith("unasked"))
			})
			for range 10 {
				if got := get(t, upstream); got != asked {
					t.Fatalf("with TLS %v, a request got %.20q", secure, got)
				}
			}
		}
	}
}

func TestAConnectionThatItsServerClosedIsNotUsed(t *testing.T) {
	for _, secure := range []bool{false, true} {
		answered := make(chan net.Conn, 1)
		upstream, _ := scripted(t, secure, func(c net.Conn) {
			_, _ = io.WriteString(c, answerWith("ok"))
			answered <- c
		})
		for range 3 {
			if got := get(t, upstream); got != "ok" {
				t.Fatalf("got %q", got)
			}
			c := <-answered
			if secured, ok := c.(*tls.Conn); ok {
				c = secured.NetConn()
			}
			must.Do(t, c.(*net.TCPConn).CloseWrite())
			// Even on loopback, a busy kernel delivers the end a little later.
			for hasUnendedConnection(upstream) {
				runtime.Gosched()
			}
		}
	}
}

func hasUnendedConnection(u *Upstream) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.idle, func(c *conn) bool { return c.isQuiet() })
}

func TestAQuietConnectionIsUsedAgain(t *testing.T) {
	const requests = 50
	for _, secure := range []bool{false, true} {
		upstream, connections := scripted(t, secure, func(c net.Conn) {
			_, _ = io.WriteString(c, "HTTP/1.1 103 Early Hints\r\n\r\n"+answerWith("ok"))
		})
		for range requests {
			if got := get(t, upstream); got != "ok" {
				t.Fatalf("got %q", got)
			}
		}
		if connections.Load() > requests/2 {
			t.Errorf("with TLS %v, %d requests took %d connections", secure, requests, connections.Load())
		}
	}
}

func TestARequestGoesThroughAForwardProxy(t *testing.T) {
	secure := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "through the tunnel")
	}))
	defer secure.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Proxy-Authorization") != "Basic bWU6c2VzYW1l" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		if r.Method != http.MethodConnect {
			_, _ = io.WriteString(w, r.RequestURI)
			return
		}
		server := must.Get(net.Dial("tcp", r.Host))
		defer server.Close()
		client, _, _ := http.NewResponseController(w).Hijack()
		defer client.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(client, server) }()
		_, _ = io.Copy(server, client)
	}))
	defer proxy.Close()
	plain := strings.Replace(secure.URL, "https", "http", 1)
	for server, want := range map[string]string{secure.URL: "through the tunnel", plain: plain + "/a|b"} {
		upstream := newUpstream(t, server)
		upstream.proxy = must.Get(ParseURL(strings.Replace(proxy.URL, "//", "//me:sesame@", 1)))
		upstream.tls.RootCAs = secure.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		request := &http.Request{URL: must.Get(ParseURL(server)), Header: http.Header{}}
		request.URL.Opaque = "/a|b"
		response := must.Get(upstream.RoundTrip(request)) //nolint:bodyclose // It is, below.
		if got := string(must.Get(io.ReadAll(response.Body))); got != want {
			t.Errorf("%s got %q", server, got)
		}
		response.Body.Close()
	}
}

func TestAnUploadOutlastsAnEarlyAnswerOverTLS(t *testing.T) {
	const size = 30 << 20
	answered, received := make(chan struct{}), make(chan int64)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		c, stream, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		_, _ = io.WriteString(c, answerWith(""))
		<-answered
		n, _ := io.CopyN(io.Discard, stream, size)
		received <- n
	}))
	defer server.Close()
	upstream := newUpstream(t, server.URL)
	upstream.tls.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	request := must.Get(http.NewRequest(http.MethodPut, server.URL, strings.NewReader(strings.Repeat("x", size))))
	response, err := upstream.RoundTrip(request)
	must.Do(t, err)
	close(answered)
	_, err = io.Copy(io.Discard, response.Body)
	response.Body.Close()
	if n := <-received; n != size || err != nil {
		t.Errorf("the server got %d bytes, and the answer ended with %v", n, err)
	}
}

func TestAHeaderIsSentAsItIsOrNotAtAll(t *testing.T) {
	upstream, connections := scripted(t, false, func(c net.Conn) { _, _ = io.WriteString(c, answerWith("ok")) })
	request := must.Get(http.NewRequest(http.MethodGet, upstream.URL.String(), nil))
	request.Header.Set("X-Name", "two\r\nlines")
	//nolint:bodyclose // There is no answer.
	if _, err := upstream.RoundTrip(request); !errors.Is(err, ErrNotSent) || connections.Load() != 0 {
		t.Errorf("got %v, after %d connections", err, connections.Load())
	}
}

func TestAnAnswerThatIsCutAnywhereIsNotWhole(t *testing.T) {
	const chunked = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" +
		"2\r\nok\r\n0\r\nA: b\r\n\r\n"
	for _, secure := range []bool{false, true} {
		parts := make(chan string, 1)
		upstream, _ := scripted(t, secure, func(c net.Conn) {
			_, _ = io.WriteString(c, <-parts)
			c.Close()
		})
		read := func() error {
			response, err := upstream.RoundTrip(must.Get(http.NewRequest(http.MethodGet, upstream.URL.String(), nil)))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			_, _ = io.ReadAll(response.Body) // A second reader must get the error too.
			_, err = io.ReadAll(response.Body)
			return err
		}
		for _, whole := range []string{answerWith("ok"), chunked} {
			for length := range len(whole) {
				parts <- whole[:length]
				if err := read(); !errors.Is(err, ErrNoAnswer) {
					t.Errorf("with TLS %v, %q ended with %v", secure, whole[:length], err)
				}
			}
		}
	}
}
