package ports

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/must"
)

const toolService = "tools"

// startGateway runs "rootfence mcp" with room for the rig's number of connections, and returns its URL.
func (r *rig) startGateway(t *testing.T) (url string) {
	tools := mcp.NewServer(&mcp.Implementation{Name: "tools", Version: "1"}, nil)
	mcp.AddTool(tools, &mcp.Tool{Name: "do"},
		func(context.Context, *mcp.CallToolRequest, struct{}) (*mcp.CallToolResult, any, error) {
			return &mcp.CallToolResult{}, nil, nil
		})
	upstream := httptest.NewServer(mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return tools }, nil))
	t.Cleanup(upstream.Close)
	gateway := exec.Command("sh", "-c", `ulimit -n "$0" && exec "$@"`, strconv.Itoa(4*connections),
		r.nodes[0].Argv[0], "mcp", "--cluster", r.Cluster.Path, "--service", toolService,
		"--listen", "127.0.0.1:0", "--upstream", upstream.URL)
	gateway.Env, gateway.Stderr = append(os.Environ(), "XDG_STATE_HOME="+t.TempDir()), os.Stderr
	output := must.Get(gateway.StdoutPipe())
	r.Must(gateway.Start())
	t.Cleanup(func() { _, _ = gateway.Process.Kill(), gateway.Wait() })
	must.Get(fmt.Fscanf(output, "listening on %s\n", &url))
	return url
}

// toolAgent opens a session on one connection, which it replaces only if the gateway closes it.
func (r *rig) toolAgent(url, token string) (call func(key string), dials *atomic.Int64) {
	dials = new(atomic.Int64)
	web := &http.Client{Transport: &http.Transport{
		MaxConnsPerHost: 1,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}}
	var session *mcp.ClientSession
	r.Until("a session", func() bool {
		var err error
		session, err = mcp.NewClient(&mcp.Implementation{Name: "agent", Version: "1"}, nil).Connect(r.Ctx,
			&mcp.StreamableClientTransport{Endpoint: url, HTTPClient: web, DisableStandaloneSSE: true}, nil)
		return err == nil
	})
	r.Cleanup(func() { session.Close() })
	return func(key string) {
		r.Helper()
		r.Until("the agent's call", func() bool {
			result, err := session.CallTool(r.Ctx, &mcp.CallToolParams{
				Name: "do", Meta: mcp.Meta{"rootfence/token": token, "rootfence/key": key},
			})
			return err == nil && !result.IsError
		})
	}, dials
}

func TestAGatewaysAgentKeepsItsConnectionAndANewcomerGetsIn(t *testing.T) {
	t.Parallel()
	r := start(t, false, local.StandIn(toolService))
	url, token := r.startGateway(t), r.Root("live", 1, toolService)[0].Token
	call, dials := r.toolAgent(url, token)
	call("first")
	before := dials.Load()

	// The agent's is the oldest connection, and so would be the first to go if it were anonymous.
	flood := &hostile.Client{Kind: hostile.Silent, Connections: 2 * connections}
	r.attack(flood, url)
	call("during")
	if dials.Load() != before {
		t.Error("the agent lost its connection")
	}
	newcomer, _ := r.toolAgent(url, token)
	newcomer("newcomer")
}
