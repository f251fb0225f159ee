package replica

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Frames and log entries carry values of any type. The functions in this file are the only places
// where such a value gets its type back, so cores and shells need no type assertions.

// Request is a message to a group's leader whose reply is an R. Package pb pairs them, in replies.go.
type Request[R proto.Message] interface {
	proto.Message
	// ReplyType returns nil. It lets the compiler check a request's reply at both ends of a call.
	ReplyType() R
}

// Sender is a Leader or a Caller.
type Sender interface {
	Call(to topology.GroupID, request proto.Message, options CallOptions, done Reply)
}

// Call sends a request to a group's leader, and gives done its reply or an error.
// A reply of another type says nothing of what the leader did, so it becomes OUTCOME_UNKNOWN.
func Call[R proto.Message](
	sender Sender, to topology.GroupID, request Request[R], options CallOptions, done func(R, error),
) {
	sender.Call(to, request, options, func(message proto.Message, err error) {
		reply, ok := message.(R)
		if err == nil && !ok {
			err = reason.OutcomeUnknown.Errorf(
				"group %d answered a %T with a %T; check that all nodes run the same version", to, request, message)
		}
		done(reply, err)
	})
}

// Answer is a Reply that takes only an R.
type Answer[R proto.Message] func(R, error)

// AnswerTo narrows a Reply to the type that the request's caller expects.
func AnswerTo[R proto.Message](_ Request[R], reply Reply) Answer[R] {
	return func(message R, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		reply(message, nil)
	}
}

// Propose proposes an entry for which Apply returns a T. Any other result is a bug, and panics.
func Propose[T any](leader Leader, data []byte, applied func(T)) {
	leader.Propose(data, func(result any) { applied(result.(T)) })
}
