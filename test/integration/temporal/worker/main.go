// Command worker is the tests' Go worker. It works a task queue, or replays the histories in some files.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"go.temporal.io/sdk/activity"
	temporalclient "go.temporal.io/sdk/client"
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/worker"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/test/must"
)

func main() {
	ctx := context.Background()
	c := must.Get(client.New(ctx, client.Config{URLs: []string{os.Getenv("URL")}, Key: os.Getenv("AUDITOR_KEY")}))
	fence := must.Get(temporalguard.New(c, os.Getenv("SECRET"), os.Getenv("OLD_SECRET")))
	fence.Exempt = []string{"undo"}
	if os.Args[1] == "replay" {
		replay(fence, os.Args[2:])
		return
	}
	temporal := must.Get(temporalclient.Dial(temporalclient.Options{
		HostPort: os.Getenv("TEMPORAL"), Interceptors: []interceptor.ClientInterceptor{fence},
	}))
	go fence.CancelRevoked(ctx, temporal)
	w := worker.New(temporal, os.Args[2], worker.Options{
		Interceptors: []interceptor.WorkerInterceptor{&wrapping{}},
		// The SDK's default of four fifths of the heartbeat timeout leaves a busy machine no slack.
		MaxHeartbeatThrottleInterval: time.Second,
		// The interceptor must not count on a panic to retry a task.
		WorkflowPanicPolicy: worker.FailWorkflow,
	})
	w.RegisterWorkflow(agent)
	w.RegisterActivityWithOptions(tickets{c}.act, activity.RegisterOptions{Name: "act"})
	w.RegisterActivity(undo)
	w.RegisterActivity(echo)
	log.Fatal(w.Run(nil))
}

func replay(fence *temporalguard.Fence, files []string) {
	replayer := must.Get(worker.NewWorkflowReplayerWithOptions(worker.WorkflowReplayerOptions{
		Interceptors: []interceptor.WorkerInterceptor{fence},
	}))
	replayer.RegisterWorkflow(agent)
	for _, file := range files {
		if err := replayer.ReplayWorkflowHistoryFromJSONFile(nil, file); err != nil {
			log.Fatalf("%s: %v", file, err)
		}
	}
}
