package temporalguard

import (
	"context"
	"reflect"
	"slices"

	"go.temporal.io/sdk/worker"
	"go.temporal.io/sdk/workflow"
)

// panicClosesRun reports whether this worker fails a workflow that panics. Otherwise the caller must go on with its
// panic, which discards the workflow task, and with it the local activity that is run here.
//
// The SDK has no API that shows the policy. It tells a local activity's task of its worker as it runs it.
func panicClosesRun(ctx workflow.Context) bool {
	env, _ := environmentOf(ctx)
	ran := workflow.ExecuteLocalActivity(forOwnActivity(ctx), rootfenceReadPanicPolicy)
	var tasks []reflect.Value
	_ = workflow.Await(ctx, func() bool {
		// Another coroutine makes the task, and the environment forgets it before its result is ready.
		tasks = append(tasks, unlessSurprised(func() []reflect.Value { return pendingLocalTasks(env) })...)
		return ran.IsReady()
	})
	// A task that is replayed was not discarded.
	return workflow.IsReplaying(ctx) || slices.ContainsFunc(tasks, func(task reflect.Value) bool {
		return unlessSurprised(func() bool {
			handler := task.FieldByName("wc").Elem().FieldByName("wth").Elem()
			return handler.FieldByName("workflowPanicPolicy").Int() == int64(worker.FailWorkflow)
		})
	})
}

// rootfenceReadPanicPolicy does nothing itself. Its name is in histories.
func rootfenceReadPanicPolicy(context.Context) error { return nil }

func pendingLocalTasks(env environment) (tasks []reflect.Value) {
	for _, task := range reflect.ValueOf(env).Elem().FieldByName("pendingLaTasks").Seq2() {
		tasks = append(tasks, task.Elem())
	}
	return tasks
}

// unlessSurprised returns the zero value if the SDK's private types are not as read expects.
func unlessSurprised[T any](read func() T) (found T) {
	defer func() { _ = recover() }()
	return read()
}
