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

// taskRef is the external reference of a permit whose call became a task. With it any gateway can ask about the task.
type taskRef struct {
	Task      string `json:"task"`
	CreatedAt string `json:"createdAt,omitempty"`
	toolserver.Route
}

// String leaves only the task's id for the ledger, since the id of the server's session is not for auditors.
func (ref taskRef) String() string {
	return externalref.WithPrivate(fmt.Sprintf("%.128s", url.PathEscape(ref.Task)), string(mcpwire.Encode(ref)))
}

// taskRefOf returns a reference with no Task for an attempt that did not become one.
func taskRefOf(attempt guard.Attempt) (ref taskRef) {
	_ = json.Unmarshal([]byte(externalref.Private(attempt.ExternalRef)), &ref)
	return ref
}

// taskOf returns the part of a result that describes the task that it announces.
func taskOf(result mcpwire.Object) mcpwire.Object {
	if task := result.Object("task"); task != nil {
		return task
	}
	return result
}

// noteTask records whose task a result announces, and returns its reference, or "" if it names none.
func (g *Gateway) noteTask(q *request, result mcpwire.Object, route toolserver.Route) string {
	task := taskOf(result)
	ref := taskRef{task.Text("taskId"), task.Text("createdAt"), route}
	if ref.Task == "" {
		return ""
	}
	g.taskOwners.note(ref, q.client.Carrier.Birth)
	lifetime := cmp.Or(task.Int("ttlMs"), task.Int("ttl"))
	if lifetime > 0 && lifetime < shortLifetime.Milliseconds() {
		g.tasks.watch(ref)
	}
	return ref.String()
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
func (r *taskResolver) watch(ref taskRef) {
	r.workers.TryGo(func() error {
		ctx, cancel := context.WithTimeout(r.life, shortLifetime)
		defer cancel()
		for tries := 1; backoff.Wait(ctx, tries); tries++ {
			if kind, err := r.kindOfTask(ctx, ref); err == nil && kind != guard.Started {
				r.ended.Put(ref.String(), kind)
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
	ref := taskRefOf(attempt)
	if ref.Task == "" {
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
func (r *taskResolver) kindOfTask(ctx context.Context, ref taskRef) (guard.Kind, error) {
	reply, err := r.server.AskAboutTask(ctx, ref.Route, "tasks/get", ref.Task)
	task := reply.Result()
	switch status := task.Text("status"); {
	case err != nil:
		return guard.NoAnswer, err
	case task == nil:
		return guard.NoAnswer, fmt.Errorf("tasks/get was answered with status %d and %.200q",
			reply.Status, reply.Text.Bytes)
	case r.server.IsAnotherProcess(ref.Route) && task.Text("createdAt") != ref.CreatedAt:
		return guard.NoAnswer, fmt.Errorf("this run of the tool server has another task with the id %q", ref.Task)
	case status != "completed" && status != "failed":
		// A task that is cancelled may still be running.
		return guard.Started, nil
	}
	// The stateless protocol has the final answer in the task, and the older one has a method for it.
	final := task
	if ref.Version != mcpwire.Stateless && !task.Has("result") {
		reply, err = r.server.AskAboutTask(ctx, ref.Route, "tasks/result", ref.Task)
		if err != nil {
			return guard.NoAnswer, err
		}
		if reply.Response == nil {
			return guard.NoAnswer, fmt.Errorf("tasks/result was answered with status %d", reply.Status)
		}
		final = reply.Response
	}
	switch kind := kindOfResult(final.Object("result")); {
	case kind == guard.Done || kind == guard.Refusal:
		return kind, nil
	case task.Text("status") == "failed":
		return observeError(task.Object("error"), true).Kind, nil
	}
	// It is over, and the server does not say how it ended.
	return guard.FinalFailure, nil
}
