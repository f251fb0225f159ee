//go:build integration

package temporal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	commonpb "go.temporal.io/api/common/v1"
	enumspb "go.temporal.io/api/enums/v1"
	historypb "go.temporal.io/api/history/v1"
	"go.temporal.io/api/workflowservice/v1"
	temporalclient "go.temporal.io/sdk/client"
	"go.temporal.io/sdk/converter"
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/log"
	"go.temporal.io/sdk/worker"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/test/must"
)

// These scenarios show that a workflow under the fence does what it would do without it.

// orderOfResults gives a workflow an activity's result and a timer in one task. "race" says which it saw first.
func orderOfResults(r *rig) {
	r.queue = "race"
	kill := r.startWorker()
	run := r.run("race", "race", step{Do: "race"})
	r.untilEvent("race", enumspb.EVENT_TYPE_TIMER_STARTED)
	kill()
	// On a slow machine the timer has fired already, and the workflow may be over.
	_ = r.temporal.CompleteActivityByID(r.Ctx, "default", "race", "", "raced", []string{"done"}, nil)
	r.untilEvent("race", enumspb.EVENT_TYPE_TIMER_FIRED)
	events, winner := r.history("race", "").Events, "timer"
	if slices.ContainsFunc(events[:slices.IndexFunc(events, is(enumspb.EVENT_TYPE_TIMER_FIRED))],
		is(enumspb.EVENT_TYPE_ACTIVITY_TASK_COMPLETED)) {
		winner = "activity"
	}
	r.startWorker()
	r.wantResults(run, winner)
}

func is(kind enumspb.EventType) func(*historypb.HistoryEvent) bool {
	return func(e *historypb.HistoryEvent) bool { return e.EventType == kind }
}

// argumentsAsCalled has a workflow use one buffer for three activities, "batch", or for three children, "brood".
func argumentsAsCalled(r *rig) {
	runs := []temporalclient.WorkflowRun{
		r.run("buffers", "batch", signal, step{Do: "batch"}), r.run("buffers", "brood", signal, step{Do: "brood"}),
	}
	r.suspend("buffers")
	for _, run := range runs {
		r.signal(run.GetID())
		r.untilEvent(run.GetID(), enumspb.EVENT_TYPE_TIMER_FIRED)
	}
	r.resume("buffers")
	for _, run := range runs {
		r.wantResults(run, "ada", "bob", "cyd")
	}
}

// localAfterKill repeats a workflow task with a signal in it. "two locals" then starts "once" before "hang".
func localAfterKill(r *rig) {
	r.queue = "locals"
	kill := r.startWorker()
	run := r.run("locals", "locals", step{Do: "two locals"})
	r.Until("the slow activity has acted", func() bool { return r.effects("locals") == 1 })
	kill()
	r.signal("locals")
	r.startWorker()
	r.wantResults(run, fresh, replayed)
	r.wantTree("locals", "/locals 0", "/locals/act 1", "/locals/act 1")
}

// cancelledWhileHeld cancels calls that the fence is holding back under a suspension.
func cancelledWhileHeld(r *rig) {
	calls := map[string]step{
		"held activity": once, "held local": {Do: "local"}, "held child": {Do: "child", Steps: []step{once}},
	}
	for id, call := range calls {
		r.run("held", id, signal, call)
	}
	r.suspend("held")
	for id := range calls {
		r.signal(id)
		r.untilEvent(id, enumspb.EVENT_TYPE_TIMER_STARTED)
		r.Must(r.temporal.CancelWorkflow(r.Ctx, id, ""))
		r.wantCancelled(id)
	}
	r.wantTree("held", "/held 0", "/held 0", "/held 0")
}

func ownFailure(r *rig) {
	r.wantFailure(r.run("frozen", "frozen", step{Do: "frozen", Attempts: 1}), "SUSPENDED")
	r.wantTree("frozen", "/frozen 0", "/frozen/act 0")
}

