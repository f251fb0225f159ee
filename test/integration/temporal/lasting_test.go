//go:build integration

package temporal

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	commonpb "go.temporal.io/api/common/v1"
	enumspb "go.temporal.io/api/enums/v1"
	historypb "go.temporal.io/api/history/v1"
	"go.temporal.io/api/workflowservice/v1"
	temporalclient "go.temporal.io/sdk/client"
	"go.temporal.io/sdk/interceptor"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

// isNamed reports whether the carrier has that name, or is that of a start of that workflow id.
func isNamed(c *apiv1.Carrier, name string) bool { return strings.HasPrefix(c.Name+" ", name+" ") }

// untilCarrier returns the root's last carrier of that name, once it has one.
func (r *rig) untilCarrier(root, name string) (found *apiv1.SpawnedCarrier) {
	r.Until(root+" has the carrier "+name, func() bool {
		for _, c := range must.Get(r.Client.ListCarriers(r.Ctx, fleet.First(root))).Carriers {
			if isNamed(c, name) {
				found = &apiv1.SpawnedCarrier{Id: c.Id}
			}
		}
		return found != nil
	})
	return found
}

// untilAttempt returns once that attempt of the workflow has begun.
func (r *rig) untilAttempt(id string, attempt int32) {
	r.Until(id+" has begun", func() bool {
		events := r.temporal.GetWorkflowHistory(r.Ctx, id, "", false, enumspb.HISTORY_EVENT_FILTER_TYPE_ALL_EVENT)
		if !events.HasNext() {
			return false
		}
		first, err := events.Next()
		return err == nil && first.GetWorkflowExecutionStartedEventAttributes().GetAttempt() == attempt
	})
}

// reboundChild outlives its first root in every kind of run, and at a worker that has never seen it.
func reboundChild(r *rig) {
	r.queue = "rebound"
	kill := r.startWorker()
	grandchild := step{Do: "child", Steps: []step{once}}
	steps := []step{signal, {Do: "fail once"}, once, {Do: "local"}, asNew, grandchild, sleep}
	r.run("first", "founder", step{Do: "abandon", ID: "heir", Attempts: 2, Steps: steps}, sleep)
	r.createRoot("second")
	r.Must(r.Rebind(r.untilCarrier("first", "heir"), "second"))
	r.untilAttempt("heir", 1)
	kill()
	r.Acknowledge("first")
	r.startWorker()
	r.wantCancelled("founder")
	r.untilCarrier("second", "outlived first/1")
	r.signal("heir")
	r.untilAttempt("heir", 2)
	r.signal("heir")
	r.Until("the child and its own have acted", func() bool { return r.effects("second") == 3 })
	r.wantNoCancelRequest("heir")
	r.Acknowledge("second")
	r.Until("the child is cancelled", func() bool {
		return r.describe("heir").WorkflowExecutionInfo.Status == enumspb.WORKFLOW_EXECUTION_STATUS_CANCELED
	})
}

// reusedID has a workflow start the same child before and after it outlives its root.
func reusedID(r *rig) {
	child := step{Do: "child", ID: "routine", Steps: []step{once}}
	run := r.run("early", "regular", child, signal, child, child)
	r.untilEvent("regular", enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)
	r.createRoot("later")
	r.Must(r.Rebind(r.untilCarrier("early", "regular"), "later"))
	r.Acknowledge("early")
	r.signal("regular")
	r.wantResults(run, fresh, fresh, fresh)
}

// reset repeats the activity and the child that follow its point, and nothing before that.
func reset(r *rig) {
	child := step{Do: "child", Steps: []step{once}}
	run := r.run("reset", "reset", child, signal, once, child)
	isDone := func(e *historypb.HistoryEvent) bool {
		return e.EventType == enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED
	}
	r.untilEvent("reset", enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)
	r.signal("reset")
	r.wantResults(run, fresh, fresh, fresh)
	events := r.history("reset", "").Events
	events = events[slices.IndexFunc(events, isDone):]
	point := events[slices.IndexFunc(events, func(e *historypb.HistoryEvent) bool {
		return e.EventType == enumspb.EVENT_TYPE_WORKFLOW_TASK_COMPLETED
	})]
	must.Get(r.temporal.ResetWorkflowExecution(r.Ctx, &workflowservice.ResetWorkflowExecutionRequest{
		WorkflowExecution: &commonpb.WorkflowExecution{WorkflowId: "reset", RunId: run.GetRunID()},
		Namespace:         "default", WorkflowTaskFinishEventId: point.EventId, RequestId: "reset", Reason: "a test",
	}))
	r.wantResults(r.temporal.GetWorkflow(r.Ctx, "reset", ""), fresh, fresh, fresh)
	if n := r.effects("reset"); n != 5 {
		r.Errorf("the root has %d effects, want 5", n)
	}
}

