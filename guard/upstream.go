package guard

import (
	"context"
	"errors"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// MaxResult is the longest Result.Body that a receipt keeps, in bytes.
const MaxResult = limits.Result

// Sink is one service's sink: client.Client.GuardSink in a remote service, and the
// node itself in an embedded one.
//
// Each call is one attempt, and returns within seconds even if its context never
// ends. An error has a reason, and one without counts as OUTCOME_UNKNOWN. A call
// neither changes its request nor reads it after returning. ListPermits lists
// this sink's service only, and the guard leaves the request's Service empty.
type Sink interface {
	Admit(context.Context, *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error)
	CheckPermit(context.Context, *apiv1.CheckPermitRequest) (*apiv1.CheckPermitResponse, error)
	Settle(context.Context, *apiv1.SettleRequest) (*apiv1.SettleResponse, error)
	ListPermits(context.Context, *apiv1.ListPermitsRequest) (*apiv1.ListPermitsResponse, error)
}

// Attempt is one try at an effect, made while its permit is open.
type Attempt struct {
	// ID is shared with no other attempt. Give it to the upstream as a unique key.
	ID        string
	Carrier   ident.Carrier
	Key       string
	Operation string
}

// Result is what the upstream answered. The receipt keeps it, so a replay gets it too.
// A field over its limit is logged and left out, because the permit must settle all the same.
type Result struct {
	// ExternalRef is the upstream's own name for the effect: plain text of at most 1,024 bytes.
	ExternalRef string
	// Body has at most MaxResult bytes.
	Body []byte
}

// Upstream does the effects of an external service. It may also be a Resolver.
type Upstream interface {
	// Act does the effect, at most once: it must not resend. Nil means that it
	// happened. An error leaves the permit open, since the call may still land,
	// unless NotDone or ResultLost marks it.
	Act(ctx context.Context, attempt Attempt, payload []byte) (Result, error)
}

// Func is an Upstream that is only a function.
type Func func(ctx context.Context, attempt Attempt, payload []byte) (Result, error)

// Act calls f.
func (f Func) Act(ctx context.Context, attempt Attempt, payload []byte) (Result, error) {
	return f(ctx, attempt, payload)
}

// Resolver decides attempts whose holder is dead, paused or without an answer.
type Resolver interface {
	// Resolve either finds the attempt's effect or voids the attempt, in one
	// atomic step at the upstream, so that a holder that wakes later is refused
	// there. Several processes may resolve one attempt, and must get one answer.
	// Any error, marked or not, decides nothing.
	Resolve(ctx context.Context, attempt Attempt) (Resolution, error)
}

// Resolution is what a Resolver found. The zero value decides nothing.
type Resolution struct {
	// Outcome is ident.Committed if the effect was found, ident.Failed if the attempt
	// is void, and ident.Unknown if it can no longer land and the upstream cannot tell.
	Outcome ident.Outcome
	Result  Result
}

// ErrVoided is how Act says, marked with NotDone, that a Resolver was there first. The effect itself is not at fault.
var ErrVoided = errors.New("the attempt was voided, because a revoke waited for it or its holder fell silent")

// NotDone marks an error of Act: the effect did not happen and cannot happen any
// more. The permit settles as failed, and the key may be tried again. A timeout,
// a broken connection or a 5xx status is no such error. NotDone(nil) is nil.
func NotDone(err error) error { return mark(err, ident.Failed) }

// ResultLost marks an error of Act: the upstream has finished with the attempt,
// which can no longer land, and nobody can tell whether it happened. The permit
// settles as unknown, and certificates show the carrier as indeterminate.
// ResultLost(nil) is nil.
func ResultLost(err error) error { return mark(err, ident.Unknown) }

type marked struct {
	error
	outcome ident.Outcome
}

func (m *marked) Unwrap() error { return m.error }

func mark(err error, outcome ident.Outcome) error {
	if err == nil {
		return nil
	}
	return &marked{err, outcome}
}

// outcomeOf returns how an answer of Act settles the permit, or zero if it does not.
// It never looks inside joined errors, where a mark speaks for one part only.
func outcomeOf(err error) ident.Outcome {
	if err == nil {
		return ident.Committed
	}
	for ; err != nil; err = errors.Unwrap(err) {
		if m, ok := err.(*marked); ok { //nolint:errorlint // errors.As would descend into joined errors.
			return m.outcome
		}
	}
	return 0
}
