package sink

import (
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
	// results has, by position, those that are known and not yet sent. There are unsent of them, in unsentBytes.
	results             [][]byte
	unsent, unsentBytes int
	unanswered          int
	finished            bool
	// parked says that an operation waits for the archive or for a quorum, which no other may wait for.
	parked bool
	// early holds the results that needed no entry.
	early []byte
}

func (q *opsRequest) answerNow(position int, result *Result) {
	start := len(q.early)
	q.early = result.append(q.early)
	q.answer(position, q.early[start:])
}

func (q *opsRequest) answer(position int, result []byte) {
	q.results[position] = result
	q.unsent, q.unsentBytes, q.unanswered = q.unsent+1, q.unsentBytes+len(result), q.unanswered-1
}

// answersAtOnce reports that no result waits here for another.
func (q *opsRequest) answersAtOnce() bool { return q.inParts || len(q.results) == 1 }

// flushUnlessLogged lets results share a reply with those that are about to come from the log.
func (q *opsRequest) flushUnlessLogged() {
	if q.logged == 0 {
		q.flush()
	}
}

// flush sends what may be sent.
func (q *opsRequest) flush() {
	more := q.unanswered > 0
	if q.finished || more && (!q.inParts || q.unsent == 0) {
		return
	}
	part := &pb.Results{Data: make([]byte, 0, q.unsentBytes), PartialReply: more}
	for position, result := range q.results {
		if result == nil {
			continue
		}
		part.Data, q.results[position] = append(part.Data, result...), nil
		if q.unsent < len(q.results) {
			part.Positions = append(part.Positions, uint32(position))
		}
	}
	q.unsent, q.unsentBytes, q.finished = 0, 0, !more
	q.reply(part, nil)
}
