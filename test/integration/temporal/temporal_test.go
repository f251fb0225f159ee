//go:build integration

package temporal

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	historypb "go.temporal.io/api/history/v1"
	temporalclient "go.temporal.io/sdk/client"
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/temporal"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
	"github.com/rootfence/rootfence/test/must"
)

const fresh, replayed = "replayed=false", "replayed=true"

func TestGo(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "worker")
	sdksuite.Shell(t, "../../../guard/temporalguard", "go test .") // No other suite reaches that module.
	sdksuite.Shell(t, ".", `go build -o "$1" ./worker`, program)
	start(t, program).runScenarios("go", goClient)
}

// runScenarios runs what every worker must pass, and one test of its language's client.
func (r *rig) runScenarios(language string, client func(*rig)) {
	var running sync.WaitGroup
	for name, scenario := range map[string]func(*rig){
		"lineage": lineage, "revoked": revoked, "suspended": suspended, "suspended midway": suspendedMidway,
		"sleepers": sleepers, "killed worker": killedWorker, "no parent": noParent, "wrong secret": wrongSecret,
		"client": client, "rebound child": reboundChild, "reset": reset, "keys": keys, "full manifest": fullManifest,
		"compensation": compensation, "reused id": reusedID,
		"child of a stopped root": childOfAStoppedRoot, "order of results": orderOfResults,
		"arguments": argumentsAsCalled, "local activity after a kill": localAfterKill, "own failure": ownFailure,
		"new start": newStartOfAnID, "bound child": reboundBoundChild, "copied header": copiedHeader,
		"cancelled while held": cancelledWhileHeld, "running activity": runningActivity,
		"continuing parent": continuingParent, "ended token": endedToken, "long suspension": longSuspension,
		"untied activity": untiedActivity, "deferred cancel": deferredCancel,
		"rebound while suspended": reboundWhileSuspended, "detached child": detachedChild,
		"stopped workflow": stoppedWorkflow, "stopped parent": stoppedParent, "early close": earlyClose,
	} {
		running.Go(func() { r.runScenario(name, scenario) })
	}
	running.Wait()
	r.runScenario("outage", closeInAnOutage)
	r.runScenario("revoked in an outage", revokedInAnOutage)
	r.runScenario("slow spawn", slowSpawn)
	r.runScenario("load", load)
	r.runScenario("replay", func(r *rig) { r.replayAll(language) })
}

// runScenario runs a subtest, and notes if it fails. All share one deadline, so one that waits fails the later ones.
func (r *rig) runScenario(name string, scenario func(*rig)) {
	began, wasLate := time.Now(), r.Ctx.Err() != nil
	if r.Run(name, func(t *testing.T) { scenario(r.in(t)) }) {
		return
	}
	how := "failed"
	if wasLate {
		how = "began after the deadline"
	} else if r.Ctx.Err() != nil {
		how = "was still running at the deadline"
	}
	r.failures.Store(name, fmt.Sprintf("%s (%s)", how, time.Since(began).Round(time.Second)))
}

// resumeProbe ends the line of the carrier that a wait leaves if the resume comes between its read and its spawn.
const resumeProbe = "/act/resumed 0"

// wantTree revokes a root, and compares its certificate with lines of "PARENTS/NAME EFFECTS". An activity's name is
// shortened to its type. A wanted resumeProbe may be absent.
func (r *rig) wantTree(root string, want ...string) {
	r.Helper()
	r.Acknowledge(root)
	cert := r.Certificate(root)
	paths, got := map[string]string{}, []string(nil)
	for _, c := range cert.Carriers {
		name, _, _ := strings.Cut(c.Name, " ")
		paths[c.ID] = paths[c.Parent] + "/" + name[:min(len(name), 7)]
		got = append(got, fmt.Sprint(paths[c.ID], " ", c.Accepted))
	}
	want = slices.DeleteFunc(want, func(line string) bool {
		return strings.HasSuffix(line, resumeProbe) && !slices.Contains(got, line)
	})
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) || cert.Verdict != certificate.VerdictQuiescent {
		r.Fatalf("the certificate is %s, with %q; want %q", cert.Verdict, got, want)
	}
}

func lineage(r *rig) {
	grandchild := step{Do: "child", ID: strings.Repeat("long", 50), Steps: []step{once}}
	child := step{Do: "child", ID: "child", Steps: []step{once, asNew, once, grandchild}}
	r.wantResults(r.run("lineage", "top", once, asNew, once, step{Do: "flaky"}, child),
		fresh, replayed, fresh, fresh)
	r.wantTree("lineage", "/top 0", "/top/act 1", "/top/act 1", "/top/act 1",
		"/top/child 0", "/top/child/act 1", "/top/child/act 1", "/top/child/sha256: 0", "/top/child/sha256:/act 1")
}

