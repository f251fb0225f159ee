package ports

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestHostileCallersKeepOutNobody(t *testing.T) {
	const many, mib = 2 * connections, 1 << 20
	for _, c := range []struct {
		kind                        hostile.Kind
		connections, streams, bytes int
		secure, revokedToken        bool
		exhausts                    string
	}{
		{hostile.Silent, many, 0, 0, true, false, "connections"},
		{hostile.Idle, many, 0, 0, false, false, "connections"},
		{hostile.Idle, many, 0, 0, true, true, "connections"},
		{hostile.UnfinishedMessages, 1, 256, 8*mib - 1, false, false, "memory"},
		{hostile.UnfinishedMessages, 4, 4096, 0, true, false, "memory"},
		{hostile.UnfinishedMessages, 8, 8, 3 * mib, false, true, "memory"},
		{hostile.UnfinishedBodies, 8, 0, 7 * mib, true, false, "memory"},
		{hostile.UnreadReplies, 1, 4, mib, false, false, "memory"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r := start(t, c.secure)
			live, doomed := r.Root("live", 1, service)[0], r.Root("doomed", 1, service)[0]
			var token string
			if c.revokedToken {
				token = localtest.Carrier(t, r.Client, "hostile", service)
				r.Acknowledge("hostile")
			}
			var agents []func(key string)
			var stops []func()
			for _, node := range r.nodes {
				agents = append(agents, r.agent(node.URL, live))
				stops = append(stops, r.attack(&hostile.Client{
					Kind: c.kind, Connections: c.connections, Streams: c.streams, Bytes: c.bytes, Token: token,
				}, node.URL))
			}

			if output, code := r.command("revoke", "doomed", "--reason", "test", "--yes"); code != 0 {
				t.Fatalf("the revoke exited %d: %s", code, output)
			}
			r.RefusedEverywhere(service, fleet.Effect(doomed, "late"))
			for _, commit := range agents {
				commit("during")
			}
			if output, code := r.command("status"); code == 0 || !strings.Contains(output, "is short of "+c.exhausts) {
				t.Errorf("status exited %d: %s", code, output)
			}
			node := r.nodes[0]
			series := `port_short{port="client",resource="` + c.exhausts + `"}`
			if r.metric(node.OperatorURL, series) != 1 {
				t.Errorf("%s is not set", series)
			}
			newcomer := apiv1.NewSinkClient(r.dial(node.URL))
			localtest.Eventually(t, func() error {
				_, err := newcomer.Commit(r.Ctx, fleet.Effect(live, "newcomer"))
				return err
			})

			for _, stop := range stops {
				stop()
			}
			r.Until("the hostile callers' memory to be given back", func() bool {
				return r.metric(node.OperatorURL, `port_bytes{callers="anonymous",port="client"}`) == 0 &&
					r.metric(node.OperatorURL, `port_bytes{callers="known",port="client"}`) < mib
			})
			for _, commit := range agents {
				commit("after")
			}
		})
	}
}

func TestAProxysCallerKeepsItsConnection(t *testing.T) {
	t.Parallel()
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer upstream.Close()
	r := start(t, false, local.Protected("shop", upstream.URL))
	carrier, url := r.Root("live", 1, "shop")[0], r.nodes[0].ProxyURL
	web, dialed := &http.Client{Transport: &http.Transport{}}, 0
	ctx := httptrace.WithClientTrace(r.Ctx, &httptrace.ClientTrace{ConnectStart: func(string, string) { dialed++ }})
	order := func() bool {
		request := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, url+"/orders", nil))
		request.Header.Set("Rootfence-Token", carrier.Token)
		reply, err := web.Do(request)
		r.Must(err)
		defer reply.Body.Close()
		return reply.StatusCode == http.StatusOK
	}
	r.Until("the first order", order)
	before := dialed

	r.attack(&hostile.Client{Kind: hostile.Silent, Connections: 2 * connections}, url)
	r.Until("the second order", order)
	if dialed != before {
		t.Error("the agent lost its connection")
	}
}