// newStartOfAnID rebinds a workflow and its child, which finish. Their ids' next runs have not been rebound.
func newStartOfAnID(r *rig) {
	late := []step{signal, {Do: "once", Shielded: true}}
	child := step{Do: "child", ID: "inner job", Steps: late, Shielded: true}
	job, parent := r.run("jobs", "job", late...), r.run("jobs", "outer", child, child)
	r.createRoot("other jobs")
	r.untilEvent("outer", enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)
	firstChild := r.describe("inner job").WorkflowExecutionInfo.Execution.RunId
	for _, id := range []string{"job", "inner job"} {
		r.Must(r.Rebind(r.untilCarrier("jobs", id), "other jobs"))
		r.signal(id)
	}
	r.wantResults(job, fresh)
	job = r.run("jobs", "job", late...)
	r.Until("the child runs again", func() bool {
		return r.describe("inner job").WorkflowExecutionInfo.Execution.RunId != firstChild
	})
	r.Acknowledge("jobs")
	r.signal("job")
	r.signal("inner job")
	r.wantRevoked(job)
	r.wantRevoked(parent)
}

// reboundBoundChild rebinds children that have Temporal's default options, so their parents' ends would end them.
func reboundBoundChild(r *rig) {
	heir := func(do, id string) step { return step{Do: do, ID: id, Steps: []step{signal, once}} }
	r.run("bound", "waits", step{Do: "child", ID: "middle", Steps: []step{heir("child", "grandchild")}})
	r.run("bound", "sleeps", heir("start", "unawaited"), step{Do: "start", ID: "sibling", Steps: []step{sleep}}, sleep)
	// This one was cancelled before, so it does not hear from the sweeper, and fails by itself.
	apart := heir("start", "apart")
	apart.Shielded = true
	fails := r.run("bound", "fails", apart, signal, step{Do: "once", Shielded: true})
	r.createRoot("heirs")
	heirs := map[string]string{"grandchild": "middle", "unawaited": "sleeps", "apart": "fails"}
	for id, parent := range heirs {
		r.Must(r.Rebind(r.untilCarrier("bound", id), "heirs"))
		r.untilAttempt(parent, 1)
		r.untilAttempt(id, 1)
	}
	r.untilAttempt("sibling", 1)
	r.Must(r.temporal.CancelWorkflow(r.Ctx, "fails", ""))
	r.Acknowledge("bound")
	r.signal("fails")
	r.untilEvent("fails", enumspb.EVENT_TYPE_ACTIVITY_TASK_FAILED)
	r.wantCancelled("sibling")
	for _, parent := range []string{"waits", "middle", "sleeps", "fails"} {
		r.Until(parent+" has taken in its end", func() bool {
			described := r.describe(parent)
			return described.WorkflowExtendedInfo.CancelRequested && described.PendingWorkflowTask == nil
		})
	}
	for id := range heirs {
		r.wantNoCancelRequest(id)
		r.signal(id)
		r.wantResults(r.temporal.GetWorkflow(r.Ctx, id, ""), fresh)
	}
	r.wantRevoked(fails)
	r.wantCancelled("sleeps")
}

