// Package reason is the vocabulary of errors that servers, SDKs and commands share.
//
// A reason says what the caller may conclude. An error without one concludes
// nothing, so it counts as OutcomeUnknown.
package reason

import (
	"errors"
	"fmt"

	"github.com/rootfence/rootfence/api/commonv1"
)

// Header is the HTTP header and gRPC metadata key that carries the reason.
const Header = "Rootfence-Reason"

// Reason is a stable code. It is an error, so errors.Is(err, reason.Revoked) works.
type Reason string

// The reasons.
const (
	// Revoked is final: this did not happen and never will.
	Revoked Reason = "REVOKED"

	// StaleView, Overloaded and Unavailable: this attempt did nothing; try again.
	StaleView   Reason = "STALE_VIEW"
	Overloaded  Reason = "OVERLOADED"
	Unavailable Reason = "UNAVAILABLE"
	// Suspended: this attempt did nothing; try again later. Clients return it at once, since a person must end it.
	Suspended Reason = "SUSPENDED"

	// OutcomeUnknown and InProgress: it may have happened; try again with the same key.
	OutcomeUnknown Reason = "OUTCOME_UNKNOWN"
	InProgress     Reason = "IN_PROGRESS"

	// Pending means cut, and not yet acknowledged.
	Pending Reason = "PENDING"
	// Forced means fenced and certified, but an operator abandoned a permit, or a restore ended the epoch.
	Forced Reason = "FORCED"
	// Overruled means that a Suspend or a Resume has taken effect, and that another call
	// keeps some of its epochs from the state that it asked for.
	Overruled Reason = "OVERRULED"
	// KeyReused means the same key with another payload.
	KeyReused Reason = "KEY_REUSED"
	// AnswerUnavailable comes from a guard or a proxy: the upstream answered, and that answer cannot be given.
	AnswerUnavailable Reason = "ANSWER_UNAVAILABLE"

	// Invalid and the rest are the caller's mistake; nothing changed.
	Invalid         Reason = "INVALID"
	TooLarge        Reason = "TOO_LARGE"
	NotFound        Reason = "NOT_FOUND"
	Unauthenticated Reason = "UNAUTHENTICATED"
	Forbidden       Reason = "FORBIDDEN"
)

func (r Reason) Error() string { return string(r) }

// Temporary reports that the attempt did nothing and may be made again.
func (r Reason) Temporary() bool {
	return r == StaleView || r == Overloaded || r == Unavailable || r == Suspended
}

// Uncertain reports that the call may have taken effect, and may be made again with the same key.
func (r Reason) Uncertain() bool { return r == OutcomeUnknown || r == InProgress }

// Errorf returns an error with this reason. The message gives the cause and the next step.
func (r Reason) Errorf(format string, args ...any) *Error {
	return &Error{Reason: r, Message: fmt.Sprintf(format, args...)}
}

// Error is a failure with a reason.
type Error struct {
	Reason  Reason
	Message string
	// Revocations has, with Pending, Forced and Overruled, every epoch that the call covers.
	Revocations []*commonv1.Revocation
	// Rebound has the carriers that a failed Rebind did rebind.
	Rebound []string
}

func (e *Error) Error() string { return string(e.Reason) + ": " + e.Message }

// Unwrap returns the reason.
func (e *Error) Unwrap() error { return e.Reason }

// Of returns the reason of err: "" for nil, and OutcomeUnknown if it has none.
func Of(err error) Reason {
	if err == nil {
		return ""
	}
	if r, ok := errors.AsType[Reason](err); ok {
		return r
	}
	return OutcomeUnknown
}

// ToProto returns err as it travels, or nil for nil.
func ToProto(err error) *commonv1.Error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return &commonv1.Error{
			Reason: string(e.Reason), Message: e.Message, Revocations: e.Revocations, Rebound: e.Rebound,
		}
	}
	return &commonv1.Error{Reason: string(Of(err)), Message: err.Error()}
}

// FromProto returns the error that travelled, or nil if it has no reason.
func FromProto(e *commonv1.Error) error {
	if e.GetReason() == "" {
		return nil
	}
	return &Error{Reason: Reason(e.Reason), Message: e.Message, Revocations: e.Revocations, Rebound: e.Rebound}
}
