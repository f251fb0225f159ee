package mcpguard

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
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

var errMistakable = errors.New("the server has no sessions and gave the task no createdAt, " +
	"so after a restart it could answer for another task with that id")

var errAnothersHelpers = errors.New("the task has ended, but only the gateway that began it, " +
	"or the next with that one's lock file, can tell whether it has left helpers")

// Only an elicitation can be declined. To any other question every response is an answer, on which the tool would act.
// A response under a short id could reach a later task.
var errUndeclinable = errors.New("the task waits for input that its fenced agent cannot give, " +
	"and the gateway declines only an elicitation of a task with a random id")

// externalRef is what a permit keeps of its task. The ledger gets only the task's id, and not that of its session.
func externalRef(t toolserver.Task) string {
	return externalref.WithPrivate(fmt.Sprintf("%.128s", url.PathEscape(t.ID)), string(mcpwire.Encode(t)))
}

// withheldRef is externalRef for a task whose announcement no agent may see. Its id could be a secret.
func withheldRef(t toolserver.Task) string {
	return externalref.WithPrivate("withheld", string(mcpwire.Encode(t)))
}

// announcedTask returns a task with no ID if the result announces none.
func announcedTask(result mcpwire.Object, route toolserver.Route) toolserver.Task {
	announced := result.AnnouncedTask()
	return toolserver.Task{ID: announced.Text("taskId"), CreatedAt: announced.Text("createdAt"), Route: route}
}

// takesTask reports a call that MCP lets the server answer with a task, which would run on if that answer were lost.
func (q *request) takesTask() bool {
	extensions := q.meta.Object(mcpwire.MetaCapabilities).Object("extensions")
	return q.method == callTool && (q.params.Has("task") || extensions.Has(mcpwire.TasksExtension))
}

// taskOf returns a task with no ID for an attempt that did not become one.
func taskOf(attempt guard.Attempt) task {
	var at toolserver.Task
	_ = json.Unmarshal([]byte(externalref.Private(attempt.ExternalRef)), &at)
	return newTask(at, attempt)
}

// noteTask gives the task that an answer announces its handle, and returns its reference, or "" if there is none.
func (g *Gateway) noteTask(a *answer, attempt guard.Attempt, voidable bool, route toolserver.Route) string {
	announced := mcpwire.AsObject(a.Result).AnnouncedTask()
	at := announcedTask(mcpwire.AsObject(a.Result), route)
	if at.ID == "" {
		return ""
	}
	g.server.NoteStart(at)
	t := newTask(at, attempt)
	if voidable {
		t.open = new(attempt.LeftOpen(externalRef(at)))
	}
	a.Task, a.Result = &at, mcpwire.Encode(renamed(mcpwire.AsObject(a.Result), t.handleFor))
	g.known.remember(t)
	g.known.byPlace.Put(placeOf(route, at.ID), t)
	lifetime := cmp.Or(announced.Int("ttlMs"), announced.Int("ttl"))
	if attempt.ID != "" && lifetime > 0 && lifetime < shortLifetime.Milliseconds() {
		g.tasks.watch(attempt.ID, t, time.Duration(lifetime)*time.Millisecond)
	}
	return externalRef(at)
}

// taskResolver settles a permit once its task has ended. It cannot void a call, so it leaves all others open.
type taskResolver struct {
	server       *toolserver.Server
	sink         *sinkView
	known        *knownTasks
	vouch        func(t task, method string) func(context.Context) error
	mayGetAnswer func(context.Context, guard.Attempt) bool
	// ended has the final answer of each task that watch saw end, by its attempt.
	ended   recent.Map[guard.Result]
	life    context.Context
	end     context.CancelFunc
	workers errgroup.Group
}