func keys(r *rig) {
	var got []string
	key := step{Do: "key"}
	child := step{Do: "child", ID: "keys of a child", Steps: []step{key}}
	r.Must(r.run("keys", "keys", key, key, child).Get(r.Ctx, &got))
	if slices.Sort(got); len(slices.Compact(got)) != 3 || !strings.HasPrefix(got[0], "file-") {
		r.Errorf("three activities have the keys %q", got)
	}
}

// These activities have no limit on their attempts.
func fullManifest(r *rig) {
	idle := step{Do: "idle"}
	rootToken := r.createRoot("full")
	tokenless := r.run("full", "tokenless", signal, idle, step{Do: "child", ID: "unentered", Steps: []step{idle}})
	needy := r.run("full", "needy", signal, once)
	r.fill(rootToken)
	r.signal("tokenless")
	r.signal("needy")
	r.wantResults(tokenless, "idle", "idle")
	r.wantFailure(needy, "TOO_LARGE")
}

// fill spawns carriers until the manifest takes no more.
func (r *rig) fill(rootToken string) {
	for size, n := 1000, 0; size > 0; {
		request := &apiv1.SpawnRequest{Token: rootToken}
		for range size {
			n++
			request.Carriers = append(request.Carriers,
				&apiv1.CarrierSpec{Name: strconv.Itoa(n), Kind: "call", Services: []string{"tickets"}})
		}
		if _, err := r.Client.Spawn(r.Ctx, request); err != nil {
			r.Want(err, reason.TooLarge)
			size /= 2
		}
	}
}

func compensation(r *rig) {
	run := r.run("undone", "undone", signal, step{Do: "undo", Shielded: true})
	r.Acknowledge("undone")
	r.signal("undone")
	r.wantResults(run, `undone with the token ""`)
}

func childOfAStoppedRoot(r *rig) {
	child := func(id string) step {
		return step{Do: "child", ID: id, Shielded: true, Steps: []step{{Do: "once", Shielded: true}}}
	}
	waiting := r.run("stopped", "waiting", signal, child("held"))
	late := r.run("stopped", "late", signal, child("refused"))
	r.suspend("stopped")
	r.signal("waiting")
	r.untilEvent("waiting", enumspb.EVENT_TYPE_TIMER_FIRED)
	r.resume("stopped")
	r.wantResults(waiting, fresh)
	r.Acknowledge("stopped")
	r.signal("late")
	r.wantRevoked(late)
	r.wantTree("stopped", "/waiting 0", "/waiting/held 0", "/waiting/held/act 1", "/late 0")
}

// runningActivity rebinds workflows whose activities are under way, and have only one attempt.
func runningActivity(r *rig) {
	idle := r.run("sinking", "unstarted", step{Do: "late", Attempts: 1}, once)
	activity := r.untilCarrier("sinking", "act")
	busy := r.run("sinking", "half done", step{Do: "stream", Attempts: 1, Shielded: true})
	r.Until("the stream has begun", func() bool { return r.effects("sinking") > 0 })
	r.createRoot("afloat")
	r.Want(r.Rebind(activity, "afloat"), reason.Invalid)
	for _, id := range []string{"unstarted", "half done"} {
		r.Must(r.Rebind(r.untilCarrier("sinking", id), "afloat"))
	}
	r.Acknowledge("sinking")
	r.wantResults(idle, fresh, fresh)
	filed := r.effects("afloat")
	r.Until("the stream goes on", func() bool {
		if r.describe("half done").WorkflowExecutionInfo.CloseTime != nil {
			r.Fatalf("the rebound workflow ended with %v", busy.Get(r.Ctx, nil))
		}
		return r.effects("afloat") > filed
	})
	r.Acknowledge("afloat")
	r.wantRevoked(busy)
	seen := map[string]bool{}
	for _, root := range []string{"sinking", "afloat"} {
		for row, err := range r.Client.Acceptances(r.Ctx, fleet.First(root)) {
			if r.Must(err); seen[row.Key] {
				r.Errorf("the ticket %s was filed twice", row.Key)
			}
			seen[row.Key] = true
		}
	}
}

// reboundWhileSuspended takes a half done activity out of a suspended root, as an operator does in an incident.
func reboundWhileSuspended(r *rig) {
	run := r.run("suspect", "suspect", step{Do: "stream", Attempts: 1, Shielded: true})
	later := r.run("suspect", "also suspect", signal, step{Do: "once", Attempts: 1})
	r.Until("the stream has begun", func() bool { return r.effects("suspect") > 0 })
	r.suspend("suspect")
	r.signal("also suspect")
	r.createRoot("cleared")
	for _, id := range []string{"suspect", "also suspect"} {
		r.untilWaiting(id, 1)
		r.Must(r.Rebind(r.untilCarrier("suspect", id), "cleared"))
	}
	r.wantResults(later, fresh)
	r.Acknowledge("suspect")
	filed := r.effects("cleared")
	r.Until("the stream goes on", func() bool { return r.effects("cleared") > filed })
	r.Acknowledge("cleared")
	r.wantRevoked(run)
}

