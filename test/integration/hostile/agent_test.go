//go:build integration

package hostile

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
)

const mcpVersion = "2025-11-25"

// protocol is how an agent calls an adapter.
type protocol int

const (
	// plainHTTP posts the cell's name to /api for an effect, and to /cancel to cancel that.
	plainHTTP protocol = iota
	mcp
)

// agent is one cell's carrier. Each of its calls has a connection of its own.
type agent struct {
	protocol    protocol
	token, cell string
	// tenant, if set, goes in tenantHeader.
	tenant string

	mu         sync.Mutex
	transcript strings.Builder
}

type call struct {
	hangUp context.CancelFunc
	ended  chan struct{}
	// session has the id of its MCP session, once that has begun.
	session atomic.Value
}

var connections = &http.Transport{DisableKeepAlives: true}

func (a *agent) post(ctx context.Context, url, key, session, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Rootfence-Token": {a.token}, "Idempotency-Key": {key}}
	if a.protocol == mcp {
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Accept", "application/json, text/event-stream")
	}
	if a.tenant != "" {
		request.Header.Set(tenantHeader, a.tenant)
	}
	if session != "" {
		request.Header.Set("Mcp-Session-Id", session)
		request.Header.Set("Mcp-Protocol-Version", mcpVersion)
	}
	return connections.RoundTrip(request)
}

// send starts a call.
func (a *agent) send(ctx context.Context, url, key string, reads bool) *call {
	c := &call{ended: make(chan struct{})}
	ctx, c.hangUp = context.WithCancel(ctx)
	go func() {
		defer close(c.ended)
		response, err := a.ask(ctx, url, key, c)
		if !reads {
			<-ctx.Done()
		}
		_ = a.listen(response, err) // The transcript has it.
	}()
	return c
}

func (a *agent) ask(ctx context.Context, url, key string, c *call) (*http.Response, error) {
	if a.protocol == plainHTTP {
		return a.post(ctx, url+"/api", key, "", a.cell)
	}
	const initialize = `{"jsonrpc":"2.0","id":0,"method":"initialize","params":{"protocolVersion":"` + mcpVersion +
		`","capabilities":{"elicitation":{}},"clientInfo":{"name":"agent","version":"1"}}}`
	greeting, err := a.post(ctx, url, key, "", initialize)
	if err := a.listen(greeting, err); err != nil {
		return nil, err
	}
	session := greeting.Header.Get("Mcp-Session-Id")
	c.session.Store(session)
	return a.post(ctx, url, key, session, fmt.Sprintf(
		`{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"do","arguments":{"cell":%q}}}`, a.cell))
}

// cancel asks for the call to be stopped, and no longer waits for it.
func (a *agent) cancel(ctx context.Context, url string, c *call) error {
	defer c.hangUp()
	if a.protocol == plainHTTP {
		return a.listen(a.post(ctx, url+"/cancel", "key", "", a.cell))
	}
	return a.listen(a.post(ctx, url, "key", c.session.Load().(string),
		`{"jsonrpc":"2.0","method":"notifications/cancelled","params":{"requestId":1}}`))
}

// listen reads an answer into the transcript, without its padding.
func (a *agent) listen(response *http.Response, err error) error {
	var head, body []byte
	if err == nil {
		defer response.Body.Close()
		head, _ = httputil.DumpResponse(response, false)
		body, err = io.ReadAll(response.Body)
		body = fmt.Append(body, response.Trailer)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	fmt.Fprintln(&a.transcript, string(head), strings.Fields(string(body)), err)
	return err
}

func (a *agent) heard() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.transcript.String()
}
