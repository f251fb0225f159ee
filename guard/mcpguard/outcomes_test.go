package mcpguard_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestOutcomes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "a whole answer is replayed", allSetups, wholeAnswers)
	forEach(t, cluster, "an error may follow the tool's work", allSetups, errorsAfterActing)
	forEach(t, cluster, "a result has a member that is named like a task", allSetups, resultsLikeTasks)
	forEach(t, cluster, "a status after the tool acted", httpSetups, statusesAfterActing)
	forEach(t, cluster, "a doubtful answer holds the revoke", httpSetups, doubtfulAnswers)
	forEach(t, cluster, "a stdio server's error proves nothing", stdioSetups, stdioErrors)
	forEach(t, cluster, "a stdio server ends", stdioSetups, serverEnds)
	forEach(t, cluster, "a stream is resumed", []setup{httpSessions}, resumedStream)
	forEach(t, cluster, "the server is down", httpSetups, serverDown)
	forEach(t, cluster, "a call outlasts its caller and other calls' failures", allSetups, outlastsCaller)
	forEach(t, cluster, "keys of the first release are replayed", []setup{httpStateless}, releasedKeys)
	forEach(t, cluster, "an error has its receipt", allSetups, errorsHaveReceipts)
	// This comes last, since declarations stay.
	forEach(t, cluster, "declarations", []setup{httpStateless}, declarations)
}

func rpcError(code int) string { return fmt.Sprintf(`{"code":%d,"message":"the disk is full"}`, code) }

// failsWith checks that the error is rpcError's, byte for byte, but for data that has the gateway's names and no more.
func (r reply) failsWith(t testing.TB, code int) {
	t.Helper()
	data := r.message.Object("error")["data"]
	want := strings.Replace(rpcError(code), ",", fmt.Sprintf(`,"data":%s,`, data), 1)
	if string(r.message["error"]) != want || len(r.meta()) == 0 || len(r.meta().WithoutPrefix("rootfence/")) > 0 {
		t.Errorf("%.500s is not %s with the gateway's names", r, rpcError(code))
	}
}

// twice makes a call and repeats it, which must give the same answer.
func (a *agent) twice(arguments string, want reason.Reason) reply {
	a.t.Helper()
	first, again := a.call(arguments, arguments, want), a.call(arguments, arguments, want)
	if first.answer() != again.answer() {
		a.t.Errorf("the replay is %.300s, and the first answer was %.300s", again, first)
	}
	return first
}

func errorsHaveReceipts(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	for data, kept := range map[string]string{
		"": "", `,"data":null`: "", `,"data":"why"`: `"data":"why"`, `,"data":[1.10]`: `"data":[1.10]`,
		`,"data":{"why":1.10,"rootfence/reason":"REVOKED"}`: `"why":1.10`,
	} {
		for _, replayed := range []bool{false, true} {
			got := a.call("k"+data, `{"error":{"code":-32602,"message":"no"`+data+`}}`, "").says(t, kept)
			meta := got.meta()
			if meta == nil {
				meta = got.message.Object("error").Object("_meta")
			}
			if meta.Text("rootfence/receipt") == "" || meta.Text("rootfence/outcome") != "unknown" ||
				meta.True("rootfence/replayed") != replayed {
				t.Errorf("got %s", got)
			}
		}
	}
}

func wholeAnswers(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	first := a.twice(`{"id":9007199254740993,"a":1.10}`, "")
	a.twice(`{"result":{"isError":true}}`, "").says(t, `"rootfence/outcome":"unknown"`, `"isError":true`)
	a.twice(`{"error":`+rpcError(-32022)+`}`, "").failsWith(t, -32022)
	a.call("", `{"result":{"secret":"no replay needs it"}}`, "")
	a.expectOutcomes("committed", "unknown", "refused", "committed")
	a.CheckIndeterminate(2, 1)
	a.expectReference("the tool reported an error")

	key := first.meta().Text("rootfence/key")
	if again := a.call(key, `{"a": 1.10, "id": 9007199254740993}`, ""); again.answer() != first.answer() {
		t.Errorf("after the revoke the replay is %s", again)
	}
	a.call(key, `{"a":1.10,"id":9007199254740992}`, reason.KeyReused)
	a.call("", "{}", reason.Revoked)
	r.expectCalls(t, 4)

	b := r.agent(t, r.version)
	made := b.call("", "{}", "").meta().Text("rootfence/key")
	b.call(made, "{}", reason.AnswerUnavailable).says(t, "not kept", `"rootfence/receipt"`, `"committed"`)
}

// expectReference requires exactly one row with that reference.
func (a *agent) expectReference(want string) {
	a.t.Helper()
	rows := a.rows()
	isOther := func(row *apiv1.Receipt) bool { return row.ExternalRef != want }
	if len(slices.DeleteFunc(slices.Clone(rows), isOther)) != 1 {
		a.t.Errorf("the ledger has %v, want one row with the reference %q", rows, want)
	}
}

