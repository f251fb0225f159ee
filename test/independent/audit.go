package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/reason"
)

// cutPower comes before the evidence is read, so that none of it is served from memory.
func (s *site) cutPower(ctx context.Context) error {
	s.kill(s.allNodes()...)
	if err := s.run(s.allNodes()...); err != nil {
		return err
	}
	began := time.Now()
	s.awaitReady(ctx, s.allNodes())
	fmt.Printf("seed %d: ready %.1f s after the last loss of power\n", s.seed, time.Since(began).Seconds())
	return nil
}

// cutPowerWithoutStore leaves nothing to show that the disks are current. No key is then accepted, and no root
// can act. Once the store is back, the cluster needs no operator. The story's calls are judged only here.
func (s *story) cutPowerWithoutStore(ctx context.Context) error {
	ended, live := s.create(ctx, "a", "first"), s.create(ctx, "b", "second")
	c := s.spawn(ctx, s.plan(live, nil))
	if s.spawn(ctx, s.plan(ended, nil)) == nil || c == nil {
		return ctx.Err()
	}
	var seen rollback
	err := s.withoutStore(func() error {
		s.kill(s.allNodes()...)
		if err := s.run(s.allNodes()...); err != nil {
			return err
		}
		revoke := func() error {
			request := s.orderExactly(ended).request
			request.WaitMs = new(uint32(100))
			err := s.askAuthority(ctx, "Revoke", request, &apiv1.RevokeResponse{})
			if err == nil || errors.Is(err, reason.Pending) {
				addOnce(&seen.succeeded, "a revoke")
			}
			return err
		}
		s.persist(ctx, "an answer about "+ended.String()+" without the store", func() (bool, error) {
			err := revoke()
			waits := errors.Is(err, reason.OutcomeUnknown) && strings.Contains(err.Error(), "has kept this revoke")
			return waits || len(seen.succeeded) > 0, err
		})
		for until := time.Now().Add(2 * overLease); time.Now().Before(until); {
			s.tryForgotten(ctx, []*carrier{c}, &seen)
			_ = revoke() // Only its success counts.
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.judgeWait(seen)
	s.awaitReady(ctx, s.allNodes())
	// A node is ready before its groups have compared their history with the store's. Their next batches come after.
	s.awaitArchive(ctx, 0)
	s.runOnce(ctx, live)
	// The revoke is not repeated, since the cluster has kept it.
	s.finalCertificate(ctx, ended)
	return ctx.Err()
}

// cutPowerInTurn restarts every node, and leaves two members of each group up all the time.
func (s *site) cutPowerInTurn(ctx context.Context) error {
	return each(s.tiers, func(t *tier) error {
		for _, n := range t.members() {
			s.kill(n)
			if err := s.run(n); err != nil {
				return err
			}
			s.awaitReady(ctx, t.members())
		}
		return nil
	})
}

// These stories are played after the faults.
const storyWithoutStore, waitingStory, firstDoomedStory = 1 << 20, 1<<20 - 1, 1<<20 + 1

// audit returns what a restore must keep. It holds one story's ledger for each worker.
func (s *site) audit(ctx context.Context, stories []*story) ([]keepsake, error) {
	alone, waiting, cutPower := s.newStory(storyWithoutStore), s.newStory(waitingStory), s.cutPower
	if s.archive != nil {
		cutPower = waiting.cutPowerWithoutStore
	}
	if err := cutPower(ctx); err != nil {
		return nil, err
	}
	err := s.withoutStore(func() error {
		err := s.cutPowerInTurn(ctx)
		alone.runOnce(ctx, alone.create(ctx, "a", "first"))
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return nil, err
	}
	stories = append(stories, alone)
	due := waiting.markLeaving()
	for _, st := range stories {
		due += st.markLeaving()
	}
	s.awaitArchive(ctx, due)
	var mu sync.Mutex
	var kept []keepsake
	err = errors.Join(
		each(stories, func(st *story) error {
			st.rebindLate(ctx)
			st.probe(ctx)
			st.stopLate(ctx)
			st.countOn(ctx)
			return nil
		}),
		s.readUpstream(ctx, stories),
		each(stories, func(st *story) error {
			if err := st.readEvidence(ctx, 100); err != nil {
				return err
			}
			st.history.absences = s.absences
			judge(&st.history, s.outages, s.findings)
			if k := st.keep(); st == alone || st.random.below(len(stories)) < restoredStories {
				for _, e := range k.epochs {
					e.ledger = nil
				}
				mu.Lock()
				kept = append(kept, k)
				mu.Unlock()
			}
			st.history = history{}
			return nil
		}),
	)
	return kept, err
}

// Only the story of a mass revoke has more than mostCountedRoots.
const mostCountedRoots = 64

// countOn gives each root of the story one more epoch. The services' counts then show what became of the last effects
// before it, and of those that a fence overtook.
func (s *story) countOn(ctx context.Context) {
	newest := map[string]*epoch{}
	for _, e := range s.epochs {
		if newest[e.root] != nil || len(newest) < mostCountedRoots {
			newest[e.root] = e
		}
	}
	for _, e := range newest {
		// The next epoch of a root that expires would do so too.
		if e.reason != expired {
			s.runOnce(ctx, s.reauthorize(ctx, e))
		}
	}
}

// runOnce has an epoch make one effect at each service that counts, and ends it.
func (s *story) runOnce(ctx context.Context, e *epoch) {
	if c := s.spawn(ctx, s.plan(e, nil)); c != nil {
		for _, l := range []*route{c.route(tickets), c.route(payments)} {
			if r := s.commit(ctx, l, s.newKey(l), 0); r == nil && ctx.Err() == nil {
				s.flag(progressAfterHealing, "%s was refused under a live epoch", l)
			}
		}
	}
	s.revoke(ctx, s.orderExactly(e))
	s.finalCertificate(ctx, e)
}

func each[T any](stories []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, st := range stories {
		group.Go(func() error { return do(st) })
	}
	return group.Wait()
}

func (s *site) readUpstream(ctx context.Context, stories []*story) error {
	routes := map[string]*route{}
	for _, st := range stories {
		for _, c := range st.carriers {
			routes[c.id] = c.route(mail)
		}
	}
	return s.mailServer.Record(ctx, "", func(e *standin.Entry) {
		if key, ok := parseKey(e.Key); !ok || routes[e.Carrier] == nil {
			s.flag(upstreamMatchesLedger, "the upstream got %+v, which nobody sent", *e)
		} else if l := routes[e.Carrier]; e.Real {
			l.acts = append(l.acts, act{key: key, attempt: e.AttemptID, at: e.Ended})
		}
	})
}

// readEvidence gives one epoch in so many to the product's verifier too.
func (s *story) readEvidence(ctx context.Context, verifyOneIn int) error {
	for _, e := range s.seals {
		s.finalCertificate(ctx, e)
	}
	for _, e := range s.certified() {
		envelope := s.finalCertificate(ctx, e)
		s.readRevisions(ctx, e)
		s.awaitEvents(ctx, e)
		s.exportLedger(ctx, e)
		e.lastShown = &apiv1.Revocation{}
		s.insist(ctx, "looking at "+e.String(), func() error {
			return s.askAuthority(ctx, "GetRevocation", e.ref(), e.lastShown)
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.random.oneIn(verifyOneIn) {
			if err := s.runVerifier(e, envelope); err != nil {
				return err
			}
		}
	}
	return nil
}

// exportLedger takes an epoch that has ended.
func (s *story) exportLedger(ctx context.Context, e *epoch) {
	if e.ledger = s.readLedger(ctx, e); ctx.Err() == nil {
		e.exports = append(e.exports, summarize(e.ledger))
	}
}

func (s *story) readLedger(ctx context.Context, e *epoch) []*apiv1.Receipt {
	return s.readPages(ctx, e, func(*apiv1.ListAcceptancesResponse) {})
}

func (s *story) readPages(ctx context.Context, e *epoch,
	see func(*apiv1.ListAcceptancesResponse)) (rows []*apiv1.Receipt) {
	request := &apiv1.ListAcceptancesRequest{Root: e.root, Epoch: e.number}
	for more := true; more; {
		more = false
		s.insist(ctx, "exporting "+e.String(), func() error {
			page, err := s.client.ListAcceptances(ctx, request)
			if err == nil {
				rows, request.PageToken = append(rows, page.Acceptances...), page.NextPageToken
				see(page)
				more = page.NextPageToken != ""
			}
			return err
		})
	}
	return rows
}
