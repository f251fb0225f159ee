// Package mcpguard is an MCP gateway that makes each tools/call to an unchanged tool server one guarded effect.
//
// Agents can list tools and call them, and nothing else reaches the server. No
// call is sent without an open permit, and none twice. A permit settles only on
// an answer that shows the server to be done, or when the call was not
// dispatched. Cancelling a call settles nothing, so it is never passed on.
package mcpguard

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// DefaultTimeout is how long the tool server has to answer a call.
const DefaultTimeout = 5 * time.Minute

var identity = &mcp.Implementation{Name: "rootfence", Version: "1"}

// Config says which tool server a gateway protects. It has either a URL or a Command.
type Config struct {
	// URL is the server's Streamable HTTP endpoint. A user and password in it are sent as Basic authentication.
	URL string
	// CredentialFile has headers, one to a line, that are set on every request to the URL.
	CredentialFile string
	// Command starts a server that speaks on its standard input and output, and starts it again if it ends.
	// It gets this process's environment without the ROOTFENCE_ variables.
	Command []string
	// Timeout is DefaultTimeout if it is zero.
	Timeout time.Duration
	// Log is slog.Default if it is nil.
	Log *slog.Logger
}

// Gateway serves agents over Streamable HTTP. It keeps no sessions, so several may serve one service.
type Gateway struct {
	http.Handler
	effects *gate.Gate
	tools   *toolServer
}

// New connects to the tool server. ctx bounds only this call.
func New(ctx context.Context, g *guard.Guard, config Config) (*Gateway, error) {
	tools, err := newToolServer(config)
	if err != nil {
		return nil, err
	}
	session, err := tools.session(ctx)
	if err != nil {
		tools.close()
		return nil, err
	}
	gateway := &Gateway{effects: gate.New(g, cmp.Or(config.Timeout, DefaultTimeout)), tools: tools}
	server := mcp.NewServer(identity, &mcp.ServerOptions{
		Instructions: session.InitializeResult().Instructions,
		Capabilities: &mcp.ServerCapabilities{Tools: &mcp.ToolCapabilities{}},
	})
	server.AddReceivingMiddleware(gateway.intercept)
	gateway.Handler = mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server },
		&mcp.StreamableHTTPOptions{Stateless: true, JSONResponse: true, MaxRequestBodyBytes: limits.Payload})
	return gateway, nil
}

// Close waits for the calls under way, and then leaves or ends the tool server. Close the guard after it.
func (g *Gateway) Close() {
	g.effects.Close()
	g.tools.close()
}

// intercept takes the two methods that go to the tool server. The rest are answered by a server that has nothing.
func (g *Gateway) intercept(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
		switch request := request.(type) {
		case *mcp.CallToolRequest:
			return g.callTool(request)
		case *mcp.ListToolsRequest:
			return g.listTools(ctx, cmp.Or(request.Params, &mcp.ListToolsParams{}).Cursor)
		}
		return next(ctx, method, request)
	}
}

func (g *Gateway) listTools(ctx context.Context, cursor string) (mcp.Result, error) {
	page, err := g.tools.list(ctx, cursor)
	if err != nil {
		return nil, err
	}
	// The SDK caches the page, and writes to what is returned.
	own := *page
	own.Meta, own.CacheScope = maps.Clone(page.Meta), cmp.Or(page.CacheScope, "private")
	return &own, nil
}
