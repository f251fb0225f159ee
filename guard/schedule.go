package guard

import (
	"cmp"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/share"
)

const (
	// maxResolving bounds the permits that are being resolved. Roots that are not fenced may take only half of it.
	maxResolving, maxResolvingRoot = 1024, 256
	// A revoke waits for all of its root's permits, so while one is undecided the others need no haste. A root's
	// permits are tried again one at a time, repeatInterval apart, and each that settles lets repeatBurst more go.
	repeatInterval = 100 * time.Millisecond
	repeatBurst    = 4
)

type resolved struct {
	permit *apiv1.Permit
	err    error
}

type setback struct {
	failures int
	until    time.Time
	seen     circumstances
}

// circumstances is what may make a resolver's next try go better, so a change of it ends a pause.
type circumstances struct {
	fenced, holderStopped, holderQuiet bool
}

func circumstancesOf(p *apiv1.Permit) circumstances {
	return circumstances{p.Fenced || p.Suspended, p.HolderState == ident.HolderStopped, isQuiet(p)}
}

// schedule decides which due permit is resolved next, so that no root's slow permits hold up another root's revoke.
type schedule struct {
	// running and setbacks are by attempt id.
	running  map[string]bool
	setbacks map[string]setback
	// roots has those with a permit that is listed or running.
	roots map[ident.Root]*rootsTurn
	// fenced and live have the roots that have a permit ready, in the order of their turns.
	fenced, live []*rootsTurn
	turns        uint64
}

func rootOf(p *apiv1.Permit) ident.Root { return ident.NewRoot(p.Root, p.Epoch) }

// rootsTurn is one root's part of the schedule.
type rootsTurn struct {
	// ready may be resolved now, and waiting must first pause.
	ready, waiting []*apiv1.Permit
	running        int
	lastTurn       uint64
	lastRepeat     time.Time
}

// replace takes a new listing. A root's permits that have failed least go first.
func (s *schedule) replace(permits []*apiv1.Permit, now time.Time) {
	old := *s
	s.setbacks, s.roots, s.fenced, s.live = map[string]setback{}, map[ident.Root]*rootsTurn{}, nil, nil
	for id, root := range old.roots {
		if root.ready, root.waiting = nil, nil; root.running > 0 {
			s.roots[id] = root
		}
	}
	rank := func(p *apiv1.Permit) int {
		if p.Fenced {
			return 2 * old.setbacks[p.AttemptId].failures
		}
		return 2*old.setbacks[p.AttemptId].failures + 1
	}
	slices.SortStableFunc(permits, func(a, b *apiv1.Permit) int { return cmp.Compare(rank(a), rank(b)) })
	for _, p := range permits {
		b, hasFailed := old.setbacks[p.AttemptId]
		if hasFailed {
			s.setbacks[p.AttemptId] = b
		}
		if s.roots[rootOf(p)] == nil {
			s.roots[rootOf(p)] = cmp.Or(old.roots[rootOf(p)], &rootsTurn{})
		}
		switch root := s.roots[rootOf(p)]; {
		case s.running[p.AttemptId]:
		case !hasFailed || b.seen != circumstancesOf(p):
			s.offer(root, p)
		case now.Before(b.until) || now.Sub(root.lastRepeat) < repeatInterval:
			root.waiting = append(root.waiting, p)
		default:
			s.offer(root, p)
			root.lastRepeat = now
		}
	}
	for _, line := range [][]*rootsTurn{s.fenced, s.live} {
		slices.SortStableFunc(line, func(a, b *rootsTurn) int { return cmp.Compare(a.lastTurn, b.lastTurn) })
	}
}

// offer makes a permit ready, and puts its root in line unless it is there.
func (s *schedule) offer(root *rootsTurn, p *apiv1.Permit) {
	if root.ready = append(root.ready, p); len(root.ready) > 1 {
		return
	}
	if p.Fenced {
		s.fenced = append(s.fenced, root)
	} else {
		s.live = append(s.live, root)
	}
}

// next returns a permit to resolve now, or nil.
func (s *schedule) next() *apiv1.Permit {
	if p := s.nextIn(&s.fenced, maxResolving); p != nil {
		return p
	}
	return s.nextIn(&s.live, maxResolving/2)
}

// nextIn serves the first root that has not had its share of the limit, and sends it to the back of the line.
func (s *schedule) nextIn(line *[]*rootsTurn, limit int) *apiv1.Permit {
	for tries := len(*line); tries > 0 && len(s.running) < limit; tries-- {
		root := (*line)[0]
		var p *apiv1.Permit
		if root.running < maxResolvingRoot && share.Fits(1, root.running, len(s.running), limit) {
			p, root.ready = root.ready[0], root.ready[1:]
		}
		if *line = (*line)[1:]; len(root.ready) > 0 {
			*line = append(*line, root)
		}
		if p != nil && !s.running[p.AttemptId] {
			s.turns++
			s.running[p.AttemptId], root.running, root.lastTurn = true, root.running+1, s.turns
			return p
		}
	}
	return nil
}

// finish returns how often the permit has failed, or 0 if it is settled.
func (s *schedule) finish(r resolved, now time.Time) int {
	id, root := r.permit.AttemptId, s.roots[rootOf(r.permit)]
	delete(s.running, id)
	root.running--
	if r.err == nil {
		n := min(repeatBurst, len(root.waiting))
		for _, p := range root.waiting[:n] {
			s.offer(root, p)
		}
		root.waiting = root.waiting[n:]
		return 0
	}
	failures := s.setbacks[id].failures + 1
	delay := backoff.Delay(failures)
	if r.permit.Fenced {
		delay = min(delay, 2*pollInterval)
	}
	s.setbacks[id] = setback{failures, now.Add(delay), circumstancesOf(r.permit)}
	return failures
}
