package mcpguard_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/commonv1"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestTaskIDs(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "a short one goes to a call that is unanswered", allSetups[1:], taskIDOfAnUnansweredCall)
	forEach(t, cluster, "a short one only waits for such a call", stdioSetups, shortIDBesideALongCall)
	forEach(t, cluster, "a long one waits for nothing", stdioSetups, longIDBesideALongCall)
	forEach(t, cluster, "a short one goes to a call whose answer is lost", []setup{httpSessions}, taskIDOfALostCall)
	forEach(t, cluster, "a short one goes to a call at another gateway", httpSetups, taskIDAtAnotherGateway)
	forEach(t, cluster, "a short one goes to a task that nobody asked for", stdioSetups, taskIDOfAnUnaskedTask)
	forEach(t, cluster, "a short one goes to a later task with no date", stdioSetups, undatedTasksWithOneID)
	forEach(t, cluster, "a short one is never changed", allSetups, shortIDIsNeverChanged)
	forEach(t, cluster, "a short one brings no question of a later task", []setup{httpSessions}, questionOfALaterTask)
	forEach(t, cluster, "a long one with another date is not changed", []setup{httpStateless}, longIDWithAnotherDate)
	forEach(t, cluster, "a short one is forgotten with its result", allSetups, resultOfAForgottenTask)
	forEach(t, cluster, "a short one is forgotten by a later process", stdioSetups, forgottenTaskOfAnotherRun)
}

// forgetful is a task that is gone once its result is given. Its status keeps the resolver from asking for that.
const forgetful = `"status":"input_required","forgets":true,"result":{"of":"whoever had the id last"}`

// At a URL, a call at another gateway may have had the id in between, and the replies would be the same.
func resultOfAForgottenTask(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, forgetful)
	if got := a.ask("tasks/result", a.startTask("")); r.stdio {
		got.says(t, "whoever had the id last")
	} else {
		got.expect(t, reason.NotFound).says(t, "random ids")
	}
	a.RevokeAndBeHeldUp()
	a.Force()
}

func forgottenTaskOfAnotherRun(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, forgetful)
	task := a.startTask("")
	r.restart(t, a)
	a.ask("tasks/result", task).expect(t, reason.NotFound).says(t, "random ids")
	a.RevokeAndBeHeldUp()
	a.Force()
}

func longIDWithAnotherDate(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	task := a.startRandomTask()
	r.setTask(t, randomID+`,"createdAt":"later","status":"working"`)
	a.expectOutOfReach(task, reason.NotFound)
}

func questionOfALaterTask(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("")
	later := `{"taskId":"t1","createdAt":"later","status":"input_required"}`
	must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "later"), []byte(later), 0o600))
	for _, passesOn := range []bool{false, true} {
		r.setTask(t, fmt.Sprintf(`"status":"input_required","ask":true,"passesOn":%v`, passesOn))
		ctx, hangUp := context.WithCancel(t.Context())
		first := <-a.start(ctx, "tasks/result", task).messages
		hangUp()
		if asked := first.Method() == "elicitation/create"; asked == passesOn {
			t.Errorf("with passesOn %v, the agent got %s", passesOn, mcpwire.Encode(first))
		}
	}
	a.RevokeAndBeHeldUp()
	a.Force()
}

