package toolserver

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

// ErrTaskLost means that the server has no task with an id now, or may be speaking of another.
var ErrTaskLost = errors.New(
	"the tool server no longer has this task, or no longer gives it the createdAt that tells it from a later one")

// Task has all that any gateway needs to ask about a task.
type Task struct {
	ID        string `json:"task"`
	CreatedAt string `json:"createdAt,omitempty"`
	Route
}

// Route says how to reach the conn that a call was made on, also from another process.
type Route struct {
	Version string `json:"version"`
	Session string `json:"session,omitempty"`
	// Run names the process of a stdio server.
	Run string `json:"run,omitempty"`
}

// IsUnmistakable reports whether a process, a session or a date tells the task from a later one with its id.
func (t Task) IsUnmistakable() bool { return t.Run != "" || t.Session != "" || t.CreatedAt != "" }

// Elsewhere returns a task that may be another server's. Its route leads nowhere, so only its date can identify it.
func (t Task) Elsewhere() Task {
	t.Run = cmp.Or(t.Run, "elsewhere")
	return t
}

// IsAnothers reports whether the task was begun in a process of another gateway, or of an earlier one.
func (s *Server) IsAnothers(t Task) bool { return t.Run != "" && !strings.HasPrefix(t.Run, s.id) }

// Runs reports whether the task was begun in a process of this server's that still runs.
func (s *Server) Runs(t Task) bool {
	l := s.link.Load()
	return t.Run != "" && (s.roots.linkOf(t.Run) != nil || t.Run == l.run && !l.broken())
}

// Request returns one of the gateway's own requests about the task. params may be nil.
func (t Task) Request(method string, params mcpwire.Fields) Request {
	extensions := mcpwire.Fields{mcpwire.TasksExtension: mcpwire.Fields{}}
	request := ownRequest(method, params)
	request.Params = request.Params.With(mcpwire.Fields{"taskId": t.ID, "_meta": mcpwire.Fields{
		mcpwire.MetaCapabilities: mcpwire.Fields{"extensions": extensions},
	}})
	return request
}

// CallAboutTask is Call along the route of the task's own call. Its error may also be ErrTaskLost or Vouch's.
func (s *Server) CallAboutTask(ctx context.Context, client Client, task Task, request Request) (Reply, error) {
	asked := question{task, request.Method}
	if last, ok := s.lastWords.find(asked); ok && !s.Runs(task) {
		return last, nil
	}
	reply, err := s.askAboutTask(ctx, client, task, request)
	if err == nil && task.Run != "" {
		s.lastWords.keep(asked, reply)
	} else if last, ok := s.lastWords.find(asked); ok { // The process has ended meanwhile.
		return last, nil
	}
	return reply, err
}

func (s *Server) askAboutTask(ctx context.Context, client Client, task Task, request Request) (Reply, error) {
	l, err := s.current(ctx)
	if err != nil {
		return Reply{}, s.unreachable(err)
	}
	request.root = client.slot()
	if c := s.follow(cmp.Or(s.roots.linkOf(task.Run), l), client, task.Route); c != nil {
		reply, err := task.callOn(ctx, c, request)
		if !c.lostSession(ctx, reply) {
			s.roots.noteTask(task, reply.Result().Text("status"))
			return reply, err
		}
		reply.Text.Release()
	}
	// A server may keep its tasks over a restart, or give their ids out again. Only the date tells which.
	if task.CreatedAt == "" {
		return Reply{}, ErrTaskLost
	}
	switch found, _, err := s.Call(ctx, client, task.Request("tasks/get", nil)); {
	case errors.Is(err, ErrNotSent):
		return Reply{}, err
	case err != nil:
		return Reply{}, ErrNotSent
	case found.SessionLost:
		return found, nil
	case !task.HasDateOf(found.Result()):
		return Reply{}, ErrTaskLost
	}
	call := func(ctx context.Context, request Request) (Reply, error) {
		reply, _, err := s.Call(ctx, client, request)
		return reply, err
	}
	if task.needsLastLook(request) {
		request.Vouch = func(context.Context) error { return ErrTaskLost }
		return task.ownResult(ctx, call, request)
	}
	reply, err := call(ctx, request)
	if request.Method == "tasks/get" && reply.Result() != nil && !task.HasDateOf(reply.Result()) {
		reply.Text.Release()
		return Reply{}, ErrTaskLost
	}
	return reply, err
}

// follow returns nil if the route leads nowhere.
func (s *Server) follow(l *link, client Client, route Route) *conn {
	switch own := s.sessions.connOf(client.Agent); {
	case route.Version == "" || route.Run != l.run:
		return nil
	case l.process != nil:
		return l.own()
	case own != nil && own.session == route.Session && own.version == route.Version:
		own.renew(client)
		return own
	}
	return &conn{
		transport: s.endpoint.as(client), version: route.Version, session: route.Session,
		private: true, unrelated: func(mcpwire.Object) {},
	}
}
