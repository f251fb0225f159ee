package mcpguard

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// A server may give a finished task's id to a later call, and speak of the new task before it has answered that call.
// So what it says of a task is shown only if the task's date, or the answers to such calls, tell whose it is.

// startsWait is how long an agent's question waits for those answers.
const startsWait = 3 * time.Second

var errMayBeAnothers = reason.Unavailable.Errorf(
	"the tool server may have given this task's id to a call that it has yet to answer; ask again")

// taskStarts has the calls under way that may be answered with a task.
type taskStarts struct {
	// shared means that all roots' tasks have their ids from one process.
	shared bool
	// roots has each call's root, by a channel that is closed at its end.
	roots sync.Map
}

// begin returns a function to call once the call's task, if it has one, is known.
func (s *taskStarts) begin(root ident.Root) (end func()) {
	ended := make(chan struct{})
	s.roots.Store(ended, root)
	return func() {
		s.roots.Delete(ended)
		close(ended)
	}
}

// beside returns the ends of those that could get the id of a task of the root's.
func (s *taskStarts) beside(root ident.Root) (ends []chan struct{}) {
	for ended, of := range s.roots.Range {
		if s.shared || of == root {
			ends = append(ends, ended.(chan struct{}))
		}
	}
	return ends
}

// checkStillOwn returns nil if the server's answer to a poll, whose result may be nil, was about the agent's own task.
func (g *Gateway) checkStillOwn(ctx context.Context, q *request, result mcpwire.Object) error {
	ends := g.starts.beside(q.task.root)
	if len(ends) > 0 && !g.showsOwnDate(ctx, q, result) {
		// Another date proves no reuse, since a server may give the present time as that.
		waiting, cancel := context.WithTimeout(ctx, startsWait)
		defer cancel()
		for _, ended := range ends {
			select {
			case <-ended:
			case <-waiting.Done():
				return errMayBeAnothers
			}
		}
	}
	return g.known.checkKeepsID(q.task)
}

// showsOwnDate asks for the task's state, unless the result is that.
func (g *Gateway) showsOwnDate(ctx context.Context, q *request, state mcpwire.Object) bool {
	if q.method != "tasks/get" {
		response, _ := g.tasks.ask(ctx, q.task.Task, "tasks/get", nil)
		state = response.Object("result")
	}
	return q.task.CreatedAt != "" && state.Text("createdAt") == q.task.CreatedAt
}