func (r *rig) wantRevoked(run temporalclient.WorkflowRun) {
	r.Helper()
	r.wantFailure(run, "REVOKED")
}

func (r *rig) wantFailure(run temporalclient.WorkflowRun, want string) {
	r.Helper()
	err := run.Get(r.Ctx, nil)
	failure, ok := errors.AsType[*temporal.ApplicationError](err)
	if !ok || failure.Type() != want || !failure.NonRetryable() {
		r.Fatalf("%s ended with %v, want a non-retryable %s", run.GetID(), err, want)
	}
}

func (r *rig) wantCancelled(id string) {
	r.Helper()
	if err := r.temporal.GetWorkflow(r.Ctx, id, "").Get(r.Ctx, nil); !temporal.IsCanceledError(err) {
		r.Fatalf("%s ended with %v, want it cancelled", id, err)
	}
}

// These activities have no limit on their attempts, so their workflows end only if REVOKED is not retried.
func revoked(r *rig) {
	before := r.run("revoked", "before", signal, step{Do: "once", Shielded: true})
	midway := r.run("revoked", "midway", step{Do: "stream", Shielded: true})
	r.Until("the stream has begun", func() bool { return r.effects("revoked") > 0 })
	r.Acknowledge("revoked")
	filed := r.effects("revoked")
	r.signal("before")
	r.wantRevoked(before)
	r.wantRevoked(midway)
	r.wantTree("revoked", "/before 0", "/midway 0", fmt.Sprint("/midway/act ", filed))
}

func (r *rig) suspend(root string) {
	roots := []*apiv1.RootEpoch{fleet.First(root)}
	_, err := r.Client.Suspend(r.Ctx, &apiv1.SuspendRequest{Roots: roots, Reason: "test"})
	r.Must(err)
}

func (r *rig) resume(root string) {
	_, err := r.Client.Resume(r.Ctx, &apiv1.ResumeRequest{Roots: []*apiv1.RootEpoch{fleet.First(root)}})
	r.Must(err)
}

// untilWaiting returns when the workflow's wait has been retried that often, with the length of its history.
func (r *rig) untilWaiting(id string, retries int32) (events int64) {
	r.Until(id+" waits", func() bool {
		described := r.describe(id)
		events = described.WorkflowExecutionInfo.HistoryLength
		pending := described.PendingActivities
		return len(pending) == 1 && pending[0].Attempt > retries &&
			pending[0].LastFailure.GetApplicationFailureInfo().GetType() == "SUSPENDED"
	})
	return events
}

func (r *rig) untilEvent(id string, kind enumspb.EventType) {
	r.Until(id+" has the event "+kind.String(), func() bool {
		return slices.ContainsFunc(r.history(id, "").Events, func(e *historypb.HistoryEvent) bool {
			return e.EventType == kind
		})
	})
}

func suspended(r *rig) {
	remote := r.run("suspended", "remote", signal, step{Do: "once", Attempts: 1})
	local := r.run("suspended", "local", signal, step{Do: "local", Attempts: 1})
	r.run("suspended", "dropped", signal, once)
	r.suspend("suspended")
	for _, id := range []string{"remote", "local", "dropped"} {
		r.signal(id)
	}
	if first, later := r.untilWaiting("remote", 1), r.untilWaiting("remote", 2); first != later {
		r.Errorf("the history grew from %d to %d events while the workflow waited", first, later)
	}
	r.untilEvent("local", enumspb.EVENT_TYPE_TIMER_FIRED)
	r.untilWaiting("dropped", 1)
	r.Must(r.temporal.CancelWorkflow(r.Ctx, "dropped", ""))
	r.wantCancelled("dropped")
	if n := r.effects("suspended"); n != 0 {
		r.Fatalf("%d effects were made under the suspension", n)
	}
	r.resume("suspended")
	r.wantResults(remote, fresh)
	r.wantResults(local, fresh)
	r.wantTree("suspended",
		"/remote 0", "/remote/act 1", "/remote"+resumeProbe, "/local 0", "/local/act 1", "/dropped 0")
}

