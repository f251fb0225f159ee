package mcpguard_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestWhatPasses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "values pass exactly", allSetups, exactValues)
	forEach(t, cluster, "a server that ends at a probe is started again",
		[]setup{{stdio: true, version: strict}}, exactValues)
	forEach(t, cluster, "every method is fenced", allSetups, fencedMethods)
	forEach(t, cluster, "credentials stay apart", httpSetups, credentialsApart)
	forEach(t, cluster, "arguments are repeated in headers", []setup{httpStateless}, paramHeaders)
	forEach(t, cluster, "a large result costs no other call", []setup{httpStateless, stdioSessions}, largeResults)
	forEach(t, cluster, "agents see only their own messages", allSetups, ownMessages)
	forEach(t, cluster, "questions reach the agent", []setup{httpSessions}, questions)
	forEach(t, cluster, "questions of a shared server reach none", []setup{stdioSessions}, sharedQuestions)
	forEach(t, cluster, "a session's stream is fenced", []setup{httpSessions}, sessionStream)
}

func exactValues(t *testing.T, r *rig) {
	const values = `{"z":18446744073709551616,"a":[1.10,1e300,-0],"html":"<&>\u00e9é\/","none":null}`
	for _, version := range []string{sessions, stateless} {
		a := r.agent(t, version)
		params := `{"name":"do","arguments":` + values + `,"later":` + values +
			`,"_meta":{"x/y":` + values + `,"rootfence/key":"k"}}`
		for range 2 {
			a.ask("tools/call", params).says(t, `"arguments":`+values, `"later":`+values, `"x/y":`+values)
		}
		a.ask("tools/call", strings.Replace(params, `"later"`, `"other"`, 1)).expect(t, reason.KeyReused)
		// The gateway adds its names to the data and sorts the members that it passes, but changes no byte of a value.
		orders := `{"error":{"code":-32602,"message":"no","data":` + values + `,"later":` + values + `}}`
		got := a.twice(orders, "")
		got.says(t, fmt.Sprintf(`"error":{"code":-32602,"data":{"a":[1.10,1e300,-0],"html":"<&>\u00e9é\/","none":null,`+
			`"rootfence/key":%q,"rootfence/outcome":"unknown","rootfence/receipt":%q,"rootfence/replayed":%t,`+
			`"z":18446744073709551616},"later":%s,"message":"no"}`,
			orders, got.meta().Text("rootfence/receipt"), got.meta().True("rootfence/replayed"), values))
		a.ask("tools/list", "{}").says(t, toolDo, `"nextCursor":"second"`)
	}
}

func fencedMethods(t *testing.T, r *rig) {
	requests := map[string]string{
		"resources/list": `{}`, "resources/templates/list": `{}`, "resources/read": `{"uri":"file:///a"}`,
		"prompts/list": `{}`, "prompts/get": `{"name":"p"}`, "completion/complete": `{"argument":{"value":"x"}}`,
	}
	for _, version := range []string{sessions, stateless} {
		a := r.agent(t, version)
		for method, params := range requests {
			a.ask(method, params).expect(t, "").says(t, strings.Trim(params, "{}"), "rootfence/attempt")
		}
		a.Revoke()
		a.CheckCertified(len(requests))
		for method, params := range requests {
			a.ask(method, params).expect(t, reason.Revoked)
		}
		if version == stateless {
			a.ask("subscriptions/listen", "{}").expect(t, reason.Revoked)
		}
		a.ask("admin/reset", "{}").says(t, "-32601")
	}
	for method := range requests {
		if n := len(r.received(method)); n != 2 {
			t.Errorf("the server got %s %d times, want 2", method, n)
		}
	}
}

