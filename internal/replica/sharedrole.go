package replica

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// sharedEntryBytes is the size past which no proposal joins an entry. Heartbeats leave only between entries.
const sharedEntryBytes = 256 << 10

// sharedRole is the Role of a sharedLog. It steps only the tenants to which something has happened, so a turn costs
// nothing for the others.
type sharedRole struct {
	leader  *leadership
	tenants []*tenantLeader
	byID    map[topology.GroupID]*tenantLeader
	// common is what Common has made.
	common any

	// due has the tenants that need a step now, and gathered those that need one in the next round.
	due, gathered tenantSet
	// wake is no later than any tenant's.
	wake Instant

	// suspect is whether the log was at the last step. Cleared counts the tenants that have cleared it.
	suspect bool
	cleared int

	// next has the proposals for the next entry, and nextBytes their size.
	next      []proposal
	nextBytes int
	hurried   bool
	// unapplied has the proposals that are not yet applied, oldest first.
	unapplied []proposal
}

type proposal struct {
	tenant  *tenantLeader
	data    []byte
	applied func(any)
}

// tenantSet has tenants in the order in which they were added.
type tenantSet struct {
	list []*tenantLeader
	has  []bool
}

func (s *tenantSet) add(t *tenantLeader) {
	if !s.has[t.place] {
		s.has[t.place], s.list = true, append(s.list, t)
	}
}

// drain removes and visits each tenant, also those that a visit adds.
func (s *tenantSet) drain(visit func(*tenantLeader)) {
	for i := 0; i < len(s.list); i++ {
		s.has[s.list[i].place] = false
		visit(s.list[i])
	}
	s.list = s.list[:0]
}

func (s *sharedLog) Lead(leader Leader) Role {
	s.role = &sharedRole{
		leader: leader.(*leadership), byID: map[topology.GroupID]*tenantLeader{}, suspect: leader.Suspect(),
	}
	for _, t := range s.tenants {
		s.role.add(t)
	}
	return s.role
}

func (r *sharedRole) add(tenant *tenant) {
	t := &tenantLeader{Leader: r.leader, log: r, id: tenant.id, place: len(r.tenants)}
	r.tenants, r.byID[t.id] = append(r.tenants, t), t
	r.due.has, r.gathered.has = append(r.due.has, false), append(r.gathered.has, false)
	t.role = tenant.machine.Lead(t)
	t.stir()
}

func (r *sharedRole) Request(request proto.Message, reply Reply) {
	r.leader.r.openNewTenants()
	group := r.leader.taking.Group
	if t := r.byID[group]; t != nil {
		t.stir()
		t.role.Request(request, reply)
	} else {
		reply(nil, reason.Unavailable.Errorf("the leader of group %d lacks the configuration and keys for it; "+
			"have an operator run `rootfence status`", group))
	}
}

func (r *sharedRole) Step() Instant {
	now := r.leader.Now()
	if len(r.gathered.list) > 0 && r.leader.Round() {
		r.gathered.drain(r.due.add)
	}
	if cleared := r.suspect && !r.leader.Suspect(); cleared || now >= r.wake {
		r.suspect, r.wake = r.leader.Suspect(), Never
		for _, t := range r.tenants {
			if cleared || now >= t.wake {
				r.due.add(t)
			} else {
				r.wake = min(r.wake, t.wake)
			}
		}
	}
	r.due.drain(func(t *tenantLeader) {
		if t.wake = t.role.Step(); t.stirred {
			t.wake, t.stirred = min(t.wake, nextMultiple(now, tickInterval)), false
		}
		r.wake = min(r.wake, t.wake)
	})
	r.proposeNext()
	return r.wake
}

// IsStarting implements Starter.
func (r *sharedRole) IsStarting() bool {
	return slices.ContainsFunc(r.tenants, func(t *tenantLeader) bool { return IsStarting(t.role) })
}

func (r *sharedRole) proposeNext() {
	if len(r.next) == 0 {
		return
	}
	entry := make([]byte, 0, r.nextBytes+len(r.next)*2*binary.MaxVarintLen32)
	for _, p := range r.next {
		entry = codec.AppendBytes(binary.AppendUvarint(entry, uint64(p.tenant.id)), p.data)
		p.tenant.inNext = false
	}
	if r.leader.Propose(entry, func(any) {}); r.hurried {
		r.leader.Hurry()
	}
	clear(r.next)
	r.next, r.nextBytes, r.hurried = r.next[:0], 0, false
}

// nextApplied returns the callback of the proposal that is about to be applied, which may be nil.
func (r *sharedRole) nextApplied() func(any) {
	p := r.unapplied[0]
	r.unapplied[0], r.unapplied = proposal{}, r.unapplied[1:]
	p.tenant.stir()
	return p.applied
}

// tenantLeader is the Leader that one tenant's Role sees. Each of its callbacks gets the tenant a step.
type tenantLeader struct {
	Leader
	log   *sharedRole
	id    topology.GroupID
	place int
	role  Role
	wake  Instant
	// stirred says that something has happened to it since its last step.
	stirred bool
	// inNext says that the log's next entry has one of its proposals.
	inNext bool
	// hasCleared says that it has called ClearSuspicion.
	hasCleared bool
}

// stir gets the tenant a step now, and one at the next tick. After those it sleeps for as long as its Role says.
func (t *tenantLeader) stir() {
	t.stirred = true
	t.log.due.add(t)
}

func (t *tenantLeader) Propose(data []byte, applied func(any)) {
	if len(data) == 0 {
		panic("replica: a proposal is empty")
	}
	r := t.log
	if t.inNext || r.nextBytes+len(data) > sharedEntryBytes {
		r.proposeNext()
	}
	r.next, r.nextBytes, t.inNext = append(r.next, proposal{tenant: t, data: data}), r.nextBytes+len(data), true
	r.unapplied = append(r.unapplied, proposal{tenant: t, applied: applied})
}

func (t *tenantLeader) Hurry() { t.log.hurried = len(t.log.next) > 0 }

func (t *tenantLeader) Round() bool {
	inRound := t.Leader.Round()
	if !inRound {
		t.log.gathered.add(t)
	}
	return inRound
}

// ClearSuspicion speaks only for this tenant's history. An idle tenant has lost nothing even on an old disk.
func (t *tenantLeader) ClearSuspicion() {
	if !t.hasCleared {
		t.hasCleared = true
		t.log.cleared++
	}
	if t.log.cleared == len(t.log.leader.r.group().Tenants()) {
		t.Leader.ClearSuspicion()
	}
}

func (t *tenantLeader) Read(ready func()) { t.Leader.Read(t.thenStep(ready)) }

func (t *tenantLeader) Offload(priority Priority, job, done func()) {
	t.Leader.Offload(priority, job, t.thenStep(done))
}

func (t *tenantLeader) thenStep(callback func()) func() {
	return func() {
		t.stir()
		callback()
	}
}

func (t *tenantLeader) Call(to topology.GroupID, request proto.Message, options CallOptions, done Reply) {
	t.Leader.Call(to, request, options, func(message proto.Message, err error) {
		t.stir()
		done(message, err)
	})
}

// Common returns the one T that the Roles of all the tenants of the leader's log share, for as long as they last.
// They run on one goroutine. A Role with a log of its own gets a new T, so each Role asks once.
func Common[T any](leader Leader) *T {
	for {
		switch l := leader.(type) {
		case *tenantLeader:
			if l.log.common == nil {
				l.log.common = new(T)
			}
			return l.log.common.(*T)
		case interface{ Unwrap() Leader }:
			leader = l.Unwrap()
		default:
			return new(T)
		}
	}
}