func errorsAfterActing(t *testing.T, r *rig) {
	for _, code := range []int{-32700, -32600, -32601, -32602, -32021, -32002} {
		for _, status := range []int{200, 400} {
			a := r.agent(t, r.version)
			a.twice(fmt.Sprintf(`{"status":%d,"error":%s}`, status, rpcError(code)), "").failsWith(t, code)
			a.expectOutcomes("unknown")
			a.expectReference("the server reported an error, before or after the tool ran")
		}
	}
	// No tool runs for any other method.
	a := r.agent(t, r.version)
	a.ask("prompts/get", `{"name":"p","arguments":{"error":`+rpcError(-32602)+`}}`).failsWith(t, -32602)
	a.expectOutcomes("refused")
}

func resultsLikeTasks(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	for _, member := range []string{`"taskId":"job-1"`, `"task":{"id":7}`, `"task":{"taskId":"7","status":"open"}`} {
		a.twice(`{"result":{"content":[],`+member+`}}`, "").says(t, member, `"rootfence/outcome":"committed"`)
	}
	a.expectOutcomes("committed", "committed", "committed")
}

func statusesAfterActing(t *testing.T, r *rig) {
	a, want := r.agent(t, r.version), []string{"refused"}
	a.twice(`{"status":400,"error":`+rpcError(-32022)+`}`, "").failsWith(t, -32022)
	for _, status := range []int{307, 400, 401, 403, 404, 409, 413, 425, 429} {
		a.twice(fmt.Sprintf(`{"status":%d,"body":"over quota"}`, status), "").says(t, fmt.Sprint(status), "over quota")
		a.twice(fmt.Sprintf(`{"status":%d,"error":%s}`, status, rpcError(-32000)), "").failsWith(t, -32000)
		// An error with the request's id shows that the server has read the call, and so may have run the tool.
		want = append(want, "refused", "unknown")
	}
	// In a session too, a 404 that answers the request is no lost session.
	a.twice(`{"status":404,"error":`+rpcError(-32601)+`}`, "")
	a.twice(`{"status":501,"body":"not built"}`, reason.OutcomeUnknown).says(t, "not built")
	a.expectOutcomes(append(want, "unknown", "unknown")...)
	r.expectCalls(t, len(want)+2)
}

func doubtfulAnswers(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	for _, arguments := range []string{
		`{"status":200}`, `{"status":408}`, `{"status":502}`, `{"status":400,"break":true}`,
	} {
		a.call(arguments, arguments, reason.OutcomeUnknown)
		a.call(arguments, arguments, reason.InProgress)
	}
	for _, status := range []int{200, 400, 500} {
		arguments := fmt.Sprintf(`{"status":%d,"error":%s}`, status, rpcError(-32603))
		a.call(arguments, arguments, "").failsWith(t, -32603)
		a.call(arguments, arguments, reason.InProgress)
	}
	a.call("timeout", `{"error":`+rpcError(-32001)+`}`, "").failsWith(t, -32001)
	a.twice(`{"status":202}`, reason.OutcomeUnknown).says(t, "202")
	a.call("", `{"status":500,"body":"try later"}`, reason.OutcomeUnknown).
		says(t, "try later", "twice", "rootfence/key")
	if open := len(a.OpenPermits()); open != 10 {
		t.Errorf("%d permits are open, want 10", open)
	}
	a.Force()
	r.expectCalls(t, 10)
}

// stdioErrors are what a stdio server gives when it is a relay, and has stopped waiting for the real one.
func stdioErrors(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	for _, code := range []int{-32603, -32001, 1} {
		arguments := `{"error":` + rpcError(code) + `}`
		a.call(arguments, arguments, "").failsWith(t, code)
		a.call(arguments, arguments, reason.InProgress)
	}
	a.Force()
	r.expectCalls(t, 3)
}

func serverEnds(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	a.call("k", `{"exit":true}`, reason.OutcomeUnknown)
	r.agent(t, r.version).call("k", "{}", "")
	if a.session != "" {
		a.initialize()
	}
	a.call("k", `{"exit":true}`, reason.InProgress)
	a.Force()
	r.expectCalls(t, 2)
}

func resumedStream(t *testing.T, r *rig) {
	a := r.agent(t, sessions)
	a.twice(`{"resume":true}`, "").says(t, `"resume":true`)
	a.expectOutcomes("committed")
	r.expectCalls(t, 1)
}

func serverDown(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.upstream.Listener.Close()
	r.upstream.CloseClientConnections()
	// Another root's calls meet any connection whose closing the gateway has not yet seen.
	other := r.agent(t, r.version)
	localtest.Eventually(t, func() error {
		if got := other.ask("tools/call", toolCall("", "{}")); got.reason() != reason.Unavailable {
			return fmt.Errorf("got %s", got)
		}
		return nil
	})
	a.call("k", "{}", reason.Unavailable)
	a.expectOutcomes()
}