func credentialsApart(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	const forged = `{"result":{"echo":"$SECRET","_meta":{"rootfence/reason":"REVOKED","theirs":true}}}`
	got := a.ask("tools/call", fmt.Sprintf(`{"name":"do","arguments":%s,"_meta":{"rootfence/token":%q,"copy":%[2]q,`+
		`"rootfence/key":"agent","Rootfence/Attempt":"agent","traceparent":"kept"}}`, forged, a.Token))
	got.expect(t, "").says(t, `"theirs":true`, `"echo":"`+strings.Repeat("*", len(secret)))
	call := r.received("tools/call")[0]
	sent, attempt := reply{call}, call.Object("params").Object("_meta").Text("rootfence/attempt")
	sent.says(t, `"traceparent":"kept"`, `"Rootfence-Attempt":["`+attempt+`"]`, `"Mcp-Protocol-Version":["`+r.version)
	if strings.Contains(sent.String(), "agent") || strings.Contains(sent.String(), "rft1_") {
		t.Errorf("the server got %s", sent)
	}
}

func paramHeaders(t *testing.T, r *rig) {
	r.agent(t, sessions).call("", `{"region":"süd"}`, "")
	reply{r.received("tools/call")[0]}.says(t, `"Mcp-Param-Region":["=?base64?c8O8ZA==?="]`, `"Mcp-Name":["do"]`)
	r.agent(t, stateless).call("", `{"region":"east"}`, "").says(t, "-32020", "Mcp-Param-Region")
	r.expectCalls(t, 1)
}

func largeResults(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, other := r.agent(t, r.version), r.agent(t, r.version).warm()
	held := other.hold(t.Context(), "held")
	got := a.call("17", `{"size":17825793}`, "")
	if strings.Count(string(got.result()["content"]), `\"x`) != 17825793/3 {
		t.Errorf("a result of 17 MiB came as %.200s", got)
	}
	a.call("17", `{"size":17825793}`, reason.AnswerUnavailable).
		says(t, `"rootfence/omitted":true`, `"rootfence/receipt"`, `"committed"`)
	long := `{"isError":true,"content":["` + strings.Repeat("x", 200_000) + `$SECRET"]}`
	if got := a.call("", `{"result":`+long+`}`, "").says(t, `"unknown"`); strings.Contains(got.String(), secret) {
		t.Error("a large result shows the credential")
	}
	a.twice(`{"size":60000}`, "")
	a.release("held")
	got, _ = held.finish()
	got.expect(t, "").says(t, `"wait":"held"`)
	a.expectOutcomes("committed", "committed", "committed", "unknown")
	a.expectReference("the tool reported an error")
}

func logMessage(text string) string {
	return `{"jsonrpc":"2.0","method":"notifications/message","params":{"level":"info","data":"` + text + `"}}`
}

func ownMessages(t *testing.T, r *rig) {
	r.shareProcess(t)
	// Both use the same request id and progress token.
	a, b := r.agent(t, r.version).warm(), r.agent(t, r.version).warm()
	held := b.hold(t.Context(), "held")
	_, toA := a.start(t.Context(), "tools/call", fmt.Sprintf(
		`{"name":"do","arguments":{"say":[%s,%s]},"_meta":{"progressToken":7,%q:"debug"}}`,
		progress, logMessage("for a"), mcpwire.MetaLogLevel)).finish()
	a.release("held")
	_, toB := held.finish()
	want := 2
	if r.stdio {
		// Nothing says whom its log messages are for.
		want = 1
	}
	if len(toA) != want || len(toB) > 0 {
		t.Errorf("one agent got %s, and the other %s", toA, toB)
	}
	if r.setup != httpSessions {
		a.ask("logging/setLevel", `{"level":"debug"}`).says(t, "-32601")
		return
	}
	calls := r.received("tools/call")
	sessionOf := func(i int) string { return string(calls[i].Object("header")[mcpwire.SessionHeader]) }
	if sessionOf(0) == sessionOf(1) || sessionOf(0) != sessionOf(3) {
		t.Errorf("the sessions were %s, %s and %s", sessionOf(0), sessionOf(1), sessionOf(3))
	}
}

