package mcpguard_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestSessions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "the server loses one", []setup{httpSessions}, lostSession)
	forEach(t, cluster, "one with state ends with its gateway",
		[]setup{httpSessions, stdioSessions, stdioStateless}, sessionEndsWithGateway)
	forEach(t, cluster, "a client that may choose gets one", []setup{httpSessions}, negotiatedSession)
	forEach(t, cluster, "one ends with its stdio server", stdioSetups, sessionEndsWithProcess)
	forEach(t, cluster, "one without state works at any gateway", []setup{httpStateless, httpWithoutIDs}, sessionMoves)
}

// expectEnded checks that the agent's session has ended, as MCP says it, and begins another.
func (a *agent) expectEnded(key string) {
	a.t.Helper()
	call := a.start(a.t.Context(), "tools/call", toolCall(key, "{}"))
	if ping := a.start(a.t.Context(), "ping", "{}"); call.status != http.StatusNotFound || ping.status != call.status {
		got, _ := call.finish()
		a.t.Fatalf("the call got status %d with %s, and a ping %d", call.status, got, ping.status)
	}
	a.initialize()
}

func lostSession(t *testing.T, r *rig) {
	for _, status := range []int32{http.StatusNotFound, http.StatusBadRequest, http.StatusUnauthorized} {
		r.server.lostStatus.Store(status)
		a, sessionless := r.agent(t, sessions).warm(), r.agent(t, stateless).warm()
		r.server.sessions.Clear()
		a.expectEnded("k")
		sessionless.call("k", "{}", reason.Unavailable).says(t, "did not run the call")
		for _, agent := range []*agent{a, sessionless} {
			agent.call("k", "{}", "").says(t, `"committed"`, `"rootfence/replayed":false`)
			agent.expectOutcomes("committed", "not_processed", "committed")
		}
	}
	r.expectCalls(t, 12)
}

func sessionEndsWithGateway(t *testing.T, r *rig) {
	a := r.agent(t, sessions)
	a.call("first", "{}", "")
	r.startGateway(t)
	a.expectEnded("k")
	r.expectCalls(t, 1)
	a.call("first", "{}", "").says(t, `"rootfence/replayed":true`)
	a.call("k", "{}", "")
	a.expectOutcomes("committed", "committed")
}

// negotiatedSession has the official client, which prefers the protocol that has no way to report a lost session.
func negotiatedSession(t *testing.T, r *rig) {
	var behind atomic.Pointer[mcpguard.Gateway]
	behind.Store(r.gateway)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		behind.Load().ServeHTTP(w, request)
	}))
	defer front.Close()
	session := must.Get(mcp.NewClient(&mcp.Implementation{Name: "agent"}, nil).
		Connect(t.Context(), &mcp.StreamableClientTransport{Endpoint: front.URL}, nil))
	defer session.Close()
	call := &mcp.CallToolParams{Name: "do", Meta: mcp.Meta{"rootfence/token": r.agent(t, stateless).warm().Token}}
	must.Get(session.CallTool(t.Context(), call))
	r.startGateway(t)
	behind.Store(r.gateway)
	if _, err := session.CallTool(t.Context(), call); !errors.Is(err, mcp.ErrSessionMissing) {
		t.Errorf("after a restart the call ended with %v", err)
	}
	r.expectCalls(t, 2)
}

func sessionEndsWithProcess(t *testing.T, r *rig) {
	r.shareProcess(t)
	a := r.agent(t, sessions).warm()
	r.agent(t, stateless).call("", `{"exit":true}`, reason.OutcomeUnknown)
	a.expectEnded("k")
	a.call("k", "{}", "")
	a.expectOutcomes("committed", "committed")
}

func sessionMoves(t *testing.T, r *rig) {
	a := r.agent(t, sessions).warm()
	r.startGateway(t)
	a.call("", "{}", "")
	if begun := r.received("initialize"); r.version == sessions {
		reply{begun[len(begun)-1]}.says(t, `"capabilities":{"elicitation":{},"sampling":{}}`)
	}
	send(t.Context(), http.MethodDelete, r.url, a.header(), nil).finish()
	a.expectEnded("")
}

// sessionAtServer returns the server's id for the session in which it got the last request of a method.
func (r *rig) sessionAtServer(method string) string {
	got := r.received(method)
	return strings.Trim(string(got[len(got)-1].Object("header")[mcpwire.SessionHeader]), `["]`)
}
