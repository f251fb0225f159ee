package mcpguard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// The gateway's names in _meta.
const (
	metaPrefix   = "rootfence/"
	metaToken    = metaPrefix + "token"
	metaKey      = metaPrefix + "key"
	metaAttempt  = metaPrefix + "attempt"
	metaReason   = metaPrefix + "reason"
	metaReceipt  = metaPrefix + "receipt"
	metaOutcome  = metaPrefix + "outcome"
	metaReplayed = metaPrefix + "replayed"
	metaOmitted  = metaPrefix + "omitted"
	metaDropped  = metaPrefix + "dropped"
	metaStatus   = metaPrefix + "status"
)

const (
	callTool = "tools/call"
	// answerDelay is how long past the timeout an agent waits for a call that lies unread before a stdio server.
	answerDelay = time.Second
)

var errNoToken = reason.Unauthenticated.Errorf(
	"the call has no token; send the carrier's in the %s header, as Authorization: Bearer, or as %s in _meta",
	gate.TokenHeader, metaToken)

// method is what the gateway knows of a method that it passes on.
type method struct {
	// read means that by the protocol it changes nothing but the agent's own session.
	read bool
	// ownSession means that in a shared session it would show or change what is another agent's.
	ownSession bool
	// cacheable means that the stateless protocol wants a lifetime in its result.
	cacheable bool
	// aboutTask means that it names a task, and is checked against scopes as the call that began that.
	// If it only reads, it is no effect: the task's own permit covers the work.
	aboutTask bool
	// anyScope means that a carrier that is limited to some tools may send it too.
	anyScope bool
	// empty means that its result has no members, not even _meta.
	empty bool
}

var methods = map[string]method{
	callTool:                   {},
	"tools/list":               {anyScope: true, read: true, cacheable: true},
	"prompts/list":             {read: true, cacheable: true},
	"prompts/get":              {read: true},
	"resources/list":           {read: true, cacheable: true},
	"resources/templates/list": {read: true, cacheable: true},
	"resources/read":           {read: true, cacheable: true},
	"completion/complete":      {read: true},
	"resources/subscribe":      {read: true, ownSession: true, empty: true},
	"resources/unsubscribe":    {read: true, ownSession: true, empty: true},
	"logging/setLevel":         {anyScope: true, read: true, ownSession: true, empty: true},
	"tasks/list":               {read: true},
	"tasks/get":                {read: true, aboutTask: true},
	"tasks/result":             {read: true, aboutTask: true},
	"tasks/update":             {aboutTask: true},
	"tasks/cancel":             {aboutTask: true},
}

func passes(offer *toolserver.Offer, q *request) bool {
	m, known := methods[q.method]
	return known && (!m.ownSession || offer.PrivateSessions && q.client.Session != "")
}

