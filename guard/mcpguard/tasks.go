package mcpguard

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/externalref"
)

const (
	// shortLifetime is well over the time in which a resolver comes round to each of a root's permits.
	shortLifetime = 10 * time.Minute
	// minWatchInterval is the least between two questions about a task that may soon be forgotten.
	minWatchInterval = 200 * time.Millisecond
	maxWatched       = 1024
)

// externalRef is what a permit keeps of its task. The ledger gets only the task's id, and not that of its session.
func externalRef(t toolserver.Task) string {
	return externalref.WithPrivate(fmt.Sprintf("%.128s", url.PathEscape(t.ID)), string(mcpwire.Encode(t)))
}

// taskOf returns a task with no ID for an attempt that did not become one.
func taskOf(attempt guard.Attempt) task {
	var at toolserver.Task
	_ = json.Unmarshal([]byte(externalref.Private(attempt.ExternalRef)), &at)
	return newTask(at, attempt)
}

// announcedTask returns the part of an answer that describes the task that it began, or nil.
func announcedTask(a *answer) mcpwire.Object {
	switch result := mcpwire.AsObject(a.Result); {
	case kindOfResult(result) != guard.Started:
		return nil
	case result.Has("task"):
		return result.Object("task")
	default:
		return result
	}
}

// noteTask gives the task that an answer announces its handle, and returns its reference, or "" if there is none.
func (g *Gateway) noteTask(a *answer, attempt guard.Attempt, route toolserver.Route) string {
	announced := announcedTask(a)
	at := toolserver.Task{ID: announced.Text("taskId"), CreatedAt: announced.Text("createdAt"), Route: route}
	if at.ID == "" {
		return ""
	}
	t := newTask(at, attempt)
	a.Task, a.Result = &at, mcpwire.Encode(renamed(mcpwire.AsObject(a.Result), t.handleFor))
	g.known.remember(t)
	g.known.byPlace.Put(placeOf(route, at.ID), t)
	lifetime := cmp.Or(announced.Int("ttlMs"), announced.Int("ttl"))
	if attempt.ID != "" && lifetime > 0 && lifetime < shortLifetime.Milliseconds() {
		g.tasks.watch(attempt.ID, at, time.Duration(lifetime)*time.Millisecond)
	}
	return externalRef(at)
}

// taskResolver settles a permit once its task has ended. It cannot void a call, so it leaves all others open.
type taskResolver struct {
	server *toolserver.Server
	sink   *sinkView
	// ended has the final answer of each task that watch saw end, by its attempt.
	ended   recent.Map[guard.Result]
	life    context.Context
	end     context.CancelFunc
	workers errgroup.Group
}

func startResolver(sink *sinkView, server *toolserver.Server) *taskResolver {
	r := &taskResolver{server: server, sink: sink}
	r.life, r.end = context.WithCancel(context.Background())
	r.workers.SetLimit(1 + maxWatched)
	r.workers.Go(func() error {
		sink.guard.RunResolver(r.life, r)
		return nil
	})
	return r
}

func (r *taskResolver) stop() {
	r.end()
	_ = r.workers.Wait()
}

// watch notes how a task ends that the server may forget before a resolver asks. It asks ever more often as the
// lifetime runs out, and then twice in each further one, since some servers count it from the task's end.
func (r *taskResolver) watch(attempt string, t toolserver.Task, lifetime time.Duration) {
	expiry := time.Now().Add(lifetime)
	r.workers.TryGo(func() error {
		ctx, cancel := context.WithDeadline(r.life, expiry.Add(shortLifetime))
		defer cancel()
		for left := lifetime; pause.For(ctx, max(left/2, minWatchInterval)); {
			seen, err := r.observeTask(ctx, t, false)
			switch left = time.Until(expiry); {
			case err == nil && seen.Kind != guard.Started:
				r.ended.Put(attempt, seen)
				return nil
			case left < 0 && err != nil:
				return nil
			case left < 0:
				left = lifetime
			}
		}
		return nil
	})
}

func (r *taskResolver) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	if attempt.VoidScope == checkScope {
		return guard.Resolution{Outcome: ident.Failed}, nil
	}
	if attempt.VoidScope == helperScope {
		return r.sink.resolveHold(attempt), nil
	}
	ref := taskOf(attempt).Task
	if ref.ID == "" {
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	var err error
	seen, ended := r.ended.Get(attempt.ID)
	if !ended {
		seen, err = r.observeTask(ctx, ref, attempt.Awaited)
	}
	if err == nil && seen.Kind != guard.Started && ref.Run != "" {
		// The process may be killed now, and could not be asked again.
		r.ended.Put(attempt.ID, seen)
		err = r.server.AfterTask(ctx, ref, attempt.Carrier, attempt.Awaited)
	}
	resolution := guard.Resolution{Outcome: guard.Classify(guard.Observation{Kind: seen.Kind}, nil).Outcome}
	if seen.ExternalRef != "" {
		resolution.Result.ExternalRef = externalref.Public(attempt.ExternalRef) + ": " + seen.ExternalRef
	}
	return resolution, err
}

// observeTask returns what the task's final answer shows, or the kind Started. It declines a fenced agent's questions.
func (r *taskResolver) observeTask(ctx context.Context, t toolserver.Task, fenced bool) (guard.Result, error) {
	working := guard.Result{Kind: guard.Started}
	ask := func(method string, params mcpwire.Fields) (mcpwire.Object, error) {
		reply, err := r.server.CallAboutTask(ctx, toolserver.Client{Version: t.Version}, t, t.Request(method, params))
		if err == nil && reply.Response == nil {
			err = fmt.Errorf("%s was answered with status %d and %.200q", method, reply.Status, reply.Text.Bytes)
		}
		return reply.Response, err
	}
	response, err := ask("tasks/get", nil)
	state := response.Object("result")
	switch {
	case err != nil:
		return working, err
	case state == nil:
		return working, fmt.Errorf("tasks/get was answered with %.200s", response["error"])
	case fenced && state.Text("status") == "input_required" && t.Version == mcpwire.Stateless:
		responses := mcpwire.Fields{}
		for name := range state.Object("inputRequests") {
			responses[name] = mcpwire.Fields{"action": "cancel"}
		}
		_, err = ask("tasks/update", mcpwire.Fields{"inputResponses": responses})
		return working, err
	case fenced && state.Text("status") == "input_required":
		// The server puts its questions to whoever asks for the result, and the gateway answers them with errors.
		_, err = ask("tasks/result", nil)
		return working, err
	}
	// A server may call a task cancelled or failed while its work goes on. Only the tool's own error ends a failed one.
	failed := state.Text("status") == "failed"
	if !failed && state.Text("status") != "completed" {
		return working, nil
	}
	// The stateless protocol has the final answer in the task, and the older one has a method for it.
	if t.Version != mcpwire.Stateless && !state.Has("result") {
		if state, err = ask("tasks/result", nil); err != nil {
			return working, err
		}
	}
	seen := observeResult(state.Object("result"))
	switch {
	case failed && seen.ExternalRef != toolErrorNote:
		return working, nil
	case seen.Kind != guard.Done:
		// It is over, and the server does not say how it ended.
		seen.Kind = guard.FinalFailure
	}
	return seen, nil
}
