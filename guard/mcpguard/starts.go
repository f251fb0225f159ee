package mcpguard

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// A server may give a finished task's short id to a later call, and speak of the new task before it has answered that.
// The toolserver package tells the two apart by their dates. This file goes by the calls that the gateway has made,
// for a process whose dates change or are missing, and for a later task that has the same date.

// startsWait is how long a request waits for the answers to such calls. An agent's tasks/result waits until they come.
const startsWait = 3 * time.Second

var errMayBeAnothers = reason.Unavailable.Errorf(
	"the tool server may have given this task's id to a call that it has yet to answer; ask again")

// errShortID refuses a change. MCP cannot make one depend on a task's date, and the id may pass on after any look.
var errShortID = reason.Forbidden.Errorf("this task's id is so short that the tool server could give it to " +
	"another task, so the gateway neither cancels nor updates it; have the server give its tasks random ids, " +
	"such as UUIDs")

var errResultUnproven = reason.NotFound.Errorf(
	"%v; have the server give its tasks random ids, such as UUIDs", toolserver.ErrResultUnproven)

// taskStarts has the calls that may have begun a task which the gateway does not know.
type taskStarts struct {
	// shared means that all roots' tasks have their ids from one process.
	shared bool
	// underWay has the start of each tool's call, by a channel that is closed at its end.
	underWay sync.Map
	// lostIn has the runs of the processes from which such an answer was lost.
	lostIn recent.Map[struct{}]
	// shownEnded has the tasks whose end an agent has been shown, by their roots and handles.
	shownEnded recent.Map[struct{}]
}

type start struct {
	root      ident.Root
	takesTask bool
}

// begin returns a function to call once the call's task, if it has one, is known, or its answer is lost.
func (s *taskStarts) begin(q *request) (end func()) {
	ended := make(chan struct{})
	s.underWay.Store(ended, start{q.client.Carrier.Birth, q.takesTask()})
	return func() {
		s.underWay.Delete(ended)
		close(ended)
	}
}

// mayHideTask reports an answer that leaves the server at work, and names no task that the gateway can keep.
func mayHideTask(q *request, reply toolserver.Reply) bool {
	holds := guard.Classify(guard.Observation{Kind: observe(q.method, reply).Kind}, nil).Holds
	named := reply.Result().AnnouncedTask().Text("taskId") != "" && reply.Text.Lost == nil && reply.Withheld == nil
	return holds && !named && (q.takesTask() || !reply.Response.Has("error"))
}

// servesAll reports whether the task's id is from a process or a URL that gives other roots theirs.
func (s *taskStarts) servesAll(t task) bool { return s.shared || t.Run == "" && t.Session == "" }

// await waits for the calls under way that could get the task's id, and are among those that count.
func (s *taskStarts) await(ctx context.Context, t task, counts func(start) bool) error {
	var ends []chan struct{}
	for ended, value := range s.underWay.Range {
		if call := value.(start); counts(call) && (call.root == t.root || s.servesAll(t)) {
			ends = append(ends, ended.(chan struct{}))
		}
	}
	for _, ended := range ends {
		select {
		case <-ended:
		case <-ctx.Done():
			return errMayBeAnothers
		}
	}
	return nil
}

// patience bounds the wait for other calls. The method is that of an agent's request, or "".
func patience(ctx context.Context, method string) (context.Context, context.CancelFunc) {
	if method == "tasks/result" {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, startsWait)
}

// vouch returns the Vouch of a request about a process's task. Any tool's call counts, also one that takes no task.
func (g *Gateway) vouch(t task, method string) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := patience(ctx, method)
		defer cancel()
		if err := g.starts.await(ctx, t, func(start) bool { return true }); err != nil {
			return err
		}
		last, _ := g.known.byPlace.Get(placeOf(t.Route, t.ID))
		if _, lost := g.starts.lostIn.Get(t.Run); lost || last.name() != t.name() {
			return toolserver.ErrTaskLost
		}
		return nil
	}
}

// checkStillOwn returns nil unless a poll's result, which may be nil, may be about a later task with the same date.
func (g *Gateway) checkStillOwn(ctx context.Context, q *request, result mcpwire.Object) error {
	if !q.task.HasShortID() {
		return g.known.checkKeepsID(q.task)
	}
	ctx, cancel := patience(ctx, q.method)
	defer cancel()
	err := g.starts.await(ctx, q.task, func(call start) bool { return call.takesTask })
	if err = cmp.Or(err, g.known.checkKeepsID(q.task)); err != nil {
		return err
	}
	if q.method == "tasks/result" || saysEnded(result) || result.Text("status") == "cancelled" {
		g.starts.shownEnded.Put(q.task.name(), struct{}{})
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
