package front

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
	// The Caller notices a leader that has fallen silent, so a timeout means a lost
	// frame or a slow leader. It doubles each time, so that a slow one can finish.
	firstTimeout = time.Second
)

// question is a request that may be sent any number of times.
type question struct {
	to      *topology.Group
	request proto.Message
	// writes says that an attempt without an answer may have changed something.
	writes             bool
	urgent, background bool
	// holds is how long the leader may rightly keep the request before it answers.
	holds time.Duration
	// uncertain is set once an attempt may have changed something.
	uncertain bool
}

// qualify keeps a refusal from saying that nothing was done, when an earlier attempt may have done it.
func (q *question) qualify(err error) error {
	if r := reason.Of(err); q.uncertain && (r.Temporary() || r == reason.OutcomeUnknown) {
		return reason.OutcomeUnknown.Errorf("%s did not confirm the request (%v); send the same request again", q.to.Name, err)
	}
	return err
}

// ask sends the question until a leader answers it, or ctx or patience ends.
func ask[Reply proto.Message](ctx context.Context, caller replica.Caller, q *question) (Reply, error) {
	type answer struct {
		message proto.Message
		err     error
	}
	var reply Reply
	err := persist(ctx, q, func(timeout time.Duration) error {
		answers := make(chan answer, 1)
		options := replica.CallOptions{Timeout: timeout, Urgent: q.urgent, Background: q.background}
		caller.Call(q.to.ID, q.request, options, func(m proto.Message, err error) {
			answers <- answer{m, err}
		})
		select {
		case a := <-answers:
			var ok bool
			if reply, ok = a.message.(Reply); !ok && a.err == nil {
				return reason.OutcomeUnknown.Errorf("%s answered with a %T; check that all nodes run the same version", q.to.Name, a.message)
			}
			return a.err
		case <-ctx.Done():
			return reason.OutcomeUnknown.Errorf("the time ran out")
		}
	})
	return reply, err
}

// persist makes attempts at the question.
func persist(ctx context.Context, q *question, attempt func(timeout time.Duration) error) error {
	giveUp := time.Now().Add(patience + q.holds)
	for failures, timeout := 0, firstTimeout; ; failures++ {
		began := time.Now()
		err := attempt(q.holds + timeout)
		r := reason.Of(err)
		q.uncertain = q.uncertain || (q.writes && r == reason.OutcomeUnknown)
		if r != reason.OutcomeUnknown && !r.Temporary() {
			return err
		}
		// Only urgent work insists on an overloaded group.
		backOff := r == reason.Overloaded && !q.urgent
		if !backOff && time.Now().Before(giveUp) && ctx.Err() == nil && backoff.Wait(ctx, min(failures+1, maxBackoffs)) {
			if time.Since(began) >= timeout {
				timeout *= 2
			}
			timeout = max(min(timeout, time.Until(giveUp)), firstTimeout/10)
			continue
		}
		if r == reason.OutcomeUnknown && !q.writes {
			return reason.Unavailable.Errorf("%s did not answer; try again, and check that most of its nodes are up", q.to.Name)
		}
		return q.qualify(err)
	}
}

// maxBackoffs keeps the pauses between attempts short next to an election.
const maxBackoffs = 4
