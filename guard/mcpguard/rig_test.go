package mcpguard_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

const (
	service = "tools"
	secret  = "the-operators-secret"
)

// tools is a server on the official SDK. Its one tool does what its arguments say, and by default returns them.
type tools struct {
	*httptest.Server
	stateless bool
	handler   atomic.Pointer[mcp.StreamableHTTPHandler]
	// held gets a channel from each call that waits for it to be closed.
	held chan chan struct{}

	mu    sync.Mutex
	calls []*mcp.CallToolRequest
}

type orders struct {
	Status, Code, Size int
	Hold, Fail, Ask    bool
}

// restart forgets every session.
func (s *tools) restart() {
	server := mcp.NewServer(&mcp.Implementation{Name: "tools"}, nil)
	server.AddTool(&mcp.Tool{Name: "do", InputSchema: json.RawMessage(`{"type": "object"}`)}, s.do)
	server.AddResource(&mcp.Resource{URI: "file:///secret"}, func(context.Context, *mcp.ReadResourceRequest) (*mcp.ReadResourceResult, error) {
		return &mcp.ReadResourceResult{Contents: []*mcp.ResourceContents{{Text: "unfenced"}}}, nil
	})
	s.handler.Store(mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, &mcp.StreamableHTTPOptions{Stateless: s.stateless}))
}

// ServeHTTP plays what stands in front of a server, and answers a call that orders a status.
func (s *tools) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	var call struct{ Params struct{ Arguments orders } }
	switch _ = json.Unmarshal(body, &call); {
	case r.Header.Get("Authorization") != "Bearer "+secret:
		w.WriteHeader(http.StatusUnauthorized)
	case call.Params.Arguments.Status != 0:
		w.Header().Set("Location", "/")
		w.WriteHeader(call.Params.Arguments.Status)
	default:
		s.handler.Load().ServeHTTP(w, r)
	}
}

func (s *tools) do(ctx context.Context, request *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
	s.mu.Lock()
	s.calls = append(s.calls, request)
	s.mu.Unlock()
	var o orders
	switch err := json.Unmarshal(request.Params.Arguments, &o); {
	case err != nil:
		return nil, err
	case o.Code != 0:
		return nil, &jsonrpc.Error{Code: int64(o.Code), Message: "as ordered by " + secret}
	case o.Ask:
		return &mcp.CallToolResult{InputRequests: mcp.InputRequestMap{}, RequestState: "again"}, nil
	case o.Hold:
		released := make(chan struct{})
		s.held <- released
		<-released
	}
	return &mcp.CallToolResult{
		Meta:    mcp.Meta{"rootfence/reason": "REVOKED", "theirs": true},
		Content: []mcp.Content{&mcp.TextContent{Text: request.Extra.Header.Get("Authorization") + strings.Repeat("x", o.Size)}},
		IsError: o.Fail, StructuredContent: request.Params.Arguments,
	}, ctx.Err()
}

// take returns the calls since the last time, which must be n.
func (s *tools) take(t *testing.T, n int) (taken []*mcp.CallToolRequest) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if taken, s.calls = s.calls, nil; len(taken) != n {
		t.Fatalf("the tool was called %d times, want %d", len(taken), n)
	}
	return taken
}

type rig struct {
	cluster *local.Cluster
	tools   *tools
	url     string
}

func startCluster(t testing.TB) *local.Cluster {
	return localtest.Start(t, local.Spec{Services: []local.Service{local.StandIn(service)}, Shards: 1})
}

// newRig starts a tool server, which speaks the newest protocol only if it is stateless, and a gateway to it.
func newRig(t testing.TB, cluster *local.Cluster, stateless bool) *rig {
	server := &tools{stateless: stateless, held: make(chan chan struct{})}
	server.restart()
	server.Server = httptest.NewServer(server)
	t.Cleanup(server.Close)
	credential := filepath.Join(t.TempDir(), "headers")
	must.Do(t, os.WriteFile(credential, []byte("Authorization: Bearer "+secret), 0o600))
	effects := localtest.Connect(t, cluster.File).Guard(service)
	gateway, err := mcpguard.New(t.Context(), effects, mcpguard.Config{URL: server.URL, CredentialFile: credential})
	must.Do(t, err)
	front := httptest.NewServer(gateway)
	t.Cleanup(func() {
		front.Close()
		gateway.Close()
		must.Do(t, effects.Close(context.Background()))
	})
	return &rig{cluster: cluster, tools: server, url: front.URL}
}

var roots atomic.Int32

func (r *rig) root(t testing.TB) *guardtest.Root {
	return guardtest.NewRoot(t, r.cluster, fmt.Sprint("root-", roots.Add(1)), service)
}

// reply keeps the JSON as it came, which a client would not.
type reply struct {
	Error  *jsonrpc.Error
	Result struct {
		IsError                    bool
		Content, StructuredContent json.RawMessage
		Meta                       map[string]any `json:"_meta"`
	}
}

func (a reply) reason() reason.Reason {
	text, _ := a.Result.Meta["rootfence/reason"].(string)
	return reason.Reason(text)
}

func (a reply) answer() string {
	return fmt.Sprintf("%v %t %s %s", a.Error, a.Result.IsError, a.Result.Content, a.Result.StructuredContent)
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func post(ctx context.Context, url, method, params string, authorization string) (a reply, err error) {
	body := fmt.Sprintf(`{"jsonrpc": "2.0", "id": 1, "method": %q, "params": %s}`, method, params)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return a, err
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}, "Authorization": {authorization}}
	response, err := web.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return a, err
	}
	if _, event, streamed := bytes.Cut(text, []byte("event: message\ndata:")); streamed {
		text = event
	}
	if json.Unmarshal(text, &a) != nil {
		return a, fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	return a, nil
}

func callOf(root *guardtest.Root, key, arguments string) string {
	return fmt.Sprintf(`{"name": "do", "arguments": %s, "_meta": {"rootfence/token": %q, "rootfence/key": %s}}`, arguments, root.Token, key)
}

// expect repeats a call, as an agent would, until it gets the reason, or "" for the server's answer.
func (r *rig) expect(t *testing.T, params string, want reason.Reason) (a reply) {
	t.Helper()
	localtest.Eventually(t, func() (err error) {
		a, err = post(t.Context(), r.url, "tools/call", params, "Bearer agent")
		must.Do(t, err)
		if a.reason() == want && (want == "" || a.Result.IsError) {
			return nil
		}
		err = fmt.Errorf("%.80s got %.300s, want %q", params, a.answer(), string(want))
		if !a.reason().Temporary() && !a.reason().Uncertain() {
			t.Fatal(err)
		}
		return err
	})
	return a
}
