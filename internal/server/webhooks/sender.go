// Package webhooks sends the shards' events to their receivers, as Standard Webhooks.
//
// Invariants:
//   - A node sends the events of the shards that it leads, and keeps nothing that the next leader needs.
//   - A shard is told that an event was sent only after a 2xx answer to it.
//   - No group waits for a receiver, and no receiver for another.
package webhooks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/jobs"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// tick is how often a node looks for new webhooks, leaderships and events.
	tick = 200 * time.Millisecond
	// While a receiver accepts nothing, the pause between retries doubles from firstPause to lastPause.
	firstPause, lastPause = time.Second, 30 * time.Second
)

// Config is what a Sender needs of its node.
type Config struct {
	Caller replica.Caller
	Self   topology.NodeID
	// State returns the newest control state that the node knows.
	State func() *pb.ControlState
	// Current, if set, reports that State is under its lease. No event is sent otherwise: its URL may be removed.
	Current func() bool
	// Dir has the node's node.json.
	Dir string
	Log *slog.Logger
}

// Sender is an authority node's part in sending events.
type Sender struct {
	config Config
	web    *relay.Outside
	// failures has the last error of each lane whose retries are failing.
	failures sync.Map
	// paces has a *pace for each URL.
	paces sync.Map
}

// lane is one queue of one webhook in one shard, with the address that it is sent to.
type lane struct {
	shard     topology.GroupID
	webhook   uint64
	name, url string
	retries   bool
}

// New returns a sender, which needs Run to be called.
func New(config Config) *Sender { return &Sender{config: config, web: relay.NewOutside(postTimeout)} }

// Run sends events until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	defer s.web.Close()
	subscribed := map[topology.GroupID]uint64{}
	jobs.Keep(ctx, tick, func() (lanes []lane) {
		if s.config.Current != nil && !s.config.Current() {
			return nil
		}
		state := s.config.State()
		for _, shard := range s.config.Caller.Map().Shards {
			if state.WebhooksRevision == 0 || s.config.Caller.LeaderOf(shard.ID) != s.config.Self {
				continue
			}
			if subscribed[shard.ID] < state.WebhooksRevision && s.subscribe(ctx, shard, state) == nil {
				subscribed[shard.ID] = state.WebhooksRevision
			}
			lanes = append(lanes, lanesOf(shard.ID, state.Webhooks)...)
		}
		return lanes
	}, s.drain)
}

func lanesOf(shard topology.GroupID, hooks []*apiv1.Webhook) (lanes []lane) {
	for _, hook := range hooks {
		if hook.Url == "" {
			continue // It is from before a restore, and its events wait.
		}
		lanes = append(lanes,
			lane{shard, hook.Id, hook.Name, hook.Url, false}, lane{shard, hook.Id, hook.Name, hook.Url, true})
	}
	return lanes
}

func (s *Sender) subscribe(ctx context.Context, shard *topology.Group, state *pb.ControlState) error {
	request := &pb.Subscribe{Revision: state.WebhooksRevision}
	for _, hook := range state.Webhooks {
		request.Webhooks = append(request.Webhooks, hook.Id)
	}
	_, err := relay.Ask(ctx, s.config.Caller, request, &relay.Call{To: shard})
	return err
}

// drain sends a lane's pages, one after another, until ctx ends.
func (s *Sender) drain(ctx context.Context, l lane) {
	defer s.failures.Delete(l)
	for wait, backOff := time.Duration(0), firstPause; pause.For(ctx, wait); {
		accepted, failure := s.sendPage(ctx, l)
		refusal, _ := errors.AsType[deliveryError](failure)
		switch {
		case accepted > 0 || refusal.stops && refusal.pause > 0: // The pace has the pause.
			wait, backOff = 0, firstPause
		case failure == nil && !l.retries:
			wait = tick
		case failure == nil || !l.retries:
			wait, backOff = firstPause, firstPause
		default:
			wait, backOff = backOff-rand.N(backOff/4), min(2*backOff, lastPause)
		}
		if failure == nil {
			s.failures.Delete(l)
		} else if l.retries && ctx.Err() == nil {
			s.failures.Store(l, failure)
			s.config.Log.Warn("events will be sent again", "webhook", l.name, "error", failure)
		}
	}
}

