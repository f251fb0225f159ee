package mcpguard

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// The resolver comes to a task only after some seconds. By then its server may be gone, and the outcome with it.
// So a task is also settled when its agent is shown its end, and before the gateway ends its process.

// maxLastLooks bounds the tasks that are asked about at once.
const maxLastLooks = 64

// settleIfShown settles a task of this gateway's whose end an agent is about to read. The resolver is its fallback.
func (r *taskResolver) settleIfShown(t task, method string, result mcpwire.Object) {
	switch {
	case t.open == nil || result == nil || !t.IsUnmistakable():
		return
	case method == "tasks/get":
		// To ask for the result here would take it from the agent, at a server that gives it only once.
		if !saysEnded(result) || !hasFinalAnswer(t.Task, result) {
			return
		}
		if seen := observeEnd(result, result); seen.Kind != guard.Started {
			r.ended.Put(t.open.ID, seen)
		}
	}
	_ = r.sink.guard.ResolveNow(r.life, r, *t.open)
}

// settleOwn settles those tasks of this gateway's processes that have ended, and reports whether any still works.
func (r *taskResolver) settleOwn(ctx context.Context) bool {
	if !r.server.Offer().Stdio {
		return false
	}
	open, _ := r.sink.guard.VoidableAttempts(ctx)
	open = slices.DeleteFunc(open, func(a guard.Attempt) bool { return !r.server.Runs(taskOf(a).Task) })
	var working atomic.Bool
	var looks errgroup.Group
	looks.SetLimit(maxLastLooks)
	for _, attempt := range open {
		looks.Go(func() error {
			// Its state is read first, so that one which ends in between is settled or looked at again.
			state, _ := r.ask(ctx, taskOf(attempt), "tasks/get", nil)
			unsettled := r.sink.guard.ResolveNow(ctx, r, attempt) != nil
			if unsettled && state.Object("result").Text("status") == "working" {
				working.Store(true)
			}
			return nil
		})
	}
	_ = looks.Wait()
	return working.Load()
}

// AwaitTasks returns when no task is at work in a process of the Command, or when ctx ends.
// Call it before Close, which ends those processes, and so leaves such a task's permit to a person.
func (g *Gateway) AwaitTasks(ctx context.Context) {
	for g.tasks.settleOwn(ctx) {
		if !pause.For(ctx, minWatchInterval) {
			return
		}
	}
}