// longSuspension outlasts the short pauses of three children's starts, and those of two local activities, one of which
// has its carrier already. Each run must then have one activity that watches for the resume, and no long timer.
func longSuspension(r *rig) {
	brood := r.run("long", "long brood", signal, step{Do: "brood"})
	local := r.run("long", "long local", signal, step{Do: "local", Attempts: 1})
	midway := r.run("long", "long midway", step{Do: "gated"})
	r.untilCarrier("long", "act")
	r.suspend("long")
	r.signal("long brood")
	r.signal("long local")
	r.createRoot("gate")
	for _, id := range []string{"long brood", "long local", "long midway"} {
		r.Until(id+" watches for the resume", func() bool {
			for _, e := range r.history(id, "").Events {
				if pause := e.GetTimerStartedEventAttributes().GetStartToFireTimeout(); pause.GetSeconds() > 8 {
					r.Fatalf("%s has a timer of %s, which a resume does not end", id, pause.AsDuration())
				}
			}
			time.Sleep(time.Second) // Reading histories is costly.
			pending := r.describe(id).PendingActivities
			return len(pending) == 1 && pending[0].LastFailure.GetApplicationFailureInfo().GetType() == "SUSPENDED"
		})
	}
	if n := r.effects("long"); n != 0 {
		r.Fatalf("%d effects were made under the suspension", n)
	}
	r.resume("long")
	r.wantResults(brood, "ada", "bob", "cyd")
	r.wantResults(local, fresh)
	r.wantResults(midway, fresh)
	// Its only activities are watches. One that has had to wait says so, and is then not counted.
	events := r.history("long local", "").Events
	for _, e := range events {
		if watch := e.GetActivityTaskCompletedEventAttributes(); watch != nil {
			attempt := events[watch.StartedEventId-1].GetActivityTaskStartedEventAttributes().GetAttempt()
			if said := watch.GetResult().String(); strings.Contains(said, "true") != (attempt > 1) {
				r.Fatalf("at attempt %d, the watch said %q", attempt, said)
			}
		}
	}
}

func suspendedMidway(r *rig) {
	run := r.run("paused", "paused", step{Do: "stream", Attempts: 1, Shielded: true})
	filed := 0
	for round := range 2 {
		if round > 0 {
			r.resume("paused")
		}
		r.Until("the stream goes on", func() bool {
			if r.describe("paused").WorkflowExecutionInfo.CloseTime != nil {
				r.Fatalf("in round %d the workflow ended with %v", round, run.Get(r.Ctx, nil))
			}
			return r.effects("paused") > filed
		})
		r.suspend("paused")
		filed = r.effects("paused")
		r.untilWaiting("paused", 1)
	}
	r.wantTree("paused", "/paused 0", fmt.Sprint("/paused/act ", filed), "/paused"+resumeProbe)
	r.wantRevoked(run)
}

func sleepers(r *rig) {
	r.run("sleepers", "parent", step{Do: "abandon", ID: "orphan", Steps: []step{sleep}}, asNew, sleep)
	kept := r.run("sleepers", "kept", signal, once, sleep)
	r.run("bystander", "bystander", sleep)
	var carriers []*apiv1.Carrier
	r.Until("the sleeping child is in the manifest", func() bool {
		carriers = must.Get(r.Client.ListCarriers(r.Ctx, fleet.First("sleepers"))).Carriers
		return len(carriers) == 3
	})
	r.createRoot("adopter")
	keptAt := slices.IndexFunc(carriers, func(c *apiv1.Carrier) bool { return isNamed(c, "kept") })
	r.Must(r.Rebind(&apiv1.SpawnedCarrier{Id: carriers[keptAt].Id}, "adopter"))

	r.wantTree("sleepers", "/parent 0", "/parent/orphan 0", "/kept 0")
	r.wantCancelled("parent")
	r.wantCancelled("orphan")
	r.Until("the rebound workflow has been checked", func() bool {
		return slices.ContainsFunc(must.Get(r.Client.ListCarriers(r.Ctx, fleet.First("adopter"))).Carriers,
			func(c *apiv1.Carrier) bool { return c.Name == "outlived sleepers/1" })
	})
	r.signal(kept.GetID())
	r.Until("the rebound workflow acts", func() bool { return r.effects("adopter") == 1 })
	r.wantNoCancelRequest("kept")
	r.Acknowledge("adopter")
	r.wantCancelled("kept")
	r.wantNoCancelRequest("bystander")
}

func (r *rig) wantNoCancelRequest(id string) {
	if r.describe(id).WorkflowExtendedInfo.CancelRequested {
		r.Fatalf("%s was cancelled, and its carrier is live", id)
	}
}

func killedWorker(r *rig) {
	r.queue = "killed"
	kill := r.startWorker()
	run := r.run("killed", "killed", once, step{Do: "hang"}, once)
	r.Until("the second activity has acted", func() bool { return r.effects("killed") == 2 })
	kill()
	r.startWorker()
	r.wantResults(run, fresh, replayed, fresh)
	r.wantTree("killed", "/killed 0", "/killed/act 1", "/killed/act 1", "/killed/act 1")
}

func noParent(r *rig) {
	run, err := r.temporal.ExecuteWorkflow(r.Ctx, temporalclient.StartWorkflowOptions{TaskQueue: r.queue},
		"agent", []step{{Do: "child", ID: "unfenced", Steps: []step{{Do: "once", Attempts: 1}}}})
	r.Must(err)
	if err := run.Get(r.Ctx, nil); err == nil || !strings.Contains(err.Error(), "UNAUTHENTICATED") {
		r.Fatalf("got %v, want an activity that runs and has no token", err)
	}
}