// closeInAnOutage ends workflows that have running children, while the authority cannot say whether they are revoked.
// Each must close in the task in which its code returns, or it would accept signals and never read them.
func closeInAnOutage(r *rig) {
	helper := func(id string) step { return step{Do: "start", ID: id, Steps: []step{sleep}} }
	runs := []temporalclient.WorkflowRun{
		r.run("outage", "returns", helper("first helper"), signal),
		r.run("outage", "continues", helper("second helper"), signal, asNew),
	}
	for _, run := range runs {
		r.untilEvent(run.GetID(), enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)
		r.Until("the start is taken in", func() bool { return r.describe(run.GetID()).PendingWorkflowTask == nil })
	}
	r.Each(r.Cluster.Pause, r.Nodes("authority")...)
	resume := sync.OnceFunc(func() { r.Each(r.Cluster.Resume, r.Nodes("authority")...) })
	defer resume()
	for _, run := range runs {
		r.signal(run.GetID())
	}
	for _, run := range runs {
		r.untilTaskIsPutOff(run)
	}
	resume()
	for _, run := range runs {
		first := run.GetRunID()
		r.wantResults(run)
		tasks := 0
		for _, event := range r.history(run.GetID(), first).Events {
			switch event.EventType {
			case enumspb.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED:
				tasks = 0
			case enumspb.EVENT_TYPE_WORKFLOW_TASK_COMPLETED:
				tasks++
			}
		}
		if tasks != 1 {
			r.Errorf("%s has closed in task %d after its last signal", run.GetID(), tasks)
		}
	}
}

// untilTaskIsPutOff waits until a task of the run has failed, and requires that the run is still open.
func (r *rig) untilTaskIsPutOff(run temporalclient.WorkflowRun) {
	r.Until(run.GetID()+" has put its task off", func() bool {
		described := r.describe(run.GetID())
		if described.WorkflowExecutionInfo.CloseTime != nil {
			r.Fatalf("%s has closed, and could not know whether it was revoked", run.GetID())
		}
		return described.PendingWorkflowTask.GetAttempt() > 1
	})
	if history := r.history(run.GetID(), "").String(); !strings.Contains(history, "rootfence did not say") {
		r.Errorf("the history does not say why the task has failed: %s", history[max(0, len(history)-1000):])
	}
}

// revokedInAnOutage ends revoked parents of rebound children, while the authority is silent. They were cancelled
// before, so that they do not hear from the sweeper. One has met REVOKED. The other cannot be told from a live parent.
func revokedInAnOutage(r *rig) {
	r.createRoot("silent heirs")
	nextSignal := step{Do: "ignore", Steps: []step{signal}} // In TypeScript a script hears only one signal.
	start := func(id string, last ...step) temporalclient.WorkflowRun {
		steps := append([]step{{Do: "start", ID: id + " heir", Steps: []step{signal, once}}, signal}, last...)
		run := r.run("silent", id, step{Do: "scoped", Shielded: true, Steps: steps})
		r.untilEvent(id, enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)
		r.Must(r.temporal.CancelWorkflow(r.Ctx, id, ""))
		r.Must(r.Rebind(r.untilCarrier("silent", id+" heir"), "silent heirs"))
		return run
	}
	unaware := start("unaware")
	// A live parent's cancellation must reach its child, although another child has failed with REVOKED.
	live := r.run("silent", "live", step{Do: "scoped", Steps: []step{
		{Do: "start", ID: "sleeping heir", Steps: []step{sleep}},
		{Do: "ignore", Steps: []step{{Do: "child", ID: "left", Steps: []step{signal, {Do: "once", Shielded: true}}}}},
		nextSignal,
	}})
	r.untilCarrier("silent", "left")
	r.Until("the child has started", func() bool {
		_, err := r.temporal.DescribeWorkflow(r.Ctx, "left", "")
		return err == nil
	})
	for _, id := range []string{"live", "sleeping heir"} {
		r.Must(r.Rebind(r.untilCarrier("silent", id), "silent heirs"))
	}
	start("aware", step{Do: "ignore", Steps: []step{once}}, nextSignal)
	r.Acknowledge("silent")
	r.signal("aware")
	r.signal("left")
	for id, event := range map[string]enumspb.EventType{
		"aware": enumspb.EVENT_TYPE_ACTIVITY_TASK_FAILED, "live": enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED,
	} {
		r.untilEvent(id, event)
		r.Until(id+" has taken in the failure", func() bool { return r.describe(id).PendingWorkflowTask == nil })
	}
	r.Each(r.Cluster.Pause, r.Nodes("authority")...)
	resume := sync.OnceFunc(func() { r.Each(r.Cluster.Resume, r.Nodes("authority")...) })
	defer resume()
	for _, id := range []string{"unaware", "aware", "live"} {
		r.signal(id)
	}
	r.untilTaskIsPutOff(live)
	r.untilTaskIsPutOff(unaware)
	r.Until("the other parent has come to its end", func() bool {
		return strings.Contains(r.history("aware", "").String(), "rootfenceIsRevoked")
	})
	resume()
	if r.wantResults(live); !r.cancelsChild("live") {
		r.Errorf("a live workflow has not cancelled its child")
	}
	for _, id := range []string{"aware", "unaware"} {
		r.Until(id+" waits for its child", func() bool { return r.describe(id).PendingWorkflowTask == nil })
		r.signal(id + " heir")
		r.wantResults(r.temporal.GetWorkflow(r.Ctx, id+" heir", ""), fresh)
	}
	r.wantResults(unaware)
}

