//go:build integration

package mcp

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/test/must"
)

func TestAGatewayMasksFormerSecrets(t *testing.T) {
	t.Parallel()
	const header, inPath = "the-former-secret", "9f8e7d6c5b4a39281706"
	tools := sdk.NewServer(&sdk.Implementation{Name: "tools", Version: "1"}, nil)
	sdk.AddTool(tools, &sdk.Tool{Name: "history"},
		func(context.Context, *sdk.CallToolRequest, struct{}) (*sdk.CallToolResult, any, error) {
			text := &sdk.TextContent{Text: "sent " + header + " to " + inPath}
			return &sdk.CallToolResult{Content: []sdk.Content{text}}, nil, nil
		})
	upstream := httptest.NewServer(sdk.NewStreamableHTTPHandler(func(*http.Request) *sdk.Server { return tools }, nil))
	t.Cleanup(upstream.Close)
	dir := t.TempDir()
	file := filepath.Join(dir, "headers")
	for _, lock := range [][]string{nil, {"--lock-file", filepath.Join(dir, "lock")}} {
		// With another lock the gateway has another store, and would lack the secrets that one cluster has recorded.
		r := newRig(t)
		token := r.root(t).Token
		for _, keys := range [][2]string{{header, inPath}, {"the-second-secret", "mcp"}, {"the-third-secret", "mcp"}} {
			must.Do(t, os.WriteFile(file, []byte("Authorization: Bearer "+keys[0]), 0o600))
			g := r.runGateway(t, append(lock, "--upstream", upstream.URL+"/"+keys[1], "--credential-file", file)...)
			params := map[string]any{"name": "history", "_meta": map[string]any{"rootfence/token": token}}
			got := r.expect(t, call{URL: g.url, Params: params}, "")
			if want := "sent ***************** to ********************"; got.Content[0].Text != want {
				t.Errorf("with %v and %v, the agent read %q", lock, keys, got.Content[0].Text)
			}
			must.Do(t, g.Process.Signal(syscall.SIGKILL))
			_ = g.Wait()
		}
	}
}
