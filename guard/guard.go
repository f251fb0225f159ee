// Package guard fences effects that happen outside the sink: in a database, a
// mail server or any other upstream.
//
// The guard acts only while it holds an open permit, at most once for each
// permit, and just after the sink confirmed that no fence has arrived. It
// settles a permit only with what it knows for certain, and otherwise leaves it
// open, so that a revoke waits for a Resolver, a declaration or a person. It never reports
// "this did nothing" about a call that may have done something.
package guard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

const (
	// timeout bounds how long a caller waits while one step is retried.
	timeout = 10 * time.Second
	// maxRounds bounds the permits that one call opens and is then told not to use.
	maxRounds = 3
)

// Guard runs the effects of one external service. It is safe for concurrent use.
type Guard struct {
	sink      Sink
	log       *slog.Logger
	leftovers *leftovers
	heartbeat *heartbeat
	watches   watches
	// service is the name that the first permit gave.
	service atomic.Pointer[string]
	// lock and stopSweeping are set by NewUnderLock.
	lock         *Lock
	stopSweeping func()
	// hasResolver is set by RunResolver.
	hasResolver    atomic.Bool
	warnUnvoidable sync.Once
}

// New returns a guard on the sink. A nil log means slog.Default. Close it before the process ends.
func New(sink Sink, log *slog.Logger) *Guard {
	return &Guard{
		sink: sink, log: cmp.Or(log, slog.Default()), leftovers: newLeftovers(), heartbeat: newHeartbeat(sink),
	}
}

// Effect is one call of an agent.
type Effect struct {
	Token string
	// Key names the effect among its carrier's. One key is at most one effect.
	Key string
	// Payload goes to the upstream. The sink sees only its digest, and refuses the key with any other.
	Payload []byte
	// Operation is an optional label for the ledger, such as "POST /charges".
	Operation string
	// Call is what a carrier's scope is checked against: "METHOD /path" or "tool:NAME". By default it is Operation.
	Call string
	// PayloadDigest, if set, is the SHA-256 of a payload that is too large to hold. Payload is then not digested.
	PayloadDigest []byte
	// Voidable says that the service's Resolver can decide the attempt, even while this process is paused.
	// No resolver touches any other. It is implied if the Upstream is itself a Resolver.
	Voidable bool
	// VoidScope tells the Resolver where the attempt can be voided, in at most 1,024 bytes of text.
	VoidScope string
	// Read says that the request only reads. That counts only if the service declares that reads have no effects.
	Read bool
	// Distinct says that other carriers' calls with the same key and payload are other effects. By default they
	// share Attempt.UpstreamKey, and Do returns IN_PROGRESS while one of them has no answer.
	// It is implied if the Upstream is Keyless.
	Distinct bool
}

func (e *Effect) digest() []byte {
	if e.PayloadDigest != nil {
		return e.PayloadDigest
	}
	sum := sha256.Sum256(e.Payload)
	return sum[:]
}

// Do admits the effect, checks its permit, calls the upstream with ctx and settles.
// Unless the effect is voidable, a cancellation with no cause and a gRPC caller's deadline reach it a minute late.
//
// With a nil error the key has its receipt for good. The outcome is "committed",
// or rarely "unknown" or "abandoned". Replayed is set if this call did not act,
// and the receipt then has the first call's result. An upstream that sets Result.Kind also
// gets the other outcomes of Classify, of which "not_processed" and "open" are not for good.
//
// Every error has a reason. A refusal by the sink is returned as it is. An error
// of the upstream is UNAVAILABLE if NotDone marked it and OUTCOME_UNKNOWN if not,
// and errors.Is and errors.As find it. A panic passes through, and leaves the permit open.
// ANSWER_UNAVAILABLE comes with the receipt: the effect is settled, and its result was over MaxResult.
//
// What the sink still has to be told when Do returns is sent in the background, until Close.
func (g *Guard) Do(ctx context.Context, effect Effect, upstream Upstream) (*apiv1.CommitResponse, error) {
	var t task
	if err := t.prepare(effect, upstream, g.sink); err != nil {
		return nil, err
	}
	return g.run(ctx, &t, nil, nil, nil)
}

// task is an effect that is ready to be admitted. Its PayloadDigest is set.
type task struct {
	effect   Effect
	carrier  ident.Carrier
	keyScope KeyScope
	upstream Upstream
	sink     permitSink
}

func (t *task) prepare(effect Effect, upstream Upstream, sink permitSink) error {
	parsed, err := token.Parse(effect.Token)
	if err != nil {
		return err
	}
	effect.PayloadDigest = effect.digest()
	if effect.Call == effect.Operation {
		effect.Call = "" // It is sent once. The service's own patterns need it too, whatever the token.
	}
	*t = task{effect: effect.For(upstream), carrier: parsed.Carrier, upstream: upstream, sink: sink}
	t.keyScope = scopeFor(parsed, &t.effect)
	return nil
}

