package mcpguard

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

// recheckInterval is how often the sink is asked about a response that it has turned away for now.
const recheckInterval = 300 * time.Millisecond

var logLevels = []string{"debug", "info", "notice", "warning", "error", "critical", "alert", "emergency"}

// conversation is what a server and an agent say to each other during one call, whose permit is open.
type conversation struct {
	gateway *Gateway
	request *request
	// agentWaits ends when the agent hangs up.
	agentWaits context.Context
	// hungUp is closed if the agent leaves before it has the call's answer.
	hungUp chan struct{}
	// fenced ends when the root of the call's permit is. The carrier may have another.
	fenced func() context.Context
	// attempt is the id of the call's, or "".
	attempt string
	// queue is nil if the agent accepts no stream.
	queue *queue

	mu sync.Mutex
	// over means that nothing more in the queue reaches the agent.
	over bool
}

// end comes before the queue is read for the last time.
func (c *conversation) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.over = true
}

func (c *conversation) attach(sent toolserver.Request, fenced func() context.Context) toolserver.Request {
	c.fenced, sent.Fenced = fenced, fenced
	if c.queue != nil {
		sent.Notify = c.notify
	}
	if c.queue != nil && c.request.client.Session != "" {
		sent.Ask = c.ask
	}
	return sent
}

func (c *conversation) notify(message mcpwire.Object) {
	if c.request.stateless() && message.Method() == "notifications/message" {
		// A server of an older version does not know which level this call asked for.
		wanted := slices.Index(logLevels, c.request.meta.Text(mcpwire.MetaLogLevel))
		if wanted < 0 || slices.Index(logLevels, message.Object("params").Text("level")) < wanted {
			return
		}
	}
	c.queue.put(c.withHandles(message))
}

// noteDropped adds to the names of an answer how many notifications the agent was too slow for.
func (c *conversation) noteDropped(meta mcpwire.Fields) mcpwire.Fields {
	if c.queue != nil && c.queue.dropped.Load() > 0 {
		meta[metaDropped] = c.queue.dropped.Load()
	}
	return meta
}

func (c *conversation) withHandles(message mcpwire.Object) mcpwire.Object {
	return c.gateway.known.withHandles(c.request.client.Carrier.Birth, message)
}

// ask passes a request for sampling or elicitation to the agent. If the agent gives no response, the server
// gets an error when the carrier has no root left, or in time to end the call, so no agent can keep a permit open.
func (c *conversation) ask(ctx context.Context, question mcpwire.Object) mcpwire.Object {
	g, id, responded := c.gateway, rand.Text(), make(chan mcpwire.Object, 1)
	g.questions.Store(id, responded)
	defer g.questions.Delete(id)
	const unanswered, revoked = "the agent gave no response", "REVOKED: the agent's root is fenced"
	deadline, limited := ctx.Deadline()
	if !limited {
		deadline = time.Now().Add(g.timeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-g.timeout/4))
	defer cancel()
	defer context.AfterFunc(g.streaming, cancel)()
	if token := c.request.token; token != "" {
		if c.fenced().Err() != nil && guard.IsFenced(g.guard.CheckToken(ctx, token)) {
			return declined(revoked)
		}
		var stop func()
		ctx, stop = g.guard.Watch(ctx, token)
		defer stop()
	}
	c.mu.Lock()
	over := c.over
	queued := !over && c.queue.put(c.withHandles(question).With(mcpwire.Fields{"id": id}))
	c.mu.Unlock()
	if over {
		return nil
	} else if !queued {
		return declined(unanswered)
	}
	why := unanswered
	select {
	case response := <-responded:
		err := c.awaitAuthority(ctx)
		if err == nil {
			return wellFormed(response, question)
		}
		why = "the agent's response was refused: " + err.Error()
	case <-c.hungUp:
	case <-ctx.Done():
	}
	if guard.IsFenced(context.Cause(ctx)) {
		why = revoked
	}
	return declined(why)
}

// awaitAuthority returns nil once the agent's response may go to the server. It waits out a refusal that may pass,
// since the agent cannot give its response again.
func (c *conversation) awaitAuthority(ctx context.Context) error {
	for {
		err := c.gateway.checkAuthority(ctx, c.request.token)
		why := reason.Of(err)
		if err == nil || why == reason.Suspended && c.holdsSuspension(ctx) {
			return nil
		}
		if why != reason.Suspended && !why.Temporary() || !pause.For(ctx, recheckInterval) {
			return err
		}
	}
}

// holdsSuspension reports that a suspension, and no fence, waits for the permit of the call or of its task.
// The suspension of a rebound carrier's new root does not wait for a permit under its first.
func (c *conversation) holdsSuspension(ctx context.Context) bool {
	open, _ := c.gateway.sink.openAttempts(ctx)
	for id, attempt := range open {
		if id == c.attempt || c.request.task.ID != "" && taskOf(attempt).name() == c.request.task.name() {
			return attempt.Suspended && !attempt.Awaited
		}
	}
	return false
}

// declined has a code that leaves no permit open, since a tool may end with the very error that it was given.
func declined(why string) mcpwire.Object {
	return mcpwire.Failure(mcpwire.CodeInvalidRequest, why, nil)
}

// wellFormed returns an agent's response in a form that no server drops, to wait on with the permit open.
func wellFormed(response, question mcpwire.Object) mcpwire.Object {
	result := response.Object("result")
	if result == nil {
		return declined(cmp.Or(response.Object("error").Text("message"), "the agent's response has no result"))
	}
	meta := result.Object("_meta").WithoutPrefix(mcpwire.MetaRelatedTask).WithoutPrefix("progresstoken")
	maps.Copy(meta, question.Object("params").Object("_meta").Only(mcpwire.MetaRelatedTask))
	delete(result, "_meta")
	if len(meta) > 0 {
		result["_meta"] = mcpwire.Encode(meta)
	}
	return mcpwire.Success(result)
}

// takeResponse hands an agent's response to the call that waits for it. Only that agent was told the id.
func (g *Gateway) takeResponse(response mcpwire.Object) {
	if waiting, ok := g.questions.LoadAndDelete(response.Text("id")); ok {
		waiting.(chan mcpwire.Object) <- response
	}
}
