package mcpguard_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
}

// callSlowly returns once the server has a call that takes a task. The function lets it answer, and waits for that.
func (a *agent) callSlowly(orders string) (finish func()) {
	r, answered := a.rig, make(chan reply, 1)
	goOn, before := filepath.Join(a.t.TempDir(), "go-on"), len(r.received("tools/call"))
	call := toolCall("", fmt.Sprintf(`{"waitForFile":%q,%s`, goOn, orders[1:]))
	letAnswer := func() { must.Do(a.t, os.WriteFile(goOn, nil, 0o600)) }
	a.t.Cleanup(letAnswer) // The gateway would wait for the call after a failure.
	go func() { answered <- a.ask("tools/call", `{"task":{},`+call[1:]) }()
	localtest.Eventually(a.t, func() error {
		if len(r.received("tools/call")) == before {
			return errors.New("the later call has not been sent")
		}
		return nil
	})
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

func longIDBesideALongCall(t *testing.T, r *rig) {
	const id = `"taskId":"786512e2-9e0d-44bd-8f29-789f320fe840"`
	a := r.agent(t, r.version)
	a.call("", strings.Replace(r.taskOrders(), `"taskId":"t1"`, id, 1), "")
	finish := a.sibling().callSlowly(`{"result":{}}`)
	r.setTask(t, id+`,"createdAt":"now","status":"completed","result":{"of":"its own"}`)
	a.ask("tasks/get", "{"+id+"}").says(t, `"status":"completed"`)
	a.ask("tasks/result", "{"+id+"}").says(t, "its own")
	finish()
}

func taskIDOfALostCall(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	task := a.startTask("")
	lost := mcpwire.AsObject([]byte(toolCall("", `{"status":200,"break":true}`)))
	lost["task"] = []byte("{}")
	a.ask("tools/call", string(mcpwire.Encode(lost))).expect(t, reason.OutcomeUnknown)
	a.ask("tasks/get", task).expect(t, "").says(t, "working")
	r.setTask(t, `"createdAt":"later","status":"completed","result":{"of":"the lost call"}`)
	for _, method := range []string{"tasks/get", "tasks/result"} {
		a.ask(method, task).expect(t, reason.NotFound)
	}
	a.RevokeAndBeHeldUp()
	a.Force()
}