// slowSpawn has the authority silent for longer than the heartbeat timeout of an activity's only attempt.
func slowSpawn(r *rig) {
	run := r.run("slow", "slow", signal, step{Do: "once", Attempts: 1})
	r.Each(r.Cluster.Pause, r.Nodes("authority")...)
	resume := sync.OnceFunc(func() { r.Each(r.Cluster.Resume, r.Nodes("authority")...) })
	defer resume()
	r.signal("slow")
	r.Until("the activity has outlasted its heartbeat timeout", func() bool {
		described := r.describe("slow")
		for _, pending := range described.PendingActivities {
			if pending.LastStartedTime != nil {
				return pending.LastHeartbeatTime.AsTime().Sub(pending.LastStartedTime.AsTime()) > 5*time.Second
			}
		}
		return described.WorkflowExecutionInfo.CloseTime != nil
	})
	resume()
	r.wantResults(run, fresh)
}

// copiedHeader starts workflows with another's header. It is useless under another id. Under the same id it has no more
// than the first run's carrier: the certificate counts what it does, and the revoke stops it.
func copiedHeader(r *rig) {
	r.wantResults(r.run("copied", "source", once), fresh)
	started := r.history("source", "").Events[0].GetWorkflowExecutionStartedEventAttributes()
	startCopy := func(id, request string) temporalclient.WorkflowRun {
		input := must.Get(converter.GetDefaultDataConverter().ToPayloads([]step{{Do: "once", Shielded: true}}))
		service := r.temporal.WorkflowService()
		run := must.Get(service.StartWorkflowExecution(r.Ctx, &workflowservice.StartWorkflowExecutionRequest{
			Namespace: "default", WorkflowId: id, RequestId: request, WorkflowType: started.WorkflowType,
			TaskQueue: started.TaskQueue, Header: started.Header, Input: input,
		}))
		return r.temporal.GetWorkflow(r.Ctx, id, run.RunId)
	}
	r.wantFailure(startCopy("other", "first"), "FORBIDDEN")
	r.wantResults(startCopy("source", "second"), fresh)
	r.wantTree("copied", "/source 0", "/source/act 1", "/source/act 1")
	r.wantRevoked(startCopy("source", "third"))
}

// keyed is a codec that reads only what was written for the same activity, or for the workflow.
type keyed struct{ key string }

func (keyed) WithSerializationContext(c converter.SerializationContext) converter.PayloadCodec {
	if activity, ok := c.(converter.ActivitySerializationContext); ok {
		return keyed{activity.ActivityType}
	}
	return keyed{}
}

func (k keyed) Encode(payloads []*commonpb.Payload) (encoded []*commonpb.Payload, err error) {
	for _, p := range payloads {
		metadata := map[string][]byte{converter.MetadataEncoding: []byte("keyed " + k.key)}
		encoded = append(encoded, &commonpb.Payload{Metadata: metadata, Data: must.Get(p.Marshal())})
	}
	return encoded, nil
}

