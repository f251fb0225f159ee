package mcpguard

import (
	"context"
	"crypto/rand"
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
	// queue is nil if the agent accepts no stream.
	queue *queue
}

func (c *conversation) attach(sent toolserver.Request) toolserver.Request {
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

func (c *conversation) withHandles(message mcpwire.Object) mcpwire.Object {
	return c.gateway.known.withHandles(c.request.client.Carrier.Birth, message)
}

// ask passes a request for sampling or elicitation to the agent. If the agent gives no response,
// the server gets an error in time to end the call, so that no agent can keep a permit open.
func (c *conversation) ask(ctx context.Context, question mcpwire.Object) mcpwire.Object {
	g, id, responded := c.gateway, rand.Text(), make(chan mcpwire.Object, 1)
	g.questions.Store(id, responded)
	defer g.questions.Delete(id)
	unanswered := mcpwire.Failure(mcpwire.CodeInternalError, "the agent gave no response", nil)
	if !c.queue.put(c.withHandles(question).With(mcpwire.Fields{"id": id})) {
		return unanswered
	}
	deadline, limited := ctx.Deadline()
	if !limited {
		deadline = time.Now().Add(g.timeout)
	}
	select {
	case response := <-responded:
		if err := g.checkAuthority(c.agentWaits, c.request.token); err != nil {
			return mcpwire.Failure(codeRefused, "the agent's response was refused: "+err.Error(), nil)
		}
		if result := response.Object("result"); result != nil {
			response["result"] = mcpwire.Encode(renamed(result, serversID))
		}
		return response
	case <-time.After(time.Until(deadline) - g.timeout/4):
	case <-c.agentWaits.Done():
	case <-g.streaming.Done():
	case <-ctx.Done():
	}
	return unanswered
}

// takeResponse hands an agent's response to the call that waits for it. Only that agent was told the id.
func (g *Gateway) takeResponse(response mcpwire.Object) {
	if waiting, ok := g.questions.LoadAndDelete(response.Text("id")); ok {
		waiting.(chan mcpwire.Object) <- response
	}
}
