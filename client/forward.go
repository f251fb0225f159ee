package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/token"
)

// forwardTimeout outlasts a Commit that waits for its upstream.
const forwardTimeout = 2 * time.Minute

// Forward passes on a call that an edge has taken, with its caller's API key, in one attempt. It does not block, and
// keeps no part of the request. Unless it returns an error, it answers the call's ticket exactly once.
func (c *Client) Forward(service, key string, taken *intake.Call) error {
	ticket, field := taken.Ticket, protowire.Number(taken.Op)
	at, err := c.seatOf(service, taken)
	if err := cmp.Or(err, limits.Count("bytes of request", len(taken.Request), maxStreamed)); err != nil {
		return err
	}
	options := Options{Once: true, Timeout: forwardTimeout}
	sent := &call{ctx: context.Background(), options: options, field: field, body: slices.Clone(taken.Request)}
	sent.done = func(answer any, err error) { answerTicket(&ticket, answer, err) }
	switch taken.Op {
	case framing.Spawn:
		sent.field = rpc.FieldSpawn
		return c.routes.Load().shard(at.home).submit(sent)
	case framing.Commit:
		return c.submitTo(service, at, sent)
	}
	if !c.start(func() { sent.done(c.forwardKeyed(service, key, ticket.Op, sent.body)) }) {
		return errClosed
	}
	return nil
}

func (c *Client) seatOf(service string, taken *intake.Call) (seat, error) {
	text, permit := taken.Credential()
	if permit != nil {
		p, err := permitid.Parse(codec.View(permit), c.Map().ClusterId)
		if err != nil {
			return seat{}, err
		}
		return seatOfPermit(p), p.CheckService(service)
	}
	t, err := token.Parse(codec.View(text))
	if err != nil {
		return seat{}, err
	}
	return seatOfToken(t, service), nil
}

// forwardKeyed makes a unary call, since a stream has one key for all its calls.
func (c *Client) forwardKeyed(service, key string, op framing.Op, request []byte) (*apiv1.SinkAnswer, error) {
	relay := c.Relay(service, key, "")
	switch op {
	case framing.Admit:
		var r apiv1.AdmitResponse
		err := relay.Invoke(c.life, apiv1.Sink_Admit_FullMethodName, raw(request), &r)
		return &apiv1.SinkAnswer{
			Permit: r.Permit, AttemptId: r.AttemptId, Receipt: r.Receipt, Replayed: r.Replayed,
			Declarations: r.Declarations, Proceed: r.Proceed,
		}, err
	case framing.Check:
		var r apiv1.CheckPermitResponse
		err := relay.Invoke(c.life, apiv1.Sink_CheckPermit_FullMethodName, raw(request), &r)
		return &apiv1.SinkAnswer{Proceed: r.Proceed, Fenced: r.Fenced}, err
	}
	var r apiv1.SettleResponse
	err := relay.Invoke(c.life, apiv1.Sink_Settle_FullMethodName, raw(request), &r)
	return &apiv1.SinkAnswer{Receipt: r.Receipt}, err
}

func answerTicket(ticket *intake.Ticket, answer any, err error) {
	var encoded []byte
	if a, ok := answer.(*apiv1.SinkAnswer); ok && err == nil {
		a.Id = 0
		encoded, err = a.MarshalVT()
	} else if a, ok := answer.(*apiv1.SpawnAnswer); ok && err == nil {
		a.Id = 0
		encoded, err = a.MarshalVT()
	}
	var answers intake.Answers
	if err != nil {
		answers.Refuse(ticket, err)
	} else {
		answers.Give(ticket, encoded)
	}
	answers.Flush()
}
