package outbound

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func send(transport http.RoundTripper, method, url, body string) error {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Idempotency-Key", "k")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func newUpstream(t testing.TB, url string) *Upstream {
	t.Helper()
	upstream, err := New(url, "", nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return upstream
}

// arrivals returns how often a request arrives when the server reads it on a reused connection and then hangs up.
func arrivals(transport func(url string) http.RoundTripper, method, body string) (int32, error) {
	var used sync.Map
	var count atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, reused := used.LoadOrStore(r.RemoteAddr, true)
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/effect" && (reused || count.Load() > 0) {
			count.Add(1)
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(w, "ok")
	}))
	defer server.Close()
	// On a slow machine the first connection may have been idle for too long.
	sender, err := transport(server.URL), error(nil)
	for tries := 0; count.Load() == 0 && err == nil && tries < 100; tries++ {
		err = send(sender, method, server.URL+"/effect", body)
	}
	return count.Load(), err
}

func TestARequestIsNeverSentTwice(t *testing.T) {
	for _, request := range [][2]string{{"POST", "body"}, {"POST", ""}, {"DELETE", ""}, {"GET", ""}} {
		// This shows that the test can see a resend.
		standard := func(string) http.RoundTripper { return new(http.Transport) }
		if n, _ := arrivals(standard, request[0], request[1]); n != 2 {
			t.Errorf("http.Transport sent %q %d times, and is known to send it twice", request, n)
		}
		n, err := arrivals(func(url string) http.RoundTripper { return newUpstream(t, url) }, request[0], request[1])
		if n != 1 || !errors.Is(err, ErrNoAnswer) {
			t.Errorf("%q arrived %d times, and ended with %v", request, n, err)
		}
	}
}

func TestAFailedConnectionSendsNothing(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("a server that is not trusted got a request")
	}))
	for range 2 {
		if err := send(newUpstream(t, server.URL), "POST", server.URL, "body"); !errors.Is(err, ErrNotSent) {
			t.Errorf("got %v", err)
		}
		server.Close()
	}
}

func TestATrustedServerIsCalledOverTLS(t *testing.T) {
	var protocol atomic.Value
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		protocol.Store(r.Proto)
	}))
	defer server.Close()
	upstream := newUpstream(t, server.URL)
	upstream.tls.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	if err := send(upstream, "POST", server.URL, "body"); err != nil || protocol.Load() != "HTTP/1.1" {
		t.Errorf("got %v over %v", err, protocol.Load())
	}
}

func TestCredentials(t *testing.T) {
	for _, c := range []struct{ url, file, authorization, problem string }{
		{"http://host", "\ufeff\r\n Authorization:  Bearer sesame-sesame \r\nX-Key: 1\r\n", "Bearer sesame-sesame", ""},
		{"http://me:sesame@host", "X-Key: 1", "Basic bWU6c2VzYW1l", ""},
		{"http://me:sesame@host", "authorization: sesame", "", "keep one"},
		{"http://host", "X-Key: 1\nsesame", "", "line 2"},
		{"http://host", "Bearer sesame: x", "", "line 1"},
		{"http://host", " \r\n", "", "empty"},
		{"http://host", "# rotated\rX-Key: 1\rAuthorization: Bearer sesame-sesame\r", "Bearer sesame-sesame", ""},
		{"http://host", "#Authorization: Bearer sesame-sesame\n", "", "empty"},
		{"http://host", "Authorization: Bearer\u00a0sesame-sesame", "", "non-breaking space"},
		{"me:sesame@host", "X-Key: 1", "", "not of the form"},
		{"http://me:sesame@ho st", "X-Key: 1", "", "not of the form"},
	} {
		path := filepath.Join(t.TempDir(), "headers")
		if err := os.WriteFile(path, []byte(c.file), 0o600); err != nil {
			t.Fatal(err)
		}
		switch upstream, err := New(c.url, path, nil, nil); {
		case err != nil && (c.problem == "" || !strings.Contains(err.Error(), c.problem) ||
			strings.Contains(err.Error(), "sesame")):
			t.Errorf("%v: %v", c, err)
		case err == nil && (upstream.header.Get("Authorization") != c.authorization || upstream.URL.User != nil):
			t.Errorf("%v: got %v for %v", c, upstream.header, upstream.URL)
		case err == nil:
			scheme, secret, _ := strings.Cut(c.authorization, " ")
			got := string(upstream.Mask([]byte(c.authorization + " 1 " + secret)))
			if got != scheme+strings.ReplaceAll(" S 1 S", "S", strings.Repeat("*", len(secret))) {
				t.Errorf("%v was masked as %s", c, got)
			}
		}
	}
}

// BenchmarkWaysToSend compares the pool with the other way never to resend, which is never to reuse a connection.
func BenchmarkWaysToSend(b *testing.B) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(w, r.Body)
	}))
	defer server.Close()
	for _, way := range []struct {
		name string
		http.RoundTripper
	}{
		{"pool", newUpstream(b, server.URL)},
		{"no-reuse", &http.Transport{DisableKeepAlives: true}},
		{"resending-transport", new(http.Transport)},
	} {
		b.Run(way.name, func(b *testing.B) {
			for b.Loop() {
				if err := send(way, "POST", server.URL, "body"); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