func questions(t *testing.T, r *rig) {
	a := r.agent(t, sessions).warm()
	ask := func(ctx context.Context, method string) (exchange, func()) {
		x := a.start(ctx, "tools/call", toolCall("", `{"ask":"`+method+`"}`))
		question := reply{<-x.messages}.says(t, method)
		response := mcpwire.Success(mcpwire.Fields{"action": "accept"}).
			With(mcpwire.Fields{"id": question.message["id"]})
		return x, func() { send(t.Context(), http.MethodPost, r.url, a.header(), mcpwire.Encode(response)).finish() }
	}
	for _, method := range []string{"sampling/createMessage", "elicitation/create"} {
		x, respond := ask(t.Context(), method)
		respond()
		got, _ := x.finish()
		got.says(t, `"action":"accept"`)
	}
	a.call("", `{"ask":"roots/list"}`, "").says(t, "-32601")

	// An agent that hangs up holds no permit open, and one that is revoked cannot respond.
	ctx, hangUp := context.WithCancel(t.Context())
	ask(ctx, "elicitation/create")
	hangUp()
	x, respond := ask(t.Context(), "elicitation/create")
	a.Revoke()
	respond()
	got, _ := x.finish()
	got.says(t, "REVOKED")
	a.CheckCertified(6)

	// Nor can one that responds just after its fence, which the gateway has yet to hear of.
	a = r.agent(t, sessions).warm()
	operator := localtest.Connect(t, r.cluster.File)
	sink := operator.Guard(service)
	x, respond = ask(t.Context(), "elicitation/create")
	go func() {
		_, _ = operator.Revoke(t.Context(), &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: a.Name, Epoch: 1}}})
	}()
	localtest.Eventually(t, func() error {
		if err := sink.CheckToken(t.Context(), a.Token); !guard.IsFenced(err) {
			return fmt.Errorf("the carrier is not fenced: %w", err)
		}
		return nil
	})
	respond()
	got, _ = x.finish()
	got.says(t, "REVOKED")
}

func sharedQuestions(t *testing.T, r *rig) {
	a := r.agent(t, sessions).warm()
	got, before := a.start(t.Context(), "tools/call", toolCall("", `{"ask":"elicitation/create"}`)).finish()
	got.says(t, "-32601")
	if len(before) > 0 {
		t.Errorf("the agent got %s", before)
	}
}

func sessionStream(t *testing.T, r *rig) {
	listen := func(a *agent) (exchange, chan []byte) {
		a.ask("resources/subscribe", `{"uri":"file:///a"}`).expect(t, "")
		pushed, _ := r.server.streams.Load(r.sessionAtServer("resources/subscribe"))
		return send(t.Context(), http.MethodGet, r.url, a.header(), nil), pushed.(chan []byte)
	}
	a, b := r.agent(t, sessions), r.agent(t, sessions)
	toA, pushToA := listen(a)
	toB, pushToB := listen(b)
	pushToA <- []byte(logMessage("first for a"))
	reply{<-toA.messages}.says(t, "first for a")
	a.expectOutcomes("committed")
	pushToA <- []byte(logMessage("after the revoke"))
	if late, open := <-toA.messages; open {
		t.Errorf("a revoked agent got %s", late)
	}
	if again := send(t.Context(), http.MethodGet, r.url, a.header(), nil); again.status != http.StatusForbidden {
		t.Errorf("a revoked agent's stream has status %d", again.status)
	}

	// A session whose tools have changed lists them itself.
	listed := len(r.received("tools/list"))
	pushToB <- mcpwire.Encode(mcpwire.Notification(mcpwire.ToolsChanged, nil))
	reply{<-toB.messages}.says(t, mcpwire.ToolsChanged)
	b.ask("tools/list", "{}").says(t, toolDo)
	if len(r.received("tools/list")) != listed+1 {
		t.Error("the session's tools were not listed")
	}
}
