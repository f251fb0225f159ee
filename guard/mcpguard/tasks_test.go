package mcpguard_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestTasks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "only a tool's result ends one", allSetups, tasksEnd)
	forEach(t, cluster, "no other report ends one in a process", stdioSetups, tasksStayOpen)
	forEach(t, cluster, "one is soon forgotten", []setup{httpStateless}, shortLivedTask)
	forEach(t, cluster, "one outlasts its gateway", allSetups, taskOutlastsGateway)
	forEach(t, cluster, "only its own gateway knows its helpers", stdioSetups, taskOfAnotherGateway)
	forEach(t, cluster, "a key stands for one answer to it", []setup{httpStateless}, updatesOfATask)
	forEach(t, cluster, "one is its root's at every gateway", allSetups, taskAtOtherGateways)
	forEach(t, cluster, "another run has one of the same id", stdioSetups, taskOfAnotherRun)
	forEach(t, cluster, "a process gives its id out again", stdioSetups, taskIDOfASibling)
	forEach(t, cluster, "another run has one with no date", []setup{stdioStateless}, undatedTask)
	forEach(t, cluster, "a URL gives its id out again", []setup{httpStateless, httpWithoutIDs}, taskOfARestartedURL)
	forEach(t, cluster, "a URL has one with no date", []setup{httpStateless}, undatedTaskAtURL)
	forEach(t, cluster, "one is settled before its agent reads its end", allSetups, taskEndIsShown)
	forEach(t, cluster, "a gateway that stops settles its processes' own", stdioSetups, tasksAtAStop)
	forEach(t, cluster, "a fence makes up no sample", []setup{httpStateless, stdioStateless}, questionsOfATask)
	forEach(t, cluster, "one outlasts its session", []setup{httpSessions}, taskOutlastsSession)
	forEach(t, cluster, "a list has only the root's own", []setup{httpSessions, httpWithoutIDs}, listedTasks)
}

// setTask sets what the server says of every task.
func (r *rig) setTask(t testing.TB, state string) {
	next := filepath.Join(r.server.dir, "next")
	must.Do(t, os.WriteFile(next, []byte(`{"taskId":"t1","createdAt":"noon",`+state+`}`), 0o600))
	must.Do(t, os.Rename(next, filepath.Join(r.server.dir, "task")))
}

func (r *rig) taskOrders() string {
	const task = `"taskId":"t1","status":"working","createdAt":"noon"`
	if r.version == stateless {
		return `{"result":{"resultType":"task",` + task + `}}`
	}
	return `{"result":{"task":{` + task + `}}}`
}

// startTask returns the params of a request about the task.
func (a *agent) startTask(key string) string {
	a.t.Helper()
	result := a.call(key, a.rig.taskOrders(), "").result()
	return fmt.Sprintf(`{"taskId":%q}`, cmp.Or(result.Text("taskId"), result.Object("task").Text("taskId")))
}

// awaitPolls returns once the resolver has acted on an answer to tasks/get that the server gave from now on.
func (r *rig) awaitPolls(t testing.TB) {
	before := len(r.received("tasks/get"))
	localtest.Eventually(t, func() error {
		if n := len(r.received("tasks/get")) - before; n < 2 {
			return fmt.Errorf("only %d polls", n)
		}
		return nil
	})
}

// restart replaces the gateway, and the agents' sessions with it.
func (r *rig) restart(t *testing.T, agents ...*agent) {
	r.stopGateway()
	r.startGateway(t)
	for _, a := range agents {
		if a.session != "" {
			a.initialize()
		}
	}
}

// A server may report each of these while the work goes on, as when the task's time to live ends.
var unprovedEnds = []string{
	`"status":"cancelled"`, `"status":"failed","error":` + rpcError(-32603), `"status":"failed","result":{}`,
}