func (t *task) admission(lock *Lock) *apiv1.AdmitRequest {
	e := &t.effect
	return &apiv1.AdmitRequest{
		Token: e.Token, Key: e.Key, PayloadDigest: e.PayloadDigest, Holder: lock.newHolder(t.keyScope),
		Operation: e.Operation, Voidable: e.Voidable, Read: e.Read, VoidScope: e.VoidScope, Exclusive: !e.Distinct,
		Call: e.Call,
	}
}

// begin returns the attempt, and keeps its holder alive until heartbeat.remove.
func (g *Guard) begin(t *task, admitted *apiv1.AdmitResponse) Attempt {
	e, service := &t.effect, g.service.Load()
	if service == nil {
		service = new(permitid.Service(admitted.Permit))
		g.service.Store(service)
	}
	return Attempt{
		ID: admitted.AttemptId, Service: *service, Carrier: t.carrier, Key: e.Key,
		Operation: e.Operation, PayloadDigest: e.PayloadDigest, KeyScope: t.keyScope, VoidScope: e.VoidScope,
		running: g.heartbeat.add(admitted.Permit), Declarations: declared.At(admitted.Declarations, e.VoidScope),
	}
}

// run takes the steps of Do. If the first admission has been sent, request is that, with its answer or its error.
func (g *Guard) run(
	ctx context.Context, t *task, request *apiv1.AdmitRequest, admitted *apiv1.AdmitResponse, err error,
) (*apiv1.CommitResponse, error) {
	for round := range maxRounds {
		if round > 0 || request == nil {
			if ctx.Err() != nil {
				return nil, failed(reason.Unavailable, "the call ended before the effect was admitted", ctx.Err())
			}
			request = t.admission(g.lock)
			admitted, err = t.sink.Admit(ctx, request)
		}
		if reason.Of(err) == reason.OutcomeUnknown {
			admitted, err = g.admitAgain(ctx, t.sink, request, err)
		}
		if err != nil {
			return nil, err
		}
		identifyCaller(ctx, t.carrier)
		receipt := admitted.Receipt
		if receipt == nil {
			proceed, checkErr := check(ctx, t.sink, admitted)
			if proceed {
				return g.actAndSettle(ctx, t, admitted)
			}
			if receipt, err = g.release(ctx, t.sink, admitted.Permit, checkErr); err != nil {
				return nil, err
			}
		}
		if isLasting(receipt) {
			return responseOf(receipt, true)
		}
		// The permit ended unused. Only a new Admit tells why: the carrier is
		// revoked or suspended, the view is stale, or it runs on under another root.
	}
	return nil, reason.Unavailable.Errorf("the sink withdrew %d permits in a row before they were used; try again",
		maxRounds)
}

// isLasting reports whether there is a receipt, and it leaves its key no further attempt.
func isLasting(receipt *apiv1.Receipt) bool {
	return receipt != nil && !ident.ParseOutcome(receipt.Outcome).FreesKey()
}

// responseOf returns the receipt, and also an error if its result could not be kept.
func responseOf(receipt *apiv1.Receipt, replayed bool) (response *apiv1.CommitResponse, err error) {
	if string(receipt.Result) == resultNotKept {
		receipt.Result = nil
		err = reason.AnswerUnavailable.Errorf(
			"attempt %s is %s, so do not repeat it, but its result had over %d bytes "+
				"and was not kept", receipt.AttemptId, receipt.Outcome, MaxResult)
	}
	return &apiv1.CommitResponse{Receipt: receipt, Replayed: replayed}, err
}

// admitAgain follows an admission that got no answer. It asks until it knows whether the holder has a permit.
// If it never learns, it gives up, so that a permit that nobody holds cannot delay a revoke.
func (g *Guard) admitAgain(
	ctx context.Context, sink permitSink, request *apiv1.AdmitRequest, err error,
) (*apiv1.AdmitResponse, error) {
	var admitted *apiv1.AdmitResponse
	err = retry(ctx, err, func(ctx context.Context) (err error) {
		admitted, err = sink.Admit(ctx, request)
		return err
	})
	if err == nil || reason.Of(err) == reason.Revoked {
		return admitted, err
	}
	// Even after a refusal, the copy that got no answer may be on its way.
	request.GiveUp = true
	g.finishLater("give up a permit", func(ctx context.Context) error {
		_, err := sink.Admit(ctx, request)
		return err
	})
	if r := reason.Of(err); r == reason.InProgress || r == reason.KeyReused || r == reason.Suspended {
		return nil, err
	}
	return nil, failed(reason.OutcomeUnknown, "the sink did not say whether it admitted the effect",
		cmp.Or(ctx.Err(), err))
}

// mayActAtOnce reports that the permit came checked. It is for an answer that has just arrived.
func mayActAtOnce(ctx context.Context, admitted *apiv1.AdmitResponse) bool {
	return admitted.Receipt == nil && admitted.Proceed && ctx.Err() == nil
}

