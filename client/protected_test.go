package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestProtectedHTTPSendsTheTokenOnlyToTheProxy(t *testing.T) {
	cluster := localtest.Start(t, local.Spec{Services: []local.Service{{Name: "crm", External: true}}, Shards: 1})
	token := localtest.Carrier(t, localtest.Connect(t, cluster.File), "run", "crm")
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			http.Redirect(w, r, r.URL.RawQuery, http.StatusSeeOther)
		} else {
			fmt.Fprint(w, r.Header.Get("Rootfence-Token"))
		}
	})
	proxy, other := httptest.NewServer(echo), httptest.NewServer(echo)
	defer proxy.Close()
	defer other.Close()
	api, narrowed := must.Get(client.ProtectedHTTP(nil, token, "crm", proxy.URL)), must.Get(client.Narrow(token, "crm"))
	for url, want := range map[string]string{
		proxy.URL + "/a":                      narrowed,
		proxy.URL + "/?/b":                    narrowed,
		other.URL + "/a":                      "",
		proxy.URL + "/?" + other.URL:          "",
		other.URL + "/?" + proxy.URL:          "",
		other.URL + "/?" + proxy.URL + "/?/b": "",
	} {
		response, err := api.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)))
		must.Do(t, err)
		if got := string(must.Get(io.ReadAll(response.Body))); got != want {
			t.Errorf("%s got the token %q, want %q", url, got, want)
		}
		response.Body.Close()
	}
	checkNameUnderLocalhost(t, token)
	for _, proxies := range [][]string{nil, {"http://proxy.invalid"}, {"http://localhost.invalid"}, {"proxy:80"}} {
		if _, err := client.ProtectedHTTP(nil, token, "crm", proxies...); reason.Of(err) != reason.Invalid {
			t.Errorf("the proxies %q gave %v", proxies, err)
		}
	}
}

func checkNameUnderLocalhost(t *testing.T, token string) {
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/moved" {
			http.Redirect(w, r, "/", http.StatusSeeOther)
		} else {
			fmt.Fprint(w, r.Host, " ", r.Header.Get("Rootfence-Token"))
		}
	}))
	defer edge.Close()
	base := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, "localhost:") {
			return nil, fmt.Errorf("a resolver would be asked for %s", address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	host := strings.Replace(edge.Listener.Addr().String(), "127.0.0.1", "crm.localhost", 1)
	api := must.Get(client.ProtectedHTTP(base, token, "crm", "http://"+host))
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+host+"/moved", nil))
	response, err := api.Do(request)
	must.Do(t, err)
	defer response.Body.Close()
	if got := string(must.Get(io.ReadAll(response.Body))); got != host+" "+must.Get(client.Narrow(token, "crm")) {
		t.Errorf("the edge saw %q", got)
	}
}
