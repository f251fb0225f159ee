package rpc

import (
	"log/slog"
	"runtime/debug"

	"github.com/rootfence/rootfence/reason"
)

// Survive must be deferred by each goroutine that works for a single call. It turns a panic into that call's failure.
// If the process ended, the client would carry the fatal request to one node after another.
// It is not for a group's loop, whose state a panic leaves broken.
func Survive(failure *error) {
	if cause := recover(); cause != nil {
		slog.Error("panic serving a call", "cause", cause, "stack", string(debug.Stack()))
		*failure = reason.OutcomeUnknown.Errorf("this call met a bug in rootfence, and may have taken effect; " +
			"report the panic that is in the server's log")
	}
}
