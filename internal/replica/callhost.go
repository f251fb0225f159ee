package replica

import (
	"time"

	"github.com/rootfence/rootfence/internal/replica/calls"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// callHost is a Node as its calls.Router and its links.Monitor see it.
type callHost struct{ *Node }

func (h callHost) Now() Instant                                     { return h.shell.Now() }
func (h callHost) RoundTrip() time.Duration                         { return h.links.Farthest() }
func (h callHost) Later(reply func())                               { h.shell.Later(reply) }
func (h callHost) Send(to topology.NodeID, lane Lane, frame []byte) { h.send(to, lane, frame) }
func (h callHost) Warn(message string, args ...any)                 { h.warnRarely(message, args...) }

func (h callHost) Offer(group topology.GroupID, q *calls.Request) {
	if r := h.replica(group); !r.post(priorityOf(q), func() { r.onRequest(q) }) {
		q.Reply(nil, reason.Overloaded.Errorf("the leader of group %d has too many requests waiting; try again later",
			group))
	}
}

func priorityOf(q *calls.Request) Priority {
	switch {
	case q.Gathered && q.Class == calls.Urgent:
		return GatheredUrgent
	case q.Gathered:
		return Gathered
	case q.Class == calls.Urgent:
		return Urgent
	case q.Class == calls.Background:
		return Background
	}
	return Normal
}

func (h callHost) WonSinceStart(group topology.GroupID, term uint64) bool {
	r := h.replica(group)
	return r != nil && r.firstWon.Load() != 0 && term >= r.firstWon.Load()
}

func (h callHost) Locate(group topology.GroupID, tell func(calls.Location)) {
	if r := h.replica(group); r != nil {
		r.hear(func(r *replica) { tell(r.location()) })
	} else {
		tell(calls.Location{})
	}
}
