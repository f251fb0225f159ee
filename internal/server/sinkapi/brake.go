package sinkapi

import (
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/reason"
)

const (
	// refusalRate is the cost, in each millisecond, that one root's stream may have refused before it is read slower.
	refusalRate = 16 << 10
	// refusalBurst is how much of that allowance a stream can save up.
	refusalBurst = 100 * time.Millisecond
	// sharedFor is how long a stream counts as shared after it has carried anything but one root's commits.
	sharedFor = 10 * time.Second
)

// brake slows the reading of a stream on which one root floods. To refuse a call, the node must still receive
// it, check its token and ask the leader, and other roots' calls wait behind all three. A stream that roots
// share is never slowed, since that would stop the innocent too.
type brake struct {
	// refused belongs to both the reader and the writer, and the rest to the reader.
	refused atomic.Int64

	root        []byte
	sharedUntil time.Time
	readAt      time.Time
}

// noteCall takes a call that has been read. The root is empty unless it is a commit.
func (b *brake) noteCall(root ident.Root, now time.Time) {
	if root != "" && string(root) == string(b.root) {
		return
	}
	if root == "" || b.root != nil {
		b.sharedUntil = now.Add(sharedFor)
	}
	b.root = append(b.root[:0], root...)
}

func (b *brake) noteAnswers(answers []*apiv1.SinkAnswer) {
	var refused int64
	for _, a := range answers {
		if why := reason.Reason(a.Error.GetReason()); why == reason.Overloaded || why == reason.Revoked {
			refused++
		}
	}
	b.refused.Add(refused)
}

// pause returns how long to wait after a batch. It takes the refused calls to have been like that batch's.
func (b *brake) pause(calls []*apiv1.SinkCall, now time.Time) time.Duration {
	refused := b.refused.Swap(0)
	if len(calls) == 0 || now.Before(b.sharedUntil) {
		return 0
	}
	bytes := 0
	for _, call := range calls {
		bytes += len(call.Commit.GetToken()) + len(call.Commit.GetPayload())
	}
	cost := refused * int64(schedule.Cost(1, bytes/len(calls)))
	owed := max(b.readAt.Sub(now), -refusalBurst) + time.Duration(cost)*time.Millisecond/refusalRate
	owed = min(owed, schedule.MaxWait)
	b.readAt = now.Add(owed)
	return max(owed, 0)
}
