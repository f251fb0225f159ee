package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// pause is one suspension of an epoch. Each time is never until it has come.
type pause struct {
	// sent is the start of the first Suspend, and held the end of the first that succeeded.
	sent, held instant
	// resumeSent and resumed are the same for the Resume that ends it.
	resumeSent, resumed instant
	// exports has the epoch's export at two moments between held and resumeSent.
	exports []export

	// outlasted has the answers to other keys' Resumes, while it stood.
	outlasted []error

	by      apiKey
	suspend *apiv1.SuspendRequest
	resume  *apiv1.ResumeRequest
}

// covers reports whether all of a time lies in the part of the pause in which nothing may happen.
func (p *pause) covers(from, to instant) bool { return p.held < from && to < p.resumeSent }

// suspend returns once the suspension has taken hold, while spawns, holders and stop reports race it.
func (s *story) suspend(ctx context.Context, e *epoch, by apiKey) *pause {
	id := fmt.Sprint("pause ", len(e.pauses), " of ", e)
	p := &pause{by: by, sent: now(), held: never, resumeSent: never, resumed: never}
	p.suspend = &apiv1.SuspendRequest{RequestId: id, Reason: revokeReason,
		WaitMs: new(uint32(pick(s.random, []int{0, 20, 500, 2000})))}
	p.resume = &apiv1.ResumeRequest{RequestId: id, WaitMs: p.suspend.WaitMs}
	if s.random.oneIn(3) {
		p.suspend.Labels = s.labels("first")
	} else {
		p.suspend.Roots = []*apiv1.RootEpoch{e.ref()}
	}
	p.resume.Roots = []*apiv1.RootEpoch{e.ref()}
	s.locked(func() { e.pauses = append(e.pauses, p) })

	var racers sync.WaitGroup
	resolving, stop := context.WithCancel(ctx)
	racers.Go(func() { s.every(resolving, 300*time.Millisecond, func() { s.resolve(ctx, e) }) })
	racers.Go(func() {
		s.every(resolving, 100*time.Millisecond, func() {
			// A report is often the first to say that the suspension has taken hold.
			shown := s.readReport(resolving, e).GetSuspension()
			if shown.GetState() == "acknowledged" && shown.SuspendedBy == by.name {
				s.locked(func() { p.held = min(p.held, now()) })
			}
		})
	})
	racers.Go(func() { _, _ = s.spawnOnce(ctx, s.plan(e, nil)) })
	for _, c := range s.bornUnder(e) {
		if l := c.route(vault); l != nil {
			racers.Go(func() { s.hold(ctx, l, s.newKey(l)) })
		}
	}
	s.persist(ctx, "suspending "+e.String(), func() (bool, error) {
		reply := &apiv1.SuspendResponse{}
		err := s.askWithKey(ctx, p.by.secret, "Suspend", p.suspend, reply)
		switch {
		case err == nil && len(reply.Suspensions) == 1:
			if s.random.oneIn(2) {
				p.resume.RequestId, p.resume.Suspension = "", reply.Suspensions[0].Number
			}
		case errors.Is(err, reason.Forced):
		case answerTo(err).isFinal():
			s.flag(suspensionsHold, "suspending %s got %v, %v", e, reply, err)
		default:
			return false, err
		}
		s.locked(func() { p.held = min(p.held, now()) })
		return true, nil
	})
	stop()
	racers.Wait()
	s.count(suspensionsCount, 1)
	return p
}

// tryPaused asks for everything that a suspension must refuse, and for replays, which it must answer.
func (s *story) tryPaused(ctx context.Context, e *epoch, p *pause, stranger *carrier) {
	p.exports = append(p.exports, summarize(s.readLedger(ctx, e)))
	_, _ = s.spawnOnce(ctx, s.plan(e, nil))
	_ = s.rebindOnce(ctx, stranger, e)
	for _, c := range s.bornUnder(e) {
		l, answered := pick(s.random, c.routes), uint32(0)
		s.locked(func() { answered = l.answered })
		if answered > 0 && l.service != vault {
			s.commit(ctx, l, answered-1, s.random.below(3))
			s.count("replays under a suspension", 1)
		}
	}
	// The ends of earlier suspensions come again.
	for _, earlier := range e.pauses[:len(e.pauses)-1] {
		_ = s.askWithKey(ctx, earlier.by.secret, "Resume", earlier.resume, &apiv1.ResumeResponse{})
	}
	s.readReport(ctx, e)
	sleep(ctx, s.random.upTo(time.Second))
	p.exports = append(p.exports, summarize(s.readLedger(ctx, e)))
}

