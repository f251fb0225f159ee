package toolserver

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

// A server may give a task's id to a later call, unless the id is as long as a random one. That call may be another
// gateway's, or its answer may be lost. So a short id is the task's only while the server gives it the task's date.
// Only a process, whose calls all pass this gateway, may do without: there the Request's Vouch decides.

// ErrResultUnproven is the ErrTaskLost of a result that has come, and is withheld.
var ErrResultUnproven = fmt.Errorf("%w, so the result under its short id could be another task's", ErrTaskLost)

var errNoLastLook = errors.New("the tool server did not say whether this id is still the task's")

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
	if request.Method != "tasks/get" {
		found, err := c.call(ctx, t.Request("tasks/get", nil))
		if c.lostSession(ctx, found) {
			return found, nil
		}
		if err != nil || found.Result() == nil && !isUnknownID(found) {
			return Reply{}, fmt.Errorf("%w: it did not say which task has this id", ErrNotSent)
		}
		if err := t.checkOwn(ctx, request, found.Result()); err != nil {
			return Reply{}, err
		}
	}
	if t.needsLastLook(request) {
		return t.ownResult(ctx, c.call, request)
	}
	reply, err := c.call(ctx, request)
	if err != nil || request.Method != "tasks/get" || reply.Result() == nil {
		return reply, err
	}
	if err := t.checkOwn(ctx, request, reply.Result()); err != nil {
		reply.Text.Release()
		return Reply{}, err
	}
	return reply, nil
}

// needsLastLook reports a request whose answer has no date, although the id may pass on while it is under way.
func (t Task) needsLastLook(request Request) bool {
	return request.Method == "tasks/result" && t.HasShortID()
}

type taskCall func(context.Context, Request) (Reply, error)

// ownResult follows a look that found the task. It gives the result only if the id is still the task's afterwards.
func (t Task) ownResult(ctx context.Context, call taskCall, request Request) (Reply, error) {
	reply, err := call(ctx, t.withOwnMessages(call, request))
	if err != nil || reply.SessionLost {
		return reply, err
	}
	found, _ := call(ctx, t.Request("tasks/get", nil))
	if err = t.checkOwn(ctx, request, found.Result()); err == nil {
		return reply, nil
	}
	reply.Text.Release()
	switch {
	case !errors.Is(err, ErrTaskLost) || found.Result() != nil:
		return Reply{}, err
	case isUnknownID(found):
		return Reply{}, ErrResultUnproven
	}
	return Reply{}, errNoLastLook
}

func isUnknownID(found Reply) bool {
	return found.Response.Object("error").Int("code") == mcpwire.CodeInvalidParams
}

// withOwnMessages keeps what the server says about a later task from the agent. A question waits for another look.
// A notification cannot, since it would hold up the answer to that look.
func (t Task) withOwnMessages(call taskCall, request Request) Request {
	sent := request
	sent.Notify = nil
	if request.Ask != nil {
		sent.Ask = func(ctx context.Context, question mcpwire.Object) mcpwire.Object {
			if found, _ := call(ctx, t.Request("tasks/get", nil)); t.checkOwn(ctx, request, found.Result()) != nil {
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
