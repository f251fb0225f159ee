package mcpguard_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/measure"
	"github.com/rootfence/rootfence/test/must"
)

// TestCallers runs alone, since it measures the heap.
func TestCallers(t *testing.T) {
	cluster := startCluster(t)
	forEach(t, cluster, "no token reaches no server", allSetups, noToken)
	forEach(t, cluster, "slow readers share one list", []setup{httpStateless}, slowReaders)
	forEach(t, cluster, "large results wait outside memory", []setup{stdioSessions}, largeResultsAtOnce)
	forEach(t, cluster, "slow senders keep no agent out", []setup{httpStateless}, slowSenders)
	forEach(t, cluster, "a foreign page is forbidden", []setup{httpStateless}, foreignPages)
	forEach(t, cluster, "bad messages are refused", []setup{httpStateless}, badMessages)
}

// enlargeList gives the second page of tools 1 MiB. Few tests do, since the race detector makes that slow to read.
func (r *rig) enlargeList(t *testing.T) {
	must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "large-page"), nil, 0o600))
	r.restart(t)
	if page := r.agent(t, stateless).ask("tools/list", `{"cursor":"second"}`); len(page.String()) < 1<<20 {
		t.Fatalf("the second page is %s", page)
	}
}

func noToken(t *testing.T, r *rig) {
	r.enlargeList(t)
	before := len(r.received(""))
	for _, version := range []string{sessions, stateless} {
		a := r.agent(t, version)
		for _, a.Token = range []string{"", "rft1_x"} {
			a.ask("tools/list", "{}").says(t, `"name":"do"`)
			if a.ask("tools/list", `{"cursor":"second"}`).says(t, `"name":"long"`).result().Has("nextCursor") {
				t.Error("the last page has the server's empty cursor")
			}
			a.ask("tools/list", `{"cursor":"'; DROP TABLE tools"}`).says(t, "-32602")
			for _, method := range []string{"tools/call", "prompts/list", "resources/read", "tasks/get"} {
				a.ask(method, `{"name":"do"}`).expect(t, reason.Unauthenticated)
			}
			for _, method := range []string{"ping", "server/discover", "subscriptions/listen", "logging/setLevel"} {
				a.ask(method, "{}")
			}
			for _, text := range []string{`"method":"notifications/initialized"`, `"id":1,"result":{}`} {
				send(t.Context(), http.MethodPost, r.url, a.header(), []byte(`{"jsonrpc":"2.0",`+text+`}`)).finish()
			}
			send(t.Context(), http.MethodGet, r.url, a.header(), nil).finish()
		}
		send(t.Context(), http.MethodDelete, r.url, a.header(), nil).finish()
	}
	for _, message := range r.received("")[before:] {
		// The gateway's own handshake may still have been on its way.
		if message.Method() != "notifications/initialized" || !r.stdio {
			t.Errorf("the server got %s", message)
		}
	}
}

func heapInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// slowReaders each send 500 kB with no token, ask for a page of 1 MiB, and read one byte of it.
func slowReaders(t *testing.T, r *rig) {
	const callers = 300
	r.enlargeList(t)
	body := `{"jsonrpc":"2.0","id":1,"method":"tools/list","params":{"cursor":"second","pad":"` +
		strings.Repeat("x", 500_000) + `"}}`
	front := httptest.NewUnstartedServer(r.gateway)
	front.Config.ConnState = func(conn net.Conn, _ http.ConnState) { _ = conn.(*net.TCPConn).SetWriteBuffer(4096) }
	front.Start()
	defer front.Close()
	before := heapInUse()
	for range callers {
		conn := must.Get(net.Dial("tcp", front.Listener.Addr().String()))
		defer conn.Close()
		_, err := fmt.Fprintf(conn, "POST /mcp HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"+
			"Content-Length: %d\r\n\r\n%s", len(body), body)
		must.Do(t, err)
		must.Get(io.ReadFull(conn, make([]byte, 1)))
	}
	held := heapInUse() - before
	t.Logf("%d callers hold %d KiB", callers, held>>10)
	if held > 16<<20 {
		t.Error("that is over 16 MiB")
	}
}

// largeResultsAtOnce reads no result until all have begun to arrive.
func largeResultsAtOnce(t *testing.T, r *rig) {
	const calls, size = 10, 6_000_000
	a := r.agent(t, sessions).warm()
	begin := func(size int) io.ReadCloser {
		body := `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":` +
			toolCall("", fmt.Sprintf(`{"size":%d}`, size)) + `}`
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, r.url, strings.NewReader(body)))
		request.Header = a.header()
		request.Header.Set("Content-Type", "application/json")
		return must.Get(web.Do(request)).Body //nolint:bodyclose // check does.
	}
	check := func(answer io.ReadCloser, size int) {
		defer answer.Close()
		text, err := io.ReadAll(answer)
		if err != nil || bytes.Count(text, []byte(`\"x`)) != size/3 || !json.Valid(text) {
			t.Errorf("a result came as %.200s, with %v", text, err)
		}
	}
	before, answers := heapInUse(), make([]io.ReadCloser, calls)
	var agents sync.WaitGroup
	for i := range answers {
		agents.Go(func() { answers[i] = begin(size) })
	}
	agents.Wait()
	held := heapInUse() - before
	t.Logf("%d results hold %d KiB", calls, held>>10)
	if held > calls*size/2 {
		t.Error("that is over half of their size")
	}
	for _, answer := range answers {
		agents.Go(func() { check(answer, size) })
	}
	agents.Wait()
	check(begin(mcpwire.MaxMessage+size), mcpwire.MaxMessage+size)
}

