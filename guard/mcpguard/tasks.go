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
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/externalref"
)

const (
	// shortLifetime is well over the ten seconds after which a permit is due to resolvers.
	shortLifetime = 30 * time.Second
	maxWatched    = 1024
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
	if lifetime > 0 && lifetime < shortLifetime.Milliseconds() {
		g.tasks.watch(at)
	}
	return externalRef(at)
}

// taskResolver settles a permit once its task has ended. It cannot void a call, so it leaves all others open.
type taskResolver struct {
	server *toolserver.Server
	// ended has the kind of the final answer of each task that watch saw end, by its reference.
	ended   recent.Map[guard.Kind]
	life    context.Context
	end     context.CancelFunc
	workers errgroup.Group
}

func startResolver(g *guard.Guard, server *toolserver.Server) *taskResolver {
	r := &taskResolver{server: server}
	r.life, r.end = context.WithCancel(context.Background())
	r.workers.SetLimit(1 + maxWatched)
	r.workers.Go(func() error {
		g.RunResolver(r.life, r)
		return nil
	})
	return r
}

func (r *taskResolver) stop() {
	r.end()
	_ = r.workers.Wait()
}

// watch asks about a task that the server may forget before its permit is due, and notes how it ends.
func (r *taskResolver) watch(ref toolserver.Task) {
	r.workers.TryGo(func() error {
		ctx, cancel := context.WithTimeout(r.life, shortLifetime)
		defer cancel()
		for tries := 1; backoff.Wait(ctx, tries); tries++ {
			if kind, err := r.kindOfTask(ctx, ref); err == nil && kind != guard.Started {
				r.ended.Put(externalRef(ref), kind)
				break
			}
		}
		return nil
	})
}

func (r *taskResolver) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	if attempt.VoidScope == checkScope {
		return guard.Resolution{Outcome: ident.Failed}, nil
	}
	ref := taskOf(attempt).Task
	if ref.ID == "" {
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	var err error
	kind, seen := r.ended.Get(attempt.ExternalRef)
	if !seen {
		kind, err = r.kindOfTask(ctx, ref)
	}
	return guard.Resolution{Outcome: guard.Classify(guard.Observation{Kind: kind}, nil).Outcome}, err
}

// kindOfTask returns the kind of the task's final answer, or Started.
func (r *taskResolver) kindOfTask(ctx context.Context, t toolserver.Task) (guard.Kind, error) {
	ask := func(method string) (mcpwire.Object, error) {
		reply, err := r.server.CallAboutTask(ctx, toolserver.Client{Version: t.Version}, t, t.Request(method, nil))
		if err == nil && reply.Response == nil {
			err = fmt.Errorf("%s was answered with status %d and %.200q", method, reply.Status, reply.Text.Bytes)
		}
		return reply.Response, err
	}
	response, err := ask("tasks/get")
	state := response.Object("result")
	switch {
	case err != nil:
		return guard.NoAnswer, err
	case state == nil:
		return guard.NoAnswer, fmt.Errorf("tasks/get was answered with %.200s", response["error"])
	case state.Text("status") != "completed":
		// A server may call a task cancelled or failed while its work goes on.
		return guard.Started, nil
	}
	// The stateless protocol has the final answer in the task, and the older one has a method for it.
	if t.Version != mcpwire.Stateless && !state.Has("result") {
		if state, err = ask("tasks/result"); err != nil {
			return guard.NoAnswer, err
		}
	}
	if kind := kindOfResult(state.Object("result")); kind == guard.Done || kind == guard.Refusal {
		return kind, nil
	}
	// It is over, and the server does not say how it ended.
	return guard.FinalFailure, nil
}