func tasksStayOpen(t *testing.T, r *rig) {
	for _, unproved := range unprovedEnds {
		a := r.agent(t, r.version)
		r.setTask(t, `"status":"working"`)
		a.startTask("")
		a.RevokeAndBeHeldUp()
		r.setTask(t, unproved)
		r.awaitPolls(t)
		a.RevokeAndBeHeldUp()
		a.Force()
	}
	// A live root keeps its process, which can still give the result.
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	a.startTask("")
	r.setTask(t, unprovedEnds[0])
	r.awaitPolls(t)
	r.setTask(t, `"status":"completed","result":{"content":[]}`)
	localtest.Eventually(t, func() error {
		if len(a.rows()) == 0 {
			return errors.New("the task is not settled")
		}
		return nil
	})
	a.expectOutcomes("committed")
}

func tasksEnd(t *testing.T, r *rig) {
	for end, reference := range map[string]string{
		`"status":"completed","result":{"content":[]}`:   "t1",
		`"status":"completed","result":{"isError":true}`: "t1: the tool reported an error",
		`"status":"failed","result":{"isError":true}`:    "t1: the tool reported an error",
	} {
		a := r.agent(t, r.version)
		r.setTask(t, `"status":"working"`)
		a.twice(r.taskOrders(), "").says(t, `"rootfence/outcome":"open"`)
		task := a.startTask(r.taskOrders())
		a.ask("tasks/get", task).says(t, `"status":"working"`, strings.Trim(task, "{}"))
		r.agent(t, r.version).ask("tasks/get", task).expect(t, reason.NotFound)
		a.RevokeAndBeHeldUp()
		// A revoked root's process ends some seconds after such a report, and can then give no later result.
		if !r.stdio {
			for _, unproved := range unprovedEnds {
				r.setTask(t, unproved)
				r.awaitPolls(t)
			}
		}
		a.RevokeAndBeHeldUp()
		a.ask("tasks/get", task).expect(t, reason.Revoked)
		r.setTask(t, end)
		if reference == "t1" {
			a.expectOutcomes("committed")
		} else {
			a.expectOutcomes("unknown")
		}
		a.expectReference(reference)
		if again := a.startTask(r.taskOrders()); again != task {
			t.Errorf("the replay names the task %s, and the first answer %s", again, task)
		}
	}
	r.expectCalls(t, 3)
}

func shortLivedTask(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	// The server says once that the task is completed, and then forgets it.
	r.setTask(t, `"status":"completed","result":{},"once":true`)
	a.ask("tools/call", `{"name":"do","task":{"ttl":1},`+
		`"arguments":{"result":{"resultType":"task","taskId":"t1","createdAt":"noon","ttlMs":2000}}}`).expect(t, "")
	// An agent must not be the one to make the server forget.
	reply{r.received("tools/call")[0]}.says(t, `"task":{"ttl":3600000}`)
	localtest.Eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(r.server.dir, "task")); err == nil {
			return errors.New("the gateway has not asked")
		}
		return nil
	})
	a.expectOutcomes("committed")
}

func taskOfAnotherGateway(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	a.startTask("")
	// The next gateway cannot tell that from one that is paused, and whose helpers run on.
	r.stopGateway()
	r.setTask(t, `"status":"completed","result":{}`)
	r.lock = t.Name()
	r.startGateway(t)
	for range 10 {
		a.RevokeAndBeHeldUp()
	}
	a.Force()
}

func updatesOfATask(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	task := strings.TrimSuffix(a.startRandomTask(), "}") + `,"_meta":{"rootfence/key":"k"},"inputResponses":`
	a.ask("tasks/update", task+`{"q":{"action":"accept"}}}`).expect(t, "")
	a.ask("tasks/update", task+`{"q":{"action":"decline"}}}`).expect(t, reason.KeyReused)
	a.RevokeAndBeHeldUp()
	a.Force()
}

