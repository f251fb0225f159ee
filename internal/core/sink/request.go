package sink

import (
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// opsRequest collects the results of one request, whose operations may go into different entries.
type opsRequest struct {
	reply replica.Answer[*pb.Results]
	// inParts lets results leave as they come, so that a root with a backlog holds up nobody that shares its request.
	inParts bool
	// digests has the payloads' digests, if the sender has made them.
	digests []byte
	// arrived is when the operations reached the sender's node, which is when their deadline starts.
	arrived replica.Instant
	// logged counts the operations that are on their way through the log.
	logged int
	// data has the results that are not yet sent, as they came, and unsent says whose they are.
	data             []byte
	unsent           []resultSpan
	size, unanswered int
	finished         bool
	// parked says that an operation waits for the archive or for a quorum, which no other may wait for.
	parked bool
	// replayed counts the bytes of its large replays.
	replayed int
}

// A replay is small and its result may be large, so without a bound one request could ask for 264 MiB.
// Those of up to smallReplay bytes add 4 MiB at most, and are never refused.
const smallReplay, maxReplayed = 1 << 10, replica.MaxFrame / 2

// takeReplay reports whether the request has room for a replay's result.
func (q *opsRequest) takeReplay(bytes int) bool {
	if bytes <= smallReplay {
		return true
	}
	q.replayed += bytes
	return q.replayed <= maxReplayed
}

type resultSpan struct{ position, from, to uint32 }

func byPosition(a, b resultSpan) int { return cmp.Compare(a.position, b.position) }

// answer copies an encoded result.
func (q *opsRequest) answer(position int, result []byte) {
	if q.unsent == nil {
		q.unsent = make([]resultSpan, 0, q.unanswered)
	}
	if len(q.data)+len(result) > cap(q.data) {
		const spare = 4
		q.data = slices.Grow(q.data, len(result)+(q.unanswered-1)*min(len(result)+spare, typicalResultBytes))
	}
	from := uint32(len(q.data))
	q.data, q.unanswered = append(q.data, result...), q.unanswered-1
	q.unsent = append(q.unsent, resultSpan{uint32(position), from, uint32(len(q.data))})
}

// answersAtOnce reports that no result waits here for another.
func (q *opsRequest) answersAtOnce() bool { return q.inParts || q.size == 1 }

// flushUnlessLogged lets results share a reply with those that are about to come from the log.
func (q *opsRequest) flushUnlessLogged() {
	if q.logged == 0 {
		q.flush()
	}
}

// flush sends what may be sent.
func (q *opsRequest) flush() {
	more := q.unanswered > 0
	if q.finished || more && (!q.inParts || len(q.unsent) == 0) {
		return
	}
	part := &pb.Results{Data: q.data, PartialReply: more}
	switch {
	case len(q.unsent) == q.size && slices.IsSortedFunc(q.unsent, byPosition):
	case q.inParts:
		part.Positions = make([]uint32, len(q.unsent))
		for i, span := range q.unsent {
			part.Positions[i] = span.position
		}
	default:
		slices.SortFunc(q.unsent, byPosition)
		part.Data = make([]byte, 0, len(q.data))
		for _, span := range q.unsent {
			part.Data = append(part.Data, q.data[span.from:span.to]...)
		}
	}
	q.data, q.unsent, q.finished = nil, q.unsent[:0], !more
	q.reply(part, nil)
}