// check asks whether to act. A stale view is an answer, and is not waited out with a permit in hand.
func check(ctx context.Context, sink permitSink, admitted *apiv1.AdmitResponse) (proceed bool, err error) {
	if mayActAtOnce(ctx, admitted) {
		return true, nil
	}
	request := &apiv1.CheckPermitRequest{Permit: admitted.Permit}
	ask := func(ctx context.Context) error {
		answer, err := sink.CheckPermit(ctx, request)
		if reason.Of(err) == reason.StaleView {
			return nil
		}
		proceed = err == nil && answer.GetProceed()
		return err
	}
	err = cmp.Or(retry(ctx, ask(ctx), ask), ctx.Err())
	return proceed && err == nil, err
}

func (g *Guard) actAndSettle(
	ctx context.Context, t *task, admitted *apiv1.AdmitResponse,
) (*apiv1.CommitResponse, error) {
	result, actErr := g.act(ctx, t, admitted)
	end := g.endAct(t, admitted, result, actErr)
	receipt, err := g.settle(ctx, t.sink, end.request)
	return g.conclude(&end, receipt, err)
}

func (g *Guard) act(ctx context.Context, t *task, admitted *apiv1.AdmitResponse) (Result, error) {
	attempt := g.begin(t, admitted)
	defer g.heartbeat.remove(attempt.running)
	if !t.effect.Voidable {
		var stop func()
		ctx, stop = outlastHangUp(ctx)
		defer stop()
	}
	return t.upstream.Act(ctx, attempt, t.effect.Payload)
}

// release fails a permit that was not used. checkErr is why the check got no answer, if it got none.
func (g *Guard) release(ctx context.Context, sink permitSink, permit string, checkErr error) (*apiv1.Receipt, error) {
	receipt, err := g.settle(ctx, sink, g.settlement(permit, ident.Failed, Result{}))
	if err != nil {
		return nil, failed(reason.OutcomeUnknown, "the sink did not confirm that it took back an unused permit", err)
	}
	if checkErr != nil && isFailed(receipt) {
		return nil, failed(reason.Unavailable, "the permit could not be checked, so it was not used", checkErr)
	}
	return receipt, nil
}

// ending is how an act ended, with the settlement that says so.
type ending struct {
	request   *apiv1.SettleRequest
	verdict   Verdict
	actErr    error
	attemptID string
	digest    []byte
}

func (g *Guard) endAct(t *task, admitted *apiv1.AdmitResponse, result Result, actErr error) ending {
	owner := declared.At(admitted.Declarations, t.effect.VoidScope)
	verdict := Classify(observe(result, actErr, t.effect.Read), owner)
	if verdict.Holds && !t.effect.Voidable && g.hasResolver.Load() {
		g.warnUnvoidable.Do(func() { g.log.Warn(unvoidableWarning, "attempt", admitted.AttemptId) })
	}
	if verdict.SameKey != FirstAnswer {
		result.Body = nil
	}
	request := g.settlement(admitted.Permit, verdict.Outcome, result)
	request.Declaration = cmp.Or(verdict.ReliesOn, verdict.WouldEnd)
	return ending{request, verdict, actErr, admitted.AttemptId, t.effect.PayloadDigest}
}

// conclude returns the caller's answer, from the sink's answer to the settlement.
// The first settlement wins, whoever made it.
func (g *Guard) conclude(end *ending, receipt *apiv1.Receipt, err error) (*apiv1.CommitResponse, error) {
	outcome, actErr, id := end.verdict.Outcome, end.actErr, end.attemptID
	switch {
	case end.verdict.Holds && actErr != nil:
		return nil, failed(reason.OutcomeUnknown,
			"the upstream gave no certain answer, so attempt "+id+" stays open", actErr)
	case err != nil:
		return nil, failed(reason.OutcomeUnknown, "the sink did not confirm that attempt "+id+" is "+outcome.String(),
			errors.Join(err, actErr))
	case outcome == ident.Read && actErr != nil:
		return nil, &failure{reason.OutcomeUnknown.Errorf("the read got no answer (%v); "+
			"it has no effects, so try again with a new key", actErr), actErr}
	case !isFailed(receipt):
		// A stream leaves the digest out.
		receipt.PayloadDigest = end.digest
		return responseOf(receipt, false)
	case outcome != ident.Committed:
		return nil, failed(reason.Unavailable, "the upstream did not do the effect", cmp.Or(actErr, ErrVoided))
	}
	g.log.Error("an upstream did an effect after its attempt was settled as failed; "+
		"fix the resolver, which must void the attempt at the upstream", "attempt", id)
	return nil, reason.OutcomeUnknown.Errorf("the upstream reports that it did attempt %s, which was already "+
		"settled as failed; the same key may act twice, so look at the upstream before trying again", id)
}

func isFailed(receipt *apiv1.Receipt) bool { return receipt.GetOutcome() == ident.Failed.String() }

// retry repeats a call that ended with err while its error is transient, until ctx ends or timeout has passed.
func retry(ctx context.Context, err error, call func(context.Context) error) error {
	if !transient(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return repeat(ctx, err, call)
}

// repeat is retry with no bound but ctx.
func repeat(ctx context.Context, err error, call func(context.Context) error) error {
	for failures := 1; transient(err) && backoff.Wait(ctx, failures); failures++ {
		err = call(ctx)
	}
	return err
}