// untiedActivity has an activity whose carrier a worker of release 0.5.0 has spawned, and has acted with.
func untiedActivity(r *rig) {
	run := r.run("untied", "untied", signal, once)
	spawn := func(parent, name, kind string) *apiv1.SpawnedCarrier {
		spec := &apiv1.CarrierSpec{Name: name, Kind: kind, Services: []string{"tickets"}}
		request := &apiv1.SpawnRequest{Token: parent, Carriers: []*apiv1.CarrierSpec{spec}}
		return must.Get(r.Client.Spawn(r.Ctx, request)).Carriers[0]
	}
	start := must.Get(r.Client.ListCarriers(r.Ctx, fleet.First("untied"))).Carriers[0]
	name := "act " + run.GetRunID() + "/1"
	activity := spawn(spawn(r.createRoot("untied"), start.Name, "task").Token, name, "job")
	digest := sha256.Sum256([]byte(name))
	r.Commit("tickets", &apiv1.CommitRequest{Token: activity.Token, Key: fmt.Sprintf("ticket-0-%x", digest[:16])})
	r.signal("untied")
	r.wantResults(run, replayed)
}

func (r *rig) cancelsChild(id string) bool {
	return slices.ContainsFunc(r.history(id, "").Events,
		is(enumspb.EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED))
}

// deferredCancel has parents cancel their children's context as they end. They were cancelled before, so that they do
// not hear from the sweeper. One learns of its revoke from an activity, one from another child, and one not at all.
func deferredCancel(r *rig) {
	start := func(root, id string, last ...step) temporalclient.WorkflowRun {
		steps := append([]step{{Do: "start", ID: id + " heir", Steps: []step{signal, once}}, signal}, last...)
		run := r.run(root, id, step{Do: "scoped", Shielded: true, Steps: steps})
		r.untilEvent(id, enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)
		r.Must(r.temporal.CancelWorkflow(r.Ctx, id, ""))
		return run
	}
	live := start("not deferred", "lives")
	r.signal("lives")
	if r.wantResults(live); !r.cancelsChild("lives") {
		r.Errorf("a live workflow has not cancelled its child")
	}

	r.createRoot("deferred heirs")
	parents := map[string][]step{
		"pays": {once}, "delegates": {{Do: "child", Steps: []step{{Do: "once", Shielded: true}}}}, "finishes": nil,
	}
	for id, last := range parents {
		start("deferred", id, last...)
		r.Must(r.Rebind(r.untilCarrier("deferred", id+" heir"), "deferred heirs"))
	}
	r.Acknowledge("deferred")
	for id := range parents {
		r.signal(id)
		r.Until(id+" has come to its end", func() bool {
			if r.cancelsChild(id) {
				r.Fatalf("%s has cancelled its rebound child", id)
			}
			return strings.Contains(r.history(id, "").String(), "rootfenceIsRevoked")
		})
		r.signal(id + " heir")
		r.wantResults(r.temporal.GetWorkflow(r.Ctx, id+" heir", ""), fresh)
	}
}

// continuingParent was cancelled before, so it does not hear from the sweeper.
func continuingParent(r *rig) {
	heir := step{Do: "start", ID: "outlasting", Shielded: true, Steps: []step{signal, once}}
	r.run("looping", "looping", heir, signal, asNew)
	r.createRoot("lasting")
	r.Must(r.Rebind(r.untilCarrier("looping", "outlasting"), "lasting"))
	r.untilAttempt("outlasting", 1)
	r.Must(r.temporal.CancelWorkflow(r.Ctx, "looping", ""))
	r.Acknowledge("looping")
	r.signal("looping")
	r.Until("the parent has its signal", func() bool { return r.describe("looping").PendingWorkflowTask == nil })
	r.signal("outlasting")
	r.wantResults(r.temporal.GetWorkflow(r.Ctx, "outlasting", ""), fresh)
}

// endedToken has tokens of another cluster, whose roots this one knows too, as after a restore.
// The activities have no limit on their attempts.
func endedToken(r *rig) {
	lost := *r
	lost.Fleet = fleet.Start(r.T, local.Spec{Services: fleet.StandIns("tickets"), Shards: 1})
	lost.temporal = must.Get(temporalclient.NewClientFromExisting(r.temporal, temporalclient.Options{
		Interceptors: []interceptor.ClientInterceptor{must.Get(temporalguard.New(lost.Client, secret))},
	}))
	defer lost.temporal.Close()
	r.createRoot("restored")
	r.wantFailure(lost.run("restored", "restored", once), "UNAUTHENTICATED")
	lost.run("restored", "restored sleeper", sleep)
	r.Acknowledge("restored")
	r.wantCancelled("restored sleeper")

	lost.run("elsewhere", "elsewhere", once)
	r.Until("the activity of an unknown root is tried again", func() bool {
		pending := r.describe("elsewhere").PendingActivities
		return len(pending) == 1 && pending[0].Attempt > 1
	})
	r.Must(r.temporal.TerminateWorkflow(r.Ctx, "elsewhere", "", "the test has ended"))
}