// relay makes the request one effect, and meanwhile streams to the agent what the server says about it.
// The effect goes on if the agent hangs up.
func (g *Gateway) relay(ctx context.Context, out *responder, q *request) {
	effect, err := q.effect()
	if err == nil {
		err = cmp.Or(q.takeRound(), g.server.CheckMasksAll())
	}
	m := methods[q.method]
	if err == nil && m.aboutTask && m.read {
		err = q.checkSmall()
	}
	if err == nil && m.aboutTask {
		q.task, err = g.findTask(ctx, q)
		effect.Call = q.task.call()
	}
	if err == nil && m.aboutTask && !m.read && q.task.HasShortID() {
		err = errShortID
	}
	if err != nil {
		out.respond(refusal(q, err, mcpwire.Fields{}))
		return
	}
	q.keyless = effect.Key == ""
	if q.keyless {
		effect.Key = gate.NewKey()
	}
	// The gate counts a payload's size, and all of the params are held.
	digest := sha256.Sum256(effect.Payload)
	effect.Payload, effect.PayloadDigest = q.rawParams, digest[:]
	defer out.watch(g.guard, q.token)()
	talk := &conversation{gateway: g, request: q, agentWaits: ctx, hungUp: make(chan struct{})}
	stayed := context.AfterFunc(ctx, func() { close(talk.hungUp) })
	var arrived <-chan struct{}
	if out.canStream {
		talk.queue = newQueue()
		arrived = talk.queue.ready
	}
	ended := make(chan response)
	run, overdue := g.fence, time.After(g.timeout+answerDelay)
	if m.aboutTask && m.read {
		run, overdue = g.poll, nil
	} else if q.token == "" {
		run = g.passUnfenced
	}
	go func() {
		r := run(q, effect, talk)
		select {
		case ended <- r:
		case <-ctx.Done():
			r.large.Release()
		}
	}()
	ticker := time.NewTicker(keepAliveInterval)
	defer ticker.Stop()
	for {
		select {
		case <-arrived:
			out.events(talk.queue.take())
		case <-ticker.C:
			if out.streaming {
				out.keepAlive()
			}
		case r := <-ended:
			defer r.large.Release()
			stayed()
			talk.end()
			if out.canStream {
				out.events(talk.queue.take())
			}
			if r.sessionLost && q.client.Session != "" {
				g.listeners.leave(q.client.Session)
				out.reject(rejectf(http.StatusNotFound, codeRefused, sessionEnded))
				return
			}
			out.large = r.large
			out.respond(r.message)
			return
		case <-overdue:
			late := reason.OutcomeUnknown.Errorf("the tool server took too long; %s", mayHaveHappened(q))
			out.respond(refusal(q, late, mcpwire.Fields{metaKey: effect.Key}))
			return
		case <-ctx.Done():
			return
		}
	}
}

// response is for the agent. Whoever has it must release its large values.
type response struct {
	message mcpwire.Object
	large   *mcpwire.Large
	// sessionLost means that the request was not run, since the agent's session has ended.
	sessionLost bool
}

