//go:build integration

// Package temporal tests the Temporal interceptors on a real server, with worker processes and a running cluster.
// It is a module of its own, to keep Temporal out of the main one. setup.sh installs the server.
package temporal

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	enumspb "go.temporal.io/api/enums/v1"
	historypb "go.temporal.io/api/history/v1"
	"go.temporal.io/api/temporalproto"
	"go.temporal.io/api/workflowservice/v1"
	temporalclient "go.temporal.io/sdk/client"
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/log"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// The tests start workflows with the secret that the workers have as their older one.
var secret, oldSecret = strings.Repeat("n", 32), strings.Repeat("o", 32)

// step is one line of the script that the workers' workflow follows.
type step struct {
	// Do is "signal" (wait for one), "sleep" (for a day), "continue" (as new), "child", "abandon" (a child), or an
	// activity: "once" and "local" file a ticket, "stream" files them until it fails, and "hang" and the
	// local "flaky" file one, and hang or fail unless that was a replay. "idle" takes no token, "key" returns its
	// key, and "undo" is exempt. "fail once" fails the workflow's first attempt. "frozen" fails as SUSPENDED.
	// "late" files a ticket once the root "sinking" is revoked, and the local "gated" once the root "gate" exists.
	// "start" starts a child and does not wait, and "say" returns the ID. "scoped" takes its steps in a context
	// that it then cancels, and "ignore" goes on after their failure. "detach" is "abandon" with no wait for the
	// child's start. The rest are in unchanged_test.go.
	Do string `json:"do"`
	// ID and Steps are a child's.
	ID    string `json:"id,omitempty"`
	Steps []step `json:"steps,omitempty"`
	// Attempts limits an activity's, for which 0 is no limit, or a child's.
	Attempts int `json:"attempts,omitempty"`
	// Shielded keeps a cancellation from the step.
	Shielded bool `json:"shielded,omitempty"`
}

var once, signal, sleep, asNew = step{Do: "once"}, step{Do: "signal"}, step{Do: "sleep"}, step{Do: "continue"}

type rig struct {
	*fleet.Fleet
	temporal temporalclient.Client
	// program is the worker's command, and env its environment.
	program, env []string
	queue        string
	// failures says how each failed scenario ended, by its name.
	failures *sync.Map
}

func start(t *testing.T, program ...string) *rig { return startOn(t, local.Spec{}, program...) }

func startOn(t *testing.T, spec local.Spec, program ...string) *rig {
	r := &rig{program: program, queue: "main", failures: new(sync.Map)}
	// This comes after the processes' long logs, so that the end of the output names the scenarios.
	t.Cleanup(func() {
		for name, how := range r.failures.Range {
			t.Logf("the scenario %q %s", name, how)
		}
	})
	spec.Services = fleet.StandIns("tickets")
	r.Fleet = fleet.Start(t, spec)
	address := r.startServer()
	key, err := r.Client.Cluster(client.Options{}).CreateKey(r.Ctx,
		&apiv1.CreateKeyRequest{Name: "workers", Roles: []string{"auditor"}})
	r.Must(err)
	r.env = append(os.Environ(), "TEMPORAL="+address, "URL="+r.Cluster.File.Nodes[0].URL,
		"AUDITOR_KEY="+key.Secret, "SECRET="+secret, "OLD_SECRET="+oldSecret)
	r.startWorker()
	return r
}

// startServer starts a Temporal server that listens on loopback and calls nobody.
// The server picks its inner ports and binds them later, so it can find one taken, and end before it has answered.
func (r *rig) startServer() string {
	const starts = 3
	for range starts {
		if address, answered := r.tryServer(); answered {
			return address
		}
	}
	r.Fatalf("Temporal ended %d times before it answered", starts)
	return ""
}

func (r *rig) tryServer() (address string, answered bool) {
	port := strconv.Itoa(localtest.Port(r))
	address = "127.0.0.1:" + port
	server := exec.Command(".venv/bin/temporal", "server", "start-dev", "--headless", "--ip", "127.0.0.1",
		"--port", port, "--disable-config-file", "--disable-config-env",
		"--dynamic-config-value", "frontend.enableServerVersionCheck=false")
	server.Env = []string{"TEMPORAL_VERSION_CHECK_DISABLED=1", "HOME=" + r.TempDir()}
	_, ended := r.background(server)
	r.temporal = must.Get(temporalclient.NewLazyClient(temporalclient.Options{
		HostPort: address, Logger: log.NewStructuredLogger(slog.New(slog.DiscardHandler)),
		Interceptors: []interceptor.ClientInterceptor{must.Get(temporalguard.New(r.Client, oldSecret))},
	}))
	r.Cleanup(r.temporal.Close)
	r.Until("Temporal answers", func() bool {
		_, err := r.temporal.ListWorkflow(r.Ctx, &workflowservice.ListWorkflowExecutionsRequest{})
		answered = err == nil
		return answered || ended.Load()
	})
	return address, answered
}

