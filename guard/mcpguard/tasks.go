package mcpguard

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/reason"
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

// noteTask records whose task a result announces, and returns its reference, or "" if it names none.
func (g *Gateway) noteTask(q *request, result mcpwire.Object, route toolserver.Route) string {
	task := result.Object("task")
	if task == nil {
		task = result
	}
	ref := taskRef{task.Text("taskId"), task.Text("createdAt"), route}
	if ref.Task == "" {
		return ""
	}
	if route.Session == "" {
		g.taskOwners.Put(ref.Task, string(q.client.Carrier.Birth))
	}
	lifetime := cmp.Or(task.Int("ttlMs"), task.Int("ttl"))
	if lifetime > 0 && lifetime < shortLifetime.Milliseconds() {
		g.tasks.watch(ref)
	}
	return string(mcpwire.Encode(ref))
}

// checkTaskOwner keeps a root from another's task at a server that sees them as one client.
func (g *Gateway) checkTaskOwner(q *request) error {
	if !strings.HasPrefix(q.method, "tasks/") {
		return nil
	}
	owner, known := g.taskOwners.Get(q.params.Text("taskId"))
	if known && owner != string(q.client.Carrier.Birth) {
		return reason.NotFound.Errorf("no carrier of this root made that task; use an id that a call of yours returned")
	}
	return nil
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
				r.ended.Put(string(mcpwire.Encode(ref)), kind)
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
	var ref taskRef
	_ = json.Unmarshal([]byte(attempt.ExternalRef), &ref)
	if ref.Task == "" {
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	var err error
	kind, seen := r.ended.Get(attempt.ExternalRef)
	if !seen {
		kind, err = r.kindOfTask(ctx, ref)
	}
	// The ledger's row names only the task, since the id of the server's session is not for auditors.
	outcome := guard.Classify(guard.Observation{Kind: kind}, nil).Outcome
	return guard.Resolution{Outcome: outcome, Result: guard.Result{ExternalRef: ref.Task}}, err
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