func taskOutlastsGateway(t *testing.T, r *rig) {
	if r.stdio {
		r.lock = t.Name()
		r.restart(t)
	}
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	a.startTask("")
	r.stopGateway()
	r.setTask(t, `"status":"completed","result":{}`)
	a.RevokeAndBeHeldUp()
	r.startGateway(t)
	a.expectOutcomes("committed")
	if ref := a.rows()[0].ExternalRef; ref != "t1" {
		t.Errorf("the row's reference is %s", ref)
	}
}

func taskAtOtherGateways(t *testing.T, r *rig) {
	a, stranger := r.agent(t, r.version), r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("")
	restart := func() {
		r.restart(t, a, stranger)
		for _, method := range []string{"tasks/get", "tasks/result", "tasks/cancel", "tasks/update"} {
			stranger.ask(method, task).expect(t, reason.NotFound)
			stranger.ask(method, `{"taskId":"t1"}`).expect(t, reason.NotFound)
		}
	}
	restart()
	child := &agent{Root: new(*a.Root), t: t, rig: r, version: a.version, session: a.session}
	child.Token = a.Child("child", service)
	child.ask("tasks/get", task).says(t, `"status":"working"`)

	operator := localtest.Connect(t, r.cluster.File)
	listed := must.Get(operator.ListPermits(t.Context(), &apiv1.ListPermitsRequest{Root: a.Name})).Permits[0]
	settled := must.Get(operator.SettlePermit(t.Context(), &apiv1.SettlePermitRequest{
		Permit: listed.Permit, Outcome: "committed", Note: "it is in the CRM",
	}))
	if listed.Adapter != "gateway" || traits.AdapterOfScope(listed.VoidScope) != traits.Gateway {
		t.Errorf("with the scope %q, the service's other resolvers are given the call", listed.VoidScope)
	}
	if listed.ExternalRef != "t1" || settled.ExternalRef != "t1" {
		t.Errorf("an auditor is shown %s, and the row has %s", listed.ExternalRef, settled.ExternalRef)
	}
	r.setTask(t, `"status":"completed","result":{"content":["the report"]}`)
	restart()
	a.ask("tasks/get", task).says(t, `"status":"completed"`)
	a.ask("tasks/result", task).says(t, "the report")
	if got, made := r.sessionAtServer("tasks/result"), r.sessionAtServer("tools/call"); got != made {
		t.Errorf("the task of session %q was asked for in session %q", made, got)
	}
}

func taskOfAnotherRun(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("")
	r.stopGateway()
	r.setTask(t, `"status":"completed","createdAt":"dusk","result":{}`)
	r.restart(t, a)
	a.ask("tasks/result", task).expect(t, reason.NotFound)
	a.RevokeAndBeHeldUp()
	r.awaitPolls(t)
	a.Force()
}

func (a *agent) sibling() *agent {
	sibling := &agent{Root: new(*a.Root), t: a.t, rig: a.rig, version: a.version}
	if sibling.Token = a.Child("sibling", service); a.version == sessions {
		sibling.initialize()
	}
	return sibling
}

func taskIDOfASibling(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	sibling := a.sibling()
	r.setTask(t, `"status":"working"`)
	first, second := a.startTask("first"), sibling.startTask("second")
	for _, method := range []string{"tasks/get", "tasks/cancel"} {
		a.ask(method, first).expect(t, reason.NotFound)
	}
	sibling.ask("tasks/get", second).expect(t, "").says(t, "working")
	r.setTask(t, `"status":"completed","result":{}`)
	a.expectOutcomes("committed", "committed")
}

func undatedTask(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	a.call("", `{"result":{"resultType":"task","taskId":"t1"}}`, "")
	r.restart(t)
	r.setTask(t, `"status":"completed","createdAt":null,"result":{}`)
	a.RevokeAndBeHeldUp()
	// The resolver has come round when it has asked about a later task.
	b := r.agent(t, r.version)
	b.startTask("")
	b.expectOutcomes("committed")
	a.RevokeAndBeHeldUp()
	a.Force()
}

