package mcpguard

import (
	"cmp"
	"context"
	"errors"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/reason"
)

// A request without a token passes only in observe mode. All such callers count as one root, gate.Nobody.

// lacksToken is false of a request whose token is misplaced. Its agent means to be fenced.
func (q *request) lacksToken() bool {
	return gate.LacksToken(q.header) && !gate.MayHoldToken(string(q.params["_meta"])) &&
		!gate.BodyHoldsToken(q.params["arguments"])
}

// checkObserved returns nil if a caller without a token may go on. It counts no request.
func (g *Gateway) checkObserved(ctx context.Context) error {
	pass, err := g.guard.PassUnfenced(ctx, true)
	if err == nil && !pass {
		return errNoToken
	}
	return cmp.Or(err, g.checkOpen())
}

func (g *Gateway) checkOpen() error {
	if err := g.server.CheckOpen(); err != nil {
		return reason.Unauthenticated.Errorf("the call has no token, and %v", err)
	}
	return nil
}

// passUnfenced is fence for such a request. It has no permit, and its key means nothing.
func (g *Gateway) passUnfenced(q *request, effect guard.Effect, talk *conversation) response {
	q.keyless = true
	var given *answer
	send := func(ctx context.Context, passage *gate.Passage) error {
		if err := g.checkOpen(); err != nil {
			return err
		}
		attempt := guard.Attempt{Carrier: gate.Nobody}
		sent := talk.attach(q.forServer(""), attempt.Fenced)
		var refused error
		sent.Confirm = func(ctx context.Context) error {
			refused = passage.Confirm(ctx)
			return refused
		}
		reply, route, err := g.send(ctx, q, sent)
		switch {
		case refused != nil:
			return refused
		case errors.Is(err, toolserver.ErrTaskLost):
			return errTaskLost
		case errors.Is(err, toolserver.ErrNotSent):
			return reason.Unavailable.Errorf("%v; try again", err)
		case err != nil:
			return reason.OutcomeUnknown.Errorf("%s", mayHaveHappened(q))
		}
		kind := observe(q.method, reply).Kind
		if given = newAnswer(reply, kind); kind == guard.Started {
			attempt.Key, attempt.PayloadDigest, attempt.Operation = effect.Key, effect.PayloadDigest, effect.Operation
			g.noteTask(given, attempt, false, route)
		}
		return nil
	}
	call := cmp.Or(effect.Call, effect.Operation)
	if err := g.effects.Pass(talk.agentWaits, errNoToken, call, len(effect.Payload), send); err != nil {
		return response{message: refusal(q, err, mcpwire.Fields{})}
	}
	return given.response(q, mcpwire.Fields{metaOutcome: gate.Unfenced})
}
