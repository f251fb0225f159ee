package sink

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const (
	// expiryInterval is how often a leader compares the permits of stopped holders with the declarations.
	expiryInterval = 50 * time.Millisecond
	// maxExpiring bounds the permits that it ends at one time.
	maxExpiring = 1024
	// clockMargin lengthens a declared time by this fraction of itself, in case the leader's clock runs fast.
	clockMargin = 16
)

// expiry ends the permits that a declaration of the service's owner covers.
//
// Unless the call has no effects, it leaves a permit whose holder has not stopped: a paused one can still send.
// The declared time runs on one node's own clock, from when that node first saw the stop,
// so a new leader waits it out again.
type expiry struct {
	next replica.Instant
	// busy says that settlements are on their way through the log.
	busy bool
}

func (r *role) declarations() *apiv1.Declarations {
	if r.leasedDeclarations != nil {
		return r.leasedDeclarations(r.names.Group.Service)
	}
	return r.leader.Map().Declarations(r.names.Group.Service)
}

// endDeclared returns when it next has work.
func (r *role) endDeclared(now replica.Instant) replica.Instant {
	e := &r.expiry
	if len(r.permits.stopped) == 0 && len(r.permits.awaited)+len(r.permits.contestedReads) == 0 {
		return replica.Never
	}
	if now < e.next {
		return e.next
	}
	owner := r.declarations()
	var due []ending
	for _, p := range r.permits.stopped {
		p.stoppedAt = cmp.Or(p.stoppedAt, now)
		if outcome, reliesOn := p.declaredEnd(owner, now); outcome != ident.Open {
			due = append(due, ending{p, outcome, reliesOn})
		}
	}
	inTheWay := r.permitsInTheWay(owner)
	for _, p := range inTheWay {
		if reliesOn := r.readUnderWay(p, owner); reliesOn != "" {
			due = append(due, ending{p, ident.Read, reliesOn})
		}
	}
	e.next = now + max(expiryInterval, time.Duration(len(r.permits.stopped)+len(inTheWay))*restToSearch)
	if e.busy || len(due) == 0 {
		return e.next
	}
	slices.SortFunc(due, func(a, b ending) int { return byAttempt(a.permit, b.permit) })
	var ops []byte
	for _, p := range due[:min(len(due), maxExpiring)] {
		settle := Op{
			Kind: Settle, Carrier: p.carrier, Layout: p.admit().Layout, Key: p.admit().Key, Attempt: p.attempt,
			Outcome: p.outcome, Declaration: []byte(p.reliesOn),
		}
		ops = settle.Append(ops)
	}
	e.busy = true
	r.takeOps(&pb.Ops{Data: ops}, func(*pb.Results, error) { e.busy = false })
	return e.next
}

// ending is how a declaration ends a permit.
type ending struct {
	*permit
	outcome  ident.Outcome
	reliesOn string
}

// permitsInTheWay returns those that may be reads, whose holder has not stopped, and that somebody waits for.
func (r *role) permitsInTheWay(owner *apiv1.Declarations) []*permit {
	waitedFor := slices.Collect(maps.Values(r.permits.contestedReads))
	if owner != nil {
		for root := range r.permits.awaited {
			waitedFor = append(waitedFor, r.permits.awaitedOf(root)...)
		}
	}
	return slices.DeleteFunc(waitedFor, func(p *permit) bool { return p.stop != nil })
}

// declaredEnd returns the outcome that the declarations give a permit now, and the one relied on, or ident.Open.
// A declaration that was made after the holder stopped counts too.
func (p *permit) declaredEnd(owner *apiv1.Declarations, now replica.Instant) (ident.Outcome, string) {
	switch owner = declared.At(owner, p.admit().Upstream()); {
	case owner == nil:
	case p.laterNoEffects(owner) != "":
		return ident.Read, p.laterNoEffects(owner)
	case p.admit().Read && owner.ReadsHaveNoEffects:
		return ident.Read, declared.Reads
	case p.status == declared.Accepted && declared.IsFinal(owner, p.status):
		return ident.Committed, declared.FinalStatus(p.status)
	case declared.IsFinal(owner, p.status):
		return ident.Unknown, declared.FinalStatus(p.status)
	case p.mayBeJob(): // The declared time is about a request, which a job outlasts.
	case declared.Time(owner) > 0 && p.timeLeft(owner, now) == 0:
		return ident.Unknown, declared.FinishedWithin(declared.Time(owner))
	}
	return ident.Open, ""
}

func (p *permit) timeLeft(owner *apiv1.Declarations, now replica.Instant) time.Duration {
	wait := declared.Time(owner) + declared.Time(owner)/clockMargin
	return max(cmp.Or(p.stoppedAt, now)+wait-now, 0)
}

// prospect returns, for a permit whose holder has stopped, the declaration that would end it,
// and how much of the declared time is left.
func (r *role) prospect(p *permit) (wouldEnd string, endsInMs uint64) {
	all := r.declarations()
	owner, now := declared.At(all, p.admit().Upstream()), r.leader.Now()
	if outcome, _ := p.declaredEnd(owner, now); outcome != ident.Open {
		return "", uint64(expiryInterval.Milliseconds())
	}
	if declared.Time(owner) > 0 && !p.mayBeJob() {
		endsInMs = uint64(p.timeLeft(owner, now).Milliseconds()) + 1
	}
	switch {
	case owner != all: // A new declaration would be about another upstream.
	case p.admit().Read:
		wouldEnd = declared.Reads
	case p.isJob(): // Its 202 is known not to be final.
	case p.status != 0:
		wouldEnd = declared.FinalStatus(p.status)
	case endsInMs == 0 && !p.mayBeJob():
		wouldEnd = declared.AnyTime
	}
	return wouldEnd, endsInMs
}
