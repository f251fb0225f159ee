package hosting

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const maxAttendees = 4096

// attendees are the edges that have polled a node lately. A node cannot call an edge, so its questions go out in the
// answers to those polls, and their answers come with the next.
type attendees struct {
	mu     sync.Mutex
	bySeat map[seat]*attendee
}

// seat is where an edge's questions wait. Any key can name any holder, so each key has seats of its own.
type seat struct{ keyName, holder string }

// attendee needs the lock of its attendees.
type attendee struct {
	name   string
	seenAt time.Time
	serves func(service string) bool
	// questions are by nonce, and asked says that there may be a new one.
	questions map[uint64]question
	asked     chan struct{}
}

type question struct {
	probe  *pb.Probe
	answer chan *pb.Probe
}

// reply has no answer if the edge was silent.
type reply struct {
	edge   string
	answer *pb.Probe
}

// forgetSilent keeps the edges that the control group lists, since those may be serving through other nodes.
func (all *attendees) forgetSilent(listed []*pb.EdgeHolder) {
	maps.DeleteFunc(all.bySeat, func(at seat, a *attendee) bool {
		return time.Since(a.seenAt) > control.KeyLease &&
			!slices.ContainsFunc(listed, func(e *pb.EdgeHolder) bool { return e.Holder == at.holder })
	})
}

// enter notes a poll, and delivers its answers.
func (all *attendees) enter(
	keyName string, poll *pb.Attendance, serves func(string) bool, listed []*pb.EdgeHolder,
) (*attendee, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forgetSilent(listed)
	at := seat{keyName, poll.Edge.GetHolder()}
	a := all.bySeat[at]
	if a == nil {
		if len(all.bySeat) >= maxAttendees {
			return nil, reason.Overloaded.Errorf("%d edges poll this node already; stop some", maxAttendees)
		}
		if all.bySeat == nil {
			all.bySeat = map[seat]*attendee{}
		}
		a = &attendee{questions: map[uint64]question{}, asked: make(chan struct{}, 1)}
		all.bySeat[at] = a
	}
	a.name, a.seenAt, a.serves = poll.Edge.GetName(), time.Now(), serves
	for _, answer := range poll.Answers {
		if q, isOpen := a.questions[answer.Nonce]; isOpen {
			q.answer <- answer
			delete(a.questions, answer.Nonce)
		}
	}
	return a, nil
}

// await holds a poll until there is a question or other news.
func (all *attendees) await(ctx context.Context, a *attendee, hasNews func() bool) {
	ctx, cancel := context.WithTimeout(ctx, PollWait)
	defer cancel()
	for ctx.Err() == nil && !hasNews() && len(all.unanswered(a)) == 0 {
		select {
		case <-a.asked:
		case <-time.After(offerInterval):
		}
	}
}

func (all *attendees) unanswered(a *attendee) (probes []*pb.Probe) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, q := range a.questions {
		probes = append(probes, q.probe)
	}
	return probes
}

// serving returns a service's edges by their holders. An edge whose key has been replaced is at its newest seat.
func (all *attendees) serving(service string) map[string]*attendee {
	found := map[string]*attendee{}
	for at, a := range all.bySeat {
		if other := found[at.holder]; a.serves(service) && (other == nil || a.seenAt.After(other.seenAt)) {
			found[at.holder] = a
		}
	}
	return found
}

// ask puts a question to each edge of a service, except the one with the sender's holder.
func (all *attendees) ask(
	ctx context.Context, service, sender string, probe *pb.Probe, listed []*pb.EdgeHolder,
) []*reply {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forgetSilent(listed)
	probe.Nonce = rand.Uint64()
	var replies []*reply
	for holder, a := range all.serving(service) {
		if holder == sender {
			continue
		}
		r, q := &reply{edge: a.name}, question{probe, make(chan *pb.Probe, 1)}
		replies, a.questions[probe.Nonce] = append(replies, r), q
		select {
		case a.asked <- struct{}{}:
		default:
		}
		asking.Go(func() {
			select {
			case r.answer = <-q.answer:
			case <-ctx.Done():
				all.mu.Lock()
				defer all.mu.Unlock()
				delete(a.questions, probe.Nonce)
			}
		})
	}
	return replies
}
