// Package relay has what the Authority and Sink APIs share: requests to the leaders of groups,
// with their retries; page tokens for lists that span groups; and batched streams.
package relay

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// patience is how long a request is retried. It spans several elections.
	patience = 5 * time.Second
	// FirstTimeout is that of the first attempt. The Caller notices a silent leader, so a timeout
	// means a lost frame or a slow leader. It doubles each time, so that a slow one can finish.
	FirstTimeout = time.Second
)

// Request is a request that may be sent any number of times.
type Request struct {
	To      *topology.Group
	Message proto.Message
	// Writes says that an attempt without an answer may have changed something.
	Writes             bool
	Urgent, Background bool
	// Holds is how long the leader may rightly keep the request before it answers.
	Holds time.Duration
	// uncertain is set once an attempt may have changed something.
	uncertain bool
}

// Qualify keeps a refusal from saying that nothing was done, when an earlier attempt may have done it.
func (q *Request) Qualify(err error) error {
	if r := reason.Of(err); q.uncertain && (r.Temporary() || r == reason.OutcomeUnknown) {
		return reason.OutcomeUnknown.Errorf("%s did not confirm the request (%v); send the same request again", q.To.Name, err)
	}
	return err
}

// Ask sends the request until a leader answers it, or ctx or patience ends.
func Ask[Reply proto.Message](ctx context.Context, caller replica.Caller, q *Request) (Reply, error) {
	type answer struct {
		message proto.Message
		err     error
	}
	var reply Reply
	err := Retry(ctx, q, func(timeout time.Duration) error {
		answers := make(chan answer, 1)
		options := replica.CallOptions{Timeout: timeout, Urgent: q.Urgent, Background: q.Background}
		caller.Call(q.To.ID, q.Message, options, func(m proto.Message, err error) {
			answers <- answer{m, err}
		})
		select {
		case a := <-answers:
			var ok bool
			if reply, ok = a.message.(Reply); !ok && a.err == nil {
				return reason.OutcomeUnknown.Errorf("%s answered with a %T; check that all nodes run the same version", q.To.Name, a.message)
			}
			return a.err
		case <-ctx.Done():
			return reason.OutcomeUnknown.Errorf("the time ran out")
		}
	})
	return reply, err
}

// Retry makes attempts at the request.
func Retry(ctx context.Context, q *Request, attempt func(timeout time.Duration) error) error {
	giveUp := time.Now().Add(patience + q.Holds)
	for failures, timeout := 0, FirstTimeout; ; failures++ {
		began := time.Now()
		err := attempt(q.Holds + timeout)
		r := reason.Of(err)
		q.uncertain = q.uncertain || (q.Writes && r == reason.OutcomeUnknown)
		if r != reason.OutcomeUnknown && !r.Temporary() {
			return err
		}
		// Only urgent work insists on an overloaded group.
		backOff := r == reason.Overloaded && !q.Urgent
		if !backOff && time.Now().Before(giveUp) && ctx.Err() == nil && backoff.Wait(ctx, min(failures+1, maxBackoffs)) {
			if time.Since(began) >= timeout {
				timeout *= 2
			}
			timeout = max(min(timeout, time.Until(giveUp)), FirstTimeout/10)
			continue
		}
		if r == reason.OutcomeUnknown && !q.Writes {
			return reason.Unavailable.Errorf("%s did not answer; try again, and check that most of its nodes are up", q.To.Name)
		}
		return q.Qualify(err)
	}
}

// maxBackoffs keeps the pauses between attempts short next to an election.
const maxBackoffs = 4

// UnknownService is the error for a service that the cluster's map lacks.
func UnknownService(service string) error {
	return reason.NotFound.Errorf(
		"this cluster has no service %.60q; check its spelling, or have an operator add it", service)
}
