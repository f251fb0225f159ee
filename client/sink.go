package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// guardTimeout bounds one attempt of a guard, which does its own retrying.
const guardTimeout = 5 * time.Second

// Commit makes an effect at a service, at most once for each key of a carrier.
// A nil error means that the key has its receipt, whose outcome may be "declined".
func (c *Client) Commit(
	ctx context.Context, service string, request *apiv1.CommitRequest,
) (*apiv1.CommitResponse, error) {
	t, commit, err := commitCall(ctx, service, request)
	if err != nil {
		return nil, err
	}
	g, err := c.findPartition(ctx, service, seatOfToken(t, service))
	if err != nil {
		return nil, err
	}
	response, err := committed(g.await(commit))
	if err == nil {
		digest := sha256.Sum256(request.Payload)
		complete(response.Receipt, service, t.Carrier, request.Key, digest[:])
	}
	return response, err
}

// CommitFunc is Commit for high rates: it never blocks, and uses no goroutine or
// timer of its own. The request may be reused as soon as it returns.
//
// done runs exactly once, perhaps before CommitFunc returns, and must not block.
// It gets OVERLOADED if the partition's queue is full. Its receipt leaves out
// what the caller knows: the carrier, service, key and payload digest.
func (c *Client) CommitFunc(
	ctx context.Context, service string, request *apiv1.CommitRequest, options Options,
	done func(*apiv1.CommitResponse, error),
) {
	t, commit, err := commitCall(ctx, service, request)
	if err == nil {
		commit.options, commit.done = options, func(answer []byte, err error) { done(committed(answer, err)) }
		err = c.submitTo(service, seatOfToken(t, service), commit)
	}
	if err != nil {
		done(nil, err)
	}
}

// submitTo does not block even if it has to ask for a newer map.
func (c *Client) submitTo(service string, at seat, streamed *call) error {
	if g := c.routes.Load().partition(service, at); g != nil {
		return g.submit(streamed)
	}
	started := c.start(func() {
		g, err := c.findPartition(streamed.ctx, service, at)
		if err == nil {
			err = g.submit(streamed)
		}
		if err != nil {
			streamed.tell(nil, err)
		}
	})
	if !started {
		return errClosed
	}
	return nil
}

func commitCall(ctx context.Context, service string, request *apiv1.CommitRequest) (token.Token, *call, error) {
	t, narrowed, err := narrow(request.GetToken(), service)
	if err != nil {
		return t, nil, err
	}
	if err := limits.Count("bytes of payload", len(request.Payload), limits.Payload); err != nil {
		return t, nil, err
	}
	// The codec does not check this.
	if !utf8.ValidString(request.Key) || !utf8.ValidString(narrowed) {
		return t, nil, errNotText("its key or token is not UTF-8")
	}
	body, err := (&apiv1.CommitRequest{Token: narrowed, Key: request.Key, Payload: request.Payload}).MarshalVT()
	commit := &call{ctx: ctx, op: framing.Commit, body: body}
	return t, commit, cmp.Or(err, limits.Count("bytes of request", len(body), maxStreamed))
}

func committed(answer []byte, err error) (*apiv1.CommitResponse, error) {
	a, err := sinkAnswer(answer, err)
	if err != nil {
		return nil, err
	}
	if a.Receipt == nil {
		return nil, reason.OutcomeUnknown.Errorf(
			"the node answered with neither a receipt nor an error; try again with the same key")
	}
	return &apiv1.CommitResponse{Receipt: a.Receipt, Replayed: a.Replayed}, nil
}

// Narrow returns a token that works at these services only, and cannot spawn.
// The client's own calls do this by themselves: use it before sending a token any other way.
func Narrow(carrierToken string, services ...string) (string, error) {
	_, narrowed, err := narrow(carrierToken, services...)
	return narrowed, err
}

func narrow(text string, services ...string) (token.Token, string, error) {
	if slices.Contains(services, token.Authority) {
		return token.Token{}, "", reason.Invalid.Errorf("%q is not a service; name one of the cluster's",
			token.Authority)
	}
	parsed, err := token.Parse(text)
	if err != nil {
		return token.Token{}, "", err
	}
	narrowed, err := parsed.Narrow(services...)
	return parsed, narrowed, err
}

// complete adds what a stream leaves out of a receipt.
func complete(receipt *apiv1.Receipt, service string, carrier ident.Carrier, key string, digest []byte) {
	if receipt != nil {
		receipt.Service, receipt.Carrier, receipt.Key = service, carrier.String(), key
		if digest != nil {
			receipt.PayloadDigest = digest
		}
	}
}

// Sink makes the calls of one external service, which need that service's key.
type Sink struct {
	client  *Client
	service string
	options Options
}

// Sink returns the service's calls. Most services should use Guard instead.
func (c *Client) Sink(service string, options Options) *Sink {
	return &Sink{client: c, service: service, options: options}
}

// GuardSink returns the service's calls as guard.New needs them: one attempt each.
func (c *Client) GuardSink(service string) guard.Sink {
	return c.Sink(service, Options{Once: true, Timeout: guardTimeout})
}

// Guard returns a new guard for the service, which logs to slog.Default. Close it before the client.
func (c *Client) Guard(service string) *guard.Guard { return guard.New(c.GuardSink(service), nil) }

// Service returns the service's name.
func (s *Sink) Service() string { return s.service }