// fence runs the effect under a permit, and returns the response for the agent.
func (g *Gateway) fence(q *request, effect guard.Effect, talk *conversation) response {
	var first *answer
	var made task
	act := func(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
		talk.attempt = attempt.ID
		sent := talk.attach(q.forServer(attempt.ID), attempt.Fenced)
		sent.HoldsRevoke = holdsRevoke(effect, attempt)
		if q.method == callTool {
			defer g.starts.begin(q)()
		}
		sent.EndedAsRead = func(ctx context.Context) bool { return effect.Read && g.endedAsRead(ctx, effect) }
		sent.MayWorkOn = func(reply toolserver.Reply) bool {
			seen := observe(q.method, reply)
			whole := guard.Observation{Kind: seen.Kind, Status: seen.Status, Header: seen.Header}
			return guard.Classify(whole, attempt.Declarations).Holds
		}
		reply, route, err := g.send(ctx, q, sent)
		if errors.Is(err, toolserver.ErrNotSent) || errors.Is(err, toolserver.ErrTaskLost) ||
			errors.Is(err, errMayBeAnothers) {
			return guard.Result{}, guard.NotDone(err)
		}
		if q.method == callTool && (err != nil || mayHideTask(q, reply)) {
			g.starts.lostIn.Put(route.Run, struct{}{})
		}
		if errors.Is(err, toolserver.ErrHelpersLeft) {
			return guard.Result{ExternalRef: externalref.HelpersLeft, Outlasts: traits.Helpers}, err
		}
		if err != nil {
			return guard.Result{}, err
		}
		seen := observe(q.method, reply)
		if !q.keyless && reply.Result().AsksForInput() {
			reply = reply.Loaded()
			reply.Response = reply.Response.With(mcpwire.Fields{"result": q.withNextRound(reply.Result())})
		}
		announced := announcedTask(reply.Result(), route)
		first = newAnswer(reply, seen.Kind)
		if seen.Kind == guard.Started {
			made = newTask(announced, attempt)
			g.known.tokens.Put(attempt.ID, q.token)
			seen.ExternalRef = g.noteTask(first, attempt, effect.Voidable, route)
			if first.Omitted && announced.ID != "" {
				seen.ExternalRef = withheldRef(announced)
			}
			if seen.ExternalRef != "" {
				seen.Outlasts = traits.Job
			}
		}
		// A task's replay lets any gateway learn whose it is.
		if !q.keyless || seen.Kind == guard.Started {
			seen.Body = first.stored()
		}
		return seen, nil
	}
	effect.VoidScope, effect.Traits = callScope, g.place.traits(traits.Nothing)
	if q.takesTask() {
		effect.Traits.Outlasts = traits.Job
	}
	agentsKey := effect.Key
	effect.Key = q.keyOfRound(agentsKey)
	done, err := g.doOrdinaryIfOld(talk.agentWaits, &effect, act)
	if made.ID != "" {
		g.known.noteOwner(made, done.GetReceipt())
	}
	if q.method == "tasks/update" && reason.Of(err) == reason.Suspended && talk.holdsSuspension(talk.agentWaits) {
		return g.passInput(q)
	}
	meta := talk.noteDropped(mcpwire.Fields{metaKey: agentsKey})
	if done != nil {
		meta[metaOutcome], meta[metaReplayed] = done.Receipt.Outcome, done.Replayed
		if done.Receipt.Id != "" {
			meta[metaReceipt] = done.Receipt.Id
		}
	}
	switch {
	case first != nil:
		return first.response(q, meta)
	case errors.Is(err, toolserver.ErrTaskLost):
		err = errTaskLost
	case q.keyless && reason.Of(err).Uncertain():
		err = reason.OutcomeUnknown.Errorf("%s", mayHaveHappened(q))
	}
	if err != nil {
		return response{message: refusal(q, err, meta)}
	}
	replayed := restore(done.Receipt.Result)
	if t := mcpwire.AsObject(replayed.Result).AnnouncedTask(); replayed.Task == nil && t.Has("taskId") {
		// An earlier release stored it, with the server's id.
		at := toolserver.Task{ID: t.Text("taskId"), CreatedAt: t.Text("createdAt")}
		g.known.remember(task{Task: at, root: q.client.Carrier.Birth, handle: at.ID, tool: effect.Operation})
	}
	return replayed.response(q, meta)
}

// passInput gives a task its input under the task's own permit, since a suspension waits for the task's end.
func (g *Gateway) passInput(q *request) response {
	ctx, cancel := context.WithTimeout(g.streaming, g.timeout)
	defer cancel()
	reply, _, err := g.send(ctx, q, q.forServer(""))
	if err != nil {
		unsure := reason.OutcomeUnknown.Errorf("%v; ask whether the task still needs this input", err)
		return response{message: refusal(q, unsure, mcpwire.Fields{})}
	}
	return newAnswer(reply, observe(q.method, reply).Kind).response(q, mcpwire.Fields{})
}

// send passes a request to the server. In the reply, tasks are the root's own, and have their handles.
func (g *Gateway) send(
	ctx context.Context, q *request, sent toolserver.Request,
) (reply toolserver.Reply, route toolserver.Route, err error) {
	if q.task.ID != "" {
		sent.Vouch = g.vouch(q.task, q.method)
		reply, err = g.server.CallAboutTask(ctx, q.client, q.task.Task, sent)
		if result := reply.Result(); result != nil {
			reply.Response["result"] = mcpwire.Encode(renamed(result, q.task.handleFor))
		}
		return reply, q.task.Route, err
	}
	reply, route, err = g.server.Call(ctx, q.client, sent)
	if q.method == "tasks/list" && reply.Result() != nil {
		reply = reply.Loaded()
		reply.Response = reply.Response.With(mcpwire.Fields{
			"result": g.ownOnly(ctx, q, route, reply.Result()),
		})
	}
	return reply, route, err
}

