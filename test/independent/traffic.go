package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

const (
	pumpTick = 10 * time.Millisecond
	// routeWindow keeps a group that is down from taking all of a story's calls.
	routeWindow = 192
)

// sending is what the traffic keeps of a route. The judge does not read it.
type sending struct {
	underWay int
	ended    bool
	// again has keys to retry, and answered one that has its receipt, plus one.
	again    []uint32
	answered uint32
}

// shot is one call that is about to be made.
type shot struct {
	route   *route
	key     uint32
	altered bool
	options client.Options
}

func (s *story) pump(ctx context.Context, stop <-chan struct{}, rate int) {
	random := rand.New(rand.NewPCG(s.seed, uint64(s.random.below(1<<30))))
	ticker := time.NewTicker(pumpTick)
	defer ticker.Stop()
	var shots []shot
	request, done := &apiv1.CommitRequest{}, func(error) { s.open.Done() }
	for last, due := time.Now(), 0.0; ; {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		due, last = due+min(time.Since(last), 10*pumpTick).Seconds()*float64(rate), time.Now()
		shots, due = s.aim(shots[:0], int(due), random), due-float64(int(due))
		s.open.Add(len(shots))
		for _, next := range shots {
			if next.route.service == vault {
				go func() {
					defer s.open.Done()
					s.hold(ctx, next.route, next.key)
					s.locked(func() { next.route.underWay-- })
				}()
				continue
			}
			s.fire(ctx, next, request, done)
		}
	}
}

// fire does not wait for the answer. The request may be used again as soon as it returns.
func (s *story) fire(ctx context.Context, t shot, request *apiv1.CommitRequest, done func(error)) {
	sent, via := now(), s.clientFor(t)
	via.CommitFunc(ctx, t.route.service, t.fill(request), t.options,
		func(reply *apiv1.CommitResponse, err error) {
			s.note(t, sent, reply, err)
			if err == nil && via != s.client {
				s.count(edgeFramesCount, 1)
			}
			done(err)
		})
}

func (t shot) fill(request *apiv1.CommitRequest) *apiv1.CommitRequest {
	request.Token, request.Key = t.route.carrier.token, keyText(t.key)
	request.Payload = appendPayload(request.Payload[:0], t.key, t.altered)
	return request
}

// aim picks about n calls. Most are new keys at atomic services, in a single attempt, so that each reason speaks for
// one attempt.
func (s *story) aim(shots []shot, n int, random *rand.Rand) []shot {
	s.mu.Lock()
	defer s.mu.Unlock()
	for tries := 6 * n; len(shots) < n && tries > 0 && len(s.carriers) > 0; tries-- {
		c := s.carriers[random.IntN(len(s.carriers))]
		l := c.routes[random.IntN(len(c.routes))]
		if l.underWay >= routeWindow || l.ended && random.IntN(60) != 0 ||
			isExternal(l.service) && random.IntN(20) != 0 {
			continue
		}
		next := shot{route: l, options: client.Options{Once: true, Timeout: callTimeout}}
		switch roll := random.IntN(1000); {
		case len(l.again) > 0:
			next.key, l.again = l.again[0], l.again[1:]
		case roll < 2 && l.answered > 0:
			next.key, next.altered = l.answered-1, true
		case roll < 20 && l.keys > 0:
			next.key, next.options.Node = random.Uint32N(l.keys), s.anyMember(l.service)
		case l.keys > 0 && (roll < 30 || roll < 150 && isExternal(l.service)):
			next.key, next.options.Node = l.keys-1, s.anyMember(l.service)
		default:
			next.key, next.options.Once = l.keys, roll < 900
			l.keys++
			if roll < 40 {
				next.options.Node = s.anyMember(l.service)
			}
		}
		l.underWay++
		shots = append(shots, next)
	}
	return shots
}

// anyMember draws a node of the service. It returns "", for the leader, if the client's map lacks that node as yet.
func (s *story) anyMember(service string) string {
	name := pick(s.random, s.nodesOf(service)).name
	if slices.ContainsFunc(s.client.Map().Nodes, func(n *apiv1.Node) bool { return n.Name == name && !n.Removed }) {
		return name
	}
	return ""
}

func (s *story) note(t shot, sent instant, reply *apiv1.CommitResponse, err error) {
	c, l := call{sent: sent, got: now(), key: t.key, altered: t.altered, answer: answerTo(err)}, t.route
	if err == nil {
		c = c.with(reply.Receipt)
		if reply.Replayed && t.options.Once {
			c.answer = gotReplay
		} else if reply.Replayed {
			c.answer = gotEither
		}
	} else if c.answer == gotBlamed {
		s.flag(reasonsFit, "%s, key %d, node %q: %v", l, t.key, t.options.Node, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.noteCall(c, err)
	l.underWay--
	switch {
	case err == nil:
		l.answered = t.key + 1
	case c.answer == gotRevoked:
		l.ended = true
	// Half are never tried again, so that the ledger can show what their one attempt did.
	case !c.answer.isFinal() && !t.altered && s.random.oneIn(2):
		l.again = append(l.again, t.key)
	}
}

func (s *story) newKey(l *route) uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.keys++
	return l.keys - 1
}

// commit sends a key as plain JSON, to the service's nodes in turn, until it has a final answer.
func (s *story) commit(ctx context.Context, l *route, key uint32, turn int) (receipt *apiv1.Receipt) {
	t := shot{route: l, key: key, options: client.Options{Once: true}}
	s.persist(ctx, "an effect of "+l.String(), func() (bool, error) {
		s.locked(func() { l.underWay++ })
		nodes, sent := s.nodesOf(l.service), now()
		reply, err := s.commitJSON(ctx, nodes[turn%len(nodes)], l.service, t.fill(&apiv1.CommitRequest{}))
		s.note(t, sent, reply, err)
		receipt, turn = reply.Receipt, turn+1
		return answerTo(err).isFinal(), err
	})
	return receipt
}

func (s *story) expectRunning(ctx context.Context, carriers []*carrier, gone *epoch) {
	for _, c := range carriers {
		if l := pick(s.random, c.routes); l.service != vault {
			r := s.commit(ctx, l, s.newKey(l), s.random.below(3))
			if ctx.Err() != nil {
				return // It counts as a call that never finished.
			}
			if r == nil || r.Root == gone.root && r.Epoch == gone.number {
				s.flag(reboundRunsOn, "%s got %v after %s had ended", l, r, gone)
			}
			s.count("rebound carriers that ran on", 1)
		}
	}
}

// probe comes after the last revoke. Some routes replay an old key and try a new one, at every node.
func (s *story) probe(ctx context.Context) {
	var probes sync.WaitGroup
	carriers := s.allCarriers()
	for range min(3, len(carriers)) {
		l := pick(s.random, pick(s.random, carriers).routes)
		old := uint32(s.random.below(int(s.newKey(l)) + 1))
		for turn := range s.nodesOf(l.service) {
			for _, key := range []uint32{old, s.newKey(l)} {
				if l.service == vault {
					probes.Go(func() { s.hold(ctx, l, key) })
				} else {
					probes.Go(func() { s.commit(ctx, l, key, turn) })
				}
			}
		}
	}
	probes.Wait()
}
