package sink

import (
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/reason"
)

const (
	// After making a list, the leader makes no other for about five times what it took to look at a root
	// or a permit, to sort one that matches, and to encode one.
	restToLook  = 300 * time.Nanosecond
	restToSort  = time.Microsecond
	restToSpell = 10 * time.Microsecond
	// restToSearch puts off the next search for neglected permits, for each that the last one looked at.
	restToSearch = 10 * time.Microsecond
	// listBurst is the rest that may be owed before a list has to wait.
	listBurst       = 50 * time.Millisecond
	maxWaitingLists = 4096
	pageRows        = 1000
)

// lists paces the listing of permits. A list costs as much as there are open permits, and every process
// of a service polls. Unpaced, that keeps a leader from its heartbeats and from settling,
// so the permits never get fewer.
type lists struct {
	// waiting has the requests whose read is confirmed. Any later page is right for them.
	waiting []waitingList
	rested  replica.Instant
	// neglected is what the last search found.
	neglected  []*permit
	nextSearch replica.Instant
	// resolvers wait for a fence.
	resolvers []waitingResolver
}

type waitingResolver struct {
	until replica.Instant
	reply replica.Answer[*pb.Empty]
}

type waitingList struct {
	listQuery
	reply replica.Answer[*pb.PermitPage]
}

type listQuery struct {
	root, holderPrefix    string
	dueOnly, voidableOnly bool
	after                 uint64
}

func (r *role) takeList(request *pb.ListPermits, reply replica.Answer[*pb.PermitPage]) {
	r.leader.Read(func() {
		if len(r.lists.waiting) >= maxWaitingLists {
			reply(nil, r.errTooManyLists())
			return
		}
		query := listQuery{request.Root, request.HolderPrefix, request.DueOnly, request.VoidableOnly, request.After}
		r.lists.waiting = append(r.lists.waiting, waitingList{query, reply})
	})
}

func (r *role) errTooManyLists() error {
	return reason.Overloaded.Errorf("too many lists of permits are waiting at %s; poll less often", r.names.Group.Name)
}

func (r *role) takeAwaitFence(request *pb.AwaitFence, reply replica.Answer[*pb.Empty]) {
	if len(r.lists.resolvers) >= maxWaitingLists {
		reply(nil, r.errTooManyLists())
		return
	}
	until := r.leader.Now() + time.Duration(request.WaitMs)*time.Millisecond
	r.lists.resolvers = append(r.lists.resolvers, waitingResolver{until, reply})
}

// wakeResolvers answers those that have a fence to look at or have waited long enough, and returns when the next has.
func (r *role) wakeResolvers(now replica.Instant) replica.Instant {
	wake, held := replica.Never, r.lists.resolvers[:0]
	for _, w := range r.lists.resolvers {
		if r.permits.newlyFenced || w.until <= now {
			w.reply(&pb.Empty{}, nil)
		} else {
			wake, held = min(wake, w.until), append(held, w)
		}
	}
	r.lists.resolvers = held
	return wake
}

// serveLists gives one page to all who ask the same, and returns when it next has work.
func (r *role) serveLists(now replica.Instant) replica.Instant {
	for l := &r.lists; len(l.waiting) > 0; {
		if due := l.rested - listBurst; now < due {
			return due
		}
		query := l.waiting[0].listQuery
		page, rest := r.listPermits(query)
		if query.dueOnly && query.voidableOnly && query.after == 0 {
			r.wakeResolvers(now)
			r.permits.newlyFenced = false
		}
		l.rested = max(l.rested, now) + rest
		l.waiting = slices.DeleteFunc(l.waiting, func(w waitingList) bool {
			if w.listQuery == query {
				w.reply(page, nil)
			}
			return w.listQuery == query
		})
	}
	return replica.Never
}