// The id could pass to a later task just after any look.
func shortIDIsNeverChanged(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"input_required","inputRequests":{"q":{"method":"elicitation/create"}}`)
	task := a.startTask("")
	for _, method := range []string{"tasks/cancel", "tasks/update"} {
		a.ask(method, task).expect(t, reason.Forbidden).says(t, "random ids")
	}
	if r.stdio {
		a.Revoke() // The task ends with its process.
	} else {
		a.RevokeAndBeHeldUp()
		r.awaitPolls(t)
		a.Force()
	}
	for _, method := range []string{"tasks/cancel", "tasks/update", "tasks/result"} {
		if got := r.received(method); len(got) > 0 {
			t.Errorf("the server was sent %s", mcpwire.Encode(got[0]))
		}
	}
}

// startRandomTask is startTask("first") for a task that works, and has a random id.
func (a *agent) startRandomTask() string {
	a.rig.setTask(a.t, randomID+`,"status":"working"`)
	result := a.call("first", strings.Replace(a.rig.taskOrders(), `"taskId":"t1"`, randomID, 1), "").result()
	return fmt.Sprintf(`{"taskId":%q}`, result.AnnouncedTask().Text("taskId"))
}

// expectOutOfReach checks that nobody takes the server's task "t1", which has ended, for the agent's own.
// A change is refused for that reason.
func (a *agent) expectOutOfReach(task string, change reason.Reason) {
	t, r := a.t, a.rig
	t.Helper()
	for _, method := range []string{"tasks/get", "tasks/result"} {
		a.ask(method, task).expect(t, reason.NotFound)
	}
	for _, method := range []string{"tasks/cancel", "tasks/update"} {
		a.ask(method, task).expect(t, change)
	}
	a.RevokeAndBeHeldUp()
	r.awaitPolls(t)
	for _, method := range []string{"tasks/cancel", "tasks/update"} {
		if got := r.received(method); len(got) > 0 {
			t.Errorf("the other task was sent %s", mcpwire.Encode(got[0]))
		}
	}
	a.expectStillOpen("first")
	a.Force()
}

func (a *agent) expectStillOpen(key string) {
	a.t.Helper()
	if !a.isOpen(key) {
		a.t.Errorf("the permit of %q was ended by another task's result", key)
	}
}

func taskIDAtAnotherGateway(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("first")
	r.setTask(t, `"createdAt":"later","status":"completed","result":{"of":"another"}`)
	a.expectOutOfReach(task, reason.Forbidden)
}

func taskIDOfAnUnaskedTask(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	other, answered := a.sibling(), make(chan reply, 1)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("first")
	goOn := filepath.Join(t.TempDir(), "go-on")
	letAnswer := func() { must.Do(t, os.WriteFile(goOn, nil, 0o600)) }
	defer letAnswer()
	orders := fmt.Sprintf(`{"waitForFile":%q,%s`, goOn, strings.Replace(r.taskOrders(), "noon", "later", 1)[1:])
	go func() { answered <- other.ask("tools/call", toolCall("", orders)) }()
	r.awaitCalls(t, 2)
	r.setTask(t, `"createdAt":"later","status":"completed","result":{"of":"the other"}`)
	a.ask("tasks/get", task).says(t, `"status":"working"`)
	a.ask("tasks/cancel", task).expect(t, reason.Forbidden)
	letAnswer()
	(<-answered).expect(t, "")
	a.expectOutOfReach(task, reason.NotFound)
}

func undatedTasksWithOneID(t *testing.T, r *rig) {
	a, orders := r.agent(t, r.version), strings.Replace(r.taskOrders(), `"noon"`, "null", 1)
	r.setTask(t, `"createdAt":null,"status":"working"`)
	a.call("first", orders, "")
	a.call("second", orders, "")
	r.setTask(t, `"createdAt":null,"status":"completed","result":{}`)
	a.RevokeAndBeHeldUp()
	localtest.Eventually(t, func() error {
		if a.isOpen("second") {
			return errors.New("the later task is not settled")
		}
		return nil
	})
	a.RevokeAndBeHeldUp()
	a.expectStillOpen("first")
	a.Force()
}

func (r *rig) awaitCalls(t testing.TB, n int) {
	localtest.Eventually(t, func() error {
		if len(r.received("tools/call")) < n {
			return errors.New("the later call has not been sent")
		}
		return nil
	})
}

// callSlowly returns once the server has a call that takes a task. The function lets it answer, and waits for that.
func (a *agent) callSlowly(orders string) (finish func()) {
	r, answered := a.rig, make(chan reply, 1)
	goOn, before := filepath.Join(a.t.TempDir(), "go-on"), len(r.received("tools/call"))
	call := toolCall("", fmt.Sprintf(`{"waitForFile":%q,%s`, goOn, orders[1:]))
	letAnswer := func() { must.Do(a.t, os.WriteFile(goOn, nil, 0o600)) }
	a.t.Cleanup(letAnswer) // The gateway would wait for the call after a failure.
	go func() { answered <- a.ask("tools/call", `{"task":{},`+call[1:]) }()
	r.awaitCalls(a.t, before+1)
	return func() {
		letAnswer()
		(<-answered).expect(a.t, "")
	}
}

func taskIDOfAnUnansweredCall(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	other := a.sibling()
	if !r.stdio {
		other = r.agent(t, r.version) // With no sessions, all roots have their ids from one place.
	}
	r.setTask(t, `"status":"working"`)
	first := a.startTask("first")
	finish := other.callSlowly(r.taskOrders())
	// The later task has the same date too.
	r.setTask(t, `"status":"completed","result":{"of":"the other"}`)
	result := make(chan reply, 1)
	go func() { result <- a.ask("tasks/result", first) }()
	got := a.ask("tasks/get", first).expect(t, "").says(t, `"status":"working"`, strings.Trim(first, "{}"))
	if strings.Contains(got.String(), "the other") {
		t.Errorf("the first carrier got %s", got)
	}
	finish()
	(<-result).expect(t, reason.NotFound)
	a.ask("tasks/get", first).expect(t, reason.NotFound)
}

func shortIDBesideALongCall(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, other := r.agent(t, r.version), r.agent(t, r.version)
	task := a.startTask("")
	finish := other.callSlowly(`{"result":{}}`)
	r.setTask(t, `"createdAt":"now","status":"completed","result":{"of":"its own"}`)
	result := make(chan reply, 1)
	go func() { result <- a.ask("tasks/result", task) }()
	a.ask("tasks/get", task).expect(t, "").says(t, `"status":"working"`)
	finish()
	(<-result).says(t, "its own")
	a.ask("tasks/get", task).says(t, `"status":"completed"`)

	// A task that has ended never works again.
	finish = other.callSlowly(`{"result":{}}`)
	a.ask("tasks/get", task).expect(t, reason.Unavailable)
	finish()
}

const (
	randomID      = `"taskId":"786512e2-9e0d-44bd-8f29-789f320fe840"`
	laterRandomID = `"taskId":"0c1b7a52-63fe-4d09-a7c4-5be1d08e27f3"`
)

func longIDBesideALongCall(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	a.call("", strings.Replace(r.taskOrders(), `"taskId":"t1"`, randomID, 1), "")
	finish := a.sibling().callSlowly(`{"result":{}}`)
	r.setTask(t, randomID+`,"createdAt":"now","status":"completed","result":{"of":"its own"}`)
	a.ask("tasks/get", "{"+randomID+"}").says(t, `"status":"completed"`)
	a.ask("tasks/result", "{"+randomID+"}").says(t, "its own")
	finish()
}

func taskIDOfALostCall(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("first")
	lost := mcpwire.AsObject([]byte(toolCall("", `{"status":200,"break":true}`)))
	lost["task"] = []byte("{}")
	a.ask("tools/call", string(mcpwire.Encode(lost))).expect(t, reason.OutcomeUnknown)
	a.ask("tasks/get", task).expect(t, "").says(t, "working")
	r.setTask(t, `"createdAt":"later","status":"completed","result":{"of":"the lost call"}`)
	a.expectOutOfReach(task, reason.Forbidden)
}

func (a *agent) isOpen(key string) bool {
	operator := localtest.Connect(a.t, a.rig.cluster.File)
	listed := must.Get(operator.ListPermits(a.t.Context(), &apiv1.ListPermitsRequest{Root: a.Name}))
	return slices.ContainsFunc(listed.Permits, func(p *commonv1.Permit) bool { return p.Key == key })
}
