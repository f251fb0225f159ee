package client

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestABalancerThatPassesOnlyHTTP2IsNamedAsTheCause(t *testing.T) {
	const settings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00\n" // The line's end spares the client a wait.
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for name, c := range map[string]struct {
		scheme, protocol, answer string
		advised                  bool
	}{
		"it hangs up after TLS": {"https", "h2", "", true},
		"it has no TLS":         {"http", "", settings, true},
		"a node hangs up":       {"https", "http/1.1", "", false},
		"a plain node hangs up": {"http", "", "", false},
	} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		if c.scheme == "https" {
			security := &tls.Config{Certificates: certified.TLS.Certificates, NextProtos: []string{c.protocol}}
			listener = tls.NewListener(listener, security)
		}
		go func() {
			conn := must.Get(listener.Accept())
			defer conn.Close()
			_, _ = conn.Read(make([]byte, 4096))
			_, _ = io.WriteString(conn, c.answer)
		}()

		client := newClient(Config{})
		client.tls = certified.Client().Transport.(*http.Transport).TLSClientConfig
		_, err := client.open(t.Context(), &url.URL{Scheme: c.scheme, Host: listener.Addr().String()}, new(atomic.Bool))
		if err == nil || strings.Contains(err.Error(), balancerAdvice) != c.advised {
			t.Errorf("%s: the error is %v", name, err)
		}
		listener.Close()
	}
}
