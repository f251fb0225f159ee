package authority

import (
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/outbox"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const (
	// stuckAfter is far beyond a failover. Pending revokes are looked at every stuckCheck.
	stuckAfter, stuckCheck = 10 * time.Second, time.Second
	// These bound the work of one entry, and the size of an event.
	stuckPerEntry = 256
	waitsPerEvent = 8
)

// revokeReporter is the part of a reporter that an announcer needs.
type revokeReporter interface {
	acknowledged(root ident.Root, record *pb.RootRecord) bool
	revocation(root ident.Root, record *pb.RootRecord) *apiv1.Revocation
}

// announcer hands a shard's events to the node that sends them, and finds the revokes that are stuck.
// Without a webhook it does nothing.
type announcer struct {
	*loop
	records
	submitter
	revokeReporter
	outbox  outbox.Outbox
	pending *rootSet
	ticking bool
	// pendingSince has when this leader first saw each pending revoke. The cut's own time is of a clock that may step.
	pendingSince map[ident.Root]replica.Instant
}

func (r *announcer) propose(command *pb.OutboxCommand, items int, then func()) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Outbox{Outbox: command}}
	r.submit(entry, items, adoptionDelay, func(result) { then() })
}

func (r *announcer) takeSubscribe(request *pb.Subscribe, reply replica.Answer[*pb.Empty]) {
	if request.Revision <= r.outbox.Revision() {
		reply(&pb.Empty{}, nil)
		return
	}
	r.propose(&pb.OutboxCommand{Command: &pb.OutboxCommand_Subscribe{Subscribe: request}}, 1, func() {
		r.keepTicking()
		reply(&pb.Empty{}, nil)
	})
}

// readEvents does not confirm the leadership. Its events are committed, and at worst were sent before.
func (r *announcer) readEvents(request *pb.ReadEvents, reply replica.Answer[*pb.EventPage]) {
	fetches, page := r.outbox.Read(request)
	r.readAhead(replica.Background, fetches, func() { reply(page(), nil) })
}

func (r *announcer) takeSent(request *pb.EventsSent, reply replica.Answer[*pb.Empty]) {
	r.propose(&pb.OutboxCommand{Command: &pb.OutboxCommand_Sent{Sent: request}}, 1, func() { reply(&pb.Empty{}, nil) })
}

func (r *announcer) keepTicking() {
	if !r.ticking && r.outbox.Webhooks() > 0 {
		r.ticking = true
		r.notePending()
		r.after(stuckCheck, r.tick)
	}
}

func (r *announcer) notePending() {
	pending := r.pending.all()
	since := make(map[ident.Root]replica.Instant, len(pending))
	for _, root := range pending {
		at, seen := r.pendingSince[root]
		if !seen {
			at = r.leader.Now()
		}
		since[root] = at
	}
	r.pendingSince = since
}

func (r *announcer) tick() {
	again := func() {
		r.ticking = false
		r.keepTicking()
	}
	if r.outbox.HasRemoved() {
		// An old revision changes no subscription, and deletes more events.
		r.propose(&pb.OutboxCommand{Command: &pb.OutboxCommand_Subscribe{Subscribe: &pb.Subscribe{}}}, 1, func() {})
	}
	r.announceStuck(again)
}

// announceStuck proposes one entry at a time, until every stuck revoke has its event.
func (r *announcer) announceStuck(done func()) {
	stuck, now := &pb.Stuck{}, r.leader.Now()
	for _, root := range r.pending.all() {
		if len(stuck.Revocations) == stuckPerEntry {
			break
		}
		if since, seen := r.pendingSince[root]; !seen || now-since < stuckAfter {
			continue
		}
		if record := r.root(root); !record.AnnouncedStuck && !r.acknowledged(root, record) {
			state := r.revocation(root, record)
			state.WaitingOn, state.Survivors = state.WaitingOn[:min(len(state.WaitingOn), waitsPerEvent)], nil
			stuck.Revocations = append(stuck.Revocations, state)
		}
	}
	if len(stuck.Revocations) == 0 {
		done()
		return
	}
	r.propose(&pb.OutboxCommand{Command: &pb.OutboxCommand_Stuck{Stuck: stuck}}, len(stuck.Revocations), func() {
		r.after(retryDelay, func() { r.announceStuck(done) })
	})
}