// slowSenders have no token, and never finish their large requests.
func slowSenders(t *testing.T, r *rig) {
	a := r.agent(t, stateless).warm()
	for range 100 {
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(r.url, "http://")))
		defer conn.Close()
		_, err := fmt.Fprintf(conn, "POST /mcp HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"+
			"Content-Length: 500000\r\n\r\n%s", strings.Repeat(" ", 20_000))
		must.Do(t, err)
	}
	a.warm().call("", `{"pad":"`+strings.Repeat("x", 500_000)+`"}`, "")
}

func foreignPages(t *testing.T, r *rig) {
	const ping = `{"jsonrpc":"2.0","id":1,"method":"ping"}`
	for _, c := range []struct {
		header http.Header
		want   int
	}{
		{http.Header{"Origin": {r.url}}, http.StatusOK},
		{http.Header{"Origin": {"https://evil.example"}}, http.StatusForbidden},
		{http.Header{"Origin": {"http://127.0.0.1:1"}}, http.StatusForbidden},
		{http.Header{"Origin": {"null"}}, http.StatusForbidden},
		{http.Header{"Origin": {"http://evil.example"}, "Host": {"evil.example"}}, http.StatusForbidden},
		{http.Header{"Host": {"Tools.example:443"}}, http.StatusOK},
	} {
		if got := send(t.Context(), http.MethodPost, r.url, c.header, []byte(ping)).status; got != c.want {
			t.Errorf("%v got status %d, want %d", c.header, got, c.want)
		}
	}
}

func badMessages(t *testing.T, r *rig) {
	a := r.agent(t, sessions)
	for params, want := range map[string]reason.Reason{
		`{"name":"do","_meta":{"rootfence/token":1}}`: reason.Invalid,
		`{"name":"do","_meta":{"rootfence/key":7}}`:   reason.Invalid,
		`{"name":"do","_meta":{"rootfence/key":""}}`:  reason.Invalid,
		`{"name":7}`:                             reason.Invalid,
		toolCall("k", "[]"):                      reason.Invalid,
		toolCall(strings.Repeat("k", 257), "{}"): reason.TooLarge,
	} {
		a.ask("tools/call", params).expect(t, want)
	}
	call := func(params string) string {
		return `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":` + params + `}`
	}
	for _, body := range []string{
		call(toolCall("k", `{"to":"a","to":"b"}`)),
		call(toolCall("k", `{"to":"\ud800"}`)),
		call(toolCall("k", "{\"to\":\"\xff\"}")),
		call(`{"name":"do","Name":"other"}`),
		call(`[]`),
		"[" + call(toolCall("k", "{}")) + "]",
		`{"jsonrpc":"2.0","id":null,"method":"tools/call"}`,
		call(toolCall("k", `{"a":"`+strings.Repeat("a", 1<<20)+`"}`)),
		// Some servers drop these without an answer, which would leave their permits open.
		call(toolCall("k", strings.Repeat(`{"a":`, 5000)+"1"+strings.Repeat("}", 5000))),
		call(toolCall("k", `{"n":1e400}`)),
		call(toolCall("k", `{"n":0.`+strings.Repeat("1", 5000)+`}`)),
		call(`{"name":"do"},"more":1`),
		call(`{"name":"do","task":7}`),
	} {
		want := http.StatusBadRequest
		if len(body) > 1<<20 {
			want = http.StatusRequestEntityTooLarge
		}
		x := send(t.Context(), http.MethodPost, r.url, a.header(), []byte(body))
		if got, _ := x.finish(); x.status != want || !got.message.Has("error") {
			t.Errorf("%.100s got status %d and %s, want %d", body, x.status, got, want)
		}
	}
	r.expectCalls(t, 0)
}

// BenchmarkGateway calls a tool of the official SDK that answers at once, directly and through a gateway
// that reaches the cluster through an edge.
func BenchmarkGateway(b *testing.B) {
	server := mcp.NewServer(&mcp.Implementation{Name: "tools"}, nil)
	mcp.AddTool(server, &mcp.Tool{Name: "do"},
		func(context.Context, *mcp.CallToolRequest, map[string]string) (*mcp.CallToolResult, any, error) {
			return &mcp.CallToolResult{}, nil, nil
		})
	upstream := httptest.NewServer(mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server },
		&mcp.StreamableHTTPOptions{Stateless: true}))
	b.Cleanup(upstream.Close)
	cluster := localtest.Start(b, local.Spec{Services: []local.Service{local.StandIn(service)}, Shards: 1, Edges: 1})
	file := *cluster.File
	file.Nodes = []client.ClusterNode{{URL: cluster.EdgeURLs("")[0]}}
	r := &rig{cluster: &local.Cluster{File: &file}, config: mcpguard.Config{URL: upstream.URL}}
	r.startGateway(b)
	a := r.agent(b, mcpwire.Stateless).warm()
	for _, each := range []struct{ callers, bytes int }{{1, 64}, {64, 64}, {1, 48 << 10}, {1, 1000 << 10}} {
		arguments := `{"text":"` + strings.Repeat("a", each.bytes) + `"}`
		for _, target := range [][2]string{{"direct", upstream.URL}, {"gateway", r.url}} {
			b.Run(fmt.Sprintf("callers=%d/bytes=%d/%s", each.callers, each.bytes, target[0]), func(b *testing.B) {
				a.rig = &rig{url: target[1]}
				measure.Load{Callers: each.callers}.Run(b, func(int) bool {
					got, _ := a.start(b.Context(), "tools/call", toolCall(rand.Text(), arguments)).finish()
					return got.result() != nil && !got.result().True("isError")
				})
			})
		}
	}
}