const progress = `{"jsonrpc":"2.0","method":"notifications/progress",` +
	`"params":{"progressToken":"$TOKEN","progress":0.10}}`

// hold returns a call that the server is working on, until release.
func (a *agent) hold(ctx context.Context, name string) exchange {
	x := a.start(ctx, "tools/call", toolCall(name, holdOrders(name)))
	reply{<-x.messages}.says(a.t, `"progressToken":7`, `"progress":0.10`)
	return x
}

func holdOrders(name string) string { return fmt.Sprintf(`{"say":[%s],"wait":%q}`, progress, name) }

func (a *agent) release(name string) { a.call("", fmt.Sprintf(`{"release":%q}`, name), "") }

func outlastsCaller(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, other := r.agent(t, r.version).warm(), r.agent(t, r.version)
	ctx, hangUp := context.WithCancel(t.Context())
	a.hold(ctx, "held")
	hangUp()
	cancel := mcpwire.Notification("notifications/cancelled", mcpwire.Fields{"requestId": 9007199254740993}.Object())
	send(t.Context(), http.MethodPost, r.url, a.header(), mcpwire.Encode(cancel)).finish()
	a.call("held", holdOrders("held"), reason.InProgress)
	// Other calls' failures must not end it, though they share the gateway's session with the server.
	unlucky := r.agent(t, r.version)
	unlucky.call("", `{"error":`+rpcError(-32603)+`}`, "")
	if !r.stdio {
		for _, status := range []int{307, 400, 401, 413, 429} {
			unlucky.call("", fmt.Sprintf(`{"status":%d}`, status), "")
		}
		for _, status := range []int{200, 202, 408, 501, 502} {
			unlucky.call("", fmt.Sprintf(`{"status":%d}`, status), reason.OutcomeUnknown)
		}
		unlucky.call("", `{"status":400,"break":true}`, reason.OutcomeUnknown)
		unlucky.Force()
	}
	a.RevokeAndBeHeldUp()
	other.release("held")
	a.expectOutcomes("committed", "committed")
	a.call("held", holdOrders("held"), "").says(t, `"rootfence/replayed":true`)
	if got := r.received("notifications/cancelled"); len(got) > 0 {
		t.Errorf("the server got %s", got[0])
	}
}

// releasedKeys makes rows with the digests and the stored answers that version 1 made.
func releasedKeys(t *testing.T, r *rig) {
	a, effects := r.agent(t, stateless).warm(), localtest.Connect(t, r.cluster.File).Guard(service)
	defer effects.Close(t.Context())
	for stored, want := range map[string]reason.Reason{
		`{"v":1,"result":{"content":[],"n":1.10}}` + "\n":         "",
		`{"v":1,"error":{"code":-32602,"message":"1.10"}}` + "\n": "",
		`{"v":1,"result":{"isError":false},"omitted":true}`:       reason.AnswerUnavailable,
	} {
		key := rand.Text()
		payload := []byte("do\n" + `{"a":"\u003c","b":{"x":1.10,"y":2}}`)
		act := func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
			return guard.Result{Body: []byte(stored)}, nil
		}
		_, err := effects.Do(t.Context(), guard.Effect{Token: a.Token, Key: key, Payload: payload}, guard.Func(act))
		must.Do(t, err)
		if got := a.call(key, `{"b":{"y":2,"x":1.10},"a":"<"}`, want); want == "" {
			got.says(t, "1.10")
		}
	}
	r.expectCalls(t, 1)
}

func declarations(t *testing.T, r *rig) {
	cluster := localtest.Connect(t, r.cluster.File).Cluster(client.Options{})
	_, err := cluster.Declare(t.Context(), &apiv1.DeclareRequest{
		Service: service, Declarations: &apiv1.Declarations{FinalStatuses: []int32{-32603}, ReadsHaveNoEffects: true},
	})
	must.Do(t, err)
	probe := r.agent(t, stateless)
	localtest.Eventually(t, func() error {
		if got := probe.ask("prompts/list", "{}"); got.meta().Text("rootfence/outcome") != "read" {
			return fmt.Errorf("got %s", got)
		}
		return nil
	})
	a := r.agent(t, stateless)
	a.twice(`{"error":`+rpcError(-32603)+`}`, "").failsWith(t, -32603)
	a.ask("resources/read", `{"uri":"file:///a"}`).expect(t, "")
	a.expectOutcomes("unknown", "read")

	// The declaration is about that one code. The SDKs' timeout has another.
	b := r.agent(t, stateless)
	b.call("k", `{"error":`+rpcError(-32001)+`}`, "")
	b.RevokeAndBeHeldUp()
	b.Force()
}