// background runs a command until it is killed, or the test ends. It logs the output of one that exits by itself.
func (r *rig) background(command *exec.Cmd) (kill func(), ended *atomic.Bool) {
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	r.Must(command.Start())
	ended = new(atomic.Bool)
	var running sync.WaitGroup
	running.Go(func() {
		_ = command.Wait()
		ended.Store(true)
	})
	kill = func() {
		_ = command.Process.Kill()
		running.Wait()
	}
	r.Cleanup(func() {
		endedEarly := ended.Load()
		if kill(); r.Failed() || endedEarly && command.ProcessState.Exited() {
			r.Logf("%s ended with:\n%s", command, output.Bytes()[max(0, output.Len()-4000):])
		}
	})
	return kill, ended
}

func (r *rig) command(args ...string) *exec.Cmd {
	command := exec.Command(r.program[0], slices.Concat(r.program[1:], args)...)
	command.Env = r.env
	return command
}

func (r *rig) startWorker() (kill func()) {
	kill, _ = r.background(r.command("work", r.queue))
	return kill
}

// in returns the rig for a subtest.
func (r rig) in(t *testing.T) *rig {
	r.Fleet = new(*r.Fleet)
	r.T = t
	return &r
}

func (r *rig) createRoot(name string) (rootToken string) {
	grant, err := r.Client.CreateRoot(r.Ctx, &apiv1.CreateRootRequest{Root: name, Services: []string{"tickets"}})
	r.Must(err)
	return grant.Token
}

// run starts a workflow under a root, which it creates if need be.
func (r *rig) run(root, id string, steps ...step) temporalclient.WorkflowRun {
	run, err := r.temporal.ExecuteWorkflow(temporalguard.WithParent(r.Ctx, r.createRoot(root), "tickets"),
		temporalclient.StartWorkflowOptions{ID: id, TaskQueue: r.queue}, "agent", steps)
	r.Must(err)
	return run
}

func (r *rig) signal(id string) { r.Must(r.temporal.SignalWorkflow(r.Ctx, id, "", "go", nil)) }

func (r *rig) wantResults(run temporalclient.WorkflowRun, want ...string) {
	r.Helper()
	var got []string
	if r.Must(run.Get(r.Ctx, &got)); !slices.Equal(got, want) {
		r.Fatalf("the workflow returned %q, want %q", got, want)
	}
}

func (r *rig) effects(root string) (n int) {
	for _, err := range r.Client.Acceptances(r.Ctx, fleet.First(root)) {
		r.Must(err)
		n++
	}
	return n
}

func (r *rig) describe(id string) *workflowservice.DescribeWorkflowExecutionResponse {
	described, err := r.temporal.DescribeWorkflow(r.Ctx, id, "")
	r.Must(err)
	return described.RawResponse
}

func (r *rig) history(id, runID string) *historypb.History {
	var history historypb.History
	events := r.temporal.GetWorkflowHistory(r.Ctx, id, runID, false, enumspb.HISTORY_EVENT_FILTER_TYPE_ALL_EVENT)
	for events.HasNext() {
		history.Events = append(history.Events, must.Get(events.Next()))
	}
	return &history
}

// anyToken matches the start of every token, and not the message that says how one starts.
var anyToken = regexp.MustCompile(token.Prefix + `[\w-]`)

// replayAll requires that no run's history holds a token, and that the worker replays each of them.
// It must also replay those of earlier releases. In 0.3.0 a child is started with no spawn before it.
// In 0.4.0 a timer beats an activity, and activities, a local one and a child wait out a suspension.
// In 0.5.0 a child is cancelled with no question before it. In 0.7.0 a detached child starts at once, after a resume,
// or as its suspended parent closes, which then hands a signal to its next run or meets a request to cancel.
func (r *rig) replayAll(language string) {
	listed, err := r.temporal.ListWorkflow(r.Ctx, &workflowservice.ListWorkflowExecutionsRequest{})
	r.Must(err)
	dir, args := r.TempDir(), []string{"replay"}
	for i, run := range listed.Executions {
		history := r.history(run.Execution.WorkflowId, run.Execution.RunId)
		if anyToken.Match(must.Get(history.Marshal())) {
			r.Errorf("the history of %s holds a token", run.Execution.WorkflowId)
		}
		// The worker does not have the workflows that keyedCodec runs in this process.
		if len(history.Events) > 2 && run.TaskQueue != "keyed" {
			args = append(args, filepath.Join(dir, fmt.Sprint(i, ".json")))
			text := must.Get(temporalproto.CustomJSONMarshalOptions{}.Marshal(history))
			r.Must(os.WriteFile(args[len(args)-1], text, 0o600))
		}
	}
	earlier := must.Get(filepath.Glob("testdata/*-" + language + ".json"))
	if len(earlier) == 0 {
		r.Fatal("testdata has no histories")
	}
	if output, err := r.command(append(args, earlier...)...).CombinedOutput(); err != nil || len(args) == 1 {
		r.Fatalf("replaying %d histories: %v\n%s", len(args)-1, err, output[max(0, len(output)-4000):])
	}
}
