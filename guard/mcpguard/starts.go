package mcpguard

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// A server may give a finished task's id to a later call, and speak of the new task before it has answered that call.
// No server does so with an id that is as long as a random one. What it says of a task with a shorter id is shown only
// once the calls that could have got that id have been answered. If such an answer is lost, only the date is left.

const (
	// startsWait is how long a tasks/get waits for those answers. A tasks/result waits until they come.
	startsWait = 3 * time.Second
	// randomBits is a little less than a UUID has.
	randomBits = 120
)

var (
	errMayBeAnothers = reason.Unavailable.Errorf(
		"the tool server may have given this task's id to a call that it has yet to answer; ask again")
	errMayBeALostCalls = reason.NotFound.Errorf("the tool server now gives this task another createdAt, " +
		"and may have given its id to a call whose answer was lost; find out by other means how it ended")
)

// mayBeReused reports an id that is too short to be random, going by the smallest alphabet that it could be from.
func mayBeReused(id string) bool {
	digits := strings.ToLower(strings.ReplaceAll(id, "-", ""))
	switch {
	case strings.Trim(digits, "0123456789") == "":
		return 10*len(digits)/3 < randomBits
	case strings.Trim(digits, "0123456789abcdef") == "":
		return 4*len(digits) < randomBits
	}
	return 6*len(id) < randomBits
}

// taskStarts has the calls that may have begun a task which the gateway does not know.
type taskStarts struct {
	// shared means that all roots' tasks have their ids from one process.
	shared bool
	// roots has the root of each call under way, by a channel that is closed at its end.
	roots sync.Map
	// lostBy has the roots of calls whose answers were lost.
	lostBy  recent.Map[struct{}]
	lostAny atomic.Bool
	// shownEnded has the tasks whose end an agent has been shown, by their roots and handles.
	shownEnded recent.Map[struct{}]
}

// begin returns a function to call once the call's task, if it has one, is known, or its answer is lost.
func (s *taskStarts) begin(root ident.Root) (end func()) {
	ended := make(chan struct{})
	s.roots.Store(ended, root)
	return func() {
		s.roots.Delete(ended)
		close(ended)
	}
}

// mayHideTask reports an answer that leaves the server at work, and names no task that the gateway can keep.
func mayHideTask(q *request, reply toolserver.Reply) bool {
	holds := guard.Classify(guard.Observation{Kind: observe(q.method, reply).Kind}, nil).Holds
	named := reply.Result().AnnouncedTask().Text("taskId") != "" && reply.Text.Lost == nil && reply.Withheld == nil
	return holds && !named
}

func (s *taskStarts) noteLost(root ident.Root) {
	s.lostBy.Put(string(root), struct{}{})
	s.lostAny.Store(true)
}

// servesAll reports whether the task's id is from a process or a URL that gives other roots theirs.
func (s *taskStarts) servesAll(t task) bool { return s.shared || t.Run == "" && t.Session == "" }

// await reports whether the calls under way that could get the task's id have ended before ctx.
func (s *taskStarts) await(ctx context.Context, t task) bool {
	var ends []chan struct{}
	for ended, root := range s.roots.Range {
		if root == t.root || s.servesAll(t) {
			ends = append(ends, ended.(chan struct{}))
		}
	}
	for _, ended := range ends {
		select {
		case <-ended:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (s *taskStarts) hasLostOneBeside(t task) bool {
	_, own := s.lostBy.Get(string(t.root))
	return own || s.servesAll(t) && s.lostAny.Load()
}

// checkStillOwn returns nil if the server's answer to a poll, whose result may be nil, was about the agent's own task.
func (g *Gateway) checkStillOwn(ctx context.Context, q *request, result mcpwire.Object) error {
	if !mayBeReused(q.task.ID) {
		return g.known.checkKeepsID(q.task)
	}
	waiting, cancel := ctx, func() {}
	if q.method == "tasks/get" {
		waiting, cancel = context.WithTimeout(ctx, startsWait)
	}
	defer cancel()
	if !g.starts.await(waiting, q.task) {
		return errMayBeAnothers
	}
	if err := g.known.checkKeepsID(q.task); err != nil {
		return err
	}
	if result != nil && g.starts.hasLostOneBeside(q.task) {
		if err := g.checkOwnDate(ctx, q, result); err != nil {
			return err
		}
	}
	if q.method == "tasks/result" || saysEnded(result) || result.Text("status") == "cancelled" {
		g.starts.shownEnded.Put(q.task.name(), struct{}{})
	}
	return nil
}

// checkOwnDate asks for the task's state, unless the result is that.
func (g *Gateway) checkOwnDate(ctx context.Context, q *request, state mcpwire.Object) error {
	if q.method != "tasks/get" {
		response, _ := g.tasks.ask(ctx, q.task.Task, "tasks/get", nil)
		if state = response.Object("result"); state == nil {
			return reason.Unavailable.Errorf("the tool server did not say which task has this id; ask again")
		}
	}
	if q.task.CreatedAt == "" || state.Text("createdAt") != q.task.CreatedAt {
		return errMayBeALostCalls
	}
	return nil
}

// stillWorking answers a tasks/get that got errMayBeAnothers, since clients give up on a task at an error.
// It returns nil for another method or error, and for a task whose end has been shown.
func (g *Gateway) stillWorking(q *request, err error) *answer {
	if q.method != "tasks/get" || !errors.Is(err, errMayBeAnothers) {
		return nil
	}
	if _, ended := g.starts.shownEnded.Get(q.task.name()); ended {
		return nil
	}
	lifetime := "ttl"
	if q.stateless() {
		lifetime = "ttlMs"
	}
	return &answer{Result: mcpwire.Encode(mcpwire.Fields{
		"taskId": q.task.handle, "status": "working", lifetime: nil,
		"createdAt": q.task.CreatedAt, "lastUpdatedAt": q.task.CreatedAt,
		"statusMessage": "the gateway can show the task's state once the tool server has answered another call",
	})}
}
