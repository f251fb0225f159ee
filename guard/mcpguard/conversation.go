package mcpguard

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
)

var logLevels = []string{"debug", "info", "notice", "warning", "error", "critical", "alert", "emergency"}

// conversation is what a server and an agent say to each other during one call, whose permit is open.
type conversation struct {
	gateway *Gateway
	request *request
	// agentWaits ends when the agent hangs up.
	agentWaits context.Context
	// fenced ends when the agent's root is.
	fenced func() context.Context
	// queue is nil if the agent accepts no stream.
	queue *queue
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
// gets an error at the fence, or in time to end the call, so that no agent can keep a permit open.
func (c *conversation) ask(ctx context.Context, question mcpwire.Object) mcpwire.Object {
	g, id, responded := c.gateway, rand.Text(), make(chan mcpwire.Object, 1)
	g.questions.Store(id, responded)
	defer g.questions.Delete(id)
	const unanswered, revoked = "the agent gave no response", "REVOKED: the agent's root is fenced"
	fenced := c.fenced()
	if fenced.Err() != nil {
		return declined(revoked)
	}
	if !c.queue.put(c.withHandles(question).With(mcpwire.Fields{"id": id})) {
		return declined(unanswered)
	}
	deadline, limited := ctx.Deadline()
	if !limited {
		deadline = time.Now().Add(g.timeout)
	}
	select {
	case response := <-responded:
		if err := g.checkAuthority(c.agentWaits, c.request.token); err != nil {
			return declined("the agent's response was refused: " + err.Error())
		}
		return wellFormed(response, question)
	case <-fenced.Done():
		return declined(revoked)
	case <-time.After(time.Until(deadline) - g.timeout/4):
	case <-c.agentWaits.Done():
	case <-g.streaming.Done():
	case <-ctx.Done():
	}
	return declined(unanswered)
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