func taskOfARestartedURL(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	task := a.startTask("")
	r.setTask(t, `"status":"completed","createdAt":"dusk","result":{}`)
	for _, method := range []string{"tasks/get", "tasks/result"} {
		a.ask(method, task).expect(t, reason.NotFound)
	}
	a.ask("tasks/cancel", task).expect(t, reason.Forbidden)
	a.RevokeAndBeHeldUp()
	r.awaitPolls(t)
	a.RevokeAndBeHeldUp()
	a.Force()
}

func listedTasks(t *testing.T, r *rig) {
	a, stranger := r.agent(t, sessions), r.agent(t, sessions)
	r.setTask(t, `"status":"working","statusMessage":"private`+strings.Repeat(".", 200_000)+`"`)
	task := a.startTask("")
	a.ask("tasks/list", "{}").says(t, strings.Trim(task, "{}"), "private")
	stranger.ask("tasks/list", "{}").says(t, `"tasks":[]`)
}

func undatedTaskAtURL(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	a.call("", `{"result":{"resultType":"task","taskId":"t1"}}`, "")
	a.call("", `{"result":{"resultType":"task",`+randomID+`}}`, "")
	r.setTask(t, `"status":"completed","createdAt":null,"result":{}`)
	// The short id may have gone to a call at another gateway.
	a.ask("tasks/get", `{"taskId":"t1"}`).expect(t, reason.NotFound)
	a.ask("tasks/get", "{"+randomID+"}").says(t, "completed")
	a.RevokeAndBeHeldUp()
	// The resolver has come round when it has settled a later task.
	b := r.agent(t, r.version)
	b.call("", strings.Replace(r.taskOrders(), `"taskId":"t1"`, laterRandomID, 1), "")
	b.expectOutcomes("committed")
	a.RevokeAndBeHeldUp()
	a.Force()
}

func (a *agent) expectNoOpenPermit(after string) {
	a.t.Helper()
	if open := a.OpenPermits(); len(open) > 0 {
		a.t.Errorf("after %s, these are open: %v", after, open)
	}
}

func taskEndIsShown(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("")
	r.setTask(t, `"status":"completed","result":{"content":["the report"]}`)
	a.ask(map[string]string{stateless: "tasks/get", sessions: "tasks/result"}[r.version], task).says(t, "the report")
	a.expectNoOpenPermit("the agent has read the result")
	a.expectOutcomes("committed")
}

func tasksAtAStop(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	a.startTask("")
	r.setTask(t, `"status":"completed","result":{}`)
	r.restart(t, a)
	a.expectNoOpenPermit("a stop that followed the task's end")

	r.setTask(t, `"status":"working"`)
	a.startTask("")
	awaited := make(chan struct{})
	go func() {
		defer close(awaited)
		r.gateway.AwaitTasks(t.Context())
	}()
	r.awaitPolls(t)
	r.awaitPolls(t)
	select {
	case <-awaited:
		t.Error("the gateway did not wait for a task that works")
	default:
	}
	r.setTask(t, `"status":"completed","result":{}`)
	<-awaited
	r.stopGateway()
	a.expectOutcomes("committed", "committed")
}

func questionsOfATask(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"input_required","inputRequests":{"q":{"method":"sampling/createMessage"}}`)
	a.startTask("")
	if r.stdio {
		a.expectOutcomes("unknown")
	} else {
		a.RevokeAndBeHeldUp()
		r.awaitPolls(t)
		a.Force()
	}
	if got := r.received("tasks/update"); len(got) > 0 {
		t.Errorf("the gateway answered with %s", mcpwire.Encode(got[0]))
	}
}

func taskOutlastsSession(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	a.startTask("")
	// The server restarts, and keeps its tasks.
	r.server.sessions.Clear()
	r.setTask(t, `"status":"completed","result":{}`)
	a.expectOutcomes("committed")
}