// overlap has another key suspend the epoch too, and then ends the first suspension. It returns the one that stands.
func (s *story) overlap(ctx context.Context, e *epoch, first *pause, by apiKey) *pause {
	second := s.suspend(ctx, e, by)
	first.resumeSent = now()
	// By then the call by label has nothing of its own left to end.
	byLabel := &apiv1.ResumeRequest{Labels: s.labels("first"), RequestId: "after " + first.suspend.RequestId}
	for _, request := range []*apiv1.ResumeRequest{first.resume, byLabel} {
		s.persist(ctx, "resuming "+e.String()+" in part", func() (bool, error) {
			err := s.askWithKey(ctx, first.by.secret, "Resume", request, &apiv1.ResumeResponse{})
			if answerTo(err).isFinal() {
				second.outlasted = append(second.outlasted, err)
			}
			return answerTo(err).isFinal(), err
		})
	}
	first.resumed = now()
	return second
}

func (s *story) resume(ctx context.Context, e *epoch, p *pause) {
	p.resumeSent = now()
	s.persist(ctx, "resuming "+e.String(), func() (bool, error) {
		reply := &apiv1.ResumeResponse{}
		err := s.askWithKey(ctx, p.by.secret, "Resume", p.resume, reply)
		revoked := e.cutSent != never
		if fits := errors.Is(err, reason.Revoked) == revoked && (revoked || len(reply.Resumed) == 1); !fits &&
			answerTo(err).isFinal() {
			s.flag(suspensionsEnd, "resuming %s (revoked: %t) got %v, %v", e, revoked, reply, err)
		}
		return answerTo(err).isFinal(), err
	})
	p.resumed = now()
	// The Suspend comes again, as it would from a node that was paused.
	_ = s.askWithKey(ctx, p.by.secret, "Suspend", p.suspend, &apiv1.SuspendResponse{})
	state := &apiv1.Revocation{}
	s.insist(ctx, "looking at "+e.String(), func() error {
		return s.askAuthority(ctx, "GetRevocation", e.ref(), state)
	})
	if state.Suspension != nil {
		s.flag(suspensionsEnd, "%s was resumed at %s, and has %v", e, clock(p.resumed), state.Suspension)
		s.insist(ctx, "resuming "+e.String(), func() error {
			return s.askAuthority(ctx, "Resume", &apiv1.ResumeRequest{Roots: p.resume.Roots}, &apiv1.ResumeResponse{})
		})
		p.resumed = now()
	}
}

// judgePauses comes after each carrier's routes have been judged.
func (j *judgement) judgePauses(rows map[*route][]row) {
	for _, e := range j.epochs {
		for _, p := range e.pauses {
			if len(p.exports) == 2 && p.exports[0] != p.exports[1] {
				j.flag(suspensionsHold, "%s was suspended from %s, and had the exports %v", e, clock(p.held), p.exports)
			}
			for _, err := range p.outlasted {
				if err == nil || !strings.Contains(err.Error(), p.by.name) {
					j.flag(suspensionsAreOwn, "%s had suspended %s, and another key's Resume got %v", p.by.name, e, err)
				}
				j.count(overlapsCount, 1)
			}
			for _, c := range j.carriers {
				j.judgePaused(e, p, c)
			}
		}
	}
	for l, keys := range rows {
		for _, a := range l.acts {
			if a.key < l.keys && keys[a.key].Receipt != nil && keys[a.key].Outcome != abandoned {
				j.judgePausedEffect(keys[a.key], a.at, a.at)
			}
		}
		for _, refused := range l.suspended {
			if !j.maySuspend(l.carrier, refused) {
				j.flag(suspensionsEnd, "%s was SUSPENDED at %s, when none of its roots was", l, clock(refused.to))
			}
		}
		j.count(suspendedCount, len(l.suspended))
	}
}

func (j *judgement) judgePaused(e *epoch, p *pause, c *carrier) {
	if c.birth == e && len(c.origin.given) > 0 && p.covers(c.origin.firstSent, c.origin.given[0].to) {
		j.flag(suspensionsHold, "%s was born while %s was suspended", c.id, e)
	}
	if c.birth != e && p.covers(c.mayHold.of(e), c.heldSince.of(e)) {
		j.flag(suspensionsHold, "%s was rebound to %s, which was suspended", c.id, e)
	}
}

// judgePausedEffect takes an effect that is known to have happened between two times.
func (j *judgement) judgePausedEffect(r row, from, to instant) {
	for _, p := range r.under.pauses {
		if p.covers(from, to) {
			j.flag(suspensionsHold, "%s happened after %s, and %s was suspended from %s to %s",
				r.Id, clock(from), r.under, clock(p.held), clock(p.resumeSent))
		}
	}
}

func (j *judgement) maySuspend(c *carrier, call interval) bool {
	return slices.ContainsFunc(j.epochs, func(e *epoch) bool {
		return (e == c.birth || c.mayHold.of(e) != never) &&
			slices.ContainsFunc(e.pauses, func(p *pause) bool { return p.sent < call.to && call.from < p.resumed })
	})
}