// poll asks how a task is doing, or waits for its result, for as long as the agent does and has authority.
func (g *Gateway) poll(q *request, _ guard.Effect, talk *conversation) response {
	refuse := func(err error) response { return response{message: refusal(q, err, mcpwire.Fields{})} }
	ctx, stop := g.guard.Watch(talk.agentWaits, q.token)
	defer stop()
	defer context.AfterFunc(g.streaming, stop)()
	if err := g.checkAuthority(ctx, q.token); err != nil {
		return refuse(err)
	}
	if err := g.listeners.places.Enter(q.client.Carrier); err != nil {
		return refuse(err)
	}
	defer g.listeners.places.Leave(q.client.Carrier)
	reply, _, err := g.send(ctx, q, talk.attach(q.forServer(""), func() context.Context { return ctx }))
	var anothers error
	if err == nil {
		anothers = g.checkStillOwn(ctx, q, reply.Result())
	} else if errors.Is(err, errMayBeAnothers) {
		anothers = err
	}
	switch working := g.stillWorking(q, anothers); {
	case guard.IsFenced(context.Cause(ctx)):
		err = context.Cause(ctx)
	case working != nil:
		reply.Text.Release()
		return working.response(q, talk.noteDropped(mcpwire.Fields{}))
	case anothers != nil:
		err = anothers
	case errors.Is(err, toolserver.ErrResultUnproven):
		err = errResultUnproven
	case errors.Is(err, toolserver.ErrTaskLost):
		err = errTaskLost
	case err != nil:
		err = reason.Unavailable.Errorf("%v; ask again", err)
	case q.method == "tasks/result":
		err = g.checkAuthority(ctx, q.token)
	}
	if err != nil {
		reply.Text.Release()
		return refuse(err)
	}
	g.tasks.settleIfShown(q.task, q.method, reply.Result())
	return newAnswer(reply, observe(q.method, reply).Kind).response(q, talk.noteDropped(mcpwire.Fields{}))
}

// effect returns the request as the guard admits it. Its Key is "" if the agent gave none.
func (q *request) effect() (effect guard.Effect, err error) {
	for _, name := range []string{metaToken, metaKey} {
		if q.meta.Has(name) && q.meta.Text(name) == "" {
			return effect, reason.Invalid.Errorf(
				"%s in _meta is empty or not a string; set it to text, or leave it out", name)
		}
	}
	if q.token == "" && !q.lacksToken() {
		return effect, errNoToken
	}
	effect = guard.Effect{
		Token: q.token, Key: q.meta.Text(metaKey), Operation: q.method, Read: methods[q.method].read, Distinct: true,
	}
	if m := methods[q.method]; m.anyScope {
		effect.Call = token.NoCall
	}
	// The input is no part of the payload, so that a round which is repeated with other input gets its first answer.
	rest := q.params.With(nil)
	for _, name := range []string{"_meta", "inputResponses", stateField, "task"} {
		delete(rest, name)
	}
	if q.method == "tasks/update" && q.params.Has("inputResponses") {
		rest["inputResponses"] = q.params["inputResponses"] // Here the input is the effect.
	}
	if q.method != callTool {
		// The key's header is not read, since a client cannot always keep it off its other requests.
		effect.Payload = slices.Concat([]byte("\n"+q.method+"\n"), canonical(rest))
		return effect, nil
	}
	name, arguments := q.params.Text("name"), q.params.Object("arguments")
	if err := limits.Text("the tool's name", name, limits.Operation); err != nil {
		return effect, err
	}
	if q.params.Has("arguments") && arguments == nil {
		return effect, reason.Invalid.Errorf("the arguments are not a JSON object; send one")
	}
	// Any tool may answer with a task, which the resolver can find.
	effect.Operation, effect.Call, effect.Voidable = name, callpattern.ToolPrefix+name, true
	effect.Payload = append([]byte(name+"\n"), canonical(arguments)...)
	delete(rest, "name")
	delete(rest, "arguments")
	if len(rest) > 0 {
		effect.Payload = append(effect.Payload, canonical(rest)...)
	}
	if effect.Key == "" {
		effect.Key, err = gate.Key(q.header)
	}
	return effect, err
}