func wrongSecret(r *rig) {
	stranger := must.Get(temporalguard.New(r.Client, strings.Repeat("x", 32)))
	r.temporal = must.Get(temporalclient.NewClientFromExisting(r.temporal, temporalclient.Options{
		Interceptors: []interceptor.ClientInterceptor{stranger},
	}))
	defer r.temporal.Close()
	err := r.run("stranger", "stranger", step{Do: "once", Attempts: 1}).Get(r.Ctx, nil)
	if !strings.Contains(fmt.Sprint(err), "no secret of this process opens") {
		r.Fatalf("got %v, want an error that names the secret", err)
	}
	r.wantTree("stranger", "/strange 0")
}

func goClient(r *rig) {
	_, err := temporalguard.New(r.Client, "")
	r.Want(err, reason.Invalid)
	rootToken, options := r.createRoot("client"), temporalclient.StartWorkflowOptions{TaskQueue: r.queue}
	ctx := temporalguard.WithParent(r.Ctx, rootToken, "tickets")
	run, err := r.temporal.SignalWithStartWorkflow(ctx, "started", "go", nil, options, "agent", []step{signal, once})
	r.Must(err)
	r.wantResults(run, fresh)

	for range 5 {
		must.Get(r.temporal.SignalWithStartWorkflow(ctx, "again", "go", nil, options, "agent", []step{sleep}))
	}
	keyedCodec(r)
	earlierWorkerStopsAtTheMark(r)

	_, err = r.temporal.ExecuteActivity(ctx, temporalclient.StartActivityOptions{
		ID: "alone", TaskQueue: r.queue, StartToCloseTimeout: time.Minute,
	}, "act")
	r.Want(err, reason.Invalid)
	_, err = r.temporal.ScheduleClient().Create(ctx, temporalclient.ScheduleOptions{ID: "nightly"})
	r.Want(err, reason.Invalid)
	_, err = r.temporal.UpdateWithStartWorkflow(ctx, temporalclient.UpdateWithStartWorkflowOptions{
		StartWorkflowOperation: r.temporal.NewWithStartWorkflowOperation(temporalclient.StartWorkflowOptions{
			ID: "updated", TaskQueue: r.queue, WorkflowIDConflictPolicy: enumspb.WORKFLOW_ID_CONFLICT_POLICY_FAIL,
		}, "agent"),
	})
	r.Want(err, reason.Invalid)
	_, err = r.temporal.ExecuteWorkflow(temporalguard.WithParent(r.Ctx, rootToken), options, "agent")
	r.Want(err, reason.Invalid)
	r.wantTree("client", "/started 0", "/started/act 1", "/again 0", "/again 0")
	_, err = r.temporal.ExecuteWorkflow(ctx, options, "agent")
	r.Want(err, reason.Revoked)
}

// load revokes one of two busy roots, just after a worker and a node of each kind were killed.
func load(r *rig) {
	const workflows = 15
	r.queue = "load"
	kill := r.startWorker()
	r.startWorker()
	var doomed, spared []temporalclient.WorkflowRun
	for i := range workflows {
		busy := step{Do: "child", ID: fmt.Sprint("busy-", i), Steps: []step{once, asNew, {Do: "stream"}}}
		doomed = append(doomed, r.run("doomed", fmt.Sprint("doomed-", i), busy))
		spared = append(spared, r.run("spared", fmt.Sprint("spared-", i), once, once, signal, asNew, once))
	}
	r.Until("the workflows are busy", func() bool { return r.effects("doomed") > 10*workflows })
	kill()
	r.Each(r.Cluster.Kill, r.Nodes("authority")[1], r.Nodes("tickets")[0])
	for _, run := range spared {
		r.signal(run.GetID())
	}
	r.Acknowledge("doomed")
	filed := r.effects("doomed")
	for _, run := range doomed {
		if err := run.Get(r.Ctx, nil); !temporal.IsCanceledError(err) && !strings.Contains(fmt.Sprint(err), "REVOKED") {
			r.Errorf("%s ended with %v", run.GetID(), err)
		}
	}
	for _, run := range spared {
		r.Must(run.Get(r.Ctx, nil))
	}
	r.Acknowledge("spared")
	for root, want := range map[string]int{"doomed": filed, "spared": 3 * workflows} {
		cert := r.Certificate(root)
		if int(cert.Counts.Effects) != want || r.effects(root) != want || cert.Verdict != certificate.VerdictQuiescent {
			r.Errorf("%s is %s, with %d effects certified and %d in the ledger; want %d",
				root, cert.Verdict, cert.Counts.Effects, r.effects(root), want)
		}
	}
}
