package guard

import (
	"errors"

	"github.com/rootfence/rootfence/reason"
)

// failure is an error with the guard's own reason. errors.Is and errors.As reach
// its cause, but never a reason inside the cause: an upstream that was told
// REVOKED by someone else must not make this effect look refused.
type failure struct {
	verdict *reason.Error
	cause   error
}

func failed(r reason.Reason, what string, cause error) error {
	return &failure{r.Errorf("%s (%v); try again with the same key", what, cause), cause}
}

func (f *failure) Error() string { return f.verdict.Error() }

func (f *failure) Unwrap() error { return f.verdict }

func (f *failure) Is(target error) bool {
	_, isReason := target.(reason.Reason)
	return !isReason && errors.Is(f.cause, target)
}

func (f *failure) As(target any) bool {
	switch target.(type) {
	case *reason.Reason, **reason.Error:
		return false
	}
	return errors.As(f.cause, target)
}

// mayPassLater reports whether a call is worth repeating in the background.
// A service's key may be revoked before its file has the new one.
func mayPassLater(err error) bool {
	return transient(err) || reason.Of(err) == reason.Unauthenticated
}

// transient reports whether the same call to the sink may succeed soon.
func transient(err error) bool {
	r := reason.Of(err)
	return r.Temporary() && r != reason.Suspended || r == reason.OutcomeUnknown
}