func (r *role) listPermits(query listQuery) (page *pb.PermitPage, rest time.Duration) {
	now := r.moment()
	var matches []*permit
	looked := 0
	consider := func(open []*permit) {
		looked++
		if query.root == "" || open[0].root.Name() == query.root {
			looked, matches = looked+len(open), append(matches, open...)
		}
	}
	if query.dueOnly {
		for root := range r.permits.awaited {
			if awaited := r.permits.awaitedOf(root); len(awaited) > 0 {
				consider(awaited)
			}
		}
		for _, p := range r.neglectedPermits(now) {
			if !p.isAwaited() {
				consider([]*permit{p})
			}
		}
	} else {
		for _, open := range r.permits.roots() {
			consider(open)
		}
	}
	matches = slices.DeleteFunc(matches, func(p *permit) bool { return !query.selects(p) })
	slices.SortFunc(matches, byAttempt)
	page = &pb.PermitPage{}
	for _, p := range matches[:min(len(matches), pageRows)] {
		page.Permits = append(page.Permits, r.describe(p, now, query))
	}
	if len(page.Permits) == pageRows {
		page.Next = matches[pageRows-1].attempt
	}
	return page, time.Duration(looked)*restToLook + time.Duration(len(matches))*restToSort +
		time.Duration(len(page.Permits))*restToSpell
}

func (q *listQuery) selects(p *permit) bool {
	admit := p.admit()
	return p.attempt > q.after && (admit.Voidable || !q.voidableOnly) &&
		strings.HasPrefix(codec.View(admit.Holder), q.holderPrefix)
}

// neglectedPermits searches only now and then, since every fence makes the resolvers list.
func (r *role) neglectedPermits(now moment) []*permit {
	l := &r.lists
	if now.own >= l.nextSearch {
		l.neglected, l.nextSearch = l.neglected[:0], now.own
		for p := range r.oldPermits(now) {
			if l.nextSearch += restToSearch; r.neglected(p, now) {
				l.neglected = append(l.neglected, p)
			}
		}
	}
	// A permit that has closed may have been used again, for a new one.
	l.neglected = slices.DeleteFunc(l.neglected, func(p *permit) bool { return p.closed || !r.neglected(p, now) })
	return l.neglected
}

// neglected reports that resolvers should take the permit, even if no fence waits for it.
func (r *role) neglected(p *permit, now moment) bool {
	silence := r.silence(p, now)
	unanswered := p.stop != nil && len(p.stop.Payload)+len(p.stop.ExternalRef) == 0
	return silence >= OverdueAfter || (p.contested || unanswered || p.isJob()) && silence >= contestedAfter
}

// describe spells a guard's permit so that Settle refuses it, since that guard may still be sending.
// Only the lists of a resolver and of a dead holder's successor have it as it was admitted.
func (r *role) describe(p *permit, now moment, query listQuery) *apiv1.Permit {
	admit := p.admit()
	forPeople := !query.voidableOnly && query.holderPrefix == ""
	id := permitid.ID{
		Cluster: r.names.Cluster, Service: r.names.Group.Service, Layout: r.names.Group.Layout,
		Carrier: p.carrier, Key: admit.Key, Attempt: p.attempt,
		Listed: forPeople && strings.HasSuffix(codec.View(admit.Holder), ident.GuardMark),
	}
	out := &apiv1.Permit{
		Permit: id.String(), AttemptId: r.names.AttemptID(p.attempt), Service: id.Service,
		Carrier: id.Carrier.String(), Key: string(id.Key), Root: p.root.Name(), Epoch: p.root.Epoch(),
		Holder: string(admit.Holder), Operation: string(admit.Operation), PayloadDigest: admit.PayloadDigest,
		AgeMs: uint64(p.age(now.wall).Milliseconds()), Fenced: p.isFenced(),
		Overdue:  r.silence(p, now) >= OverdueAfter,
		Voidable: admit.Voidable, VoidScope: string(admit.VoidScope), HolderState: r.holderState(p),
		Suspended: p.suspended, SilenceMs: uint64(r.silence(p, now).Milliseconds()),
	}
	admit.allTraits().Describe(out, p.stop.leftBehind())
	if p.stop != nil {
		out.ExternalRef = string(p.stop.ExternalRef)
		out.WouldEnd, out.EndsInMs = r.prospect(p)
	}
	return out
}
