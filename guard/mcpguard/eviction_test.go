package mcpguard_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestAFenceEvictsItsRoot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "an ignored question", []setup{httpSessions}, ignoredQuestion)
	forEach(t, cluster, "a response that the server would drop", []setup{httpSessions}, badResponses)
	forEach(t, cluster, "a task that waits for input", httpSetups, taskWantsInput)
	forEach(t, cluster, "a wait for a task's result", []setup{httpSessions, stdioSessions}, longWaitForResult)
	forEach(t, cluster, "streams and sessions", []setup{httpSessions}, streamsAndSessions)
	forEach(t, cluster, "an answer that is not read", []setup{httpStateless, stdioSessions}, unreadAnswer)
	forEach(t, cluster, "abandoned large calls", []setup{httpStateless, stdioSessions}, abandonedCalls)
	forEach(t, cluster, "many tasks", []setup{httpStateless}, manyTasks)
}

func ignoredQuestion(t *testing.T, r *rig) {
	a := r.agent(t, sessions).warm()
	x := a.start(t.Context(), "tools/call", toolCall("", `{"ask":"elicitation/create"}`))
	reply{<-x.messages}.says(t, "elicitation/create")
	a.expectOutcomes("committed", "committed")
	got, _ := x.finish()
	got.says(t, "REVOKED")
}

func badResponses(t *testing.T, r *rig) {
	a := r.agent(t, sessions).warm()
	for sent, want := range map[string]string{
		`"result":{"action":"accept","_meta":7},"more":1`: `"jsonrpc":"2.0","result":{"action":"accept"}}`,
		`"result":7`:                             `{"error":{"code":-32600,`,
		`"error":{"code":-32603,"message":"no"}`: `{"error":{"code":-32600,"message":"no"}`,
	} {
		x := a.start(t.Context(), "tools/call", toolCall("", `{"ask":"elicitation/create"}`))
		response := fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,%s}`, (<-x.messages)["id"], sent)
		send(t.Context(), http.MethodPost, r.url, a.header(), []byte(response)).finish()
		got, _ := x.finish()
		got.says(t, want)
	}
}

func taskWantsInput(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	a.startRandomTask()
	r.setTask(t, randomID+
		`,"status":"input_required","inputRequests":{"sure":{"method":"elicitation/create"}},"ask":true`)
	r.awaitPolls(t)
	if n := len(r.received("tasks/update")) + len(r.received("tasks/result")); n > 0 {
		t.Errorf("the gateway spoke for a live agent %d times", n)
	}
	a.RevokeAndBeHeldUp()
	want := `"error":`
	if r.version == stateless {
		want = `"inputResponses":{"sure":{"action":"cancel"}}`
	}
	localtest.Eventually(t, func() error {
		if !strings.Contains(string(mcpwire.Encode(r.received(""))), want) {
			return errors.New("the server still waits for input")
		}
		return nil
	})
	r.setTask(t, randomID+`,"status":"completed","result":{}`)
	a.expectOutcomes("committed")
}

func longWaitForResult(t *testing.T, r *rig) {
	r.shareProcess(t)
	a := r.agent(t, sessions)
	r.setTask(t, `"status":"working"`)
	task, waited := a.startTask(""), make(chan reply)
	go func() { waited <- a.ask("tasks/result", task) }()
	r.awaitReceived(t, "waits", 1) // The server records a request before it reads the task's state.
	want := 1
	if r.stdio && runtime.GOOS == "linux" {
		want++ // The task has a spare hold.
	}
	if open := len(a.OpenPermits()); open != want {
		t.Errorf("%d permits are open, want only the task's %d", open, want)
	}
	r.setTask(t, `"status":"completed","result":{}`)
	a.expectOutcomes("committed")
	if got := <-waited; got.reason() != reason.Revoked && got.reason() != reason.Unavailable {
		t.Errorf("the agent got %s", got)
	}
	r.agent(t, sessions).release("tasks/result")
}

func (r *rig) awaitReceived(t *testing.T, method string, n int) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if got := len(r.received(method)); got < n {
			return fmt.Errorf("the server has got %s %d times, want %d", method, got, n)
		}
		return nil
	})
}

func streamsAndSessions(t *testing.T, r *rig) {
	live := r.agent(t, sessions).warm()
	a := r.agent(t, sessions).warm()
	plain := r.sessionAtServer("tools/call")
	stream := send(t.Context(), http.MethodGet, r.url, a.header(), nil)
	a.version, a.session = stateless, ""
	changes := a.start(t.Context(), "subscriptions/listen", "{}")
	r.setTask(t, `"status":"working"`)
	a.startTask("")
	withTask := r.sessionAtServer("tools/call")
	awaitEnd := func(session string) {
		localtest.Eventually(t, func() error {
			if _, open := r.server.sessions.Load(session); open {
				return errors.New("the session is still open at the server")
			}
			return nil
		})
	}
	a.RevokeAndBeHeldUp()
	stream.finish()
	changes.finish()
	awaitEnd(plain)
	r.awaitPolls(t)
	if _, open := r.server.sessions.Load(withTask); !open {
		t.Error("the session of a running task was ended")
	}
	r.setTask(t, `"status":"completed","result":{}`)
	a.Revoke()
	awaitEnd(withTask)
	live.warm()
}

func unreadAnswer(t *testing.T, r *rig) {
	a, served := r.agent(t, sessions).warm(), make(chan struct{})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		defer close(served)
		r.gateway.ServeHTTP(w, request)
	}))
	defer front.Close()
	conn := must.Get(net.Dial("tcp", front.Listener.Addr().String()))
	defer conn.Close()
	const size = 40 << 20
	body := `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":` +
		toolCall("", fmt.Sprintf(`{"size":%d}`, size)) + `}`
	must.Get(fmt.Fprintf(conn, "POST /mcp HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"+
		"Rootfence-Token: %s\r\nContent-Length: %d\r\n\r\n%s", a.Token, len(body), body))
	must.Get(io.ReadFull(conn, make([]byte, 1)))
	a.expectOutcomes("committed", "committed")
	// At this pace no single write times out, and the answer would take half a minute.
	for read := 0; ; read += 128 << 10 {
		select {
		case <-served:
			if read > size/2 {
				t.Errorf("the revoked agent was served for %d bytes", read)
			}
			return
		case <-time.After(100 * time.Millisecond):
			_, _ = io.CopyN(io.Discard, conn, 128<<10)
		}
	}
}