func startResolver(sink *sinkView, g *Gateway) *taskResolver {
	r := &taskResolver{server: g.server, sink: sink, known: &g.known, vouch: g.vouch, mayGetAnswer: g.mayGetAnswer}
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
func (r *taskResolver) watch(attempt string, t task, lifetime time.Duration) {
	expiry := time.Now().Add(lifetime)
	r.workers.TryGo(func() error {
		ctx, cancel := context.WithDeadline(r.life, expiry.Add(shortLifetime))
		defer cancel()
		for left := lifetime; pause.For(ctx, max(left/2, minWatchInterval)); {
			seen, err := r.observeTask(ctx, t, func() bool { return false })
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
	if isHold(attempt) {
		return r.sink.resolveHold(ctx, attempt), nil
	}
	t := taskOf(attempt)
	ref := t.Task
	if ref.ID == "" {
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	unseenHelpers := r.server.IsAnothers(ref) && !r.sink.guard.HasOutlived(attempt)
	if !r.sink.place.has(attempt) {
		ref = ref.Elsewhere()
		t.Task = ref
	}
	var err error
	seen, ended := r.ended.Get(attempt.ID)
	if !ended {
		seen, err = r.observeTask(ctx, t, func() bool { return attempt.Awaited && !r.mayGetAnswer(ctx, attempt) })
	}
	if errors.Is(err, errUndeclinable) {
		// It can never end by itself. Nobody knows what it did before it asked.
		killed := func() { r.ended.Put(attempt.ID, guard.Result{Kind: guard.FinalFailure}) }
		r.server.KillTask(ctx, ref, attempt.Carrier, killed)
	}
	if err == nil && seen.Kind != guard.Started && ref.Run != "" {
		// The process may be killed now, and could not be asked again.
		r.ended.Put(attempt.ID, seen)
		wouldKill := attempt.Awaited && !attempt.Suspended && r.server.HasHelpers(ref)
		if wouldKill && r.sink.sealCanWait(ctx, r.known.tokenOf(attempt)) {
			return guard.Resolution{Outcome: ident.Open}, nil
		}
		if err = r.server.AfterTask(ctx, ref, attempt.ID, attempt.Carrier, attempt.Awaited); unseenHelpers {
			err = errAnothersHelpers
		}
	}
	resolution := guard.Resolution{Outcome: guard.Classify(guard.Observation{Kind: seen.Kind}, nil).Outcome}
	if seen.ExternalRef != "" {
		resolution.Result.ExternalRef = externalref.Public(attempt.ExternalRef) + ": " + seen.ExternalRef
	}
	return resolution, err
}

// ask returns the server's response to a request of the gateway's own about a task.
func (r *taskResolver) ask(ctx context.Context, t task, method string, params mcpwire.Fields) (mcpwire.Object, error) {
	if t.CreatedAt == "" && r.known.checkKeepsID(t) != nil {
		return nil, toolserver.ErrTaskLost // Even what is kept of an ended process would be the later task's.
	}
	request := t.Request(method, params)
	request.Vouch = r.vouch(t, "")
	reply, err := r.server.CallAboutTask(ctx, toolserver.Client{Version: t.Version}, t.Task, request)
	if err == nil && reply.Response == nil {
		err = fmt.Errorf("%s was answered with status %d and %.200q", method, reply.Status, reply.Text.Bytes)
	}
	return reply.Response, err
}

// observeTask returns what the task's final answer shows, or the kind Started. It declines an orphan's questions.
func (r *taskResolver) observeTask(ctx context.Context, t task, isOrphan func() bool) (guard.Result, error) {
	working := guard.Result{Kind: guard.Started}
	if !t.IsUnmistakable() {
		return working, errMistakable
	}
	response, err := r.ask(ctx, t, "tasks/get", nil)
	state := response.Object("result")
	declines := state.Text("status") == "input_required" && isOrphan()
	switch {
	case err != nil:
		return working, err
	case state == nil:
		return working, fmt.Errorf("tasks/get was answered with %.200s", response["error"])
	case declines && t.HasShortID():
		return working, errUndeclinable
	case declines && t.Version == mcpwire.Stateless:
		responses := mcpwire.Fields{}
		for name, question := range state.Object("inputRequests") {
			if mcpwire.AsObject(question).Method() != "elicitation/create" {
				return working, errUndeclinable
			}
			responses[name] = mcpwire.Fields{"action": "cancel"}
		}
		response, err = r.ask(ctx, t, "tasks/update", mcpwire.Fields{"inputResponses": responses})
		if response.Has("error") {
			err = fmt.Errorf("tasks/update was answered with %.200s", response["error"])
		}
		return working, err
	case declines:
		// The server puts its questions to whoever asks for the result, and the gateway answers them with errors.
		_, err = r.ask(ctx, t, "tasks/result", nil)
		return working, err
	}
	if !saysEnded(state) {
		return working, nil
	}
	final := state
	if !hasFinalAnswer(t.Task, state) {
		if final, err = r.ask(ctx, t, "tasks/result", nil); err != nil {
			return working, err
		}
	}
	return observeEnd(state, final), nil
}

// saysEnded is false of a cancelled task, whose work may go on.
func saysEnded(state mcpwire.Object) bool {
	return state.Text("status") == "completed" || state.Text("status") == "failed"
}

// hasFinalAnswer is true in the stateless protocol. The older one has a method for that answer.
func hasFinalAnswer(t toolserver.Task, state mcpwire.Object) bool {
	return t.Version == mcpwire.Stateless || state.Has("result")
}

// observeEnd judges a task that saysEnded. A failed one may work on too, unless it has the tool's own error.
func observeEnd(state, final mcpwire.Object) guard.Result {
	seen := observeResult(final.Object("result"))
	switch {
	case state.Text("status") == "failed" && seen.ExternalRef != toolErrorNote:
		return guard.Result{Kind: guard.Started}
	case seen.Kind != guard.Done:
		// It is over, and the server does not say how it ended.
		seen.Kind = guard.FinalFailure
	}
	return seen
}