// sendPage returns how many events the receiver accepted, and why it did not accept some.
// A shard that does not answer is no failure of the receiver, and its page is sent again.
func (s *Sender) sendPage(ctx context.Context, l lane) (accepted int, failure error) {
	m := s.config.Caller.Map()
	call := &relay.Call{To: m.Group(l.shard), Background: true}
	page, err := relay.Ask(ctx, s.config.Caller, &pb.ReadEvents{Webhook: l.webhook, Retries: l.retries}, call)
	if err != nil || len(page.Events) == 0 {
		return 0, nil //nolint:nilerr // It is not the receiver's.
	}
	secrets, err := readSecrets(s.config.Dir, l.name)
	if err != nil {
		return 0, err
	}
	errs := s.postInTurn(ctx, l, page.Events, func(event []byte) error {
		return s.post(ctx, l.url, secrets, m.Proto.ClusterId, event)
	})
	sent := &pb.EventsSent{Webhook: l.webhook, Retries: l.retries, Next: page.First + uint64(len(errs))}
	for i, err := range errs {
		if err != nil {
			sent.Failed, failure = append(sent.Failed, page.First+uint64(i)), err
		}
	}
	accepted = len(errs) - len(sent.Failed)
	if accepted == 0 && l.retries && !page.More && len(errs) == len(page.Events) {
		return 0, failure // The queue would be the same afterwards.
	}
	if _, err := relay.Ask(ctx, s.config.Caller, sent, &relay.Call{To: call.To}); err != nil {
		return 0, failure
	}
	return accepted, failure
}

// postInTurn posts a page's first events at the receiver's pace, and returns the error of each that it tried.
// It leaves the rest once the receiver has had enough, or the shard is due a report.
func (s *Sender) postInTurn(ctx context.Context, l lane, events [][]byte, post func([]byte) error) []error {
	stored, _ := s.paces.LoadOrStore(l.url, &pace{})
	p, errs, tried := stored.(*pace), make([]error, len(events)), 0
	var posting sync.WaitGroup
	var enough atomic.Bool
	for due := time.Now().Add(postTimeout); tried < len(events); tried++ {
		p.enter(ctx, l.retries)
		if ctx.Err() != nil || tried > 0 && (enough.Load() || time.Now().After(due)) {
			p.leave(l.retries, 0, context.Canceled)
			break
		}
		i := tried
		posting.Go(func() {
			began := time.Now()
			errs[i] = post(events[i])
			if refusal, _ := errors.AsType[deliveryError](errs[i]); refusal.stops {
				enough.Store(true)
			}
			p.leave(l.retries, time.Since(began), errs[i])
		})
	}
	posting.Wait()
	return errs[:tried]
}

// Problems returns what needs attention, as lines for `rootfence status`.
func (s *Sender) Problems(node string) (problems []string) {
	for _, hook := range s.config.State().Webhooks {
		if hook.Url == "" {
			problems = append(problems, fmt.Sprintf("webhook %s has had no URL since the restore, so its events wait; "+
				"run `rootfence webhook set`, or `rootfence webhook remove`", hook.Name))
		} else if _, err := readSecrets(s.config.Dir, hook.Name); err != nil {
			problems = append(problems,
				fmt.Sprintf("node %s cannot sign the events of webhook %s: %v", node, hook.Name, err))
		}
	}
	s.failures.Range(func(l, failure any) bool {
		if refusal, ok := errors.AsType[deliveryError](failure.(error)); ok {
			problems = append(problems,
				fmt.Sprintf("webhook %s has events that it did not accept: %v", l.(lane).name, refusal))
		}
		return true
	})
	return problems
}