func abandonedCalls(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, other := r.agent(t, r.version).warm(), r.agent(t, r.version)
	// The padding is no part of what a key stands for.
	params := `{"name":"do","arguments":` + holdOrders("slow") +
		`,"_meta":{"progressToken":7,"pad":"` + strings.Repeat("x", 1_000_000) + `"}}`
	held := 0
	for ; held < 40; held++ {
		ctx, hangUp := context.WithCancel(t.Context())
		first := reply{<-a.start(ctx, "tools/call", params).messages}
		hangUp()
		if first.reason() == reason.Overloaded {
			break
		}
	}
	if held == 0 || held == 40 {
		t.Errorf("%d calls of 1 MB were taken", held)
	}
	other.call("", `{"pad":"`+strings.Repeat("x", 1_000_000)+`"}`, "")
	other.release("slow")
	a.Revoke()
	a.CheckCertified(1 + held)
}

func manyTasks(t *testing.T, r *rig) {
	const tasks = 50
	a, other := r.agent(t, r.version), r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	for range tasks {
		a.startTask("")
	}
	other.call("", `{"result":{"resultType":"task","taskId":"other","createdAt":"noon"}}`, "")
	a.RevokeAndBeHeldUp()
	other.RevokeAndBeHeldUp()
	// The polls for a root with one task serve as a clock.
	count := func() (many, one int) {
		polls := string(mcpwire.Encode(r.received("tasks/get")))
		return strings.Count(polls, `"taskId":"t1"`), strings.Count(polls, `"taskId":"other"`)
	}
	var many, one [2]int
	for i := range many {
		localtest.Eventually(t, func() error {
			if many[i], one[i] = count(); one[i] < 4*(i+1) || many[i] < tasks {
				return errors.New("too few polls")
			}
			return nil
		})
	}
	if many[1]-many[0] > tasks {
		t.Errorf("%d tasks were polled %d times, and one task %d times", tasks, many[1]-many[0], one[1]-one[0])
	}
	r.setTask(t, `"status":"completed","result":{}`)
	a.Revoke()
	a.CheckCertified(tasks)
}
