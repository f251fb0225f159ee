package main

import (
	"context"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
)

// rebindAll moves carriers while nothing races it, or repeats such a move, so it must succeed.
func (s *story) rebindAll(ctx context.Context, carriers []*carrier, to *epoch) {
	request := &apiv1.RebindRequest{ToRoot: to.root, ToEpoch: to.number}
	for _, c := range carriers {
		request.Carriers = append(request.Carriers, c.id)
	}
	s.insist(ctx, "rebinding to "+to.String(), func() error {
		sent := now()
		reply, err := s.client.Rebind(ctx, request)
		s.noteRebind(carriers, to, sent, reply, err)
		return err
	})
}

// rebind races a revoke. Sometimes it leaves an unknown outcome as it is.
func (s *story) rebind(ctx context.Context, c *carrier, to *epoch) {
	s.persist(ctx, "rebinding "+c.id, func() (bool, error) {
		err := s.rebindOnce(ctx, c, to)
		s.count("racing rebinds: "+answerNames[answerTo(err)], 1)
		return answerTo(err).isFinal() || s.random.oneIn(3), err
	})
}

func (s *story) rebindOnce(ctx context.Context, c *carrier, to *epoch) error {
	sent, reply := now(), &apiv1.RebindResponse{}
	err := s.askAuthority(ctx, "Rebind",
		&apiv1.RebindRequest{Carriers: []string{c.id}, ToRoot: to.root, ToEpoch: to.number}, reply)
	s.noteRebind([]*carrier{c}, to, sent, reply, err)
	if answerTo(err) > gotRevoked {
		s.flag(reasonsFit, "rebinding %s to %s: %v", c.id, to, err)
	}
	return err
}

func (s *story) noteRebind(carriers []*carrier, to *epoch, sent instant, reply *apiv1.RebindResponse, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range carriers {
		c.noteRebind(to, sent, now(), err)
		if err == nil && !slices.Contains(reply.Rebound, c.id) {
			s.flag(reasonsFit, "rebinding %s to %s succeeded, and listed %v", c.id, to, reply.Rebound)
		}
	}
}

// rebindLate comes after the last revoke. It repeats each rebind that has had an answer other than "did nothing",
// and tries one at random. Every unknown outcome thus becomes one that the ledger can be held against.
func (s *story) rebindLate(ctx context.Context) {
	carriers := s.allCarriers()
	if len(carriers) == 0 {
		return
	}
	var calls sync.WaitGroup
	ask := func(c *carrier, to *epoch) {
		calls.Go(func() {
			s.persist(ctx, "rebinding "+c.id+" late", func() (bool, error) {
				err := s.rebindOnce(ctx, c, to)
				s.count("rebinds after the last revoke: "+answerNames[answerTo(err)], 1)
				return answerTo(err).isFinal(), err
			})
		})
	}
	s.locked(func() {
		ask(pick(s.random, carriers), pick(s.random, s.epochs))
		for _, c := range carriers {
			for _, to := range s.epochs {
				if c.mayHold.of(to) != never || c.refused.of(to) != never {
					ask(c, to)
				}
			}
		}
	})
	calls.Wait()
}

// tryRevived has carriers act and spawn after a repeat of their rebind, when all their roots have ended. The judge
// finds any that can.
func (s *story) tryRevived(ctx context.Context, carriers []*carrier) {
	for _, c := range carriers {
		if l := pick(s.random, c.routes); l.service == vault {
			s.hold(ctx, l, s.newKey(l))
		} else {
			s.commit(ctx, l, s.newKey(l), s.random.below(3))
		}
		s.spawn(ctx, s.plan(nil, c))
	}
}