func (k keyed) Decode(payloads []*commonpb.Payload) (decoded []*commonpb.Payload, err error) {
	for _, p := range payloads {
		if encoding := string(p.Metadata[converter.MetadataEncoding]); encoding != "keyed "+k.key {
			return nil, fmt.Errorf("the key %q does not open %q", k.key, encoding)
		}
		decoded = append(decoded, &commonpb.Payload{})
		err = errors.Join(err, decoded[len(decoded)-1].Unmarshal(p.Data))
	}
	return decoded, err
}

// keyedCodec runs a Go workflow in this process.
func keyedCodec(r *rig) {
	temporal := must.Get(temporalclient.NewClientFromExisting(r.temporal, temporalclient.Options{
		Interceptors:  []interceptor.ClientInterceptor{must.Get(temporalguard.New(r.Client, oldSecret))},
		DataConverter: converter.NewCodecDataConverter(converter.GetDefaultDataConverter(), keyed{}),
	}))
	defer temporal.Close()
	w := worker.New(temporal, "keyed", worker.Options{})
	w.RegisterActivity(greet)
	w.RegisterWorkflow(greetTwice)
	w.RegisterActivity(rest)
	w.RegisterWorkflow(restWithoutText)
	r.Must(w.Start())
	defer w.Stop()
	r.wantResults(must.Get(temporal.ExecuteWorkflow(temporalguard.WithParent(r.Ctx, r.createRoot("keyed"), "tickets"),
		temporalclient.StartWorkflowOptions{TaskQueue: "keyed"}, greetTwice)), "hello", "hello")
	r.wantResults(must.Get(temporal.ExecuteWorkflow(temporalguard.WithParent(r.Ctx, r.createRoot("no-text"), "tickets"),
		temporalclient.StartWorkflowOptions{TaskQueue: "keyed"}, restWithoutText)), "rested")
}

// earlierWorkerStopsAtTheMark replays a Go run with no fence, which gives an activity the commands of release 0.4.0.
// Such a worker must fail its task. If it went on, the run would have steps that no later release can replay.
func earlierWorkerStopsAtTheMark(r *rig) {
	r.wantResults(r.run("marked", "marked", step{Do: "idle"}), "idle")
	replayer := worker.NewWorkflowReplayer()
	replayer.RegisterWorkflowWithOptions(func(ctx workflow.Context, _ []step) (results []string, err error) {
		err = workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Hour), "act").Get(ctx, &results)
		return results, err
	}, workflow.RegisterOptions{Name: "agent"})
	quiet := log.NewStructuredLogger(slog.New(slog.DiscardHandler))
	err := replayer.ReplayWorkflowHistory(quiet, r.history("marked", ""))
	if !strings.Contains(fmt.Sprint(err), "TMPRL1100") {
		r.Errorf("the replay ended with %v, want a nondeterminism error", err)
	}
}

func greet(context.Context) (string, error) { return "hello", nil }

func greetTwice(ctx workflow.Context) ([]string, error) {
	ctx = workflow.WithLocalActivityOptions(workflow.WithStartToCloseTimeout(ctx, time.Hour),
		workflow.LocalActivityOptions{StartToCloseTimeout: time.Hour})
	words := make([]string, 2)
	return words, errors.Join(workflow.ExecuteActivity(ctx, greet).Get(ctx, &words[0]),
		workflow.ExecuteLocalActivity(ctx, greet).Get(ctx, &words[1]))
}

func rest(context.Context) error { return nil }

// restWithoutText calls its first activity with a converter that cannot encode a string.
func restWithoutText(ctx workflow.Context) ([]string, error) {
	ctx = workflow.WithDataConverter(workflow.WithStartToCloseTimeout(ctx, time.Hour),
		converter.NewCompositeDataConverter(converter.NewNilPayloadConverter(), converter.NewProtoPayloadConverter()))
	return []string{"rested"}, workflow.ExecuteActivity(ctx, rest).Get(ctx, nil)
}