// Admit opens a permit, or returns the key's receipt. After OUTCOME_UNKNOWN the
// holder may have a permit: ask again with the same holder, or give up.
func (s *Sink) Admit(ctx context.Context, request *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	c := s.newCall(ctx)
	t, err := s.writeAdmit(c, request)
	a, err := s.await(c, seatOfToken(t, s.service), err)
	if err != nil {
		return nil, err
	}
	complete(a.Receipt, s.service, t.Carrier, request.Key, request.PayloadDigest)
	return rpc.AdmitResponse(a), nil
}

// CheckPermit says whether the permit's holder should still act or, given a token, whether its carrier is fenced.
func (s *Sink) CheckPermit(ctx context.Context, request *apiv1.CheckPermitRequest) (*apiv1.CheckPermitResponse, error) {
	c := s.newCall(ctx)
	at, err := s.writeCheck(c, request)
	a, err := s.await(c, at, err)
	if err != nil {
		return nil, err
	}
	return &apiv1.CheckPermitResponse{Proceed: a.Proceed, Fenced: a.Fenced}, nil
}

// Settle ends a permit, and returns its first settlement, whoever made that. The receipt has no payload digest.
func (s *Sink) Settle(ctx context.Context, request *apiv1.SettleRequest) (*apiv1.SettleResponse, error) {
	c := s.newCall(ctx)
	permit, err := s.writeSettle(c, request)
	a, err := s.await(c, seatOfPermit(permit), err)
	if err != nil {
		return nil, err
	}
	complete(a.Receipt, s.service, permit.Carrier, string(permit.Key), nil)
	return &apiv1.SettleResponse{Receipt: a.Receipt}, nil
}

// Start makes the request's Admit, Check or Settle with a callback, under the rules of CommitFunc.
func (s *Sink) Start(ctx context.Context, request *apiv1.SinkCall, done func(*apiv1.SinkAnswer, error)) {
	c := s.newCall(ctx)
	c.done = func(answer []byte, err error) { done(sinkAnswer(answer, err)) }
	at, err := s.write(c, request)
	if err == nil {
		err = s.client.submitTo(s.service, at, c)
	}
	if err != nil {
		done(nil, err)
	}
}

func (s *Sink) newCall(ctx context.Context) *call { return &call{ctx: ctx, options: s.options} }

func (s *Sink) write(c *call, request *apiv1.SinkCall) (seat, error) {
	switch {
	case request.GetAdmit() != nil:
		t, err := s.writeAdmit(c, request.Admit)
		return seatOfToken(t, s.service), err
	case request.GetCheck() != nil:
		return s.writeCheck(c, request.Check)
	case request.GetSettle() != nil:
		permit, err := s.writeSettle(c, request.Settle)
		return seatOfPermit(permit), err
	}
	return seat{}, reason.Invalid.Errorf("the call has no admit, check or settlement; set one, or use CommitFunc")
}

func (s *Sink) writeAdmit(c *call, request *apiv1.AdmitRequest) (token.Token, error) {
	t, narrowed, err := narrow(request.GetToken(), s.service)
	if err != nil {
		return t, err
	}
	return t, c.write(framing.Admit, &apiv1.AdmitRequest{
		Token: narrowed, Key: request.Key, PayloadDigest: request.PayloadDigest,
		Holder: request.Holder, Operation: request.Operation, GiveUp: request.GiveUp,
		Voidable: request.Voidable, Read: request.Read, VoidScope: request.VoidScope, Exclusive: request.Exclusive,
		Call: request.Call, Adapter: request.Adapter, Upstream: request.Upstream,
		UpstreamMoved: request.UpstreamMoved, Outlasts: request.Outlasts,
	})
}

func (s *Sink) writeCheck(c *call, request *apiv1.CheckPermitRequest) (seat, error) {
	own := &apiv1.CheckPermitRequest{Permit: request.GetPermit()}
	if request.GetToken() == "" {
		permit, err := s.parsePermit(own.Permit)
		return seatOfPermit(permit), cmp.Or(err, c.write(framing.Check, own))
	}
	t, narrowed, err := narrow(request.Token, s.service)
	own.Token = narrowed
	return seatOfToken(t, s.service), cmp.Or(err, c.write(framing.Check, own))
}

func (s *Sink) writeSettle(c *call, request *apiv1.SettleRequest) (permitid.ID, error) {
	permit, err := s.parsePermit(request.GetPermit())
	return permit, cmp.Or(err, c.write(framing.Settle, request))
}

func (c *call) write(op framing.Op, request proto.Message) (err error) {
	c.op = op
	c.body, err = encode(request, maxStreamed)
	return err
}

func (s *Sink) parsePermit(text string) (permitid.ID, error) {
	permit, err := permitid.Parse(text, s.client.Map().ClusterId)
	if err != nil {
		return permit, err
	}
	return permit, permit.CheckService(s.service)
}

// ListPermits returns one page of the service's open permits.
func (s *Sink) ListPermits(ctx context.Context, request *apiv1.ListPermitsRequest) (*apiv1.ListPermitsResponse, error) {
	g, err := s.client.findPartition(ctx, s.service, seat{})
	if err != nil {
		return nil, err
	}
	r, own := s.client.routes.Load(), clone(request)
	own.Service = s.service
	spares := r.members(r.Partitions(s.service)...)
	via := &unary{group: g, options: s.options, reads: true, spares: spares, anyNode: true}
	return apiv1.NewSinkClient(via).ListPermits(ctx, own)
}

// await makes a call, unless writing it has failed.
func (s *Sink) await(c *call, at seat, unwritten error) (*apiv1.SinkAnswer, error) {
	if unwritten != nil {
		return nil, unwritten
	}
	g, err := s.client.findPartition(c.ctx, s.service, at)
	if err != nil {
		return nil, err
	}
	return sinkAnswer(g.await(c))
}
