package relay

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
)

// Start is Ask without a goroutine that waits, unless the first attempt fails. The call must have no Allowed.
// Start never blocks. Done runs once, on any goroutine, and must not block.
func Start[R proto.Message](caller replica.Caller, request replica.Request[R], call *Call, done func(R, error)) {
	began := time.Now()
	replica.Call(caller, call.To.ID, request, call.options(call.Holds+FirstTimeout), func(reply R, err error) {
		if err == nil {
			done(reply, nil)
			return
		}
		call.failed = &failedAttempt{began, err}
		go func() { done(Ask(context.Background(), caller, request, call)) }()
	})
}

// failedAttempt is a call's first, which Retry goes on from.
type failedAttempt struct {
	began time.Time
	err   error
}

func (call *Call) options(timeout time.Duration) replica.CallOptions {
	return replica.CallOptions{
		Timeout: timeout, Urgent: call.Urgent, Background: call.Background, Gathered: call.Gathered,
	}
}
