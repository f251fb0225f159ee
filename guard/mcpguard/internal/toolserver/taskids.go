package toolserver

import (
	"context"
	"fmt"
	"strings"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

// A server may give a task's id to a later call, unless the id is as long as a random one. That call may be another
// gateway's, or its answer may be lost. So a short id is the task's only while the server gives it the task's date.
// Only a process, whose calls all pass this gateway, may do without: there the Request's Vouch decides.

// randomBits is a little less than a UUID has.
const randomBits = 120

// HasShortID reports an id that is too short to be random, going by the smallest alphabet that it could be from.
func (t Task) HasShortID() bool {
	digits := strings.ToLower(strings.ReplaceAll(t.ID, "-", ""))
	switch {
	case strings.Trim(digits, "0123456789") == "":
		return 10*len(digits)/3 < randomBits
	case strings.Trim(digits, "0123456789abcdef") == "":
		return 4*len(digits) < randomBits
	}
	return 6*len(t.ID) < randomBits
}

// HasDateOf reports whether a state that the server gave has this task's date.
func (t Task) HasDateOf(state mcpwire.Object) bool {
	return t.CreatedAt != "" && state.Text("createdAt") == t.CreatedAt
}

// callOn is c.call for a request about the task. It shows no other task.
func (t Task) callOn(ctx context.Context, c *conn, request Request) (Reply, error) {
	// A URL with no sessions can restart unseen, so there a long id's date is compared too.
	if !t.HasShortID() && (t.Run != "" || t.Session != "" || t.CreatedAt == "") {
		return c.call(ctx, request)
	}
	look := t.Request("tasks/get", nil)
	var state mcpwire.Object
	if request.Method != "tasks/get" {
		found, err := c.call(ctx, look)
		if c.lostSession(ctx, found) {
			return found, nil
		}
		isUnknownID := found.Response.Object("error").Int("code") == mcpwire.CodeInvalidParams
		if state = found.Result(); err != nil || state == nil && !isUnknownID {
			return Reply{}, fmt.Errorf("%w: it did not say which task has this id", ErrNotSent)
		}
		if err := t.checkOwn(ctx, request, state); err != nil {
			return Reply{}, err
		}
	}
	reply, err := c.call(ctx, t.withOwnMessages(c, request))
	switch {
	case err != nil:
		return reply, err
	case request.Method == "tasks/get" && reply.Result() != nil:
		state = reply.Result()
	case request.Method == "tasks/result" && t.HasShortID():
		// The id may have passed on since the first look. Some servers forget a task once they have given its result.
		if found, _ := c.call(ctx, look); found.Result() != nil {
			state = found.Result()
		}
	default:
		return reply, nil
	}
	if err := t.checkOwn(ctx, request, state); err != nil {
		reply.Text.Release()
		return Reply{}, err
	}
	return reply, nil
}

// withOwnMessages keeps what the server says about a later task from the agent. A question waits for another look.
// A notification cannot, since it would hold up the answer to that look.
func (t Task) withOwnMessages(c *conn, request Request) Request {
	if request.Method != "tasks/result" || !t.HasShortID() {
		return request
	}
	sent := request
	sent.Notify = nil
	if request.Ask != nil {
		sent.Ask = func(ctx context.Context, question mcpwire.Object) mcpwire.Object {
			if found, _ := c.call(ctx, t.Request("tasks/get", nil)); t.checkOwn(ctx, request, found.Result()) != nil {
				return mcpwire.Failure(mcpwire.CodeInvalidRequest, "the gateway cannot tell whose task this is", nil)
			}
			return request.Ask(ctx, question)
		}
	}
	return sent
}

// checkOwn returns nil if the state, which may be nil, is this task's.
func (t Task) checkOwn(ctx context.Context, request Request, state mcpwire.Object) error {
	switch {
	case t.HasDateOf(state), !t.HasShortID() && state.Text("createdAt") == "":
		return nil
	case t.Run != "":
		return request.Vouch(ctx)
	}
	return ErrTaskLost
}
