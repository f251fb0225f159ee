package sink

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/reason"
)

// maxRowReads run at a time. The others wait, as long as any other work.
const maxRowReads = 2

// rowReads is the linearizable reads of a root's rows, such as the pages of an export.
type rowReads struct {
	running int
	waiting []waitingRead
}

type waitingRead struct {
	since         replica.Instant
	start, refuse func()
}

// readRows answers with what read makes of the rows, on another goroutine.
// First, archived may take the request and report that the rows have left.
func readRows[R proto.Message](
	r *role, root ident.Root, reply replica.Answer[R], archived func() bool, read func(*ledger.Rows) R,
) {
	var answer R
	start := func() {
		if archived() {
			return
		}
		r.rowReads.running++
		rows := r.ledger.Root(root).Rows()
		r.leader.Offload(replica.Background, func() { answer = read(rows) }, func() {
			r.rowReads.running--
			reply(answer, nil)
			r.startRowReads()
		})
	}
	refuse := func() {
		reply(answer, reason.Overloaded.Errorf("too many reads are waiting at %s; try again", r.names.Group.Name))
	}
	r.leader.Read(func() {
		if len(r.rowReads.waiting) >= maxWaitingLists {
			refuse()
			return
		}
		r.rowReads.waiting = append(r.rowReads.waiting, waitingRead{r.leader.Now(), start, refuse})
		r.startRowReads()
	})
}

func (r *role) startRowReads() {
	for q := &r.rowReads; len(q.waiting) > 0 && q.running < maxRowReads; {
		next := q.waiting[0]
		q.waiting[0], q.waiting = waitingRead{}, q.waiting[1:]
		if r.leader.Now()-next.since > schedule.MaxWait {
			next.refuse()
		} else {
			next.start()
		}
	}
}
